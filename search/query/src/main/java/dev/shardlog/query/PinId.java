package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a client knows a scroll or a point in time by.
 *
 * @param home the indexer that has its memo
 * @param page the number of the scroll's page that had this id; 1 for a point in time
 */
record PinId(String key, String home, long page) {
    /** How the keys of the two kinds start. */
    static final String SCROLL = "s";

    static final String POINT = "p";

    private static final Pattern FORM =
            Pattern.compile("([sp][0-9a-f]{32})(?:\\.([1-9][0-9]{0,17}))?@(.*)", Pattern.DOTALL);

    PinId(String key, String home) {
        this(key, home, 1);
    }

    static PinId parse(String kind, String text) {
        try {
            Matcher parts = FORM.matcher(new String(Base64.getUrlDecoder().decode(text), UTF_8));
            if (parts.matches() && parts.group(1).startsWith(kind)) {
                return new PinId(
                        parts.group(1), parts.group(3), parts.group(2) == null ? 1 : Long.parseLong(parts.group(2)));
            }
        } catch (IllegalArgumentException notBase64) {
            throw malformed(text);
        }
        throw malformed(text);
    }

    private static Failure malformed(String text) {
        return Failure.invalid("[" + text + "] is not the id of a scroll or a point in time");
    }

    PinId ofPage(long number) {
        return new PinId(key, home, number);
    }

    String text() {
        String parts = key + (page == 1 ? "" : "." + page) + "@" + home;
        return Base64.getUrlEncoder().withoutPadding().encodeToString(parts.getBytes(UTF_8));
    }
}
