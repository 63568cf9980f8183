package dev.shardlog.indexer;

import dev.shardlog.runtime.Loop;
import dev.shardlog.search.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The outcomes of a partition's latest writes, until their gateways have asked for them. It lives on the loop. */
final class RecentOutcomes {
    /** Well past the longest that a gateway waits between a write's ack and its outcome. */
    private static final Duration KEPT = Duration.ofMinutes(2);

    private static final int RUN_BYTES = 160;
    private static final int OUTCOME_BYTES = 48;

    /** The outcomes at consecutive positions of one shard. */
    record Run(int slot, long from, List<Outcome> outcomes) {}

    private record Kept(Run run, long sinceNs, long bytes) {}

    private final Loop loop;
    private final long maxBytes;
    private final List<NavigableMap<Long, Run>> bySlot = new ArrayList<>();
    private final ArrayDeque<Kept> oldestFirst = new ArrayDeque<>();
    private long bytes;

    RecentOutcomes(Loop loop, int slots, long maxBytes) {
        this.loop = loop;
        this.maxBytes = maxBytes;
        IntStream.range(0, slots).forEach(slot -> bySlot.add(new TreeMap<>()));
    }

    /** Makes room first, so that the newest runs are there for whoever waits for them. */
    void add(List<Run> runs) {
        while (!oldestFirst.isEmpty()
                && (bytes > maxBytes || loop.hasElapsed(oldestFirst.getFirst().sinceNs(), KEPT))) {
            Kept oldest = oldestFirst.removeFirst();
            bySlot.get(oldest.run().slot()).remove(oldest.run().from());
            bytes -= oldest.bytes();
        }
        long nowNs = loop.nowNs();
        for (Run run : runs) {
            long size = RUN_BYTES;
            for (Outcome outcome : run.outcomes()) {
                size += outcome.kind() == Outcome.Kind.ACCEPTED ? Long.BYTES : OUTCOME_BYTES + outcome.detail().length;
            }
            bySlot.get(run.slot()).put(run.from(), run);
            oldestFirst.addLast(new Kept(run, nowNs, size));
            bytes += size;
        }
    }

    Outcome at(int slot, long position) {
        Map.Entry<Long, Run> before = bySlot.get(slot).floorEntry(position);
        return before == null
                        || position - before.getKey()
                                >= before.getValue().outcomes().size()
                ? Outcome.FORGOTTEN
                : before.getValue().outcomes().get((int) (position - before.getKey()));
    }
}
