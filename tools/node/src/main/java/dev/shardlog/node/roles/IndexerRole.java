package dev.shardlog.node.roles;

import dev.shardlog.archive.ArchiveTuning;
import dev.shardlog.archive.RecoverableBucket;
import dev.shardlog.bucket.BucketUse;
import dev.shardlog.bucket.MovableBucket;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.indexer.Indexer;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexFolders;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.node.BucketFollower;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.warmup.WarmUp;
import dev.shardlog.objectlog.cleanup.OrphanSweeper;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.logging.Logger;

/** An indexer, with the HTTP API beside it. It catches up with the log while it warms up. */
final class IndexerRole {
    /** A get of a document that was just written waits about this long; a shorter pace costs the writers more. */
    private static final Duration READ_PACE = Duration.ofMillis(10);

    /** It warns on each start about vector search, which is not used. Held here, or its level would be collected. */
    private static final Logger VECTOR_LOG = Logger.getLogger("org.apache.lucene.internal.vectorization");

    /** There are many indexers, and each trial of the bucket costs requests. */
    private static final Duration TRIAL_PERIOD = Duration.ofMinutes(5);

    private IndexerRole() {}

    /** The key of a snapshot's pointer in the metadata is also the folder of its objects. */
    private static MovableBucket checkedBucket(Host host) {
        BucketRecord record = BucketRecord.ofSnapshots(host.metadata());
        return new MovableBucket(
                host.loop(),
                host.network(),
                host.bucket(),
                host.presence(),
                new BucketUse(
                        record,
                        record.marks(),
                        () -> record.usersBesides(host.presence().name()),
                        () -> record.isDownBesides(host.presence().name()),
                        SnapshotPointers.PREFIX,
                        () -> host.metadata().state().values(SnapshotPointers.PREFIX).keySet().stream()
                                .map(pointer -> pointer + "/")
                                .toList(),
                        TRIAL_PERIOD));
    }

    private static Presence sweepOrphans(Host host, RecoverableBucket bucket) {
        return new OrphanSweeper(
                        host.loop(),
                        bucket,
                        new BackendRegistry(host.metadata(), LogArchive.BACKEND),
                        () -> LogArchive.sweptBy(
                                        host.metadata().state(), host.presence().name())
                                .contains(LogArchive.BACKEND))
                .start(bucket.presence());
    }

    static void start(Node node, Host host) {
        VECTOR_LOG.setLevel(Level.SEVERE);
        HeapPlan.Indexer plan = new HeapPlan.Indexer(HeapPlan.OF_THIS_PROCESS, JvmHeap.aimBytes());
        plan.requireFit();
        CompletableFuture<Done> warm = new CompletableFuture<>();
        RecoverableBucket bucket = host.build(() -> {
            MovableBucket checked = checkedBucket(host);
            BucketFollower.start(node, host, checked, () -> {
                checked.moveTo(host.reopenBucket());
                return Done.now();
            });
            return new RecoverableBucket(
                    host.loop(),
                    host.metadata(),
                    checked,
                    checked.presence(),
                    SnapshotPointers.PREFIX,
                    ArchiveTuning.DEFAULT);
        });
        Indexer indexer = host.build(() -> new Indexer(
                        host.loop(),
                        host.network(),
                        host.metadata(),
                        MappingRoom.keep(host.loop(), host.metadata(), sweepOrphans(host, bucket), plan),
                        LogSource.of(
                                host.loop(),
                                host.network(),
                                host.metadata(),
                                host.presence().name(),
                                new LogReader(
                                        host.loop(), host.network(), host.metadata(), new Backends(host), READ_PACE)),
                        bucket,
                        IndexFolders.under(node.folder()),
                        IndexerTuning.forMachine(
                                plan.common().heapBytes(),
                                plan.aimBytes(),
                                Runtime.getRuntime().availableProcessors()))
                .holdBackUntil(warm));
        host.countIn(indexer.heap());
        WarmUp warmUp = new WarmUp(Role.INDEXER);
        GatewayPart.start(node, warmUp, indexer.heap());
        warmUp.compileCode();
        host.loop().execute(() -> warm.complete(Done.DONE));
        warmUp.finish(indexer::hasBeenSearched, indexer::isBehind);
    }
}
