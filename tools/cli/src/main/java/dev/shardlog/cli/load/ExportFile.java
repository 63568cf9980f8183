package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Export;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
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
 * {"shardlog_export_end": {"documents": N}}
 * </pre>
 */
final class ExportFile implements Rows {
    private static final String START = "shardlog_export";
    private static final String END = "shardlog_export_end";
    private static final int FORMAT = 1;

    private final Path path;
    private final DocumentFile file;
    private JsonNode header = Json.object();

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

    static byte[] lastLine(long documents) {
        return ("{\"" + END + "\":{\"documents\":" + documents + "}}\n").getBytes(UTF_8);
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
        export.read((line, id, json) -> {});
        return Optional.of(export);
    }

    JsonNode definition() {
        return header.path("definition");
    }

    private interface Taker {
        void document(long line, String id, byte[] json);
    }

    @Override
    public void read(RowSink sink) {
        read((Taker) sink::document);
    }

    private void read(Taker taker) {
        long number = 1;
        try (BufferedReader lines = new BufferedReader(file.open())) {
            header = JsonRows.JSON.readTree(lines.readLine());
            if (header.path(START).asInt(0) != FORMAT) {
                throw Failure.invalid(path + " was exported by a later release");
            }
            String line = lines.readLine();
            for (number++; line != null && readDocument(number, line, taker); number++) {
                line = lines.readLine();
            }
            if (line == null
                    || JsonRows.JSON.readTree(line).path(END).path("documents").asLong(-1) != number - 2
                    || lines.lines().anyMatch(more -> !more.isBlank())) {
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

    private Failure damaged(long line, String cause) {
        return Failure.invalid(path + " is a cut-off or damaged export, at line " + line + ": " + cause);
    }

    /** Returns false for a line that is no document. */
    private static boolean readDocument(long number, String line, Taker taker) {
        String id = null;
        String source = null;
        try (JsonParser parser = JsonRows.JSON.createParser(line)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                JsonToken value = parser.nextToken();
                int start = (int) parser.currentTokenLocation().getCharOffset();
                parser.skipChildren();
                if (name.equals("_id") && value == JsonToken.VALUE_STRING) {
                    id = parser.getString();
                } else if (name.equals("_source") && value == JsonToken.START_OBJECT) {
                    source =
                            line.substring(start, (int) parser.currentLocation().getCharOffset());
                }
            }
        }
        if (id == null || source == null) {
            return false;
        }
        taker.document(number, id, source.getBytes(UTF_8));
        return true;
    }

    @Override
    public double fractionRead() {
        return file.fractionRead();
    }
}
