package dev.shardlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** Decides which writes may enter the log. Each refusal is a {@link Failure} that names its cause. */
public final class WriteRules {
    private static final Pattern INDEX_NAME = Pattern.compile("(?!\\.\\.?$)[^_+\\-][^\\p{Cntrl}]*");
    private static final Pattern FORBIDDEN_IN_INDEX = Pattern.compile("[\\p{Lu}\\p{Cntrl}\\\\/*?\"<>|,#: ]");
    private static final JsonFactory JSON = Codecs.json(Limits.DOCUMENT_DEPTH);

    private static final int MOST_KEY_VALUES = 16;

    private WriteRules() {}

    /** For a parser that has read this many writes of a request, and finds another. */
    public static void checkRoomForMore(int writes, int limit) {
        if (writes == limit) {
            throw new Failure(Failure.Kind.TOO_LARGE, "a request has over " + limit + " writes, the limit");
        }
    }

    /** Checks the writes of one request. */
    public static void check(List<Write> writes) {
        if (writes.size() > Limits.REQUEST_WRITES) {
            throw tooLarge("a request", writes.size(), Limits.REQUEST_WRITES, "writes");
        }
        String checkedIndex = null;
        for (Write write : writes) {
            if (!write.index().equals(checkedIndex)) {
                checkIndex(write.index());
                checkedIndex = write.index();
            }
            if (!write.op().isForDocument()) {
                throw invalid(
                        write, "only the cluster itself logs a " + write.op().label());
            }
            checkId(write.id());
            checkDocument(write);
        }
        checkSize(writes);
    }

    public static void checkSize(List<Write> writes) {
        long bytes = writes.stream().mapToLong(Entry::sizeOf).sum();
        if (bytes > Limits.REQUEST_BYTES) {
            throw tooLarge("a request", bytes, Limits.REQUEST_BYTES, "bytes");
        }
    }

    /** Checks one shard's part of a request, with its aliases resolved. */
    public static void checkEntry(int writes, int bytes) {
        if (writes > Limits.REQUEST_WRITES) {
            throw tooLarge("a request", writes, Limits.REQUEST_WRITES, "writes");
        }
        if (bytes > Limits.ENTRY_BYTES) {
            throw tooLarge(
                    "one shard's part of a request, with its indexes' own names,", bytes, Limits.ENTRY_BYTES, "bytes");
        }
    }

    public static void checkIndex(String index) {
        if (isPlainIndexName(index)) {
            return;
        }
        if (!UTF_8.newEncoder().canEncode(index)) {
            throw Failure.invalid("an index's or alias's name must be valid Unicode")
                    .as("invalid_index_name_exception");
        }
        if (!INDEX_NAME.matcher(index).matches()
                || FORBIDDEN_IN_INDEX.matcher(index).find()
                || index.getBytes(UTF_8).length > Limits.INDEX_NAME_BYTES) {
            throw Failure.invalid("invalid index name '" + index + "': it must be lower case, have 1 to "
                            + Limits.INDEX_NAME_BYTES
                            + " bytes, not start with _, - or +, and not hold a space or any of"
                            + " \\/*?\"<>|,#:")
                    .as("invalid_index_name_exception");
        }
    }

    /** Nearly every name is a letter and then letters, digits, dots and dashes, which needs no pattern to tell. */
    private static boolean isPlainIndexName(String index) {
        boolean plain = !index.isEmpty() && index.length() <= Limits.INDEX_NAME_BYTES;
        for (int at = 0; plain && at < index.length(); at++) {
            char c = index.charAt(at);
            plain = (c >= 'a' && c <= 'z') || (at > 0 && ((c >= '0' && c <= '9') || c == '-' || c == '_' || c == '.'));
        }
        return plain;
    }

    public static void checkId(String id) {
        byte[] bytes = id.getBytes(UTF_8);
        checkIdSize(bytes.length);
        if (!new String(bytes, UTF_8).equals(id)) {
            throw Failure.invalid("an id must be valid Unicode");
        }
    }

    static void checkIdSize(int bytes) {
        if (bytes == 0 || bytes > Limits.ID_BYTES) {
            throw Failure.invalid("an id must have 1 to " + Limits.ID_BYTES + " bytes, not " + bytes);
        }
    }

    static void checkDocumentSize(String id, int bytes) {
        if (bytes > Limits.DOCUMENT_BYTES) {
            throw tooLarge("document '" + id + "'", bytes, Limits.DOCUMENT_BYTES, "bytes");
        }
    }

    public static void checkDocument(Write write) {
        byte[] doc = write.doc();
        if (write.op() == Op.DELETE) {
            if (doc.length > 0) {
                throw invalid(write, "a delete takes no doc");
            }
            return;
        }
        checkDocumentSize(write.id(), doc.length);
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), doc)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw invalid(write, "doc must be a JSON object");
            }
            if (write.op().isNested()) {
                checkNested(write, parser);
            } else {
                checkValues(write, parser);
            }
            if (parser.nextToken() != null) {
                throw invalid(write, "text follows the end of doc");
            }
        } catch (StreamConstraintsException beyond) {
            throw invalid(write, beyond.getOriginalMessage().replaceFirst(", from `.*`", ""));
        } catch (JacksonException malformed) {
            throw invalid(write, "malformed JSON: " + malformed.getOriginalMessage());
        }
    }

    private static void checkValues(Write write, JsonParser parser) {
        if (!write.op().adds()) {
            parser.skipChildren();
            return;
        }
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            if (!parser.nextToken().isNumeric()) {
                throw invalid(write, "add needs a number for '" + parser.currentName() + "'");
            }
        }
    }

    private static void checkNested(Write write, JsonParser parser) {
        Set<String> lacking = new HashSet<>(List.of("path", "key", "values"));
        boolean fits = true;
        while (fits && parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = parser.currentName();
            fits = lacking.remove(name)
                    && parser.nextToken() == (name.equals("path") ? JsonToken.VALUE_STRING : JsonToken.START_OBJECT);
            if (fits && name.equals("values")) {
                checkValues(write, parser);
            } else if (fits && name.equals("key")) {
                fits = isKey(parser);
            }
        }
        if (!fits || !lacking.isEmpty()) {
            throw invalid(
                    write,
                    write.op().label() + " needs a doc with just a [path], a [key] of 1 to " + MOST_KEY_VALUES
                            + " strings, numbers or booleans by their names, and an object of [values]");
        }
    }

    private static boolean isKey(JsonParser parser) {
        int values = 0;
        for (; parser.nextToken() == JsonToken.PROPERTY_NAME; values++) {
            if (!parser.nextToken().isScalarValue() || parser.hasToken(JsonToken.VALUE_NULL)) {
                return false;
            }
        }
        return values > 0 && values <= MOST_KEY_VALUES;
    }

    private static Failure invalid(Write write, String cause) {
        return Failure.invalid("document '" + write.id() + "': " + cause);
    }

    private static Failure tooLarge(String what, long size, int limit, String unit) {
        return new Failure(Failure.Kind.TOO_LARGE, what + " has " + size + " " + unit + "; the limit is " + limit);
    }
}
