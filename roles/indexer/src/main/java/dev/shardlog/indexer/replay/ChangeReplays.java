package dev.shardlog.indexer.replay;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.FailedBases;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a few {@link ChangeReplay}s, for the readers of changes that are behind what replicas keep in memory. It lives on the loop. */
public final class ChangeReplays {
    private static final int MOST = 4;

    /** Skipping fewer positions than this costs less than fetching a base. */
    private static final long WORTH_A_BASE = 200_000;

    private static final Duration LONGEST_POLL = Duration.ofSeconds(1);
    private static final Duration IDLE = Duration.ofSeconds(60);

    /** One that has not been asked for this long gives way to a new one. */
    private static final Duration GIVES_WAY_AFTER = Duration.ofSeconds(3);

    private final IndexerContext around;
    private final Loop loop;
    private final Worker worker;

    /** By folder. */
    private final NavigableMap<Integer, ChangeReplay> running = new TreeMap<>();

    private final FailedBases failed = new FailedBases();

    public ChangeReplays(IndexerContext around) {
        this.around = around;
        this.loop = around.loop();
        this.worker = loop.worker("changes");
    }

    /** Deletes what an earlier process has left among the node's folders, or what could not be deleted before. */
    public void tidy(Set<Integer> found) {
        folders()
                .filter(folder -> found.contains(folder) && !running.containsKey(folder))
                .forEach(folder -> loop.detach(worker.run(() -> ScratchCopy.deleteFiles(around, folder))));
    }

    private static IntStream folders() {
        return IntStream.range(Replays.FOLDER - MOST, Replays.FOLDER);
    }

    public CompletableFuture<ChangeMessages.Page> read(ChangeMessages.Read asked) {
        ChangeReplay replay = choose(around.metadata().state(), asked);
        replay.usedNs = loop.nowNs();
        CompletableFuture<ChangeMessages.Page> page = replay.read(asked);
        CompletableFuture<ChangeMessages.Page> answer = new CompletableFuture<>();
        Loop.Timer timer =
                loop.schedule(LONGEST_POLL, () -> answer.complete(ChangeMessages.Page.none(around.name(), asked)));
        loop.after(page, timer::cancel);
        loop.when(
                page,
                found -> {
                    if (found.next() == asked.from()) {
                        replay.noteBehind(asked.shard());
                    }
                    answer.complete(found);
                },
                failure -> {
                    if (failure.label().equals(ChangeReplay.FORGOTTEN)) {
                        answer.completeExceptionally(ChangeReplay.gone(asked));
                        return;
                    }
                    Base base = replay.base;
                    if (end(replay)
                            && base != null
                            && replay.hasFailedToOpen()
                            && failure.kind() == Failure.Kind.GONE) {
                        failed.add(base, Snapshot.isLost(failure));
                    }
                    // The next attempt finds another base, or that none is left.
                    answer.completeExceptionally(Failure.retryable(failure.getMessage()));
                });
        return answer;
    }

    /** The nearest that is running, unless a base is much nearer. */
    private ChangeReplay choose(ClusterState state, ChangeMessages.Read asked) {
        Bases bases = Bases.of(state);
        LongPredicate leadsThere = start -> bases.leads(asked.shard(), start, asked.from());
        ChangeReplay nearest = running.values().stream()
                .filter(replay -> leadsThere.test(replay.reachOf(asked.shard())))
                .max(Comparator.comparingLong(replay -> replay.reachOf(asked.shard())))
                .orElse(null);
        Partition partition = state.layout().partitions().stream()
                .filter(each -> each.has(asked.shard()))
                .findFirst()
                .orElseThrow();
        List<Base> fitting = Stream.concat(
                        bases.ofShard(asked.shard()).stream(),
                        Stream.ofNullable(Base.ofSnapshot(state, partition, 0, 0)))
                .filter(each -> leadsThere.test(each.positionOf(asked.shard())))
                .toList();
        Base base = fitting.stream()
                .filter(each -> !failed.contains(each))
                .max(Comparator.comparingLong(each -> each.positionOf(asked.shard())))
                .orElse(null);
        if (nearest != null
                && (base == null
                        || state.shard(asked.shard())
                                        .chain()
                                        .writesBetween(nearest.reachOf(asked.shard()), base.positionOf(asked.shard()))
                                <= WORTH_A_BASE)) {
            return nearest;
        }
        if (base == null && !leadsThere.test(0)) {
            if (failed.forgetUnreadable(fitting)) {
                return choose(state, asked);
            }
            throw ChangeReplay.gone(asked);
        }
        return start(base, base == null ? partition.shards() : base.shards());
    }

    private ChangeReplay start(@Nullable Base base, List<Integer> shards) {
        if (running.size() == MOST) {
            running.values().stream()
                    .min(Comparator.comparingLong(replay -> replay.usedNs - loop.nowNs()))
                    .filter(idlest -> loop.hasElapsed(idlest.usedNs, GIVES_WAY_AFTER))
                    .ifPresent(this::end);
        }
        int folder = folders()
                .filter(each -> !running.containsKey(each))
                .findFirst()
                .orElseThrow(() -> new Failure(
                        Failure.Kind.OVERLOADED,
                        around.name() + " runs " + MOST + " replays for other readers of changes"));
        ChangeReplay replay = new ChangeReplay(around, new ScratchCopy(around, worker, folder), base, shards);
        running.put(folder, replay);
        watch(replay);
        return replay;
    }

    private void watch(ChangeReplay replay) {
        loop.schedule(IDLE.dividedBy(4), () -> {
            if (loop.hasElapsed(replay.usedNs, IDLE)) {
                var _ = end(replay);
            } else {
                watch(replay);
            }
        });
    }

    /** Returns whether it was running. */
    private boolean end(ChangeReplay replay) {
        List<Integer> folder = running.keySet().stream()
                .filter(each -> replay.equals(running.get(each)))
                .toList();
        if (folder.isEmpty()) {
            return false;
        }
        running.remove(folder.getFirst());
        replay.close();
        loop.detach(worker.run(() -> ScratchCopy.deleteFiles(around, folder.getFirst())));
        return true;
    }
}
