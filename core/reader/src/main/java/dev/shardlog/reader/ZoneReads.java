package dev.shardlog.reader;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Economy;
import dev.shardlog.log.ChainReader;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tail of a shard that is written in another zone from this zone's copy, so that only the writer's mark crosses. After a
 * miss, and whenever someone waits for a write, the writer gives the blocks.
 */
final class ZoneReads {
    private static final Duration DIRECT_AFTER_MISS = Duration.ofSeconds(1);

    private final Loop loop;
    private final ChainReader chains;
    private final Map<Integer, Long> missedAtNs = new HashMap<>();

    /** By shard, what ends the wait of its latest read. */
    private final Map<Integer, CompletableFuture<@Nullable Page>> underWay = new HashMap<>();

    ZoneReads(Loop loop, ChainReader chains) {
        this.loop = loop;
        this.chains = chains;
    }

    boolean serves(ClusterState state, Fetch.Cursor cursor) {
        if (cursor.labelled() || !Economy.isReadFromBucket(state, cursor.shard())) {
            return false;
        }
        Segment open = state.shard(cursor.shard()).chain().open();
        Long missedNs = missedAtNs.get(cursor.shard());
        return open != null
                && cursor.from() >= open.start()
                && (missedNs == null || loop.hasElapsed(missedNs, DIRECT_AFTER_MISS))
                && chains.hasNearbyCopy(open);
    }

    /** Gives null if the writer must be asked for the blocks. It never fails. */
    CompletableFuture<@Nullable Page> read(Fetch.Cursor cursor, @Nullable Segment segment, long until) {
        CompletableFuture<@Nullable Page> page = new CompletableFuture<>();
        Runnable miss = () -> {
            missedAtNs.put(cursor.shard(), loop.nowNs());
            page.complete(null);
        };
        if (segment == null || cursor.from() < segment.start() || cursor.from() >= until) {
            miss.run();
            return page;
        }
        underWay.put(cursor.shard(), page);
        loop.when(
                chains.readNearby(segment, cursor.from(), until, cursor.maxBytes())
                        .whenComplete((batches, error) -> underWay.remove(cursor.shard(), page)),
                batches -> page.complete(new Page(cursor.from(), batches, segment)),
                failure -> miss.run());
        return page;
    }

    void hurry(int shard) {
        CompletableFuture<@Nullable Page> page = underWay.remove(shard);
        if (page != null) {
            page.complete(null);
        }
    }
}
