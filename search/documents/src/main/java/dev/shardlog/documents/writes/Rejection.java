package dev.shardlog.documents.writes;

import org.jspecify.annotations.Nullable;

/**
 * An acknowledged write that was not applied.
 *
 * @param id null if only the log has it
 */
public record Rejection(
        int shard, long position, String index, @Nullable String id, String reason) {}
