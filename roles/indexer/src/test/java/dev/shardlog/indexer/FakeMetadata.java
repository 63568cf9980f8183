package dev.shardlog.indexer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One node's view of a metadata store that is just the real state machine, a few milliseconds away. */
public final class FakeMetadata implements Metadata {
    private static final Duration FEED_PERIOD = Duration.ofMillis(50);

    private final Rig rig;
    private final SimNode node;
    private final List<Runnable> listeners = new ArrayList<>();
    private ClusterState seen = ClusterState.UNCREATED;

    public FakeMetadata(Rig rig, SimNode node) {
        this.rig = rig;
        this.node = node;
        node.every(FEED_PERIOD, () -> {
            if (reachable()) {
                hear();
            }
        });
    }

    private void hear() {
        if (!rig.confirmedEarlier.contains(node.name())) {
            see(rig.state);
        }
    }

    private void see(ClusterState state) {
        boolean changed = state.version() != seen.version();
        seen = state;
        if (changed) {
            listeners.forEach(Runnable::run);
        }
    }

    @Override
    public ClusterState state() {
        return seen;
    }

    @Override
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public CompletableFuture<ClusterState> commit(Command command) {
        return sync().thenApply(before -> {
            see(rig.commit(command));
            return seen;
        });
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return node.sleep(Duration.ofMillis(1 + node.random().nextInt(8))).thenApply(woken -> {
            if (!reachable()) {
                throw Failure.unknown("no leader answers");
            }
            hear();
            return seen;
        });
    }

    @Override
    public long nowMicros() {
        return node.wallMicros();
    }

    @Override
    public <R> CompletableFuture<List<R>> askMembers(Request<R> request, Duration grace) {
        return CompletableFuture.failedFuture(Failure.unknown("it has no members"));
    }

    @Override
    public boolean knowsTime() {
        return true;
    }

    @Override
    public boolean reachable() {
        return !rig.cutFromMetadata.contains(node.name());
    }

    @Override
    public CompletableFuture<Map<String, Condition>> conditions() {
        return completedFuture(rig.conditions);
    }
}
