package dev.shardlog.cli.load;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Codecs;
import java.io.IOException;
import java.io.Reader;
import tools.jackson.core.JacksonException;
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
    static void readLines(Reader text, JsonShapes rows) throws IOException {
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
                        readLine(line.append(buffer, from, at - from), number++, rows);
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
        readLine(line, number, rows);
    }

    private static void readLine(StringBuilder line, long number, JsonShapes rows) {
        if (line.length() > MAX_ROW_CHARS) {
            rows.reject(number, RowBuilder.tooLarge());
            return;
        }
        try (JsonParser parser = JSON.createParser(line.toString())) {
            if (parser.nextToken() == null) {
                return;
            }
            rows.read(parser);
            if (parser.nextToken() != null) {
                rows.spoil("more follows the end of the object; put each object on a line of its own");
            }
        } catch (StreamReadException | StreamConstraintsException malformed) {
            rows.reject(number, "malformed JSON: " + ApiJson.describe(malformed));
            return;
        }
        rows.finish(number);
    }

    /** Reads values whatever their line breaks. After malformed JSON nobody can tell where the next one starts. */
    static void readValues(Reader text, JsonShapes rows) {
        try (JsonParser parser = JSON.createParser(text)) {
            try {
                for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                    boolean bracket = token == JsonToken.START_ARRAY
                            ? parser.streamReadContext().getNestingDepth() == 1
                            : token == JsonToken.END_ARRAY;
                    if (!bracket) {
                        long line = parser.currentTokenLocation().getLineNr();
                        rows.read(parser);
                        rows.finish(line);
                    }
                }
            } catch (StreamReadException | StreamConstraintsException malformed) {
                throw new Unreadable("malformed JSON on line "
                        + parser.currentLocation().getLineNr() + ": " + ApiJson.describe(malformed));
            }
        }
    }
}
