package dev.shardlog.writer.cuts;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.Probe;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;

/** Gives the backends what they need to choose their servers: the load to expect, and the trial appends that they ask for. */
public final class PlacementHints {
    private static final Duration PERIOD = Duration.ofSeconds(3);

    private final Loop loop;
    private final Metadata metadata;
    private final Function<String, Backend> backends;
    private final OwnedShards shards;
    private final ExpectedLoad load;

    /** By shard, in this period. */
    private long[] bytes = new long[0];

    public PlacementHints(Loop loop, Metadata metadata, Function<String, Backend> backends, OwnedShards shards) {
        this.loop = loop;
        this.metadata = metadata;
        this.backends = backends;
        this.shards = shards;
        this.load = new ExpectedLoad(loop);
        loop.every(PERIOD, this::endPeriod);
    }

    public void logged(int shard, int size) {
        if (shard < bytes.length) {
            bytes[shard] += size;
        }
    }

    /** Call once a tick. */
    public void compareServers() {
        Map<String, ShardLog> waiting = new HashMap<>();
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            LeadIn leadIn = shard.leadIn();
            if (log != null && log.current().isAwaited()) {
                waiting.putIfAbsent(log.segment().backend(), log);
            }
            if (log != null && leadIn != null) {
                waiting.putIfAbsent(leadIn.destination.backend(), log);
            }
        }
        waiting.forEach((name, log) -> {
            Backend backend = backends.apply(name);
            for (Placement rival : backend.compareServers()) {
                SegmentId spare = log.newSegmentId();
                loop.detach(Probe.run(
                        loop,
                        backend.loglet(spare, rival),
                        spare,
                        loop.timings().backendSilence()));
            }
        });
    }

    private void endPeriod() {
        LongSummaryStatistics own = shards.all().stream()
                .mapToLong(shard -> shard.number < bytes.length ? bytes[shard.number] : 0)
                .summaryStatistics();
        double bytesPerS = load.endPeriod(own, bytes.length);
        metadata.state()
                .backends()
                .keySet()
                .forEach(name -> backends.apply(name).expect(bytesPerS));
        bytes = new long[metadata.state().shards().size()];
    }
}
