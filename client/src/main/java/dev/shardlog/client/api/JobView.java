package dev.shardlog.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A restore, a reindex or a reload.
 *
 * @param index the one that it fills
 * @param source the one that it reads
 * @param alias the one that it swaps; null for a restore
 * @param at the instant that it copies, and that a reindex follows the log from
 * @param state {@code loading}, {@code copying}, {@code following}, {@code done} or {@code failed}
 * @param documents how many the copied shards had
 * @param replayed how many records of the log it has read
 * @param reason why it has failed, or what it waits for; else empty
 */
public record JobView(
        String index,
        String source,
        @Nullable String alias,
        String at,
        String state,
        int shards,
        int shardsCopied,
        long documents,
        long replayed,
        String reason) {
    public static final String LOADING = "loading";
    public static final String DONE = "done";
    public static final String FAILED = "failed";

    /** Those that are running, and the last that have ended. */
    public record Listing(List<JobView> jobs) {}
}
