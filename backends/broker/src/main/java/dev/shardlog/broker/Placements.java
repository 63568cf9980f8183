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
import java.util.stream.IntStream;

/**
 * Chooses a segment's brokers. Each shard is dealt three, so that all hold equally many shards and a writer talks to
 * few. Rendezvous hashing replaces one that cannot be used, so only that one's shards move, and they scatter.
 */
final class Placements {
    static final int COPIES = 3;
    static final int QUORUM = 2;

    /** The incarnation of a holder that gets no appends, and refills once the segment has ended. No run has it. */
    static final long ABSENT = 0;

    private Placements() {}

    /** Three usable brokers, or two and an absent one. */
    static Optional<Placement> choose(int shard, double rank, List<Server> servers, Predicate<Server> usable) {
        List<Server> dealt = deal(rank, servers);
        Comparator<Server> liking =
                Comparator.comparing((Server server) -> !dealt.contains(server)).thenComparing(byHash(shard));
        List<Holder> holders = new ArrayList<>();
        fill(liking, holders, servers, usable, Server::holder);
        if (holders.size() < QUORUM) {
            return Optional.empty();
        }
        fill(liking, holders, servers, server -> !server.isRetiring(), Placements::absent);
        fill(liking, holders, servers, server -> true, Placements::absent);
        return complete(holders);
    }

    /** The brokers that are up and should join these holders, to make three. There may be too few. */
    static List<Holder> spares(int shard, List<Holder> staying, List<Server> servers) {
        List<Holder> holders = new ArrayList<>(staying);
        fill(byHash(shard), holders, servers, server -> server.liveness() == Liveness.UP, Placements::absent);
        return List.copyOf(holders.subList(staying.size(), holders.size()));
    }

    /** These holders and the best others, whatever their state, to make three. */
    static Placement completing(int shard, List<Holder> given, List<Server> servers) {
        List<Holder> holders = new ArrayList<>(given);
        fill(byHash(shard), holders, servers, server -> !server.isRetiring(), Placements::absent);
        fill(byHash(shard), holders, servers, server -> true, Placements::absent);
        return new Placement(List.copyOf(holders));
    }

    /** Whether all of a placement's holders are written to, in as many zones as the other's. */
    static boolean isAsSafe(Placement one, Placement other, List<Server> servers) {
        return one.holders().stream().allMatch(holder -> holder.incarnation() != ABSENT)
                && zonesOf(one, servers) >= zonesOf(other, servers);
    }

    private static long zonesOf(Placement placement, List<Server> servers) {
        return servers.stream()
                .filter(server -> placement.names(server.name()))
                .map(Server::zone)
                .distinct()
                .count();
    }

    /** Lines the brokers up by zone, and takes the one at the shard's rank in each third of the line. */
    private static List<Server> deal(double rank, List<Server> servers) {
        List<Server> line =
                servers.stream().sorted(Comparator.comparing(Server::zone)).toList();
        return IntStream.range(0, Math.min(COPIES, line.size()))
                .mapToObj(third -> line.get((int) ((third + rank) * line.size() / COPIES)))
                .toList();
    }

    private static Optional<Placement> complete(List<Holder> holders) {
        return holders.size() == COPIES ? Optional.of(new Placement(List.copyOf(holders))) : Optional.empty();
    }

    static Holder absent(Server server) {
        return new Holder(server.name(), ABSENT);
    }

    /** Adds the best of the eligible brokers, those in unused zones first. */
    private static void fill(
            Comparator<Server> liking,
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
                            .thenComparing(liking));
            if (best.isEmpty()) {
                return;
            }
            holders.add(naming.apply(best.get()));
        }
    }

    static Comparator<Server> byHash(int shard) {
        return Comparator.comparingLong(server -> rank(shard, server.name()));
    }

    /** Orders brokers in another way for each key. */
    static long rank(int key, String broker) {
        return new SplittableRandom(((long) broker.hashCode() << 32) + key).nextLong();
    }
}
