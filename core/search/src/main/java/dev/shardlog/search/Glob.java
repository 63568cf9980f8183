package dev.shardlog.search;

/** Patterns in which {@code *} stands for any characters, and all else for itself. */
final class Glob {
    private Glob() {}

    /** Takes each piece at its first place, so it never backtracks. */
    static boolean matches(String pattern, String text) {
        if (pattern.indexOf('*') < 0) {
            return pattern.equals(text);
        }
        String[] pieces = pattern.split("\\*", -1);
        int at = text.startsWith(pieces[0]) ? pieces[0].length() : -1;
        for (int i = 1; i < pieces.length - 1 && at >= 0; i++) {
            int found = text.indexOf(pieces[i], at);
            at = found < 0 ? -1 : found + pieces[i].length();
        }
        String last = pieces[pieces.length - 1];
        return at >= 0 && text.length() - last.length() >= at && text.endsWith(last);
    }
}
