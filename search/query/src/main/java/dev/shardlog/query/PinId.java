package dev.shardlog.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import java.util.Base64;

/**
 * What a client knows a scroll or a point in time by.
 *
 * @param home the indexer that has its memo
 */
record PinId(String key, String home) {
    /** How the keys of the two kinds start. */
    static final String SCROLL = "s";

    static final String POINT = "p";

    static PinId parse(String kind, String text) {
        try {
            String[] parts = new String(Base64.getUrlDecoder().decode(text), UTF_8).split("@", 2);
            if (parts.length == 2 && parts[0].matches(kind + "[0-9a-f]{32}")) {
                return new PinId(parts[0], parts[1]);
            }
        } catch (IllegalArgumentException notBase64) {
            throw malformed(text);
        }
        throw malformed(text);
    }

    private static Failure malformed(String text) {
        return Failure.invalid("[" + text + "] is not the id of a scroll or a point in time");
    }

    String text() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString((key + "@" + home).getBytes(UTF_8));
    }
}
