package dev.shardlog.cli.load;

import dev.shardlog.cli.load.ReadOptions.Quotes;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.runtime.Failure;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.exc.JacksonIOException;

/** A file of JSON Lines, a JSON array or CSV, gzipped or not. */
public final class DocumentFile implements Rows {
    private static final int BUFFER = 1 << 16;

    /** How much of a file's start settles its layout. */
    static final int START_CHARS = 4 * BUFFER;

    /** XML, HTML, PDF, SQL and JSON, all of which have commas. */
    private static final Pattern NO_TABLE =
            Pattern.compile("<[?!a-zA-Z]|%PDF|(?i:insert into|create table) |-- |/\\*|(\\[\\s*)?\\{\\s*\"");

    private final Path path;
    private final ReadOptions options;
    private final String name;
    private final Map<String, Field> mapped;
    private long bytesRead;
    private boolean gzipped;

    public DocumentFile(Path path, ReadOptions options) {
        this(path, options, Map.of());
    }

    private DocumentFile(Path path, ReadOptions options, Map<String, Field> mapped) {
        this.mapped = mapped;
        if (!Files.isRegularFile(path)) {
            throw Failure.invalid(path + (Files.exists(path) ? " is not a regular file" : " does not exist"));
        }
        this.path = path;
        this.options = options;
        this.name = String.valueOf(path.getFileName()).replaceFirst("(?i)\\.gz$", "");
    }

    /** The same file, for an index that has these fields. Values are read by their types. */
    DocumentFile into(Map<String, Field> fields) {
        return new DocumentFile(path, options, fields);
    }

    /** The earlier load may have given the index its fields. */
    @Override
    public List<Rows> earlierReadings() {
        return hasMappedFields() ? List.of(this, into(Map.of())) : List.of(this);
    }

    boolean hasMappedFields() {
        return !mapped.isEmpty();
    }

    /** Null if the index has no such field. */
    @Nullable
    Field fieldOf(String path) {
        return mapped.get(path);
    }

    @Override
    public void read(RowSink sink) {
        RowBuilder documents = new RowBuilder(name, options.idField(), hasMappedFields(), sink);
        try {
            try {
                readInto(documents);
            } catch (JacksonIOException wrapped) {
                throw wrapped.getCause();
            }
        } catch (CharacterCodingException wrongEncoding) {
            throw Failure.invalid(path + " is not text in " + options.encoding() + "; save it as UTF-8, or name its"
                    + " encoding, as in --encoding windows-1252 or --encoding UTF-16");
        } catch (IOException unreadable) {
            throw Failure.invalid(
                    (gzipped ? path + " is a damaged or cut-off gzip file: " : "cannot read " + path + ": ")
                            + unreadable);
        } catch (Unreadable problem) {
            throw Failure.invalid(path + ": " + problem.getMessage());
        }
    }

    @Override
    public double fractionRead() {
        return Math.min(1, bytesRead / (double) Math.max(1, path.toFile().length()));
    }

    private void readInto(RowBuilder documents) throws IOException {
        String start = start().stripLeading();
        if (start.indexOf('\0') >= 0) {
            throw new Unreadable("it has NUL characters, so it is not text in " + options.encoding()
                    + "; for UTF-16, pass --encoding UTF-16LE");
        }
        String lowerName = name.toLowerCase(Locale.ROOT);
        boolean json = lowerName.matches(".*\\.(json|jsonl|ndjson)")
                || (!lowerName.matches(".*\\.[ct]sv") && (start.startsWith("{") || start.startsWith("[")));
        if (!json) {
            if (NO_TABLE.matcher(start).lookingAt()) {
                throw new Unreadable("it starts with '"
                        + start.lines().findFirst().orElseThrow().replaceFirst("(.{20}).+", "$1...")
                        + "', so it is not CSV; load reads CSV, and JSON whose name does not end in .csv");
            }
            CsvLayout layout = layout(documents);
            CsvCells.Row header = layout.header();
            if (header != null) {
                new CsvRows(this, layout, header, documents).read();
            }
            return;
        }
        JsonShapes shapes;
        try (Reader text = open()) {
            shapes = new JsonShapes(this, JsonShapes.shapeOf(text, documents), documents);
        }
        try (Reader text = open()) {
            if (JsonRows.spansLines(start)) {
                JsonRows.readValues(text, shapes);
            } else {
                JsonRows.readLines(text, shapes);
            }
            shapes.end();
        }
    }

    private CsvLayout layout(RowBuilder documents) throws IOException {
        String start = start();
        if (options.quotes() == Quotes.CHECKED && CsvLayout.delimiterOf(start, options.with(Quotes.TEXT)) == '\t') {
            try (Reader text = open()) {
                if (QuotedWords.areTheOnlyQuotesOf(text)) {
                    documents.note(
                            "quotes are loaded as text, since some cells start with a quoted word and none is enclosed in them");
                    return CsvLayout.of(start, options.with(Quotes.TEXT));
                }
            }
        }
        return CsvLayout.of(start, options);
    }

    private String start() throws IOException {
        try (Reader text = open()) {
            char[] chars = new char[START_CHARS];
            return new String(chars, 0, IOUtils.read(text, chars));
        }
    }

    /** The file's text from its start, in the encoding that its byte-order mark or else the options name. */
    Reader open() throws IOException {
        bytesRead = 0;
        InputStream bytes = new BufferedInputStream(counted(Files.newInputStream(path)), BUFFER);
        try {
            bytes.mark(2);
            gzipped = (bytes.read() | bytes.read() << 8) == GZIPInputStream.GZIP_MAGIC;
            bytes.reset();
            BOMInputStream text = BOMInputStream.builder()
                    .setInputStream(
                            gzipped
                                    ? GzipCompressorInputStream.builder()
                                            .setInputStream(bytes)
                                            .setDecompressConcatenated(true)
                                            .get()
                                    : bytes)
                    .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                    .get();
            Charset encoding = text.hasBOM() ? Charset.forName(text.getBOMCharsetName()) : options.encoding();
            return new BufferedReader(new UnmarkedReader(new InputStreamReader(text, encoding.newDecoder())), BUFFER);
        } catch (IOException failed) {
            bytes.close();
            throw failed;
        }
    }

    private InputStream counted(InputStream file) {
        return new FilterInputStream(file) {
            @Override
            public int read(byte[] buffer, int at, int length) throws IOException {
                int count = super.read(buffer, at, length);
                bytesRead += Math.max(0, count);
                return count;
            }
        };
    }
}
