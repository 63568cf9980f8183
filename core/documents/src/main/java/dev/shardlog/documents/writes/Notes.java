package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.WriteRules;
import java.io.IOException;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What a shard remembers besides its documents. Each note is a document of a hidden index, so it is committed,
 * snapshotted and rebuilt with the rest. Notes expire by the log's timestamps, which all replicas share.
 *
 * <pre>
 * generation/SHARD/NAME    its version is the generation of {@link Names} that writes to the name belong to
 * deleted/SCOPE/ID         its version is that of a recent deletion
 * outcome/SHARD/POSITION   the outcome of a write whose request has an idempotency key
 * </pre>
 */
public final class Notes {
    public static final String INDEX = "_notes";
    public static final String UNTIL = "until";

    private static final String OUTCOME = "outcome";
    private static final Field SOURCE_ONLY =
            new Field(FieldType.KEYWORD, false, false, Field.NO_LIMIT, null, Collections.emptyNavigableMap());
    private static final Mapping MAPPING =
            new Mapping(INDEX, 0, Map.of(UNTIL, Field.of(FieldType.LONG), OUTCOME, SOURCE_ONLY));
    /** OpenSearch's default for {@code gc_deletes}. */
    private static final long DELETION_MICROS = TimeUnit.SECONDS.toMicros(60);

    private static final long OUTCOME_MICROS = 2 * TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);
    private static final long SWEEP_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long UNKNOWN = -1;

    private final Documents documents;
    private final int shard;
    private final Map<String, String> scopes = new HashMap<>();
    /** No deletion is remembered past this time, which saves most new documents a lookup. */
    private long deletionsUntilMicros;

    private long sweptMicros;

    public Notes(Documents documents, int shard, long position) {
        this.documents = documents;
        this.shard = shard;
        this.deletionsUntilMicros = position == 0 ? 0 : UNKNOWN;
    }

    /** Call before each write is applied. */
    public void advance(long nowMicros) {
        if (deletionsUntilMicros == UNKNOWN) {
            deletionsUntilMicros = nowMicros + DELETION_MICROS;
        }
        if (nowMicros - sweptMicros >= SWEEP_MICROS) {
            sweptMicros = nowMicros;
            documents.purge(shard, INDEX, nowMicros);
        }
    }

    /** The scope that a write to this name belongs to, at the shard's present position. */
    public String scopeOf(String name) throws IOException {
        String scope = scopes.get(name);
        if (scope == null) {
            // Writers log whatever name a binary client sends, which could be a scope's or this index's.
            WriteRules.checkIndex(name);
            scope = Names.scope(name, generationOf(name));
            if (scopes.size() == Names.MAX_NAMES) {
                scopes.clear();
            }
            scopes.put(name, scope);
        }
        return scope;
    }

    private int generationOf(String name) throws IOException {
        Document note = documents.find(INDEX, "generation/" + shard + "/" + name);
        return note == null ? 0 : (int) note.version();
    }

    /** Ends a generation of a name. A second drop of the same one changes nothing. */
    public void drop(String name, int generation) throws IOException {
        String scope = scopeOf(name);
        if (generation == generationOf(name)) {
            documents.purge(shard, scope, Documents.EVERYTHING);
            String id = "generation/" + shard + "/" + name;
            documents.put(shard, MAPPING, id, new Document(id, generation + 1L, 0, "{}".getBytes(UTF_8)), true);
            scopes.remove(name);
        }
    }

    /** -1 unless the document was deleted lately, by a write with conditions. */
    public long deletedVersion(String scope, String id, long nowMicros) throws IOException {
        Document note = nowMicros < deletionsUntilMicros ? documents.find(INDEX, "deleted/" + scope + "/" + id) : null;
        return note != null && nowMicros < note.seqNo() ? note.version() : -1;
    }

    public void rememberDeletion(String scope, String id, long version, long nowMicros) {
        deletionsUntilMicros = nowMicros + DELETION_MICROS;
        putUntil("deleted/" + scope + "/" + id, version, deletionsUntilMicros, Outcome.NO_DETAIL);
    }

    public void rememberOutcome(LogRecord record, Outcome outcome) {
        putUntil(
                "outcome/" + shard + "/" + record.position(),
                0,
                record.timestamp() + OUTCOME_MICROS,
                Outcome.encode(List.of(outcome)));
    }

    public Outcome outcomeAt(long position) throws IOException {
        Document note = documents.find(INDEX, "outcome/" + shard + "/" + position);
        if (note == null) {
            return Outcome.FORGOTTEN;
        }
        String source = new String(note.source(), UTF_8);
        String base64 = source.substring(source.indexOf(":\"") + 2, source.length() - 2);
        return Outcome.decode(Base64.getDecoder().decode(base64)).getFirst();
    }

    /** The expiry is both the note's seq_no, to be read, and a field, to be swept by. */
    private void putUntil(String id, long version, long untilMicros, byte[] outcome) {
        String source = "{\"" + UNTIL + "\":" + untilMicros + ",\"" + OUTCOME + "\":\""
                + Base64.getEncoder().encodeToString(outcome) + "\"}";
        documents.put(shard, MAPPING, id, new Document(id, version, untilMicros, source.getBytes(UTF_8)), true);
    }
}
