package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.runtime.Failure;

/** The limits of analysis, for a caller that has no store. */
public final class AnalysisLimits {
    private AnalysisLimits() {}

    /** Throws if a source that fits the mapping passes them. */
    public static void check(Mapping mapping, byte[] source) {
        String loss = TermMaker.tried(mapping, source, TermMaker.Bounds.LIMIT).loss();
        if (loss != null) {
            throw Failure.invalid(loss);
        }
    }
}
