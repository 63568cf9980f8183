package dev.shardlog.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which shards make each partition, and where its copies are.
 *
 * @param version counts its changes, and those of the settings that it follows
 * @param partitions those that are searched, by id. Each shard is in exactly one, unless the cluster has no indexers
 * @param next while partitions are being split or joined, those that one commit will put in place of all the others
 * @param unusedId the id of the next new partition
 * @param stale whether the number of partitions was chosen under other settings or by an earlier release, or a change of it was postponed
 */
public record Layout(long version, List<Partition> partitions, List<Partition> next, int unusedId, boolean stale) {
    /** That of a plain log. */
    public static final Layout NONE = new Layout(0, List.of(), List.of(), 0, false);

    /** What building a partition takes of a disk, as a multiple of its parents. Both the old copies and the new go on merging. */
    public static final double ROOM_TO_BUILD = 1.5;

    public boolean isEmpty() {
        return partitions.isEmpty();
    }

    /** The one that is searched for a shard. */
    public Partition partitionOf(int shard) {
        for (Partition partition : partitions) {
            if (partition.has(shard)) {
                return partition;
            }
        }
        throw ClusterState.noShard(
                shard,
                partitions.stream().mapToInt(each -> each.shards().size()).sum());
    }

    /** The indexers that answer for a shard; none in a plain log. */
    public List<String> replicasOf(int shard) {
        return isEmpty() ? List.of() : partitionOf(shard).replicas();
    }

    /** Those that are searched, and then those that are being built. */
    public Stream<Partition> all() {
        return Stream.concat(partitions.stream(), next.stream());
    }

    /** Empty once it has been replaced or given up. */
    public Optional<Partition> find(int id) {
        return all().filter(partition -> partition.id() == id).findFirst();
    }

    /** Whether others send an indexer their requests for a partition. */
    public boolean serves(int id, String indexer) {
        return partitions.stream()
                .anyMatch(partition ->
                        partition.id() == id && partition.replicas().contains(indexer));
    }

    public boolean isBuilding(int id) {
        return next.stream().anyMatch(partition -> partition.id() == id);
    }

    /** Those that have the shards of a partition that is being built. */
    public List<Partition> parentsOf(Partition child) {
        return partitions.stream()
                .filter(partition -> partition.shards().stream().anyMatch(child::has))
                .toList();
    }

    public List<Partition> heldBy(String indexer) {
        return all().filter(partition -> partition.holders().contains(indexer)).toList();
    }

    public boolean isChanging() {
        return stale || !next.isEmpty() || partitions.stream().anyMatch(Partition::isMoving);
    }

    public Layout withPartitions(List<Partition> changed) {
        return new Layout(version, changed, next, unusedId, stale);
    }

    public Layout withNext(List<Partition> changed) {
        return new Layout(version, partitions, changed, unusedId, stale);
    }

    /**
     * Sets out for this many partitions, which have no replicas yet. Shards that are together stay together as far as
     * they can, so that a new partition is built from few old ones.
     */
    public Layout resizedTo(int count) {
        if (count == partitions.size()) {
            return new Layout(version, partitions, List.of(), unusedId, false);
        }
        if (count == next.size()) {
            return new Layout(version, partitions, next, unusedId, false);
        }
        List<Integer> shards = partitions.stream()
                .flatMap(partition -> partition.shards().stream())
                .toList();
        return new Layout(version, partitions, divide(shards, count, unusedId), unusedId + count, false);
    }

    /** Puts the next partitions in place of the present ones. */
    public Layout cutOver() {
        return new Layout(version, next, List.of(), unusedId, stale);
    }

    /** Gives up the next partitions, and leaves their number to be chosen again. */
    public Layout postponed() {
        return new Layout(version, partitions, List.of(), unusedId, true);
    }

    Layout outdated() {
        return new Layout(version + 1, partitions, next, unusedId, true);
    }

    Layout successor() {
        return new Layout(version + 1, partitions, next, unusedId, stale);
    }

    static List<Partition> divide(List<Integer> shards, int count, int firstId) {
        List<Partition> divided = new ArrayList<>();
        for (int nth = 0; nth < count; nth++) {
            List<Integer> share = shards.subList(nth * shards.size() / count, (nth + 1) * shards.size() / count);
            divided.add(new Partition(firstId + nth, share.stream().sorted().toList(), List.of()));
        }
        return List.copyOf(divided);
    }
}
