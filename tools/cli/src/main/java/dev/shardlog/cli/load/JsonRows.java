package dev.shardlog.cli.load;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Codecs;
import java.io.IOException;
import java.io.Reader;
import java.util.HashSet;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON Lines, a JSON array, or objects that follow one another. */
final class JsonRows {
    /** An escape takes six characters, so a longer line cannot hold a document within the limit. */
    static final int MAX_ROW_CHARS = 6 * Limits.DOCUMENT_BYTES;

    static final JsonMapper JSON = Codecs.mapper(MAX_ROW_CHARS).build();

    private JsonRows() {}

    /** Whether a file that starts like this is one array, or has objects that run over several lines. */
    static boolean spansLines(String start) {
        return start.startsWith("[")
                || start.lines().filter(line -> line.startsWith("{")).limit(3).noneMatch(JsonRows::isWholeValue);
    }

    private static boolean isWholeValue(String line) {
        try {
            return JSON.readTree(line).isObject();
        } catch (JacksonException incomplete) {
            return false;
        }
    }

    /** Each line stands alone, so a malformed one costs only itself. */
    static void readLines(Reader text, Documents documents) throws IOException {
        char[] buffer = new char[1 << 16];
        StringBuilder line = new StringBuilder();
        long number = 1;
        boolean afterReturn = false;
        for (int count = text.read(buffer); count >= 0; count = text.read(buffer)) {
            int from = 0;
            for (int at = 0; at < count; at++) {
                char c = buffer[at];
                if (c == '\n' || c == '\r') {
                    if (c == '\r' || !afterReturn) {
                        readLine(line.append(buffer, from, at - from), number++, documents);
                        line.setLength(0);
                    }
                    from = at + 1;
                }
                afterReturn = c == '\r';
            }
            if (line.length() <= MAX_ROW_CHARS) {
                line.append(buffer, from, count - from);
            }
        }
        readLine(line, number, documents);
    }

    private static void readLine(StringBuilder line, long number, Documents documents) {
        if (line.length() > MAX_ROW_CHARS) {
            documents.reject(number, Documents.tooLarge());
            return;
        }
        try (JsonParser parser = JSON.createParser(line.toString())) {
            if (parser.nextToken() == null) {
                return;
            }
            copy(parser, documents);
            if (parser.nextToken() != null) {
                documents.spoil("more follows the end of the object; put each object on a line of its own");
            }
        } catch (StreamReadException | StreamConstraintsException malformed) {
            documents.reject(number, "malformed JSON: " + ApiJson.describe(malformed));
            return;
        }
        documents.finish(number);
    }

    /** Reads values whatever their line breaks. After malformed JSON nobody can tell where the next one starts. */
    static void readValues(Reader text, Documents documents) {
        try (JsonParser parser = JSON.createParser(text)) {
            try {
                for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                    boolean bracket = token == JsonToken.START_ARRAY
                            ? parser.streamReadContext().getNestingDepth() == 1
                            : token == JsonToken.END_ARRAY;
                    if (!bracket) {
                        long line = parser.currentTokenLocation().getLineNr();
                        copy(parser, documents);
                        documents.finish(line);
                    }
                }
            } catch (StreamReadException | StreamConstraintsException malformed) {
                throw new Unreadable("malformed JSON on line "
                        + parser.currentLocation().getLineNr() + ": " + ApiJson.describe(malformed));
            }
        }
    }

    /** Copies the value that starts at the parser's token, and leaves the parser on its last token. */
    private static void copy(JsonParser parser, Documents documents) {
        try (JsonGenerator out = documents.begin()) {
            if (parser.currentToken() != JsonToken.START_OBJECT) {
                documents.spoil("it is not a JSON object");
                parser.skipChildren();
                return;
            }
            out.writeStartObject();
            Set<String> names = new HashSet<>();
            String wrapped = null;
            while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
                String name = parser.currentName();
                JsonToken value = parser.nextToken();
                if (documents.overflows()) {
                    parser.skipChildren();
                    continue;
                }
                if (!names.add(name)) {
                    documents.spoil("the field '" + name + "' appears twice");
                }
                if (documents.holdsId(name) && value != JsonToken.VALUE_NULL) {
                    if (value == JsonToken.VALUE_STRING || value.isNumeric()) {
                        documents.offerId(name, parser.getString());
                    } else {
                        documents.spoil("its id, '" + name + "', is neither text nor a number");
                    }
                }
                if (name.equals(Documents.RESERVED_ID)) {
                    parser.skipChildren();
                } else if (copyField(name, parser, out, documents)) {
                    wrapped = name;
                }
            }
            if (wrapped != null && names.size() == 1 && !documents.hasId()) {
                documents.spoil("it only wraps a list, '" + wrapped + "'; load the list itself, as a JSON array");
            }
        }
    }

    /** Copies numbers as text, which keeps them exact. Returns whether the value is a list that holds objects. */
    private static boolean copyField(String name, JsonParser parser, JsonGenerator out, Documents documents) {
        out.writeName(name);
        boolean list = parser.currentToken() == JsonToken.START_ARRAY;
        boolean objects = false;
        int depth = 0;
        for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
            objects |= token == JsonToken.START_OBJECT;
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (!documents.overflows()) {
                if (token.isNumeric()) {
                    out.writeNumber(parser.getString());
                } else {
                    out.copyCurrentEvent(parser);
                }
            }
            if (depth == 0) {
                return list && objects;
            }
        }
    }
}
