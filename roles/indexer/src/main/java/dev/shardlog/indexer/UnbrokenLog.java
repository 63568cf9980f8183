package dev.shardlog.indexer;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The log as one replica reads it. If the log has lost writes that the replica has applied, their positions are given
 * again, and the replica would skip the new writes there. Its reads then fail with {@code GONE}, so that it is rebuilt.
 */
final class UnbrokenLog implements LogSource {
    /** The link of a new epoch may be heard of after its first writes, so the one before is still checked. */
    private static final int EPOCHS_KEPT = 2;

    private final Loop loop;
    private final LogSource log;
    private final Metadata metadata;

    /** By shard and epoch, the position up to which this replica has read that epoch's writes. */
    private final Map<Integer, NavigableMap<Integer, Long>> reaches = new HashMap<>();

    /** By shard, where the replica's files ended. They name no epoch, so each is compared with a tail instead. */
    private final Map<Integer, Long> unchecked = new TreeMap<>();

    private final Map<Integer, Failure> overruns = new HashMap<>();
    private boolean asking;

    UnbrokenLog(Loop loop, LogSource log, Metadata metadata, List<Integer> shards, long[] opened) {
        this.loop = loop;
        this.log = log;
        this.metadata = metadata;
        for (int slot = 0; slot < opened.length; slot++) {
            if (opened[slot] > 0) {
                unchecked.put(shards.get(slot), opened[slot]);
            }
        }
    }

    @Override
    public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
        checkOpeningPositions();
        return log.read(shard, from, maxBytes).thenApply(slice -> {
            NavigableMap<Integer, Long> reach = reaches.computeIfAbsent(shard, first -> new TreeMap<>());
            reach.forEach((epoch, next) -> checkChain(shard, epoch, next));
            Failure overrun = overruns.get(shard);
            if (overrun != null) {
                throw overrun;
            }
            if (slice.epoch() > 0) {
                reach.put(slice.epoch(), slice.next());
            }
            if (reach.size() > EPOCHS_KEPT) {
                reach.pollFirstEntry();
            }
            return slice;
        });
    }

    private void checkChain(int shard, int epoch, long next) {
        Segment holder = metadata.state().shard(shard).chain().covering(next - 1);
        if (holder != null && holder.id().epoch() > epoch) {
            noteOverrun(shard, next);
        }
    }

    private void checkOpeningPositions() {
        if (!asking && !unchecked.isEmpty()) {
            asking = true;
            loop.after(
                    log.tails(List.copyOf(unchecked.keySet()))
                            .thenAccept(tails -> tails.forEach((shard, tail) -> {
                                Long opened = unchecked.remove(shard);
                                if (opened != null && opened > tail) {
                                    noteOverrun(shard, opened);
                                }
                            })),
                    () -> asking = false);
        }
    }

    private void noteOverrun(int shard, long next) {
        overruns.put(
                shard,
                new Failure(
                        Failure.Kind.GONE,
                        "the log of shard " + shard + " has lost the write at position " + (next - 1)
                                + ", which this replica has read"));
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return log.tails(shards);
    }

    @Override
    public void hurry(int shard) {
        log.hurry(shard);
    }
}
