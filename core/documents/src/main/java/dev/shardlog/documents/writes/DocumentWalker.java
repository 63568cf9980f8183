package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Reads a document against a mapping. Checking and indexing are the same walk, so what passes one passes the other.
 *
 * <p>A walk throws only for reasons that no later field can cure. That is why replicas agree even when they have seen
 * different versions of the mapping.
 */
public final class DocumentWalker {
    /** Takes the values to index. */
    public interface Sink {
        default void text(String path, Field field, String text) {}

        default void keyword(String path, Field field, String term) {}

        default void number(String path, Field field, long value) {}
    }

    private static final int MAX_TERM_BYTES = 32_766;
    private static final Sink DISCARD = new Sink() {};

    private final Mapping mapping;
    private final Sink sink;
    private final Map<String, Field> missing = new LinkedHashMap<>();

    private DocumentWalker(Mapping mapping, Sink sink) {
        this.mapping = mapping;
        this.sink = sink;
    }

    /** Returns the fields that the mapping lacks, with the types that dynamic mapping proposes. */
    public static Map<String, Field> check(Mapping mapping, byte[] document) {
        return walk(mapping, document, DISCARD);
    }

    public static Map<String, Field> walk(Mapping mapping, byte[] document, Sink sink) {
        DocumentWalker walker = new DocumentWalker(mapping, sink);
        try (JsonParser parser = JsonObject.enter(document)) {
            walker.members("", parser);
            JsonObject.leave(parser);
        }
        return walker.missing;
    }

    private void members(String prefix, JsonParser parser) {
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String path = prefix.isEmpty() ? parser.currentName() : prefix + parser.currentName();
            parser.nextToken();
            value(path, parser);
        }
    }

    private void value(String path, JsonParser parser) {
        switch (parser.currentToken()) {
            case VALUE_NULL -> {}
            case START_ARRAY -> {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    value(path, parser);
                }
            }
            case START_OBJECT -> {
                expectObject(path);
                members(path + ".", parser);
            }
            default -> {
                Field field = mapping.fields().get(path);
                if (field != null) {
                    scalar(path, field, parser);
                } else if (!missing.containsKey(path)) {
                    propose(path, guess(parser));
                }
            }
        }
    }

    private void expectObject(String path) {
        Field field = mapping.fields().get(path);
        if (field == null) {
            if (!missing.containsKey(path)) {
                propose(path, Field.of(FieldType.OBJECT));
            }
        } else if (field.type() != FieldType.OBJECT) {
            throw Failure.invalid("[" + path + "] needs a " + field.type().label() + ", not an object");
        }
    }

    private void propose(String path, Field field) {
        Mapping.checkPath(path);
        if (path.contains(".")) {
            expectObject(Mapping.parentOf(path));
        }
        missing.put(path, field);
        // This sum never falls as the mapping grows.
        if (mapping.fields().size() + missing.size() > Mapping.MAX_FIELDS) {
            throw Failure.invalid("the index would have more than " + Mapping.MAX_FIELDS + " fields");
        }
    }

    private static Field guess(JsonParser parser) {
        return switch (parser.currentToken()) {
            case VALUE_NUMBER_INT -> Field.of(FieldType.LONG);
            case VALUE_NUMBER_FLOAT -> Field.of(FieldType.FLOAT);
            case VALUE_TRUE, VALUE_FALSE -> Field.of(FieldType.BOOLEAN);
            default -> Values.looksLikeDate(parser.getString()) ? Field.of(FieldType.DATE) : Field.DYNAMIC_TEXT;
        };
    }

    private void scalar(String path, Field field, JsonParser parser) {
        switch (field.type()) {
            case OBJECT -> throw Failure.invalid("[" + path + "] needs an object");
            case TEXT -> {
                if (field.indexed()) {
                    sink.text(path, field, parser.getString());
                }
            }
            case KEYWORD -> {
                if (field.indexed() || field.docValues()) {
                    keyword(path, field, parser.getString());
                }
            }
            case BOOLEAN -> sink.keyword(path, field, String.valueOf(Values.truth(path, parser.getString())));
            case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, DATE -> {
                String text = parser.getString();
                if (!text.isEmpty()) {
                    sink.number(path, field, Values.number(path, field.type(), text));
                }
            }
        }
        field.fields().forEach((name, other) -> scalar(path + "." + name, other, parser));
    }

    private void keyword(String path, Field field, String term) {
        if (term.length() > field.ignoreAbove()) {
            return;
        }
        if (term.length() > MAX_TERM_BYTES / 3 && utf8Length(term) > MAX_TERM_BYTES) {
            throw Failure.invalid("keyword [" + path + "] is longer than " + MAX_TERM_BYTES + " bytes");
        }
        sink.keyword(path, field, term);
    }

    /** Half of a surrogate pair counts as the three bytes of U+FFFD, which takes its place. */
    private static int utf8Length(String term) {
        return term.codePoints()
                .map(point -> point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4)
                .sum();
    }
}
