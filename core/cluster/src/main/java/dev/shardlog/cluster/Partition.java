package dev.shardlog.cluster;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Shards whose documents share one index. It is the unit of searching, copying and snapshots. Its shards never change,
 * and its replicas do.
 *
 * @param id never used again in this cluster
 * @param shards in rising order
 * @param replicas the indexers that answer for it, in name order
 * @param joining those that are catching up, and that nobody asks yet
 * @param leaving those of the replicas that go once the others can do without them
 */
public record Partition(
        int id, List<Integer> shards, List<String> replicas, List<String> joining, List<String> leaving) {
    /** One whose replicas stay as they are. */
    public Partition(int id, List<Integer> shards, List<String> replicas) {
        this(id, shards, replicas.stream().sorted().toList(), List.of(), List.of());
    }

    public boolean has(int shard) {
        return Collections.binarySearch(shards, shard) >= 0;
    }

    /** Every indexer that has a copy, or is making one. */
    public List<String> holders() {
        return joining.isEmpty()
                ? replicas
                : Stream.concat(replicas.stream(), joining.stream()).sorted().toList();
    }

    /** The holders that will be left when its moves have ended. */
    public List<String> staying() {
        return holders().stream().filter(name -> !leaving.contains(name)).toList();
    }

    public boolean isMoving() {
        return !joining.isEmpty() || !leaving.isEmpty();
    }

    /** Sets out for these holders. No replica goes yet. */
    public Partition movingTo(List<String> wanted) {
        return new Partition(
                id,
                shards,
                replicas,
                wanted.stream()
                        .filter(name -> !replicas.contains(name))
                        .sorted()
                        .toList(),
                replicas.stream().filter(name -> !wanted.contains(name)).toList());
    }

    /** Makes replicas of these joining indexers. */
    public Partition promoting(List<String> caughtUp) {
        return new Partition(
                id,
                shards,
                Stream.concat(replicas.stream(), caughtUp.stream()).sorted().toList(),
                without(joining, caughtUp),
                leaving);
    }

    /** Lets these leaving replicas go. */
    public Partition dropping(List<String> gone) {
        return new Partition(id, shards, without(replicas, gone), joining, without(leaving, gone));
    }

    private static List<String> without(List<String> names, List<String> others) {
        return names.stream().filter(name -> !others.contains(name)).toList();
    }
}
