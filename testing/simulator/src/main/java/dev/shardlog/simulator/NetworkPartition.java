package dev.shardlog.simulator;

import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Two sets of processes, of which the first cannot send to the second. Those in neither reach all.
 *
 * @param bothWays whether the second cannot send to the first either
 */
public record NetworkPartition(Set<String> from, Set<String> to, boolean bothWays) {
    /** Stands for the object store. */
    public static final String BUCKET = "bucket";

    private static final List<Role> ROLES =
            List.of(Role.METADATA, Role.COORDINATOR, Role.WRITER, Role.BROKER, Role.OBJECT_LOG);

    /** A process that is named on both sides counts only for the first. */
    public static NetworkPartition of(List<String> from, List<String> to, boolean bothWays) {
        Set<String> others = new TreeSet<>(to);
        from.forEach(others::remove);
        return new NetworkPartition(new TreeSet<>(from), others, bothWays);
    }

    /** Each side is a node, the metadata leader, a role, two roles, a zone, the producer, the bucket or the whole cluster. */
    static NetworkPartition draw(SimCluster cluster, String producer) {
        RandomGenerator random = cluster.world().random();
        while (true) {
            List<String> one = drawSide(cluster, producer, random.nextInt(7));
            List<String> other = drawSide(cluster, producer, random.nextInt(13));
            NetworkPartition drawn = of(one, other, true);
            if (!drawn.to.isEmpty()) {
                return switch (random.nextInt(4)) {
                    case 0 -> new NetworkPartition(drawn.from, drawn.to, false);
                    case 1 -> new NetworkPartition(drawn.to, drawn.from, false);
                    default -> drawn;
                };
            }
        }
    }

    private static List<String> drawSide(SimCluster cluster, String producer, int kind) {
        RandomGenerator random = cluster.world().random();
        String node = pick(random, cluster.names());
        return switch (kind) {
            case 0, 1 -> List.of(node);
            case 2 -> List.of(pick(random, cluster.names(Role.WRITER)));
            case 3 -> List.of(cluster.leader());
            case 4 -> cluster.zone(node);
            case 5, 6, 7 -> cluster.names(pick(random, ROLES));
            case 8 -> cluster.names(pick(random, ROLES), pick(random, ROLES));
            case 9 -> List.of(producer);
            case 10 -> List.of(BUCKET);
            default -> {
                List<String> all = new ArrayList<>(cluster.names());
                all.addAll(random.nextBoolean() ? List.of() : List.of(producer, BUCKET));
                yield all;
            }
        };
    }

    private static <T> T pick(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Whether a request and its answer both get through. */
    public boolean connects(String one, String other) {
        return !cuts(one, other) && !cuts(other, one);
    }

    private boolean cuts(String sender, String receiver) {
        return (from.contains(sender) && to.contains(receiver))
                || (bothWays && to.contains(sender) && from.contains(receiver));
    }

    /** Starts to drop what crosses it, and returns what heals it. */
    public Runnable impose(SimCluster cluster) {
        return impose(cluster, cluster.world().wires().drop(message -> cuts(message.from(), message.to())));
    }

    /** As {@link #impose}, but what was sent meanwhile arrives once it heals, as over a connection that has stayed open. */
    Runnable imposeAsDelay(SimCluster cluster) {
        return impose(cluster, cluster.world().wires().hold(message -> cuts(message.from(), message.to())));
    }

    private Runnable impose(SimCluster cluster, Wires.Rule messages) {
        SimBucket.Rule calls = cluster.bucket().hold(call -> !connects(call.node(), BUCKET));
        return () -> {
            messages.lift();
            calls.lift();
        };
    }

    @Override
    public String toString() {
        return from + (bothWays ? " <-/-> " : " -/-> ") + to;
    }
}
