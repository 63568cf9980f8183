package dev.shardlog.coordinator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.status.FreeSpace;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Keeps drains from filling their targets, which would stop the shards that write there. Not every segment has a recorded
 * size, so copies that have begun are slowed too, and ended when little room is left.
 */
final class DrainRoom {
    private static final Duration MEASURE_EVERY = Duration.ofSeconds(1);
    private static final Duration TRUSTED_FOR = MEASURE_EVERY.multipliedBy(3);
    /** Copies leave this part of the most room that a target has had, and take this part of what is left in a second. */
    private static final int PARTS = 8;

    /** Ending the copies frees their room, so they would begin again at once. Only more room than ever cuts this short. */
    private static final Duration RETRY_AFTER = Duration.ofMinutes(10);

    /**
     * @param mostByNode the most room that each server has had. One that is down must count neither now nor then
     * @param lacking why no copy may begin
     * @param overflowedNs when its copies were ended for want of room, for as long as they wait
     */
    private record Target(
            Map<String, Long> mostByNode, long bytesPerSecond, Optional<String> lacking, OptionalLong overflowedNs) {}

    private final Loop loop;
    private final Metadata metadata;
    private final Consumer<Map<String, Condition>> onMeasured;
    private final Map<String, Target> targets = new TreeMap<>();
    private final Map<String, Set<String>> cramped = new TreeMap<>();
    private long measuredNs;

    DrainRoom(Loop loop, Metadata metadata, Consumer<Map<String, Condition>> onMeasured) {
        this.loop = loop;
        this.metadata = metadata;
        this.onMeasured = onMeasured;
        loop.every(MEASURE_EVERY, this::measure);
    }

    /** Whether it has measured no drain's target. */
    boolean isEmpty() {
        return targets.isEmpty();
    }

    boolean allowsCopyTo(String backend) {
        Target target = targets.get(backend);
        return target != null && target.lacking().isEmpty();
    }

    /** The servers that new copies had better avoid. */
    Set<String> crampedIn(String backend) {
        return cramped.getOrDefault(backend, Set.of());
    }

    /** For all copies together: 0 if they must end, and a trickle while the room is not known. */
    long bytesPerSecondTo(String backend) {
        Target target = targets.get(backend);
        return target == null || loop.hasElapsed(measuredNs, TRUSTED_FOR) ? 1 : target.bytesPerSecond();
    }

    /** The room that a drain waits for, in words for an operator. */
    Optional<String> lacking() {
        return targets.values().stream()
                .flatMap(target -> target.lacking().stream())
                .findFirst();
    }

    private void measure() {
        List<String> names = metadata.state().backends().keySet().stream()
                .flatMap(backend -> metadata.state().drainOf(backend).stream())
                .map(BackendSpec.Drain::to)
                .toList();
        targets.keySet().retainAll(names);
        if (!names.isEmpty()) {
            loop.detach(metadata.conditions().thenAccept(conditions -> {
                measuredNs = loop.nowNs();
                for (String name : names) {
                    targets.put(name, judge(name, conditions));
                    cramped.put(
                            name,
                            FreeSpace.of(metadata.state(), conditions, name).cramped());
                }
                onMeasured.accept(conditions);
            }));
        }
    }

    private Target judge(String backend, Map<String, Condition> conditions) {
        Target before = targets.getOrDefault(backend, new Target(Map.of(), 0, Optional.empty(), OptionalLong.empty()));
        FreeSpace space = FreeSpace.of(metadata.state(), conditions, backend);
        Long free = space.bytes();
        if (free == null) {
            return new Target(before.mostByNode(), Long.MAX_VALUE, Optional.empty(), before.overflowedNs());
        }
        Map<String, Long> mostByNode = new TreeMap<>(before.mostByNode());
        space.byNode().forEach((node, bytes) -> mostByNode.merge(node, bytes, Math::max));
        long most = roomOf(space, mostByNode);
        long mostBefore = roomOf(space, before.mostByNode());
        Optional<String> lacking = FreeSpace.lackingForDrains(metadata.state(), conditions, backend);
        boolean waits = before.overflowedNs().isPresent()
                && !loop.hasElapsed(before.overflowedNs().getAsLong(), RETRY_AFTER)
                && free - mostBefore <= mostBefore / PARTS;
        if ((!waits && free > most / PARTS) || (lacking.isEmpty() && knowsAllSizes(backend))) {
            return new Target(mostByNode, Math.max(1, free / PARTS), lacking, OptionalLong.empty());
        }
        return new Target(
                before.mostByNode(),
                0,
                Optional.of(lacking.orElse("more room on '" + backend + "', which its copies would have filled")),
                waits ? before.overflowedNs() : OptionalLong.of(loop.nowNs()));
    }

    /** What the servers that are in {@code space} would hold with this much room each. */
    private static long roomOf(FreeSpace space, Map<String, Long> byNode) {
        Map<String, Long> same = new TreeMap<>();
        space.byNode().keySet().forEach(node -> same.put(node, byNode.getOrDefault(node, 0L)));
        return requireNonNull(new FreeSpace(same).bytes());
    }

    private boolean knowsAllSizes(String target) {
        List<String> sources = metadata.state().drainingInto(target);
        return metadata.state().shards().stream()
                .flatMap(shard -> shard.chain().kept())
                .noneMatch(segment -> segment.lacksSize() && sources.contains(segment.backend()));
    }
}
