package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.util.Map;
import java.util.function.BiConsumer;

/** Judges an upsert as a replica would, with no store. */
public final class TrialWrite {
    private TrialWrite() {}

    /**
     * Gives the mapping with the fields that it adds, or throws why it would be rejected.
     *
     * @param analysis throws if a source passes the limits of analysis
     */
    public static Mapping check(Mapping before, Write upsert, BiConsumer<Mapping, byte[]> analysis) {
        Conditions conditions = Conditions.of(upsert);
        LogRecord record = new LogRecord(0, 0, upsert);
        Mapping mapping = before;
        Map<String, Field> missing = Edit.of(before, record, conditions, null).missing();
        if (!missing.isEmpty()) {
            mapping = new GrownMapping(before, missing).after();
            var _ = Edit.of(mapping, record, conditions, null);
        }
        if (conditions == null || !conditions.wasHeld()) {
            analysis.accept(mapping, upsert.doc());
        }
        return mapping;
    }
}
