package dev.shardlog.runtime;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Messages quote users' data, in which a control character could steer a terminal or forge a line of a log. */
public final class Printable {
    private static final Pattern UNPRINTABLE =
            Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069&&[^\\t]]");

    /** The form of every token and secret that the cluster makes. */
    private static final Pattern SECRET = Pattern.compile("(?<![0-9a-f])[0-9a-f]{48}(?![0-9a-f])");

    private Printable() {}

    /** For an error that quotes its input, where a token may have been given in place of a name. */
    public static String withoutSecrets(String text) {
        return SECRET.matcher(text).replaceAll("(hidden)");
    }

    /** The text as one line, with such characters escaped as in JSON. */
    public static String line(String text) {
        return UNPRINTABLE
                .matcher(text)
                .replaceAll(found ->
                        "\\\\u" + HexFormat.of().toHexDigits(found.group().charAt(0)));
    }
}
