package dev.shardlog.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shardlog.runtime.Failure;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Base64;
import java.util.Locale;

/** Finds a request's token: a bearer token, or a Basic password with any user name. */
public final class Authorization {
    private Authorization() {}

    public static String token(HttpHeaders headers) {
        String[] words = headers.get("Authorization", "").split(" ", 2);
        return switch (words.length == 2 ? words[0].toLowerCase(Locale.ROOT) : "") {
            case "bearer" -> words[1].stripLeading();
            case "basic" -> password(words[1].stripLeading());
            default -> throw new Failure(Failure.Kind.DENIED, "send a token as 'Authorization: Bearer TOKEN'");
        };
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
