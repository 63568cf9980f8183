package dev.shardlog.documents.writes;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Decides what each write of a partition does. The decision rests only on the shard's earlier writes and on what the
 * metadata has settled for good, so every replica makes the same one. It belongs to the apply lane.
 */
public final class Effects {
    private static final Logger LOG = LoggerFactory.getLogger(Effects.class);

    private final Documents documents;
    private final Mappings mappings;
    private Map<String, Map<String, Field>> wanted = new TreeMap<>();

    public Effects(Documents documents, Mappings mappings) {
        this.documents = documents;
        this.mappings = mappings;
    }

    /** By scope, the fields that writes have waited for since the last call. */
    public Map<String, Map<String, Field>> takeWanted() {
        Map<String, Map<String, Field>> taken = wanted;
        wanted = new TreeMap<>();
        return taken;
    }

    /** Null, with nothing changed, if the write has to wait for the metadata. */
    public @Nullable Outcome apply(ClusterState state, int shard, Notes notes, LogRecord record) throws IOException {
        notes.advance(record.timestamp());
        Conditions conditions = null;
        Outcome outcome;
        try {
            conditions = Conditions.of(record.write());
            outcome = decide(state, new Turn(shard, notes, record, conditions));
        } catch (Failure refused) {
            outcome = Outcome.refused(Outcome.Kind.REJECTED, refused.getMessage());
        } catch (JacksonException malformed) {
            outcome = Outcome.refused(Outcome.Kind.REJECTED, malformed.getOriginalMessage());
        }
        if (outcome != null && conditions != null && conditions.has(Conditions.KEYED)) {
            notes.rememberOutcome(record, outcome);
        }
        return outcome;
    }

    /** One write, in its place. */
    private record Turn(
            int shard,
            Notes notes,
            LogRecord record,
            @Nullable Conditions conditions) {
        boolean has(int flag) {
            return conditions != null && conditions.has(flag);
        }

        Outcome outcome(Outcome.Kind kind, long version, long seqNo, byte[] source) {
            return conditions == null
                    ? Outcome.ACCEPTED
                    : new Outcome(kind, version, seqNo, has(Conditions.WITH_SOURCE) ? source : Outcome.NO_DETAIL);
        }
    }

    private @Nullable Outcome decide(ClusterState state, Turn turn) throws IOException {
        Write write = turn.record().write();
        if (!write.op().isForDocument()) {
            if (write.op() == Op.DROP) {
                int generation = Drops.generationOf(write);
                turn.notes().drop(write.index(), generation);
                mappings.noteDrop(write.index(), generation);
            }
            return Outcome.ACCEPTED;
        }
        String scope = turn.notes().scopeOf(write.index());
        Mapping mapping = mappings.find(state, scope);
        if (mapping != null) {
            return change(mapping, turn);
        }
        String never = Names.whyNeverCreated(state, scope);
        if (never != null) {
            return Outcome.refused(Outcome.Kind.NO_INDEX, never);
        }
        // Even a delete waits for the index, which another replica may know of already.
        want(scope, Map.of());
        lookAhead(state, turn.notes(), write);
        return null;
    }

    private @Nullable Outcome change(Mapping mapping, Turn turn) throws IOException {
        Write write = turn.record().write();
        Conditions conditions = turn.conditions();
        long position = turn.record().position();
        Document old = documents.find(mapping.index(), write.id());
        boolean replaces = write.op() == Op.UPSERT || (old == null && turn.has(Conditions.OR_CREATE));
        if (old == null && !replaces && (write.op() != Op.DELETE || conditions == null)) {
            return turn.outcome(Outcome.Kind.NOT_FOUND, 0, position, Outcome.NO_DETAIL);
        }
        if (replaces && !isMapped(mapping, write.doc())) {
            return null;
        }
        long before = old != null
                ? old.version()
                : conditions == null
                        ? -1
                        : turn.notes()
                                .deletedVersion(
                                        mapping.index(),
                                        write.id(),
                                        turn.record().timestamp());
        String conflict = conditions == null ? null : conditions.conflict(old, before);
        if (conflict != null) {
            return Outcome.refused(Outcome.Kind.CONFLICT, "[" + write.id() + "]: version conflict, " + conflict);
        }
        long version = conditions != null && conditions.isExternal() ? conditions.number() : Math.max(before, 0) + 1;
        if (write.op() == Op.DELETE) {
            return delete(mapping, turn, old != null, version);
        }
        byte[] source = write.doc();
        if (!replaces) {
            JsonObject present = new JsonObject(requireNonNull(old).source());
            byte[] values = write.op() == Op.ADD ? present.sums(JsonObject.checked(write.doc())) : write.doc();
            // Only the new values are checked, since a mapping judges each value by itself.
            if (!isMapped(mapping, values)) {
                return null;
            }
            JsonObject patch = new JsonObject(values);
            if (turn.has(Conditions.SKIP_NOOP) && present.holds(patch)) {
                return turn.outcome(Outcome.Kind.NOOP, old.version(), old.seqNo(), old.source());
            }
            source = present.merge(patch);
        }
        if (source.length > Limits.DOCUMENT_BYTES) {
            throw Failure.invalid("the document would pass the limit of " + Limits.DOCUMENT_BYTES + " bytes");
        }
        documents.put(
                turn.shard(), mapping, write.id(), new Document(write.id(), version, position, source), old != null);
        return turn.outcome(old == null ? Outcome.Kind.CREATED : Outcome.Kind.UPDATED, version, position, source);
    }

    /** With conditions, even an absent document's deletion is remembered, so that an older version cannot follow it. */
    private Outcome delete(Mapping mapping, Turn turn, boolean exists, long version) {
        LogRecord record = turn.record();
        if (exists) {
            documents.put(turn.shard(), mapping, record.write().id(), null, true);
        }
        if (turn.conditions() != null) {
            turn.notes().rememberDeletion(mapping.index(), record.write().id(), version, record.timestamp());
        }
        return turn.outcome(
                exists ? Outcome.Kind.DELETED : Outcome.Kind.NOT_FOUND, version, record.position(), Outcome.NO_DETAIL);
    }

    private boolean isMapped(Mapping mapping, byte[] json) {
        Map<String, Field> missing = DocumentWalker.check(mapping, json);
        if (!missing.isEmpty()) {
            want(mapping.index(), missing);
        }
        return missing.isEmpty();
    }

    /** Gathers the fields of the writes after one that waits, so that one commit serves many documents. */
    public void lookAhead(ClusterState state, Notes notes, List<LogRecord> later) throws IOException {
        for (LogRecord record : later) {
            if (record.write().op() == Op.DROP) {
                return;
            }
            lookAhead(state, notes, record.write());
        }
    }

    private void lookAhead(ClusterState state, Notes notes, Write write) throws IOException {
        try {
            Conditions conditions = Conditions.of(write);
            String scope = notes.scopeOf(write.index());
            boolean whole = write.op() == Op.UPSERT || (conditions != null && conditions.has(Conditions.OR_CREATE));
            if (whole && wanted.containsKey(scope)) {
                Mapping mapping = mappings.find(state, scope);
                isMapped(mapping == null ? new Mapping(scope, 0, Map.of()) : mapping, write.doc());
            }
        } catch (Failure | JacksonException refused) {
            LOG.debug("a write will fail when its turn comes", refused);
        }
    }

    private void want(String scope, Map<String, Field> fields) {
        Map<String, Field> all = wanted.computeIfAbsent(scope, unknown -> new LinkedHashMap<>());
        if (all.size() < Mapping.MAX_FIELDS) {
            fields.forEach(all::putIfAbsent);
        }
    }
}
