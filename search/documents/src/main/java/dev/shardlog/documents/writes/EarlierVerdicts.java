package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingVersions;
import dev.shardlog.documents.mapping.OverlookedFields;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the writes that releases up to 0.5.0 took until a certain field came, and refused from then on:
 *
 * <pre>
 * {"variants.sku": null}              until variants is nested
 * set {"size.eu": 40, "size": null}   until size has a type that the value which is overwritten does not fit
 * {"type.name": "shirt"}              until a second nested field came; see {@link OverlookedFields}
 * </pre>
 *
 * <p>Neither the log nor the metadata says whether the write or the field came first. So the write counts as taken if it can have been:
 * if some version of the mapping takes it, and has the fields of the document that it met. Every replica finds the same, and
 * one that had to guess says so in the {@link DoubtLog}.
 */
record EarlierVerdicts(
        Supplier<MappingVersions> history,
        Mapping mapping,
        LogRecord record,
        @Nullable Conditions conditions) {
    private static final DocumentWalker.Sink DISCARD = new DocumentWalker.Sink() {};

    /** How the refusals start that a later field may have brought about. */
    private static final List<String> REASONS =
            List.of(DocumentWalker.THROUGH_NESTED, NestedObjects.TOO_MANY, ExtraWords.TOO_MANY);

    /**
     * Null if the refusal stands.
     *
     * @param patched the source of {@code old}, unless the write gives the whole document
     */
    @Nullable
    Edit edit(Failure refusal, @Nullable StoredDocument old, byte @Nullable [] patched) throws IOException {
        if (record.rules() >= LogRecord.STEADY_VERDICTS_RULES
                || !(REASONS.stream().anyMatch(refusal.getMessage()::startsWith) || setsByPaths())) {
            return null;
        }
        // What one version refuses, all later ones do, so bisection finds the last that does not.
        MappingVersions versions = history.get();
        Mapping last = null;
        Edit edit = null;
        for (int low = 0, high = versions.count(); low < high; ) {
            int middle = (low + high) >>> 1;
            Mapping tried = versions.get(middle);
            try {
                edit = Verdicts.ofRecord(() -> Edit.of(tried, record, conditions, patched));
                last = tried;
                low = middle + 1;
            } catch (Failure refused) {
                high = middle;
            }
        }
        if (last == null || edit == null || !edit.missing().isEmpty()) {
            return null;
        }
        byte[] met = old == null ? null : old.whole().source();
        // An earlier release may have applied a document that fits no version, and that shows nothing.
        return met == null || fits(last, met) || !fits(mapping, met) ? edit : null;
    }

    private boolean setsByPaths() {
        if (record.write().op() != Op.SET || conditions != null) {
            return false;
        }
        boolean[] dotted = {false};
        try {
            var _ = Verdicts.ofRecord(() -> JsonObject.checked(record.write().doc()));
        } catch (Failure malformed) {
            return false;
        }
        JsonSpans.forEachScalar(record.write().doc(), new JsonSpans.ScalarReader() {
            @Override
            public void read(String path, int start, int end) {}

            @Override
            public void name(String name) {
                dotted[0] |= name.contains(".");
            }
        });
        return dotted[0];
    }

    private static boolean fits(Mapping by, byte[] source) {
        try {
            return Verdicts.ofRecord(() -> DocumentWalker.walk(by, source, DISCARD))
                    .isEmpty();
        } catch (Failure misfit) {
            return false;
        }
    }
}
