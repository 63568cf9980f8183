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
        boolean includeTo) implements Query {}
