package dev.shardlog.broker;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;

/** Chooses a segment's brokers by rendezvous hashing, so that a change of brokers moves only the shards that it must. */
final class Placements {
    static final int COPIES = 3;
    static final int QUORUM = 2;

    /** The incarnation of a holder that gets no appends, and refills once the segment has ended. No run has it. */
    static final long ABSENT = 0;

    private Placements() {}

    /** Three usable brokers, or two and an absent one. */
    static Optional<Placement> choose(int shard, List<Server> servers, Predicate<Server> usable) {
        List<Holder> holders = new ArrayList<>();
        fill(shard, holders, servers, usable, Server::holder);
        if (holders.size() < QUORUM) {
            return Optional.empty();
        }
        fill(shard, holders, servers, server -> server.liveness() != Liveness.LOST, Placements::absent);
        fill(shard, holders, servers, server -> true, Placements::absent);
        return complete(holders);
    }

    /** The holders that are left of an ended segment, and spares that are up, if there are enough. */
    static Optional<Placement> withSpares(int shard, List<Holder> left, List<Server> servers) {
        List<Holder> holders = new ArrayList<>(left);
        fill(shard, holders, servers, server -> server.liveness() == Liveness.UP, Placements::absent);
        return complete(holders);
    }

    private static Optional<Placement> complete(List<Holder> holders) {
        return holders.size() == COPIES ? Optional.of(new Placement(List.copyOf(holders))) : Optional.empty();
    }

    private static Holder absent(Server server) {
        return new Holder(server.name(), ABSENT);
    }

    /** Adds the best of the eligible brokers, those in unused zones first. */
    private static void fill(
            int shard,
            List<Holder> holders,
            List<Server> servers,
            Predicate<Server> eligible,
            Function<Server, Holder> naming) {
        while (holders.size() < COPIES) {
            Predicate<Server> taken =
                    server -> holders.stream().anyMatch(holder -> holder.name().equals(server.name()));
            List<String> zones =
                    servers.stream().filter(taken).map(Server::zone).toList();
            Optional<Server> best = servers.stream()
                    .filter(eligible.and(taken.negate()))
                    .min(Comparator.comparing((Server server) -> zones.contains(server.zone()))
                            .thenComparingLong(server -> rank(shard, server)));
            if (best.isEmpty()) {
                return;
            }
            holders.add(naming.apply(best.get()));
        }
    }

    private static long rank(int shard, Server server) {
        return new SplittableRandom(((long) server.name().hashCode() << 32) + shard).nextLong();
    }
}
