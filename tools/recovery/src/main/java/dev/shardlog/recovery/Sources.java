package dev.shardlog.recovery;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Voters;
import dev.shardlog.runtime.Failure;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copies of the metadata that are left.
 *
 * @param archived null if the bucket has none
 * @param onDisks by member
 */
record Sources(@Nullable ClusterState archived, Map<String, ClusterState> onDisks) {
    /** @param name where it was found, in words */
    record Source(String name, ClusterState state) {}

    /**
     * The newest state that has all that the archive has. An old disk may have run on by itself, so its version proves nothing,
     * and one that a node has disputed comes last.
     */
    Source best() {
        Stream<Source> disks = onDisks.entrySet().stream()
                .filter(disk -> archived == null || Eras.includes(disk.getValue(), Eras.seen(archived)))
                .map(disk -> new Source("the disk of " + disk.getKey(), disk.getValue()));
        return Stream.concat(Stream.ofNullable(archived).map(state -> new Source("the archive", state)), disks)
                .max(Comparator.comparing((Source source) -> Eras.dispute(source.state()) == null)
                        .thenComparingLong(source -> source.state().version()))
                .orElseThrow(() -> new Failure(
                        Failure.Kind.NOT_FOUND, "neither the bucket nor a member's disk has this cluster's metadata"));
    }

    /** Whether most voters' disks have kept up with the archive, and no node has seen more than this state. */
    boolean isLast(ClusterState best, Voters voters, Collection<Seen> seen) {
        long current = voters.names().stream()
                .map(onDisks::get)
                .filter(disk -> disk != null && (archived == null || Eras.includes(disk, Eras.seen(archived))))
                .count();
        long mayBeSpares = Math.max(0, voters.names().size() - voters.seats());
        return current - mayBeSpares >= voters.majority() && seen.stream().allMatch(each -> Eras.includes(best, each));
    }

    /** Whether the bucket has the archive as far as any disk knows it to reach. */
    boolean archiveReaches(Collection<NodeReport> reports) {
        Stream<Long> known = Stream.concat(
                onDisks.values().stream().map(state -> ArchiveState.of(state).archivedVersion()),
                reports.stream().map(NodeReport::disk).filter(Objects::nonNull).map(NodeReport.Stored::archived));
        return archived != null && known.allMatch(version -> version <= archived.version());
    }
}
