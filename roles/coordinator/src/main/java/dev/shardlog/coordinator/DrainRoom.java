package dev.shardlog.coordinator;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.FreeSpace;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps drains from filling their targets, which would stop the shards that write there. Not every segment has a recorded
 * size, so copies that have begun are slowed and paused too.
 */
final class DrainRoom {
    private static final Duration MEASURE_EVERY = Duration.ofSeconds(1);
    private static final Duration TRUSTED_FOR = MEASURE_EVERY.multipliedBy(3);
    /** Copies leave this part of the most room that a target has had, and take this part of what is left in a second. */
    private static final int PARTS = 8;

    /** @param lacking why no copy may begin */
    private record Target(long mostBytes, long bytesPerSecond, Optional<String> lacking) {}

    private final Loop loop;
    private final Metadata metadata;
    private final Runnable onMeasured;
    private final Map<String, Target> targets = new TreeMap<>();
    private long measuredNs;

    DrainRoom(Loop loop, Metadata metadata, Runnable onMeasured) {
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

    /** For all copies together; 0 while they must pause. */
    long bytesPerSecondTo(String backend) {
        Target target = targets.get(backend);
        return target == null || loop.hasElapsed(measuredNs, TRUSTED_FOR) ? 0 : target.bytesPerSecond();
    }

    /** The room that a drain waits for, in words for an operator. */
    Optional<String> lacking() {
        return targets.values().stream()
                .flatMap(target -> target.lacking().stream())
                .findFirst();
    }

    private void measure() {
        List<String> names = metadata.state().backends().values().stream()
                .flatMap(spec -> Stream.ofNullable(spec.drain()))
                .map(BackendSpec.Drain::to)
                .toList();
        targets.keySet().retainAll(names);
        if (!names.isEmpty()) {
            loop.detach(metadata.conditions().thenAccept(conditions -> {
                measuredNs = loop.nowNs();
                names.forEach(name -> targets.put(name, judge(name, conditions)));
                onMeasured.run();
            }));
        }
    }

    private Target judge(String backend, Map<String, Condition> conditions) {
        Target before = targets.get(backend);
        long most = before == null ? 0 : before.mostBytes();
        Long free = FreeSpace.of(metadata.state(), conditions, backend).bytes();
        if (free == null) {
            return new Target(most, Long.MAX_VALUE, Optional.empty());
        }
        most = Math.max(most, free);
        Optional<String> lacking = FreeSpace.lackingForDrains(metadata.state(), conditions, backend);
        String floor = "more room on '" + backend + "', whose last " + (free >> 20) + " MiB are kept for writes";
        return free > most / PARTS || (lacking.isEmpty() && knowsAllSizes(backend))
                ? new Target(most, free / PARTS, lacking)
                : new Target(most, 0, Optional.of(lacking.orElse(floor)));
    }

    private boolean knowsAllSizes(String target) {
        List<String> sources = metadata.state().drainingInto(target);
        return metadata.state().shards().stream()
                .flatMap(shard -> shard.chain().kept())
                .noneMatch(segment -> segment.lacksSize() && sources.contains(segment.backend()));
    }
}
