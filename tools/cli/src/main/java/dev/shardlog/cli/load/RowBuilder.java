package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Builds one row after another as JSON, gives each its id, and hands it on. */
final class RowBuilder {
    /** OpenSearch keeps this name for the id, so it cannot stay in the document. */
    static final String RESERVED_ID = "_id";

    private final byte[] fileName;
    private final @Nullable String idField;
    private final boolean mayBeLoaded;
    private final RowSink sink;
    private final MessageDigest sha256 = Bytes.newSha256();
    private final ByteArrayOutputStream json = new ByteArrayOutputStream();
    private long rows;
    private long repeatedHeaders;
    private @Nullable String id;
    private @Nullable String problem;
    private @Nullable String unfitIdField;
    private int idRank;
    private boolean creates;
    private @Nullable String routing;
    private @Nullable RepeatedIds routings;
    private @Nullable EqualRows equalRows;

    /** @param mayBeLoaded whether the index may hold rows of this file already */
    RowBuilder(String fileName, @Nullable String idField, boolean mayBeLoaded, RowSink sink) {
        this.mayBeLoaded = mayBeLoaded;
        this.fileName = fileName.getBytes(UTF_8);
        this.idField = idField;
        this.sink = sink;
    }

    @Nullable
    String chosenIdField() {
        return idField;
    }

    boolean holdsId(String field) {
        return idField == null ? field.equals(RESERVED_ID) || field.equalsIgnoreCase("id") : field.equals(idField);
    }

    /** Starts a row. The caller writes one object, and closes the generator before it calls {@link #finish}. */
    JsonGenerator begin() {
        json.reset();
        id = null;
        problem = null;
        unfitIdField = null;
        idRank = 0;
        creates = false;
        routing = null;
        return JsonRows.JSON.createGenerator(json);
    }

    /** Takes the value of a field that {@link #holdsId}. */
    void offerId(String field, String value) {
        if (outranks(field)) {
            id = value;
            unfitIdField = null;
        }
    }

    /** Such a field holds something that can be no id. That spoils the row, unless a better one gives the id. */
    void offerUnfitId(String field) {
        if (outranks(field)) {
            unfitIdField = field;
        }
    }

    private boolean outranks(String field) {
        int before = idRank;
        idRank = Math.max(idRank, field.equals(RESERVED_ID) ? 3 : field.equals("id") ? 2 : 1);
        return idRank > before;
    }

    /** The row must not replace a document that has its id. */
    void onlyCreate() {
        creates = true;
    }

    /** Where OpenSearch would put the row. There, documents that differ in this may share an id. */
    void route(@Nullable String to) {
        routing = to;
        routings = routings != null || to == null ? routings : new RepeatedIds();
    }

    boolean isSpoiled() {
        return problem != null;
    }

    /** Why a row that {@link #isSpoiled} is. */
    String problem() {
        return requireNonNull(problem);
    }

    boolean hasId() {
        return id != null;
    }

    /** Marks the row as one to reject, though it can be read to its end. */
    void spoil(String reason) {
        problem = requireNonNullElse(problem, reason);
    }

    /** Whether the row has outgrown any document, so that the rest of it need not be kept. */
    boolean overflows() {
        if (json.size() > Limits.DOCUMENT_BYTES) {
            spoil(tooLarge());
        }
        return json.size() > Limits.DOCUMENT_BYTES;
    }

    static String tooLarge() {
        return "the document is over the limit of " + Limits.DOCUMENT_BYTES + " bytes";
    }

    void finish(long line) {
        finish(line, json::toByteArray, () -> List.of(json.toByteArray()));
    }

    /**
     * @param content gives what a derived id is made from, which must depend on this row alone
     * @param former gives what releases up to 0.3.0 may have made it from, with the row's place. That document must go, or the
     *     row is there twice
     */
    void finish(long line, Supplier<byte[]> content, Supplier<List<byte[]>> former) {
        if (unfitIdField != null) {
            spoil("its id, '" + unfitIdField + "', is neither text nor a number");
        }
        if (id == null && idField != null) {
            spoil("it has no '" + idField + "' to use as its id");
        }
        if (problem == null && id != null && routings != null && !routings.keeps(id, requireNonNullElse(routing, id))) {
            spoil("a row above has its id and another 'routing', and an id names only one document here");
        }
        if (problem != null) {
            reject(line, problem);
            return;
        }
        rows++;
        if (creates && id != null) {
            sink.created(line, id, json.toByteArray());
            return;
        }
        sink.document(line, id == null ? derivedId(line, content.get()) : id, json.toByteArray());
        if (id == null && mayBeLoaded) {
            former.get().stream()
                    .flatMap(bytes -> Stream.of(rows, rows + repeatedHeaders).map(place -> idOf(place, bytes)))
                    .distinct()
                    .forEach(formerId -> sink.superseded(line, formerId));
        }
    }

    /** Releases up to 0.3.0 counted it as a row if it had a byte-order mark. */
    void skipRepeatedHeader() {
        repeatedHeaders++;
    }

    void reject(long line, String reason) {
        rows++;
        sink.rejected(line, reason);
    }

    void note(String text) {
        sink.note(text);
    }

    /** The row's place is no part of it, since mending a broken row can turn two into one, or one into two. */
    private String derivedId(long line, byte[] document) {
        if (equalRows == null) {
            equalRows = new EqualRows();
            note("rows with no '_id' or 'id', from line " + line + " on, get an id made from the file's name and the"
                    + " row; --id-field names another field");
        }
        byte[] digest = sha256.digest(document);
        return idOf(equalRows.number(digest, rows), digest);
    }

    private String idOf(long number, byte[] content) {
        sha256.update(fileName);
        sha256.update(ByteBuffer.allocate(Long.BYTES).putLong(0, number));
        return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(sha256.digest(content), 15));
    }
}
