package dev.shardlog.indexer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.CheckpointSummary;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.segments.Borrowing;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides when a {@link Recovery} starts from the checkpoint of another copy in its zone. Its futures say whether it has one, and never fail. */
final class PeerRecovery {
    /** After a failure, so that the other sources get their turn. */
    private static final Duration PAUSE = Duration.ofSeconds(5);

    private final IndexerContext around;
    private final Loop loop;
    private final Partition partition;
    private final Worker lane;
    private final Callable<CheckedFolder> folder;
    private final Consumer<String> progress;
    private boolean refreshed;
    private long triedNs;

    PeerRecovery(
            IndexerContext around,
            Partition partition,
            Worker lane,
            Callable<CheckedFolder> folder,
            Consumer<String> progress) {
        this.around = around;
        this.loop = around.loop();
        this.partition = partition;
        this.lane = lane;
        this.folder = folder;
        this.progress = progress;
        this.triedNs = loop.nowNs() - PAUSE.toNanos();
    }

    /** Brings local files that are far behind the log up to date, once. They stay as they are unless that succeeds. */
    CompletableFuture<Boolean> refresh() {
        List<Member> lenders = Borrowing.lenders(around.metadata().state(), partition.id(), around.name());
        if (refreshed || lenders.isEmpty()) {
            return completedFuture(false);
        }
        refreshed = true;
        return lane.run(() -> CheckpointSummary.of(folder.call()))
                .thenCompose(local -> local.isEmpty()
                        ? completedFuture(false)
                        : around.log()
                                .tails(partition.shards())
                                .thenCompose(tails ->
                                        around.tuning().isFarBehind(local.get().positions(), tails)
                                                ? borrow(lenders, local.get().lineage()::equals, true)
                                                : completedFuture(false)))
                .exceptionally(error -> false);
    }

    /** Takes the place of local files that are of no use. */
    CompletableFuture<Boolean> replace(ClusterState state) {
        Snapshot snapshot = Snapshot.of(state, partition);
        List<Member> lenders = Borrowing.lenders(state, partition.id(), around.name());
        if (snapshot == null || lenders.isEmpty() || !loop.hasElapsed(triedNs, PAUSE)) {
            return completedFuture(false);
        }
        return borrow(
                        lenders,
                        lineage -> lineage.equals(IndexStore.FROM_LOG) || lineage.equals(snapshot.lineage()),
                        false)
                .exceptionally(error -> false)
                .whenComplete((copied, error) -> triedNs = loop.nowNs());
    }

    private CompletableFuture<Boolean> borrow(List<Member> lenders, Predicate<String> lineages, boolean keepsOld) {
        progress.accept("copying the files of a peer");
        return lane.run(folder)
                .thenCompose(files -> new Borrowing(around.exchange(), partition.id(), files, lane, lineages, keepsOld)
                        .from(lenders));
    }
}
