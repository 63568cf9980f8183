package dev.shardlog.indexer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.reader.AskProgress;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the partitions that the layout gives this node, closes the others, and tells cleanup what they need of the log. */
final class HostedPartitions {
    private static final Logger LOG = LoggerFactory.getLogger(HostedPartitions.class);
    private static final Duration PASS_PERIOD = Duration.ofSeconds(1);

    private static final Duration ROOM_PERIOD = Duration.ofSeconds(5);

    /** A copy that is no longer listed still follows the log and answers, for requests that were planned before that. */
    private static final Duration LINGER = Duration.ofSeconds(5);

    /** An indexer that returns from a long outage has this long to be given its old partitions, and reuse their files. */
    private static final Duration TIDY_PERIOD = Duration.ofSeconds(30);

    private final IndexerContext around;
    private final Loop loop;
    private final Map<Integer, HostedPartition> hosted = new TreeMap<>();
    private final Map<Integer, Long> listedAtNs = new HashMap<>();
    private final Set<Integer> deleting = new HashSet<>();
    private Layout layout = Layout.NONE;
    private List<HostedPartition> listed = List.of();
    private boolean passing;
    private Map<String, Long> figures = Map.of();

    HostedPartitions(IndexerContext around, Consumer<Set<Integer>> tidyScratch) {
        this.around = around;
        this.loop = around.loop();
        loop.every(PASS_PERIOD, this::pass);
        loop.every(TIDY_PERIOD, () -> tidy(tidyScratch));
        measureRoom();
    }

    Map<String, Long> figures() {
        return figures;
    }

    private void measureRoom() {
        loop.after(
                onChores(around.folders()::freeBytes)
                        .thenAccept(free ->
                                figures = free == Long.MAX_VALUE ? Map.of() : Map.of(Condition.FREE_BYTES, free)),
                () -> loop.schedule(ROOM_PERIOD, this::measureRoom));
    }

    /** Follows the layout, and returns the partitions that it lists for this node. */
    List<HostedPartition> tick(ClusterState state) {
        follow(state);
        for (HostedPartition copy : List.copyOf(hosted.values())) {
            int id = copy.partition().id();
            if (listed.contains(copy)) {
                listedAtNs.put(id, loop.nowNs());
                copy.tick();
            } else if (copy.isServing() && !loop.hasElapsed(listedAtNs.getOrDefault(id, 0L), LINGER)) {
                copy.linger();
            } else if (copy.release()) {
                hosted.remove(id);
                listedAtNs.remove(id);
                delete(id);
            }
        }
        holdAgain(state);
        return listed;
    }

    private void follow(ClusterState state) {
        layout = state.layout();
        List<Partition> mine = layout.heldBy(around.name());
        listed = mine.stream()
                .map(partition -> hosted.computeIfAbsent(
                        partition.id(),
                        id -> new HostedPartition(
                                around, partition, around.tuning().bufferBytes() / shareOf(partition, state))))
                .toList();
        listed.stream()
                .filter(copy -> !deleting.contains(copy.partition().id()))
                .forEach(HostedPartition::hold);
    }

    /** How many partitions this node will hold once the layout that has this one is spread evenly. */
    private int shareOf(Partition partition, ClusterState state) {
        List<String> holders = (layout.isBuilding(partition.id()) ? layout.next() : layout.partitions())
                .stream().flatMap(each -> each.staying().stream()).toList();
        int even = Math.ceilDiv(
                holders.size(), state.settings().expected(Role.INDEXER).size());
        return Math.max(
                even, (int) holders.stream().filter(around.name()::equals).count());
    }

    /** Whether others send requests to this copy. */
    boolean isAsked(HostedPartition copy) {
        return layout.serves(copy.partition().id(), around.name());
    }

    /** Throws a transient failure if there is none, like {@link #ofShard}. */
    HostedPartition byId(int id) {
        HostedPartition copy = hosted.get(id);
        if (copy == null) {
            throw Failure.retryable(around.name() + " does not hold partition " + id);
        }
        return copy;
    }

    /** While partitions are split or joined, two may have the shard. Either is right once it has applied enough. */
    HostedPartition ofShard(int shard) {
        return hosted.values().stream()
                .filter(copy -> copy.partition().has(shard))
                .max(Comparator.comparing(HostedPartition::isServing).thenComparing(this::isAsked))
                .orElseThrow(() -> Failure.retryable(around.name() + " does not hold shard " + shard));
    }

    /** The furthest that any open copy has come in a shard. */
    long applied(int shard) {
        return hosted.values().stream()
                .mapToLong(copy -> copy.applied(shard))
                .max()
                .orElse(0);
    }

    CompletableFuture<Done> commit() {
        return Futures.all(hosted.values().stream().map(HostedPartition::commit).toList())
                .thenApply(all -> Done.DONE);
    }

    /** See {@link dev.shardlog.cluster.backends.AskFurthest}. */
    long furthest(int shard) {
        if (hosted.isEmpty()
                || hosted.values().stream()
                        .anyMatch(copy -> copy.partition().has(shard)
                                && copy.progress(shard).isEmpty())) {
            throw Failure.retryable(around.name() + " is still opening its copy of shard " + shard);
        }
        return applied(shard);
    }

    AskProgress.Report progress(List<Integer> shards, boolean warm) {
        List<AskProgress.Progress> open = new ArrayList<>();
        List<Integer> opening = new ArrayList<>();
        for (HostedPartition copy :
                hosted.values().stream().filter(this::isAsked).toList()) {
            for (int shard : shards) {
                if (copy.partition().has(shard)) {
                    copy.progress(shard).filter(known -> warm).ifPresentOrElse(open::add, () -> opening.add(shard));
                }
            }
        }
        return new AskProgress.Report(open, opening);
    }

    /** Takes back what it has passed and may need after all. */
    private void holdAgain(ClusterState state) {
        Subscription known = state.consumers().get(around.name());
        if (passing || known == null) {
            return;
        }
        List<Integer> needed = listed.stream()
                .flatMap(copy -> copy.neededAgain(state, known).stream())
                .toList();
        if (!needed.isEmpty()) {
            tellCleanup(new ConsumerCommand.Rewind(around.name(), needed));
        }
    }

    /** Tells cleanup what no partition here needs, even if this node loses its disk. */
    private void pass() {
        ClusterState state = around.metadata().state();
        Subscription known = state.consumers().get(around.name());
        if (passing || known == null) {
            return;
        }
        // The hold's generation vouches that every partition which this state lists has had its say.
        follow(state);
        Map<Integer, Long> covered = new TreeMap<>();
        for (HostedPartition copy : listed) {
            Map<Integer, Long> own = copy.covered(state);
            copy.partition().shards().forEach(shard -> covered.merge(shard, own.getOrDefault(shard, 0L), Math::min));
        }
        covered.entrySet()
                .removeIf(shard -> shard.getValue() <= known.positions().getOrDefault(shard.getKey(), 0L));
        if (!covered.isEmpty()) {
            tellCleanup(new ConsumerCommand.Pass(around.name(), known.generation(), covered));
        }
    }

    private void tellCleanup(ConsumerCommand command) {
        passing = true;
        loop.after(around.metadata().commit(command), () -> passing = false);
    }

    /** Deletes the folders of partitions that were taken from this node while it was down. */
    private void tidy(Consumer<Set<Integer>> tidyScratch) {
        loop.detach(onChores(around.folders()::list)
                .thenCompose(folders -> around.metadata().sync().thenAccept(state -> {
                    follow(around.metadata().state());
                    tidyScratch.accept(folders);
                    // Metadata that has never given out an id, such as an empty store's, says nothing about it.
                    folders.stream()
                            .filter(id -> id < layout.unusedId() && !hosted.containsKey(id))
                            .forEach(this::delete);
                })));
    }

    private <T> CompletableFuture<T> onChores(Callable<T> task) {
        return around.chores().run(() -> {
            try {
                return task.call();
            } catch (IOException | UncheckedIOException trouble) {
                throw Failure.retryable(trouble.toString());
            }
        });
    }

    private void delete(int id) {
        if (deleting.add(id)) {
            loop.after(
                    around.chores().run(() -> {
                        try {
                            around.folders().delete(id);
                        } catch (IOException trouble) {
                            LOG.warn("cannot delete the files of partition {} yet: {}", id, trouble.toString());
                        }
                        return Done.DONE;
                    }),
                    () -> deleting.remove(id));
        }
    }
}
