package dev.shardlog.indexer.upkeep;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.backends.SpareRoom;
import dev.shardlog.indexer.recovery.Recovery;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.BaseCheck;
import dev.shardlog.indexer.snapshot.BaseCheck.Depth;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs a {@link BaseCheck} on each new base, and slowly on all of them, over and over. Of the replicas that now serve a base's first
 * shard, the first that is up does this.
 */
public final class BaseKeeper {
    private static final Duration LOOK_PERIOD = Duration.ofSeconds(5);
    private static final Duration SCRUB_REST = Duration.ofMinutes(1);

    /** Keeps the requests for many small bases few. */
    private static final Duration SCRUB_GAP = Duration.ofSeconds(2);

    private final IndexerContext around;
    private final Loop loop;
    private final SpareRoom room;

    /** The manifests of bases that no restore can read. They stay, since the bucket may get its objects back. */
    private final Set<String> damaged = new HashSet<>();

    /** By manifest, why an object has only one copy. */
    private final Map<String, String> unpaired = new TreeMap<>();

    private List<String> problems = List.of();

    public BaseKeeper(IndexerContext around) {
        this.around = around;
        this.loop = around.loop();
        this.room = new SpareRoom(loop, around.metadata(), Bases::areKept);
    }

    public void start() {
        rounds(
                Depth.NEW_OBJECTS,
                LOOK_PERIOD,
                Duration.ZERO,
                base -> base.unchecked() && !damaged.contains(base.manifest()));
        rounds(Depth.EVERY_BYTE, SCRUB_REST, SCRUB_GAP, base -> !base.unchecked() || damaged.contains(base.manifest()));
    }

    public List<String> problems() {
        return problems;
    }

    private void rounds(Depth depth, Duration rest, Duration gap, Predicate<Base> isDue) {
        loop.schedule(
                rest,
                () -> checkEach(
                        review().stream().filter(isDue).iterator(),
                        depth,
                        gap,
                        new HashSet<>(),
                        () -> rounds(depth, rest, gap, isDue)));
    }

    private void checkEach(Iterator<Base> left, Depth depth, Duration gap, Set<String> paired, Runnable then) {
        if (left.hasNext()) {
            loop.after(
                    check(left.next(), depth, paired),
                    () -> loop.schedule(gap, () -> checkEach(left, depth, gap, paired, then)));
        } else {
            then.run();
        }
    }

    private CompletableFuture<?> check(Base base, Depth depth, Set<String> paired) {
        return new BaseCheck(around, base, depth, paired, room::isEnough)
                .run()
                .whenComplete((unstored, error) -> {
                    if (error != null && Snapshot.isLost(Failure.of(error))) {
                        damaged.add(base.manifest());
                    }
                })
                .thenCompose(unstored -> {
                    damaged.remove(base.manifest());
                    unpaired.compute(base.manifest(), (manifest, before) -> unstored.orElse(null));
                    ClusterState state = around.metadata().state();
                    return base.unchecked() && state.versionOf(base.key()) > 0
                            ? around.metadata().commit(base.checked(state)).thenApply(committed -> Done.DONE)
                            : Done.now();
                });
    }

    /** Brings the problems up to date, and gives the bases that fall to this node, oldest first. */
    private List<Base> review() {
        ClusterState state = around.metadata().state();
        Bases bases = Bases.of(state);
        List<Base> own = bases.all().stream()
                .filter(base -> !state.layout().isEmpty()
                        && Recovery.replicasUp(
                                                state,
                                                state.layout()
                                                        .partitionOf(
                                                                base.shards().getFirst()))
                                        .indexOf(around.name())
                                == 0)
                .toList();
        Set<String> manifests = own.stream().map(Base::manifest).collect(Collectors.toSet());
        damaged.retainAll(manifests);
        unpaired.keySet().retainAll(manifests);
        problems = Stream.concat(
                        own.stream()
                                .filter(base -> damaged.contains(base.manifest()))
                                .flatMap(base -> lossBy(base, bases, state).stream()),
                        unpaired.values().stream()
                                .limit(1)
                                .map(why -> "a base for restores has objects without a second copy: " + why))
                .toList();
        return own;
    }

    /** Only the oldest base has no earlier one, or the log from its start, to give way to. */
    private Optional<String> lossBy(Base base, Bases bases, ClusterState state) {
        int shard = base.shards().getFirst();
        long head = state.shard(shard).chain().head();
        List<Base> usable = bases.ofShard(shard).stream()
                .filter(each -> each.positionOf(shard) >= head)
                .toList();
        if (head == 0 || usable.isEmpty() || !usable.getFirst().manifest().equals(base.manifest())) {
            return Optional.empty();
        }
        return Optional.of("the oldest base of partition " + base.partition()
                + " is damaged in the bucket, so restores fail for instants before "
                + usable.stream()
                        .filter(later -> !damaged.contains(later.manifest()))
                        .findFirst()
                        .map(sound -> Instant.ofEpochMilli(sound.pinnedMicros() / 1000)
                                .toString())
                        .orElse("its next snapshot"));
    }
}
