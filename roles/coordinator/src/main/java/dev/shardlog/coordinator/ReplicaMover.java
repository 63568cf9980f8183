package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.runtime.Condition;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Moves partitions off dismissed indexers and onto new ones, one at a time. A partition first gains a replica, and loses
 * one only when the newcomer has caught up, so it never has fewer copies that answer.
 */
final class ReplicaMover {
    private final ClusterState state;
    private final List<Shard> partitions;
    private final List<String> staying;
    private final Map<String, Integer> loads = new HashMap<>();

    ReplicaMover(ClusterState state) {
        this.state = state;
        this.partitions = state.shards().stream()
                .filter(shard ->
                        shard.partition() == shard.number() && !shard.replicas().isEmpty())
                .toList();
        this.staying = state.settings().expected(Role.INDEXER);
        partitions.forEach(partition -> partition.replicas().forEach(name -> loads.merge(name, 1, Integer::sum)));
    }

    /** Whether some partition is in the middle of a move, or should start one. */
    boolean hasWork() {
        return crowded().isPresent() || grow().isPresent();
    }

    Optional<Command> plan(Map<String, Condition> conditions) {
        return crowded().map(partition -> shrink(partition, conditions)).orElseGet(this::grow);
    }

    /** A partition that has all the replicas that it will keep, and more. */
    private Optional<Shard> crowded() {
        return partitions.stream()
                .filter(partition -> partition.replicas().size() > copies()
                        && kept(partition).size() >= copies())
                .findFirst();
    }

    private List<String> kept(Shard partition) {
        return partition.replicas().stream().filter(staying::contains).toList();
    }

    /** A replica that runs goes only when all that are kept can stand in for it. For a dead one, one of them will do. */
    private Optional<Command> shrink(Shard partition, Map<String, Condition> conditions) {
        List<String> replicas = partition.replicas();
        String surplus = replicas.stream()
                .filter(name -> !staying.contains(name))
                .min(Comparator.comparing(this::isUp))
                .orElseGet(() ->
                        Collections.max(replicas.subList(0, replicas.size() - 1), Comparator.comparingInt(this::load)));
        long caughtUp = kept(partition).stream()
                .filter(name -> !name.equals(surplus) && hasCaughtUp(name, conditions))
                .count();
        List<String> rest =
                replicas.stream().filter(name -> !name.equals(surplus)).toList();
        return caughtUp >= (isUp(surplus) ? copies() : 1)
                ? Optional.of(new MemberCommand.Replicate(partition.number(), replicas, rest))
                : Optional.empty();
    }

    /** The count shows that the report was made after the indexer heard of its newest partition. */
    private boolean hasCaughtUp(String indexer, Map<String, Condition> conditions) {
        Condition condition = conditions.getOrDefault(indexer, Condition.STARTING);
        return isUp(indexer)
                && condition.ready()
                && condition.figures().getOrDefault("partitions", -1L) == load(indexer);
    }

    private Optional<Command> grow() {
        List<String> lightestFirst = staying.stream()
                .filter(this::isUp)
                .sorted(Comparator.comparingInt(this::load))
                .toList();
        for (Shard partition : partitions) {
            List<String> replicas = partition.replicas();
            Optional<String> newcomer = lightestFirst.stream()
                    .filter(name -> !replicas.contains(name))
                    .findFirst();
            if (newcomer.isPresent()
                    && (kept(partition).size() < copies()
                            || replicas.stream().anyMatch(name -> load(name) > load(newcomer.get()) + 1))) {
                List<String> grown =
                        Stream.concat(replicas.stream(), newcomer.stream()).toList();
                return Optional.of(new MemberCommand.Replicate(partition.number(), replicas, grown));
            }
        }
        return Optional.empty();
    }

    private int copies() {
        return Math.min(state.settings().replicas(), staying.size());
    }

    private int load(String indexer) {
        return loads.getOrDefault(indexer, 0);
    }

    private boolean isUp(String indexer) {
        Member member = state.members().get(indexer);
        return member != null && member.up();
    }
}
