package dev.shardlog.query.queries;

import dev.shardlog.runtime.WireName;
import org.jspecify.annotations.Nullable;

/** Terms between two others; a null end is open. */
@WireName("TermRange")
public record TermRange(
        String path,
        Access access,
        @Nullable String from,
        boolean includeFrom,
        @Nullable String to,
        boolean includeTo) implements Query {
    /** Stands for an {@code exists} on terms without a column. Every other range includes its start if that is open. */
    TermRange asExists() {
        return new TermRange(path, access, null, false, null, false);
    }

    public boolean isExists() {
        return from == null && !includeFrom;
    }
}
