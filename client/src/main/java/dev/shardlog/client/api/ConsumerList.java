package dev.shardlog.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer of {@code GET /_log/consumers}. */
public record ConsumerList(List<ConsumerView> consumers) {
    /**
     * One consumer that cleanup waits for.
     *
     * @param indexer whether it is an indexer, whose positions are those of its latest snapshots
     * @param lag the writes between its positions and the tails; at least this many, while a tail is not known
     * @param heldBytes the size of the ended segments that it still needs
     * @param overdueBytes the part of that whose retention has passed
     * @param positions for each shard, the first position that it still needs
     * @param owner the name of the token that may commit it
     * @param lagPartial whether a tail is not known
     * @param bytesPartial whether it also needs segments whose size is not known
     */
    public record ConsumerView(
            String name,
            boolean indexer,
            long lag,
            long heldBytes,
            long overdueBytes,
            Map<Integer, Long> positions,
            @Nullable String owner,
            boolean lagPartial,
            boolean bytesPartial) {}

    /** The body of {@code POST /_log/consumers/NAME/_commit}. */
    public record Commit(Map<Integer, Long> positions) {}
}
