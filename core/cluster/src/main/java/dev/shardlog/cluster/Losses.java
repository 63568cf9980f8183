package dev.shardlog.cluster;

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

    /** One sentence for each stretch of a shard's log. */
    public static List<String> of(ClusterState state) {
        Set<String> lost = state.members(Role.BROKER).stream()
                .filter(broker -> broker.liveness() == Liveness.LOST)
                .map(Member::name)
                .collect(Collectors.toSet());
        List<String> losses = new ArrayList<>();
        for (Shard shard : lost.isEmpty() ? List.<Shard>of() : state.shards()) {
            addEnded(losses, shard, lost);
            addOpen(losses, shard, lost);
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
            if (segment.start() > from) {
                losses.add("positions " + from + "-" + (segment.start() - 1) + " of shard " + shard.number()
                        + " are gone: they were only on " + String.join(", ", holders));
            }
            holders.clear();
            from = segment.endPosition().orElse(from);
        }
    }

    private static void addOpen(List<String> losses, Shard shard, Set<String> lost) {
        Segment open = shard.chain().open();
        List<String> written = open == null
                ? List.of()
                : open.placement().holders().stream()
                        .filter(holder -> holder.incarnation() != 0)
                        .map(Holder::name)
                        .toList();
        List<String> gone = written.stream().filter(lost::contains).sorted().toList();
        if (open != null && gone.size() > 1) {
            String which = gone.size() == written.size()
                    ? "every write of shard %d from position %d on is gone: it was only on %s"
                    : "any write of shard %d from position %d on that had reached only %s is gone";
            losses.add(which.formatted(shard.number(), open.start(), String.join(", ", gone)));
        }
    }
}
