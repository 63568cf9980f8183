package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.StoppingNodes;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Hands over the work of a node that is about to stop. It only saves waits: at any step the node may end as in a crash. See
 * journal/containers.md.
 */
public final class OrderlyStop {
    private static final Duration LIMIT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(25);

    private final Loop loop;
    private final Metadata metadata;
    private final String name;
    private final long beganNs;
    private final Set<Integer> owned = new TreeSet<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private boolean announcing;

    private OrderlyStop(Loop loop, Metadata metadata, String name) {
        this.loop = loop;
        this.metadata = metadata;
        this.name = name;
        this.beganNs = loop.nowNs();
    }

    /** Gives whether all work has moved. It never fails, and does not wait if nobody could take the work. Call it on the loop. */
    public static CompletableFuture<Boolean> handOver(Loop loop, Metadata metadata, String name) {
        OrderlyStop stop = new OrderlyStop(loop, metadata, name);
        // In a rollout the heir has only just joined, which this node may not have heard yet.
        loop.after(loop.within(loop.timings().nodeSilence(), "the metadata", metadata.syncNodes()), stop::step);
        return stop.ended;
    }

    private void step() {
        ClusterState state = metadata.state();
        Member self = state.members().get(name);
        if (self == null || !hasHeirs(state, self) || !metadata.reachable() || loop.hasElapsed(beganNs, LIMIT)) {
            ended.complete(false);
            return;
        }
        state.shards().stream().filter(shard -> shard.owner().equals(name)).forEach(shard -> owned.add(shard.number()));
        boolean announced = StoppingNodes.includes(state, name);
        if (announced && isRelieved(state)) {
            // Other nodes learn of it a little later, and have calls under way.
            loop.schedule(loop.timings().feedPoll(), () -> ended.complete(true));
            return;
        }
        if (!announced && !announcing) {
            announcing = true;
            loop.after(metadata.commit(StoppingNodes.announce(self)), () -> announcing = false);
        }
        loop.schedule(POLL, this::step);
    }

    private static boolean hasHeirs(ClusterState state, Member self) {
        long heirs = state.members(self.role()).stream()
                .filter(other ->
                        !other.name().equals(self.name()) && other.backend().equals(self.backend()))
                .filter(other -> other.up() && !state.isHandingOver(other.name()))
                .count();
        return heirs
                >= (self.backend().isEmpty() ? 1 : state.backend(self.backend()).quorum());
    }

    private boolean isRelieved(ClusterState state) {
        return owned.stream().map(state::shard).allMatch(shard -> !shard.owner().equals(name) && shard.isOpen())
                && state.shards().stream()
                        .flatMap(shard -> shard.chain().unended().stream())
                        .flatMap(segment -> segment.placement().holders().stream())
                        .noneMatch(holder -> holder.name().equals(name) && holder.incarnation() != 0);
    }
}
