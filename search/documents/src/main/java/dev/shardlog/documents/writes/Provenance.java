package dev.shardlog.documents.writes;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;

/** Where the content of a logged write comes from. That decides what a reload does with it, since a copy is older than its timestamp. */
public enum Provenance {
    /** A client has asked for this change. A reload repeats it. */
    CLIENT,

    /** An {@code _update_by_query} has put a document back as it was. A reload leaves it out. */
    REWRITE,

    /**
     * A document of unknown age, from another index or an export, or what an {@code _update_by_query} has left of one. Repeating it
     * may undo the file, and leaving it out may lose a change. So a reload fails.
     */
    COPY;

    /** For a write to a document, whose conditions are sound. Only {@code load} and the writes by query give one a scope. */
    public static Provenance of(LogRecord record) {
        Conditions conditions = Conditions.of(record);
        if (conditions != null && conditions.isCarried()) {
            return COPY;
        }
        if (conditions == null || conditions.scope() == null || record.write().op() != Op.UPSERT) {
            return CLIENT;
        }
        boolean marked = conditions.has(Conditions.DERIVED);
        return switch (conditions.check()) {
            case SEQ_NO -> marked ? REWRITE : COPY;
            // A node of 0.7.0 gives the creates of a _reindex the conditions that those of a load have.
            case ABSENT -> marked || record.rules() < LogRecord.DERIVED_WRITES_RULES ? COPY : CLIENT;
            case NONE, PLAIN, EXTERNAL, EXTERNAL_GTE, COPIED, MERGED -> COPY;
        };
    }
}
