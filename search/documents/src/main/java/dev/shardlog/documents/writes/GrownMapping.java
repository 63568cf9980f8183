package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A mapping as it would be with the fields that a write lacks. Only that shows whether the write fits what dynamic templates make for
 * it, and the limits on nested objects and analysis. One that does not is a <em>misfit</em>, and gets no field.
 *
 * <p>Another write may yet give those fields other types, which the misfit fits. So it is rejected only once the metadata has a
 * stretch of {@link dev.shardlog.documents.mapping.Shortages} that keeps all later fields from it.
 */
record GrownMapping(Mapping before, Map<String, Field> missing) {
    /** New fields may show that more are needed. A write that still lacks some after so many steps is given the first ones. */
    private static final int MOST_STEPS = 4;

    Mapping after() {
        Map<String, Field> fields = new HashMap<>(before.fields());
        fields.putAll(missing);
        return new Mapping(before.index(), before.version(), fields, before.definition());
    }

    /** Whether a write that gives a whole document is a misfit. */
    boolean rejects(Documents documents, LogRecord record) {
        return whyRejects(documents, record, Conditions.of(record.write()), null, false) != null;
    }

    /**
     * Null unless the write is a misfit.
     *
     * @param patched null if the write gives the whole document
     * @param conflicts whether it fails its conditions, and so is never analysed
     */
    @Nullable
    String whyRejects(
            Documents documents,
            LogRecord record,
            @Nullable Conditions conditions,
            byte @Nullable [] patched,
            boolean conflicts) {
        if (record.rules() < LogRecord.MISFITS_RULES || !before.growsBy(missing)) {
            return null;
        }
        GrownMapping grown = this;
        for (int step = 0; step < MOST_STEPS; step++) {
            Mapping mapping = grown.after();
            Edit edit;
            try {
                edit = Verdicts.ofRecord(() -> Edit.of(mapping, record, conditions, patched));
            } catch (Failure refused) {
                return refused.getMessage();
            }
            if (edit.missing().isEmpty()) {
                return conflicts || edit.source() == null
                        ? null
                        : new Admission(documents, mapping, record).whyNot(conditions, patched, edit.source());
            }
            grown = new GrownMapping(mapping, edit.missing());
        }
        return null;
    }
}
