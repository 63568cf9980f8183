package dev.shardlog.indexer.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.index.store.CheckpointSummary;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.segments.Borrowing;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides when a {@link Recovery} starts from the checkpoint of another copy. Its futures give the files if it has them, and never fail. */
final class PeerRecovery {
    /** After a failure, so that the other sources get their turn. */
    private static final Duration PAUSE = Duration.ofSeconds(5);

    private final IndexerContext around;
    private final Loop loop;
    private final Partition partition;
    private final Worker worker;
    private final Callable<Replacement> folder;
    private final Consumer<String> progress;
    private boolean refreshed;
    private long triedNs;

    PeerRecovery(
            IndexerContext around,
            Partition partition,
            Worker worker,
            Callable<Replacement> folder,
            Consumer<String> progress) {
        this.around = around;
        this.loop = around.loop();
        this.partition = partition;
        this.worker = worker;
        this.folder = folder;
        this.progress = progress;
        this.triedNs = loop.nowNs() - PAUSE.toNanos();
    }

    /** Fetches newer files if the local ones are far behind the log, once. */
    CompletableFuture<Optional<Replacement>> refresh() {
        List<Member> lenders = Borrowing.lenders(around.metadata().state(), partition.id(), around.name());
        if (refreshed || lenders.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        refreshed = true;
        return worker.run(() -> CheckpointSummary.of(around.folders().open(partition.id())))
                .thenCompose(local -> local.isEmpty()
                        ? completedFuture(Optional.empty())
                        : around.log()
                                .tails(partition.shards())
                                .thenCompose(tails ->
                                        around.tuning().isFarBehind(local.get().positions(), tails)
                                                ? borrow(lenders, local.get().lineage()::equals)
                                                : completedFuture(Optional.empty())))
                .exceptionally(error -> Optional.empty());
    }

    /** Takes the place of local files that are of no use. */
    CompletableFuture<Optional<Replacement>> replace(ClusterState state) {
        Snapshot snapshot = Snapshot.of(state, partition);
        if (snapshot == null || !loop.hasElapsed(triedNs, PAUSE)) {
            return completedFuture(Optional.empty());
        }
        return lendersInPlaceOf(snapshot, state)
                .thenCompose(lenders -> lenders.isEmpty()
                        ? completedFuture(Optional.<Replacement>empty())
                        : borrow(
                                lenders,
                                lineage -> lineage.equals(IndexStore.FROM_LOG) || lineage.equals(snapshot.lineage())))
                .exceptionally(error -> Optional.empty())
                .whenComplete((copied, error) -> triedNs = loop.nowNs());
    }

    /** The snapshot is free, so other zones are asked only to spare a long replay. */
    private CompletableFuture<List<Member>> lendersInPlaceOf(Snapshot snapshot, ClusterState state) {
        List<Member> near = Borrowing.lenders(state, partition.id(), around.name());
        List<Member> distant = Borrowing.distantLenders(state, partition.id(), around.name());
        if (!near.isEmpty() || distant.isEmpty()) {
            return completedFuture(near);
        }
        List<Integer> shards = partition.shards();
        Map<Integer, Long> positions = IntStream.range(0, shards.size())
                .boxed()
                .collect(toMap(shards::get, slot -> snapshot.positions()[slot]));
        return around.log()
                .tails(shards)
                .thenApply(tails -> around.tuning().isFarBehind(positions, tails) ? distant : List.of());
    }

    private CompletableFuture<Optional<Replacement>> borrow(List<Member> lenders, Predicate<String> lineages) {
        progress.accept("copying the files of a peer");
        return worker.run(folder)
                .thenCompose(into -> new Borrowing(around.exchange(), partition.id(), into.files(), worker, lineages)
                        .from(lenders)
                        .thenApply(copied -> copied ? Optional.of(into) : Optional.empty()));
    }
}
