package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Export;
import dev.shardlog.documents.mapping.Likeness;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What {@code export} writes, as JSON Lines. Its documents are loaded byte for byte, with nothing inferred.
 *
 * <pre>
 * {"shardlog_export": 1, "index": NAME, "positions": {SHARD: POSITION}, "definition": {"mappings", "settings", "dynamic_numbers"}}
 * {"_id": ID, "_version": N, "_shard": N, "_source": DOCUMENT}
 * {"shardlog_export_end": {"documents": N, "deleted": [[ID, VERSION]]}}
 * </pre>
 *
 * The last line has {@code deleted} only if the index remembered deletions. It can be long, so it is never held whole.
 */
final class ExportFile implements Rows {
    private static final String START = "shardlog_export";
    private static final String END = "shardlog_export_end";
    private static final String LAST_LINE = "{\"" + END + "\"";
    private static final String DELETED = "deleted";
    private static final int FORMAT = 1;

    private static final RowSink CHECKING = new RowSink() {
        @Override
        public void document(long line, String id, byte[] json) {}

        @Override
        public void rejected(long line, String reason) {}

        @Override
        public void note(String text) {}
    };

    private final Path path;
    private final DocumentFile file;
    private JsonNode header = Json.object();
    private boolean analysedAlike = true;

    private ExportFile(Path path, DocumentFile file) {
        this.path = path;
        this.file = file;
    }

    static byte[] firstLine(Export export) {
        ObjectNode line = Json.object().put(START, FORMAT).put("index", export.index());
        export.positions()
                .forEach((shard, position) ->
                        line.withObjectProperty("positions").put(shard.toString(), position));
        return (line.set("definition", export.definition()) + "\n").getBytes(UTF_8);
    }

    /** @param deleted the elements of that array, or null if it has none */
    static void writeLastLine(OutputStream out, long documents, @Nullable InputStream deleted) throws IOException {
        out.write((LAST_LINE + ":{\"documents\":" + documents).getBytes(UTF_8));
        if (deleted != null) {
            out.write((",\"" + DELETED + "\":[").getBytes(UTF_8));
            deleted.transferTo(out);
            out.write(']');
        }
        out.write("}}\n".getBytes(UTF_8));
    }

    /** Empty if it is some other file. An export is read through, so that one which is cut off or damaged is refused whole. */
    static Optional<ExportFile> of(Path path, DocumentFile file) {
        try (JsonParser parser = JsonRows.JSON.createParser(file.open())) {
            if (parser.nextToken() != JsonToken.START_OBJECT || !START.equals(parser.nextName())) {
                return Optional.empty();
            }
        } catch (IOException | JacksonException otherText) {
            // Reading it as any other file says what is wrong.
            return Optional.empty();
        }
        ExportFile export = new ExportFile(path, file);
        export.read(CHECKING);
        return Optional.of(export);
    }

    JsonNode definition() {
        return header.path("definition");
    }

    /** Says which index its documents go to. */
    ExportFile into(Mapping target) {
        analysedAlike = new Likeness(IndexMapping.mappingOf(definition()), target).analysesAlike();
        return this;
    }

    @Override
    public void read(RowSink sink) {
        long number = 1;
        try (BufferedReader lines = new BufferedReader(file.open())) {
            header = JsonRows.JSON.readTree(lines.readLine());
            if (header.path(START).asInt(0) != FORMAT) {
                throw Failure.invalid(path + " was exported by a later release");
            }
            boolean sound = true;
            for (number++; sound && !isAtLastLine(lines); number += sound ? 1 : 0) {
                String line = lines.readLine();
                sound = line != null && readDocument(number, line, sink);
            }
            if (!sound || readLastLine(number, lines, sink) != number - 2) {
                throw damaged(
                        number,
                        "it does not end with the count of the documents above it. To load a part of"
                                + " an export, leave out its first and last lines");
            }
        } catch (IOException | UncheckedIOException | JacksonException unreadable) {
            throw damaged(
                    number,
                    unreadable instanceof JacksonException malformed
                            ? ApiJson.describe(malformed)
                            : unreadable.toString());
        }
    }

    private static boolean isAtLastLine(BufferedReader lines) throws IOException {
        lines.mark(LAST_LINE.length());
        int same = 0;
        while (same < LAST_LINE.length() && lines.read() == LAST_LINE.charAt(same)) {
            same++;
        }
        lines.reset();
        return same == LAST_LINE.length();
    }

    /** Returns its count of documents, or -1 if it is unsound or more follows. */
    private static long readLastLine(long number, Reader rest, RowSink sink) {
        long documents = -1;
        try (JsonParser parser = JsonRows.JSON.createParser(rest)) {
            parser.nextToken();
            parser.nextName();
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return -1;
            }
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                JsonToken value = parser.nextToken();
                if (name.equals("documents")) {
                    documents = wholeNumber(parser);
                } else if (name.equals(DELETED)
                        && (value != JsonToken.START_ARRAY || !readDeleted(number, parser, sink))) {
                    return -1;
                } else {
                    parser.skipChildren();
                }
            }
            return parser.nextToken() == JsonToken.END_OBJECT && parser.nextToken() == null ? documents : -1;
        }
    }

    private static boolean readDeleted(long number, JsonParser parser, RowSink sink) {
        while (parser.nextToken() == JsonToken.START_ARRAY) {
            String id = parser.nextStringValue();
            parser.nextToken();
            long version = wholeNumber(parser);
            if (id == null || version < 0 || parser.nextToken() != JsonToken.END_ARRAY) {
                return false;
            }
            WriteRules.checkId(id);
            sink.remembered(number, id, version);
        }
        return parser.hasToken(JsonToken.END_ARRAY);
    }

    /** Negative for any other value. */
    private static long wholeNumber(JsonParser parser) {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT) ? parser.getLongValue() : -1;
    }

    private Failure damaged(long line, String cause) {
        return Failure.invalid(path + " is a cut-off or damaged export, at line " + line + ": " + cause);
    }

    /** Returns false for a line that is no document. */
    private boolean readDocument(long number, String line, RowSink sink) {
        String id = null;
        String source = null;
        long version = -1;
        try (JsonParser parser = JsonRows.JSON.createParser(line)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                JsonToken value = parser.nextToken();
                int start = (int) parser.currentTokenLocation().getCharOffset();
                parser.skipChildren();
                if (name.equals("_id") && value == JsonToken.VALUE_STRING) {
                    id = parser.getString();
                } else if (name.equals("_version")) {
                    version = wholeNumber(parser);
                } else if (name.equals("_source") && value == JsonToken.START_OBJECT) {
                    source = withOuterSpace(
                            line, start, (int) parser.currentLocation().getCharOffset());
                }
            }
        }
        if (id == null || source == null) {
            return false;
        }
        if (version < 0) {
            sink.document(number, id, source.getBytes(UTF_8));
        } else {
            sink.exported(number, id, version, source.getBytes(UTF_8), analysedAlike);
        }
        return true;
    }

    private static String withOuterSpace(String line, int start, int end) {
        return line.substring(
                line.substring(0, start).stripTrailing().length(),
                line.length() - line.substring(end).stripLeading().length());
    }

    @Override
    public double fractionRead() {
        return file.fractionRead();
    }
}
