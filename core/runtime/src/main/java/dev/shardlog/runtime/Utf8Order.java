package dev.shardlog.runtime;

/** Orders strings by their UTF-8 bytes, as S3 and Lucene do. That is the order of code points, and not of Java's chars. */
public final class Utf8Order {
    private Utf8Order() {}

    public static int compare(String left, String right) {
        if (hasNoPairs(left) && hasNoPairs(right)) {
            return left.compareTo(right);
        }
        for (int at = 0; at < Math.min(left.length(), right.length()); at++) {
            if (left.charAt(at) != right.charAt(at)) {
                return Integer.compare(left.codePointAt(at), right.codePointAt(at));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /** This takes constant time for Latin-1 text. */
    private static boolean hasNoPairs(String text) {
        return text.codePointCount(0, text.length()) == text.length();
    }
}
