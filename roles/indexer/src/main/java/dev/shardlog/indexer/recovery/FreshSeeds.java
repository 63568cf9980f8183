package dev.shardlog.indexer.recovery;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back a {@link Seeding} for a while, until the parents have uploaded what they have. Their snapshots may be minutes
 * old, and replaying that much would take the cores of the copies that serve.
 */
final class FreshSeeds {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final IndexerContext around;
    private final Partition child;
    private final long sinceNs;

    /** By parent, the version of the first snapshot that was seen. */
    private final Map<Integer, Long> firstSeen = new HashMap<>();

    private boolean over;

    FreshSeeds(IndexerContext around, Partition child) {
        this.around = around;
        this.child = child;
        this.sinceNs = around.loop().nowNs();
    }

    /** Fails transiently while the wait lasts. Once it has succeeded, it always does. */
    CompletableFuture<Done> require(ClusterState state) {
        if (over || around.loop().hasElapsed(sinceNs, PATIENCE)) {
            return Done.now();
        }
        List<Partition> unchanged = state.layout().parentsOf(child).stream()
                .filter(parent -> {
                    long version = Snapshot.versionOf(state, parent);
                    return firstSeen.computeIfAbsent(parent.id(), id -> version) == version;
                })
                .toList();
        return around.log().tails(shardsOf(unchanged)).thenApply(tails -> {
            if (around.tuning().isFarBehind(covered(state, unchanged), tails)) {
                throw Failure.retryable("partition " + child.id() + " waits for new snapshots of its shards");
            }
            over = true;
            return Done.DONE;
        });
    }

    private List<Integer> shardsOf(List<Partition> parents) {
        return parents.stream()
                .flatMap(parent -> parent.shards().stream())
                .filter(child::has)
                .toList();
    }

    private static Map<Integer, Long> covered(ClusterState state, List<Partition> parents) {
        Map<Integer, Long> positions = new HashMap<>();
        for (Partition parent : parents) {
            Snapshot snapshot = Snapshot.of(state, parent);
            for (int slot = 0; snapshot != null && slot < parent.shards().size(); slot++) {
                positions.put(parent.shards().get(slot), snapshot.positions()[slot]);
            }
        }
        return positions;
    }
}
