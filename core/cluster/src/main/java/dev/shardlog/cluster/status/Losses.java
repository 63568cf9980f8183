package dev.shardlog.cluster.status;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LostDisk;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Names the parts of the log that were only on brokers that have been declared lost. It knows only where segments were
 * placed. What a surviving holder turns out to lack, that broker reports itself.
 */
public final class Losses {
    private Losses() {}

    /** Whether two brokers are lost that may have confirmed a write of the shard's open segment between them. */
    public static boolean isTailInDoubt(ClusterState state, int shard) {
        return state.shard(shard).chain().unended().stream()
                .anyMatch(segment -> writtenTo(segment).stream()
                                .filter(lostFor(segment, state)::contains)
                                .count()
                        > 1);
    }

    /** One sentence for each stretch of a shard's log. */
    public static List<String> of(ClusterState state) {
        Set<String> lost = lostBrokers(state);
        List<String> losses = new ArrayList<>();
        for (Shard shard : lost.isEmpty() ? List.<Shard>of() : state.shards()) {
            addEnded(losses, shard, lost);
            shard.chain().unended().forEach(segment -> addUnended(losses, shard, segment, lostFor(segment, state)));
        }
        return losses;
    }

    private static void addEnded(List<String> losses, Shard shard, Set<String> lost) {
        Set<String> holders = new TreeSet<>();
        long from = shard.chain().head();
        for (Segment segment : shard.chain().segments()) {
            List<String> names =
                    segment.placement().holders().stream().map(Holder::name).toList();
            if (segment.end() != null && !names.isEmpty() && lost.containsAll(names)) {
                holders.addAll(names);
                continue;
            }
            if (segment.start() > from && !holders.isEmpty()) {
                losses.add("positions " + from + "-" + (segment.start() - 1) + " of shard " + shard.number()
                        + " are gone: they were only on " + String.join(", ", holders));
            }
            holders.clear();
            from = segment.endPosition().orElse(from);
        }
    }

    /** An announced segment's start is not known, but lies at or after the open one's. */
    private static void addUnended(List<String> losses, Shard shard, Segment segment, Set<String> lost) {
        Segment open = shard.chain().open();
        List<String> written = writtenTo(segment);
        List<String> gone = written.stream().filter(lost::contains).sorted().toList();
        if (open == null || gone.size() < 2) {
            return;
        }
        String names = String.join(", ", gone);
        written.stream()
                .filter(name -> !lost.contains(name))
                .findFirst()
                .ifPresentOrElse(
                        third -> losses.add(lastWrites(shard.number(), open.start(), names, third)),
                        () -> losses.add(
                                segment.equals(open)
                                        ? "every write of shard %d from position %d on is gone: it was only on %s"
                                                .formatted(shard.number(), open.start(), names)
                                        : "any write of shard %d since its last takeover began is gone: it was only on %s"
                                                .formatted(shard.number(), names)));
    }

    /** What the operator accepts when one holder is left. */
    private static String lastWrites(int shard, long from, String lost, String third) {
        return "any write of shard " + shard + " from position " + from + " on that had reached only " + lost
                + " is gone. If its writer is gone too, the shard goes on from where " + third
                + " ends, after a gap in its positions. It waits instead if " + third
                + " has restarted, fell behind or has a gap, or if a writer or reader has seen a later position";
    }

    /** With the holders that have joined again, and have not brought their disks back. */
    private static Set<String> lostFor(Segment segment, ClusterState state) {
        Set<String> lost = new TreeSet<>(lostBrokers(state));
        segment.placement().holders().stream()
                .filter(holder -> LostDisk.of(state, holder.name()).runs().contains(holder.incarnation()))
                .forEach(holder -> lost.add(holder.name()));
        return lost;
    }

    /** With those that have left: a segment may name one as its absent third. */
    private static Set<String> lostBrokers(ClusterState state) {
        return state.members().values().stream()
                .filter(member -> member.role() == Role.BROKER && member.liveness() == Liveness.LOST)
                .map(Member::name)
                .collect(Collectors.toSet());
    }

    private static List<String> writtenTo(Segment segment) {
        return segment.placement().holders().stream()
                .filter(holder -> holder.incarnation() != 0)
                .map(Holder::name)
                .toList();
    }
}
