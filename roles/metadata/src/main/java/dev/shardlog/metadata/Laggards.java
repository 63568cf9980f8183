package dev.shardlog.metadata;

import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Finds the writers that work, but whose writes wait far longer than the others' on the same backend, as on a starved machine.
 * It compares with the median writer, so a slow backend or an overload of all makes no laggard.
 */
final class Laggards {
    private static final int SLOWER_TIMES = 4;

    /** A writer with more than this many times the median's load is slow for its shards' sake, and so would their heir be. */
    private static final int BUSIER_TIMES = 2;

    private static final int LEAST_WRITERS = 3;

    /** The median of fewer writes in a period says little. */
    private static final int LEAST_WRITES = 5;

    /** Longer than a pause or a takeover spoils the figures. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Loop loop;

    /** For each writer that is slow now, since when, or when it last gave up shards. */
    private final Map<String, Long> slowSinceNs = new HashMap<>();

    Laggards(Loop loop) {
        this.loop = loop;
    }

    /** Call once a tick. Returns those that should give up shards now. */
    Set<String> judge(List<Handover.Writer> writers, Collection<String> backends) {
        Set<String> slow = new TreeSet<>();
        backends.forEach(backend -> slow.addAll(slowOn(backend, writers)));
        slowSinceNs.keySet().retainAll(slow);
        slow.removeIf(writer -> !loop.hasBeenAwake(slowSinceNs.computeIfAbsent(writer, _ -> loop.awakeNs()), PATIENCE));
        slow.forEach(writer -> slowSinceNs.put(writer, loop.awakeNs()));
        return slow;
    }

    boolean isSlow(String writer) {
        return slowSinceNs.containsKey(writer);
    }

    /** What an earlier term found is stale. */
    void clear() {
        slowSinceNs.clear();
    }

    private List<String> slowOn(String backend, List<Handover.Writer> writers) {
        Map<String, Traffic> busy = new HashMap<>();
        writers.forEach(writer -> busy.put(writer.name(), Traffic.of(writer.condition(), backend)));
        busy.values().removeIf(traffic -> traffic.writes() < LEAST_WRITES);
        if (busy.size() < LEAST_WRITERS) {
            return List.of();
        }
        long mostMicros = Math.max(
                SLOWER_TIMES * median(busy.values(), Traffic::p50Micros),
                loop.timings().laggingWrite().toNanos() / 1000);
        long mostWrites = BUSIER_TIMES * median(busy.values(), Traffic::writes);
        long mostBytes = BUSIER_TIMES * median(busy.values(), Traffic::bytes);
        busy.values()
                .removeIf(own -> own.p50Micros() <= mostMicros || own.writes() > mostWrites || own.bytes() > mostBytes);
        return List.copyOf(busy.keySet());
    }

    /** Of two in the middle, the higher. */
    private static long median(Collection<Traffic> all, ToLongFunction<Traffic> figure) {
        return all.stream().mapToLong(figure).sorted().toArray()[all.size() / 2];
    }
}
