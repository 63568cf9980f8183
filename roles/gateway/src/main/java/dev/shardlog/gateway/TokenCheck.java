package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.runtime.Failure;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Accepts the cluster's token as a bearer token, or as a Basic password with any user name. */
final class TokenCheck {
    private final byte[] token;

    TokenCheck(String token) {
        if (token.isBlank()) {
            throw Failure.invalid("the HTTP API needs a token");
        }
        this.token = token.getBytes(UTF_8);
    }

    boolean accepts(@Nullable String authorization) {
        String[] words = requireNonNullElse(authorization, "").split(" +", 2);
        String offered = switch (words.length == 2 ? words[0].toLowerCase(Locale.ROOT) : "") {
            case "bearer" -> words[1];
            case "basic" -> password(words[1]);
            default -> "";
        };
        // The time that this takes depends only on the length of its first argument.
        return MessageDigest.isEqual(offered.getBytes(ISO_8859_1), token);
    }

    private static String password(String base64) {
        try {
            String pair = new String(Base64.getDecoder().decode(base64), ISO_8859_1);
            return pair.contains(":") ? pair.substring(pair.indexOf(':') + 1) : "";
        } catch (IllegalArgumentException notBase64) {
            return "";
        }
    }
}
