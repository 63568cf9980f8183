package dev.shardlog.writer.takeover;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.log.Mark;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.writer.shard.OwnedShard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the metadata's {@link StoredTails} within a second of what this writer has released on brokers, and holds takeovers to
 * them. Two brokers with old or empty disks look as if the later writes had never been sent, so only a record elsewhere can tell.
 */
final class BrokerTails {
    static final String MISSING = "the latest disk of one of its brokers";

    private static final Duration PERIOD = Duration.ofMillis(500);

    private final Metadata metadata;
    private final List<OwnedShard> shards = new ArrayList<>();

    /** The shards that are taken over together share one question to the members. */
    private CompletableFuture<Map<SegmentId, Long>> vouched = CompletableFuture.completedFuture(Map.of());

    private Map<SegmentId, Long> decoded = Map.of();
    private long decodedVersion;

    BrokerTails(Loop loop, Metadata metadata) {
        this.metadata = metadata;

        loop.every(PERIOD, () -> loop.detach(vouch()));
    }

    /** Vouches for these shards until they are given up. */
    void follow(List<OwnedShard> gained) {
        shards.addAll(gained);
    }

    /** Succeeds unless an earlier owner has released position {@code end} on brokers. Otherwise it says what the shard waits for. */
    CompletableFuture<Done> requireNoneFrom(long end, int shard, ClusterState state) {
        Segment open = state.shard(shard).chain().open();
        if (open == null || !isOnBrokers(open, state)) {
            return Done.now();
        }
        return knownTails(shard, state).thenApply(tails -> {
            long released = open.positionAfter(tails.getOrDefault(open.id(), 0L));
            if (released > end) {
                throw TailProbe.goneWithout(
                        MISSING,
                        end,
                        new TailProbe.Sighting(released, "the metadata records that they were acknowledged"));
            }
            return Done.DONE;
        });
    }

    /** An ordinary failover asks no member. It still heeds the state, since a broker answers before the state shows that it has restarted. */
    private CompletableFuture<Map<SegmentId, Long>> knownTails(int shard, ClusterState state) {
        if (!TailProbe.isTailFromDisks(state, shard)) {
            return CompletableFuture.completedFuture(recordedIn(state));
        }
        if (vouched.isDone()) {
            vouched = StoredTails.vouched(metadata);
        }
        return vouched;
    }

    private Map<SegmentId, Long> recordedIn(ClusterState state) {
        if (decodedVersion != state.version()) {
            decodedVersion = state.version();
            decoded = StoredTails.recordedIn(state);
        }
        return decoded;
    }

    private static boolean isOnBrokers(Segment segment, ClusterState state) {
        return state.backend(segment.backend()).servedBy() == Role.BROKER;
    }

    /** A tail is sent until the state has it, since the members keep it only in memory before that. */
    private CompletableFuture<Done> vouch() {
        ClusterState state = metadata.state();
        Map<SegmentId, Long> recorded = recordedIn(state);
        Map<SegmentId, Long> news = new TreeMap<>();
        shards.removeIf(owned -> owned.phase() == OwnedShard.Phase.CLOSED);
        for (OwnedShard owned : shards) {
            ShardLog log = owned.writableLog();
            Segment open = state.shard(owned.number).chain().open();
            if (log != null && open != null && open.id().epoch() == owned.epoch && isOnBrokers(open, state)) {
                Mark mark = log.mark();
                long tail = open.offsetOf(mark.position());
                if (mark.segment().equals(open.id())
                        && tail > recorded.getOrDefault(open.id(), (long) open.openingLength())) {
                    news.put(open.id(), tail);
                }
            }
        }
        return news.isEmpty() ? Done.now() : StoredTails.vouch(metadata, news);
    }
}
