package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a shard remembers besides its documents. Each note is a document of a hidden index, so it is committed,
 * snapshotted and rebuilt with the rest. Notes expire by {@link LogRecord#runningMicros}, which all replicas share.
 *
 * <pre>
 * generation/SHARD/NAME    its version is the generation of {@link Names} that writes to the name belong to
 * deleted/SCOPE/ID         its version is that of a recent deletion
 * outcome/SHARD/POSITION   the outcome of a write whose request has an idempotency key
 * doubted/POSITION/SCOPE/ID   one of the {@link Doubts}
 * doubt/SHARD/POSITION     an entry of the {@link DoubtLog}
 * rejected/SHARD/PAGE      a page of the {@link RejectionLog}
 * epochs/SHARD             the {@link AppliedEpochs}
 * </pre>
 */
public final class Notes {
    public static final String INDEX = "_notes";
    private static final String UNTIL = "until";

    private static final String OUTCOME = "outcome";
    private static final Field SOURCE_ONLY =
            new Field(FieldType.KEYWORD, false, false, Field.NO_LIMIT, null, Collections.emptyNavigableMap());
    public static final Mapping MAPPING =
            new Mapping(INDEX, 0, Map.of(UNTIL, Field.of(FieldType.LONG), OUTCOME, SOURCE_ONLY));

    private static final long DELETION_MICROS = TimeUnit.MICROSECONDS.convert(Limits.DELETION_MEMORY);
    private static final long OUTCOME_MICROS = 2 * TimeUnit.MICROSECONDS.convert(Limits.KEY_LIFETIME);
    private static final long SWEEP_MICROS = DELETION_MICROS;

    /** A sweep asks every segment, so shards take turns. Steps of the golden ratio spread any number of them evenly. */
    private static final long SWEEP_SPREAD_MICROS = (long) (0.618034 * SWEEP_MICROS);

    private static final long UNKNOWN = -1;

    private final Documents documents;
    private final int shard;
    private final Map<String, String> scopes = new HashMap<>();
    /** No deletion is remembered past this time, which saves most new documents a lookup. */
    private long deletionsUntilMicros;

    private long sweptPeriod = UNKNOWN;
    private @Nullable RejectionLog rejections;
    private @Nullable AppliedEpochs epochs;

    public Notes(Documents documents, int shard, long position) {
        this.documents = documents;
        this.shard = shard;
        this.deletionsUntilMicros = position == 0 ? 0 : UNKNOWN;
    }

    /** Whether a note with this seq_no is swept at this time. */
    public static boolean hasExpired(long seqNo, long nowMicros) {
        return seqNo > 0 && seqNo < nowMicros;
    }

    int shard() {
        return shard;
    }

    public RejectionLog rejections() throws IOException {
        if (rejections == null) {
            rejections = new RejectionLog(this);
        }
        return rejections;
    }

    public DoubtLog doubts() {
        return new DoubtLog(this, documents);
    }

    public AppliedEpochs epochs() throws IOException {
        if (epochs == null) {
            byte[] note = read("epochs/" + shard);
            epochs = note == null ? AppliedEpochs.UNKNOWN : Wire.decode(note, AppliedEpochs.class);
        }
        return epochs;
    }

    /** Call once writes from this position on have been applied, with their {@linkplain AppliedEpochs epoch}. */
    public void noteEpoch(int epoch, long from) throws IOException {
        if (epoch != epochs().last()) {
            epochs = epochs().followedBy(epoch, from);
            keep("epochs/" + shard, Wire.encode(epochs));
        }
    }

    /** Puts what is only in memory among the documents. Call before they are committed. */
    public void save() throws IOException {
        if (rejections != null) {
            rejections.save();
        }
    }

    /** Call before each write is applied. */
    public void advance(long nowMicros) throws IOException {
        if (deletionsUntilMicros == UNKNOWN) {
            deletionsUntilMicros = nowMicros + DELETION_MICROS;
        }
        // The running time starts over if a shard loses its log.
        long period = (nowMicros + shard * SWEEP_SPREAD_MICROS) / SWEEP_MICROS;
        if (period != sweptPeriod) {
            sweptPeriod = period;
            documents.purge(shard, INDEX, nowMicros);
        }
    }

    /** Call before a write is applied out of turn, and in its turn. Writes then do not come in the order of their times. */
    void expectDeletions(long nowMicros) {
        deletionsUntilMicros = nowMicros + DELETION_MICROS;
    }

    /** The scope that a write to this name belongs to, at the shard's present position. Null if the name is invalid. */
    public @Nullable String scopeOf(String name) throws IOException {
        String scope = scopes.get(name);
        if (scope == null) {
            // Writers log whatever name a binary client sends, which could be a scope's or this index's.
            try {
                WriteRules.checkIndex(name);
            } catch (Failure invalid) {
                return null;
            }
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

    /** Ends a generation of a name, and any before it whose drop was lost in a gap. A second drop of the same one changes nothing. */
    public void drop(String name, int generation) throws IOException {
        int present = generationOf(name);
        if (generation >= present) {
            rejections().forget(Names.scope(name, present));
            end(name, generation);
        }
    }

    /** The part of a drop that concerns no other index, and so may come before its turn. Rejections share pages. */
    void end(String name, int generation) throws IOException {
        documents.purge(shard, Names.scope(name, generationOf(name)), Documents.EVERYTHING);
        String id = "generation/" + shard + "/" + name;
        documents.put(shard, MAPPING, id, new Document(id, generation + 1L, 0, "{}".getBytes(UTF_8)));
        scopes.remove(name);
    }

    /** -1 unless the document was deleted lately. */
    public long deletedVersion(String scope, String id, long nowMicros) throws IOException {
        StoredDocument note =
                nowMicros < deletionsUntilMicros ? documents.locate(INDEX, deletionsOf(scope) + id) : null;
        return note != null && nowMicros < note.seqNo() ? note.version() : -1;
    }

    /** The same, but also if the note has expired and is not swept yet. Only the shard's next write can tell that. */
    public long notedDeletion(String scope, String id) throws IOException {
        StoredDocument note = documents.locate(INDEX, deletionsOf(scope) + id);
        return note == null ? -1 : note.version();
    }

    /** What stands before a document's id in that of the note of its deletion. */
    public static String deletionsOf(String scope) {
        return "deleted/" + scope + "/";
    }

    public void rememberDeletion(String scope, String id, long version, long nowMicros) throws IOException {
        expectDeletions(nowMicros);
        putUntil(deletionsOf(scope) + id, version, deletionsUntilMicros, Outcome.NO_DETAIL);
    }

    public void rememberOutcome(LogRecord record, Outcome outcome) throws IOException {
        putUntil(
                OutcomeNotes.idOf(shard, record.position()),
                0,
                record.runningMicros() + OUTCOME_MICROS,
                Outcome.encode(List.of(outcome)));
    }

    public Outcome outcomeAt(long position) throws IOException {
        byte[] note = read(OutcomeNotes.idOf(shard, position));
        return note == null ? Outcome.FORGOTTEN : Outcome.decode(note).getFirst();
    }

    /** Stores a note that never expires, or removes it. */
    void keep(String id, byte @Nullable [] content) throws IOException {
        if (content == null) {
            documents.put(shard, MAPPING, id, null);
        } else {
            putUntil(id, 0, Long.MAX_VALUE, content);
        }
    }

    byte @Nullable [] read(String id) throws IOException {
        Document note = documents.find(INDEX, id);
        if (note == null) {
            return null;
        }
        String source = new String(note.source(), UTF_8);
        return Base64.getDecoder().decode(source.substring(source.indexOf(":\"") + 2, source.length() - 2));
    }

    /** The expiry is the note's seq_no. */
    private void putUntil(String id, long version, long untilMicros, byte[] outcome) throws IOException {
        String source = "{\"" + UNTIL + "\":" + untilMicros + ",\"" + OUTCOME + "\":\""
                + Base64.getEncoder().encodeToString(outcome) + "\"}";
        documents.put(shard, MAPPING, id, new Document(id, version, untilMicros, source.getBytes(UTF_8)));
    }
}
