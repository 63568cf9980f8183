package dev.shardlog.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A request's path and query, decoded. The path is split first, so an escaped slash stays within its part. */
public record RequestTarget(List<String> path, Map<String, String> query) {
    public static RequestTarget parse(String uri) {
        if (!uri.startsWith("/")) {
            throw Failure.invalid("the path must start with a slash");
        }
        String[] halves = uri.substring(1).split("\\?", 2);
        List<String> path = new ArrayList<>();
        for (String part : halves[0].split("/", -1)) {
            path.add(decode(part.replace("+", "%2B")));
        }
        if (path.getLast().isEmpty()) {
            path.removeLast();
        }
        Map<String, String> query = new TreeMap<>();
        for (String pair : (halves.length == 2 ? halves[1] : "").split("&", -1)) {
            String[] sides = pair.split("=", 2);
            if (!pair.isEmpty() && query.put(decode(sides[0]), sides.length == 2 ? decode(sides[1]) : "") != null) {
                throw Failure.invalid("the parameter '" + sides[0] + "' is given twice");
            }
        }
        return new RequestTarget(path, query);
    }

    private static boolean isPlain(String text) {
        for (int at = 0; at < text.length(); at++) {
            char c = text.charAt(at);
            if (c == '%' || c == '+' || c >= 0x80) {
                return false;
            }
        }
        return true;
    }

    /** A lenient decoder would turn different malformed ids into the same one. */
    private static String decode(String escaped) {
        if (isPlain(escaped)) {
            return escaped;
        }
        try {
            byte[] bytes = URLDecoder.decode(escaped, ISO_8859_1).getBytes(ISO_8859_1);
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (IllegalArgumentException | CharacterCodingException malformed) {
            throw Failure.invalid("'" + escaped + "' is not percent-encoded UTF-8");
        }
    }
}
