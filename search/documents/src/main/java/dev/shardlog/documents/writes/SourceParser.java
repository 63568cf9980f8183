package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import org.jspecify.annotations.Nullable;

/** Parses the sources of one store, for one thread. A write's source is checked, tried and put, and only the first step reads it. */
public final class SourceParser {
    final FieldTree fields = new FieldTree();

    private @Nullable Mapping lastMapping;
    private byte @Nullable [] lastSource;
    private @Nullable ParsedSource last;

    /** Whether it is sure that {@link DocumentWalker#check} would pass the source, and find no field missing. */
    boolean fits(Mapping mapping, byte[] source, int rules) {
        // Earlier rules pass over some values that are indexed all the same.
        return rules >= LogRecord.PRESENT_VALUES_RULES && parse(mapping, source, rules) != null;
    }

    /** For a source that fits the mapping. Null unless it is usual. */
    @SuppressWarnings("ReferenceEquality") // Only the very same are known to be unchanged.
    public @Nullable ParsedSource parse(Mapping mapping, byte[] source) {
        return source == lastSource && mapping == lastMapping ? last : parse(mapping, source, DocumentWalker.APPLIED);
    }

    private @Nullable ParsedSource parse(Mapping mapping, byte[] source, int rules) {
        last = ParsedSource.of(fields, mapping, source, rules);
        lastMapping = mapping;
        lastSource = source;
        return last;
    }
}
