package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import org.jspecify.annotations.Nullable;

/**
 * Which writes the limits of analysis hold for. Earlier rules took documents that cannot be indexed whole, and those must
 * survive being copied and changed.
 */
final class Admission {
    private final Documents documents;
    private final Mapping mapping;
    private final LogRecord record;

    Admission(Documents documents, Mapping mapping, LogRecord record) {
        this.documents = documents;
        this.mapping = mapping;
        this.record = record;
    }

    /**
     * Why the source that the write makes is rejected, or null. One that is taken is the last to have been tried.
     *
     * @param patched null if the write gives the whole document
     */
    @Nullable
    String whyNot(@Nullable Conditions conditions, byte @Nullable [] patched, byte[] source) {
        if (record.rules() >= LogRecord.BOUNDED_WRITES_RULES && (conditions == null || !conditions.wasHeld())) {
            String reason = tried(source, true);
            if (reason == null || patched == null || bringsTooMuch() || !isNoWorse(patched, source, reason)) {
                return reason;
            }
        }
        return tried(source, false);
    }

    /** Only a document's first fault is known, and a patch that shortens it may have mended that one. */
    private boolean isNoWorse(byte[] before, byte[] after, String reason) {
        String earlier = tried(before, true);
        return earlier != null && (earlier.equals(reason) || after.length < before.length);
    }

    /** Whether a patch passes the limits by itself. */
    private boolean bringsTooMuch() {
        Write write = record.write();
        return !write.op().adds()
                && tried(write.op().isNested() ? NestedPatch.asDocument(write) : write.doc(), true) != null;
    }

    private @Nullable String tried(byte[] source, boolean strict) {
        Write write = record.write();
        return documents.tryIndexing(mapping, source, write.doc().length + write.conditions().length, strict);
    }
}
