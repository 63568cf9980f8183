package dev.shardlog.documents.writes;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import org.jspecify.annotations.Nullable;

/** One write, in its place. */
record Turn(LogRecord record, @Nullable Conditions conditions) {
    static Turn of(LogRecord record) {
        return Verdicts.ofRecord(() -> new Turn(record, Conditions.of(record)));
    }

    Write write() {
        return record.write();
    }

    boolean has(int flag) {
        return conditions != null && conditions.has(flag);
    }

    /** Whether no client waits to hear of its refusal, so that only a rejection can tell. */
    boolean isUnattended() {
        return conditions == null
                || conditions.isCarried()
                || (record.rules() >= LogRecord.DERIVED_WRITES_RULES
                        && write().op() != Op.DELETE
                        && conditions.has(Conditions.DERIVED)
                        && conditions.scope() == null);
    }

    boolean keepsIndexAbsent() {
        return Effects.keepsIndexAbsent(write(), conditions, record.rules());
    }

    /** Whether it leaves the version of its deletion, and goes on from that of an earlier one. */
    boolean sharesDeletions() {
        return conditions != null || record.rules() >= LogRecord.EVERY_DELETION_RULES;
    }

    boolean givesWholeDocument(@Nullable StoredDocument old) {
        return write().op() == Op.UPSERT || (old == null && has(Conditions.OR_CREATE));
    }

    Outcome outcome(Outcome.Kind kind, long version, long seqNo, byte[] source) {
        // The feed of changes takes a deletion's version from its outcome.
        return conditions == null || (conditions.isCarried() && kind != Outcome.Kind.DELETED)
                ? Outcome.ACCEPTED
                : new Outcome(kind, version, seqNo, has(Conditions.WITH_SOURCE) ? source : Outcome.NO_DETAIL);
    }
}
