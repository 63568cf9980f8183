package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.util.function.BiConsumer;

/** Judges an upsert as a replica would, with no store. */
public final class Rehearsal {
    private Rehearsal() {}

    /**
     * Throws why it would be rejected.
     *
     * @param analysis throws if a source passes the limits of analysis
     */
    public static void check(Mapping mapping, Write upsert, BiConsumer<Mapping, byte[]> analysis) {
        Conditions conditions = Conditions.of(upsert);
        var _ = Edit.of(mapping, new LogRecord(0, 0, upsert), conditions, null);
        if (conditions == null || !conditions.wasHeld()) {
            analysis.accept(mapping, upsert.doc());
        }
    }
}
