package dev.shardlog.writer.takeover;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.OrderCeiling;
import dev.shardlog.cluster.OrderRestart;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds out whether a writer may still log by a time that this one has not heard. None does once every writer has said so, or once
 * every shard is sealed by an owner that has. See testing/model/order.pml. It lives on the loop.
 */
final class OrderCensus {
    /** A writer that answers without the time promises not to log by this start's, unless it first renews the ceiling. */
    @Since(OrderRestart.LEVEL)
    @WireName("writer.ask-order")
    record Ask(long startMicros) implements Request<Answer> {}

    /** @param sealed the shards that it owns and has sealed, while it has no time */
    record Answer(boolean hasTime, long orderMicros, List<Sealed> sealed) {}

    record Sealed(int shard, int epoch) {
        static Sealed of(Shard shard) {
            return new Sealed(shard.number(), shard.chain().epoch());
        }
    }

    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int MOST_NAMED = 5;

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final String self;
    private final Set<String> asking = new HashSet<>();

    /** The two sets hold only what was asked for on this basis. */
    private OrderRestart.Basis basis = new OrderRestart.Basis(-1, -1);

    private final Set<String> answered = new HashSet<>();
    private final Set<Sealed> sealed = new HashSet<>();

    OrderCensus(Loop loop, Network network, Metadata metadata, String self) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
        this.self = self;
    }

    /** Whether the answers so far suffice. If not, it asks again. */
    boolean isComplete(ClusterState state, Set<Sealed> own) {
        OrderRestart.Basis now = OrderRestart.Basis.of(state);
        if (!now.equals(basis)) {
            basis = now;
            answered.clear();
            sealed.clear();
        }
        sealed.addAll(own);
        if (silent(state).isEmpty() || unsealed(state).isEmpty()) {
            return true;
        }
        Ask ask = new Ask(OrderCeiling.of(state).startMicros());
        others(state).stream().filter(writer -> asking.add(writer.name())).forEach(writer -> ask(writer, ask, now));
        return false;
    }

    private void ask(Member writer, Ask ask, OrderRestart.Basis askedOn) {
        loop.when(
                network.call(writer.address(), ask, TIMEOUT),
                answer -> {
                    asking.remove(writer.name());
                    metadata.hearOrder(answer.orderMicros());
                    if (!answer.hasTime() && askedOn.equals(basis)) {
                        answered.add(writer.name());
                        sealed.addAll(answer.sealed());
                    }
                },
                failure -> asking.remove(writer.name()));
    }

    String awaited(ClusterState state) {
        return String.join(", ", silent(state)) + " to answer or be declared lost, or for the seals of shards "
                + unsealed(state).stream().limit(MOST_NAMED).toList()
                + ", since a silent writer may still log by the time that orders writes";
    }

    private List<Member> others(ClusterState state) {
        return state.members(Role.WRITER).stream()
                .filter(writer -> !writer.name().equals(self) && writer.liveness() != Liveness.LOST)
                .toList();
    }

    private Set<String> silent(ClusterState state) {
        Set<String> names = new TreeSet<>();
        others(state).forEach(writer -> names.add(writer.name()));
        names.removeAll(answered);
        return names;
    }

    /** A recovery has made sure that the writers of the chains that it rebuilds have stopped. */
    private List<Integer> unsealed(ClusterState state) {
        return state.shards().stream()
                .filter(shard -> shard.chain().open() != null && !shard.chain().isRebuilding())
                .filter(shard -> !sealed.contains(Sealed.of(shard)))
                .map(Shard::number)
                .toList();
    }
}
