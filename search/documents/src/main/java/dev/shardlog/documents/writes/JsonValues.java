package dev.shardlog.documents.writes;

import dev.shardlog.runtime.Codecs;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Compares JSON values however they are spelled. An integer never equals a decimal, as in OpenSearch. */
final class JsonValues {
    private static final JsonFactory JSON = Codecs.json(Codecs.DEPTH);

    /** A number whose exponent no {@link BigDecimal} holds. */
    private record Outsized(String text) {}

    private JsonValues() {}

    static boolean areEqual(byte[] one, byte[] other) {
        return read(one).equals(read(other));
    }

    private static Object read(byte[] json) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            return read(parser);
        }
    }

    private static Object read(JsonParser parser) {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, Object> members = new HashMap<>();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    parser.nextToken();
                    members.put(name, read(parser));
                }
                yield members;
            }
            case START_ARRAY -> {
                List<Object> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    elements.add(read(parser));
                }
                yield elements;
            }
            case VALUE_STRING -> parser.getString();
            case VALUE_NUMBER_INT -> parser.getBigIntegerValue();
            case VALUE_NUMBER_FLOAT -> decimal(parser.getString());
            default -> parser.currentToken();
        };
    }

    private static Object decimal(String text) {
        try {
            return new BigDecimal(text).stripTrailingZeros();
        } catch (NumberFormatException | ArithmeticException outsized) {
            return new Outsized(text);
        }
    }
}
