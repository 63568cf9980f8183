package dev.shardlog.simulator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Checks the cluster's dates, and its cleanup, against true time. */
final class TimeWatch implements Consumer<ClusterState> {
    /** A node's view of the cluster's time may be off by this much. */
    private static final long SLACK_MICROS = TimeUnit.SECONDS.toMicros(3);

    private final LongSupplier trueMicros;
    private final boolean checksDates;

    /** For each shard, when each segment of its chain was first seen. It ended no earlier, and is kept from its end. */
    private final Map<Integer, Map<SegmentId, Long>> linkedMicros = new HashMap<>();

    /** An announced segment may enter the chain long after it has ended, but it ended no earlier than this. */
    private final Map<SegmentId, Long> announcedMicros = new HashMap<>();

    private long version;

    /** @param checksDates false if most clocks may be wrong. Cleanup is checked even then */
    TimeWatch(LongSupplier trueMicros, boolean checksDates) {
        this.checksDates = checksDates;
        this.trueMicros = trueMicros;
    }

    @Override
    public void accept(ClusterState state) {
        if (state.version() > version) {
            version = state.version();
            state.shards().forEach(shard -> check(shard, state.settings()));
        }
    }

    private void check(Shard shard, Settings settings) {
        long now = trueMicros.getAsLong();
        Map<SegmentId, Long> trimmed = new HashMap<>(linkedMicros.getOrDefault(shard.number(), Map.of()));
        Map<SegmentId, Long> kept = new HashMap<>();
        Segment announced = shard.chain().announced();
        if (announced != null) {
            announcedMicros.putIfAbsent(announced.id(), now);
        }
        for (Segment segment : shard.chain().segments()) {
            Segment.End end = segment.end();
            History.check(
                    !checksDates || end == null || end.atMicros() <= now + SLACK_MICROS,
                    "no end is dated ahead",
                    shard.number(),
                    segment.start());
            // One that ended before the watch began, and so before any fault, has a true date.
            boolean isFirstLook = !linkedMicros.containsKey(shard.number());
            long seen =
                    end == null ? now : isFirstLook ? end.atMicros() : announcedMicros.getOrDefault(segment.id(), now);
            kept.put(segment.id(), trimmed.getOrDefault(segment.id(), seen));
            trimmed.remove(segment.id());
        }
        History.check(
                trimmed.values().stream()
                        .allMatch(linked -> linked
                                <= now - TimeUnit.MILLISECONDS.toMicros(settings.retentionMillis()) + SLACK_MICROS),
                "cleanup waits for the retention",
                shard.number(),
                shard.chain().head());
        linkedMicros.put(shard.number(), kept);
    }
}
