package dev.shardlog.writer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Commits the {@link IdleTime} of a writer's shards, until every deletion in them is old enough to forget. It lives on the loop. */
final class IdleReports {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    /** A shard with a write in each second costs no commits. */
    private static final long LEAST_STEP_MICROS = TimeUnit.SECONDS.toMicros(1);

    private static final long ENOUGH_MICROS = TimeUnit.MICROSECONDS.convert(Limits.DELETION_LIFETIME);

    private final Loop loop;
    private final Metadata metadata;
    private final OwnedShards shards;

    private long checkedNs;
    private boolean committing;

    IdleReports(Loop loop, Metadata metadata, OwnedShards shards) {
        this.loop = loop;
        this.metadata = metadata;
        this.shards = shards;
        this.checkedNs = loop.nowNs();
    }

    void commitIfDue() {
        if (committing
                || !loop.hasElapsed(checkedNs, PERIOD)
                || shards.all().stream().anyMatch(IdleReports::isLinking)) {
            return;
        }
        checkedNs = loop.nowNs();
        ClusterState state = metadata.state();
        Map<String, Long> expected = new TreeMap<>();
        Map<String, byte[]> reports = new TreeMap<>();
        for (OwnedShard shard : shards.all()) {
            if (isDue(shard, state)) {
                // A former owner's late report must not replace its heir's.
                expected.put(shard.idle.key, state.versionOf(shard.idle.key));
                reports.put(shard.idle.key, shard.idle.report(checkedNs));
            }
        }
        if (!reports.isEmpty()) {
            committing = true;
            loop.after(metadata.commit(new Command.Put(expected, reports, List.of())), () -> committing = false);
        }
    }

    /** A link whose commit has timed out may still land, but not once a later command of this node has overtaken it. */
    private static boolean isLinking(OwnedShard shard) {
        ShardLog log = shard.log();
        return log != null && (log.proposal() != null || log.newCheckpoint() != null);
    }

    private boolean isDue(OwnedShard shard, ClusterState state) {
        ShardLog log = shard.writableLog();
        if (log == null || log.tail() == 0 || log.tail() < log.next()) {
            return false;
        }
        long reportedMicros = shard.idle.reportedMicros(state);
        return reportedMicros <= ENOUGH_MICROS && shard.idle.micros(checkedNs) - reportedMicros >= LEAST_STEP_MICROS;
    }
}
