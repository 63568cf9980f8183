package dev.shardlog.metadata;

import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Finds the writers that work, but whose writes wait far longer than the others' on the same backend, as on a starved machine.
 * It compares with the median writer, so a slow backend or an overload of all makes no laggard. A writer's own figures leave out
 * the way to it and back, so the time that it takes over the leader's knocks is added.
 */
final class Laggards {
    /** What a laggard gives up. */
    enum Relief {
        HALF,
        /** Half has not helped. */
        ALL
    }

    private static final int SLOWER_TIMES = 2;

    /** A writer with more than this many times the median's load is slow for its shards' sake, and so would their heir be. */
    private static final int BUSIER_TIMES = 2;

    private static final int LEAST_WRITERS = 3;

    /** The median of fewer writes in a period says little. */
    private static final int LEAST_WRITES = 5;

    /** Longer than a pause or a takeover spoils the figures. Each second in which a writer is quick takes one off its count. */
    private static final long PATIENCE_NS = Duration.ofMillis(4500).toNanos();

    /** Its count after a relief. */
    private static final long RELIEVED_NS = PATIENCE_NS / 3;

    /** A laggard gets no shards while its knocks take this part of {@code laggingWrite} longer than the others'. */
    private static final int SLOW_KNOCK_DIVISOR = 3;

    private static final class Count {
        long slowNs;
        int reliefs;
    }

    private final Loop loop;

    /** Of the writers that are slow, or have lately been. */
    private final Map<String, Count> counts = new HashMap<>();

    /** The laggards whose knocks have not been quick since. */
    private final Set<String> starved = new HashSet<>();

    private long judgedNs;

    Laggards(Loop loop) {
        this.loop = loop;
    }

    /** Call once a tick. Returns those that should give up shards, until they have been {@link #relieved}. */
    Map<String, Relief> judge(
            List<Handover.Writer> writers, Collection<String> backends, ToLongFunction<String> knockNs) {
        long passedNs =
                Math.min(loop.awakeNs() - judgedNs, loop.timings().knockGap().toNanos());
        judgedNs = loop.awakeNs();
        Set<String> slow = backends.stream()
                .flatMap(backend -> slowOn(backend, writers, knockNs).stream())
                .collect(Collectors.toSet());
        slow.forEach(writer -> counts.computeIfAbsent(writer, _ -> new Count()));
        Map<String, Relief> due = new TreeMap<>();
        counts.forEach((writer, count) -> {
            count.slowNs = Math.min(PATIENCE_NS, count.slowNs + (slow.contains(writer) ? passedNs : -passedNs));
            // A shard that could not leave with the rest follows as soon as it can.
            if (count.slowNs >= PATIENCE_NS || count.reliefs > 1) {
                due.put(writer, count.reliefs > 0 ? Relief.ALL : Relief.HALF);
            }
        });
        counts.values().removeIf(count -> count.slowNs <= 0);
        if (!starved.isEmpty() && !writers.isEmpty()) {
            long mostNs = median(writers, writer -> knockNs.applyAsLong(writer.name()))
                    + loop.timings().laggingWrite().toNanos() / SLOW_KNOCK_DIVISOR;
            starved.removeIf(writer -> knockNs.applyAsLong(writer) <= mostNs);
        }
        return due;
    }

    void relieved(String writer) {
        Count count = counts.computeIfAbsent(writer, _ -> new Count());
        count.slowNs = RELIEVED_NS;
        count.reliefs++;
        starved.add(writer);
    }

    boolean isSlow(String writer) {
        return counts.containsKey(writer);
    }

    /** Whether it has been a laggard, and is still slow to answer, with or without shards. */
    boolean isStarved(String writer) {
        return starved.contains(writer);
    }

    /** What an earlier term found is stale. */
    void clear() {
        counts.clear();
        starved.clear();
    }

    private List<String> slowOn(String backend, List<Handover.Writer> writers, ToLongFunction<String> knockNs) {
        Map<String, Traffic> busy = new HashMap<>();
        writers.forEach(writer -> busy.put(writer.name(), Traffic.of(writer.condition(), backend)));
        busy.values().removeIf(traffic -> traffic.writes() < LEAST_WRITES);
        if (busy.size() < LEAST_WRITERS) {
            return List.of();
        }
        ToLongFunction<Map.Entry<String, Traffic>> waitNs =
                own -> own.getValue().p50Micros() * 1000 + knockNs.applyAsLong(own.getKey());
        long usualNs = median(busy.entrySet(), waitNs);
        long mostNs = Math.max(
                SLOWER_TIMES * usualNs, usualNs + loop.timings().laggingWrite().toNanos());
        long mostWrites = BUSIER_TIMES * median(busy.values(), Traffic::writes);
        long mostBytes = BUSIER_TIMES * median(busy.values(), Traffic::bytes);
        return busy.entrySet().stream()
                .filter(own -> waitNs.applyAsLong(own) > mostNs
                        && own.getValue().writes() <= mostWrites
                        && own.getValue().bytes() <= mostBytes)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Of two in the middle, the higher. */
    private static <T> long median(Collection<T> all, ToLongFunction<T> figure) {
        return all.stream().mapToLong(figure).sorted().toArray()[all.size() / 2];
    }
}
