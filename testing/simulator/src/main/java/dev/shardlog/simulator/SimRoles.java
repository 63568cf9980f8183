package dev.shardlog.simulator;

import dev.shardlog.archive.ArchiveTuning;
import dev.shardlog.archive.RecoverableBucket;
import dev.shardlog.archive.mirror.MirrorAccess;
import dev.shardlog.archive.mirror.MirrorContext;
import dev.shardlog.archive.mirror.MirrorKeeper;
import dev.shardlog.broker.Broker;
import dev.shardlog.broker.BrokerBackend;
import dev.shardlog.broker.BrokerTuning;
import dev.shardlog.bucket.BucketUse;
import dev.shardlog.bucket.CheckedBucket;
import dev.shardlog.bucket.MovableBucket;
import dev.shardlog.bucket.MoveMarks;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.AddressRecord;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.cluster.backends.BrokersLog;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.coordinator.Coordinator;
import dev.shardlog.gateway.Gateway;
import dev.shardlog.indexer.Indexer;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotCheck;
import dev.shardlog.log.LogTuning;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry;
import dev.shardlog.metadata.MetadataMember;
import dev.shardlog.metadata.MetadataTuning;
import dev.shardlog.objectlog.ObjectBackend;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.objectlog.cleanup.OrphanSweeper;
import dev.shardlog.objectlog.cleanup.OrphanedBackends;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.writer.Writer;
import dev.shardlog.writer.WriterTuning;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Builds each role on a simulated process, as a real node does on its host. */
public final class SimRoles {
    public static final String TOKEN = "simulated";

    static final Duration SPARE_PERIOD = Duration.ofSeconds(1);

    static final MetadataTuning METADATA = new MetadataTuning(32, 16, 16 << 10);
    private static final ObjectTuning OBJECT_LOG = new ObjectTuning(
            147,
            Duration.ofMillis(17),
            2 << 10,
            Duration.ofMillis(200),
            34_000,
            Duration.ofMillis(60),
            1.0,
            768 << 10,
            16 << 10,
            8,
            Duration.ofSeconds(3),
            Duration.ofSeconds(4));

    private static final ArchiveTuning ARCHIVE = new ArchiveTuning(8, Duration.ofSeconds(10));
    private static final Duration TRIAL_PERIOD = Duration.ofMinutes(5);

    private final SimNode node;
    private final Network network;
    private final MetadataClient metadata;
    private final Function<String, Backend> backends;
    private final Presence presence;

    /** It has no limit, so that no run depends on the heap of the simulator. */
    final HeapPool heap = HeapPool.unlimited();

    SimRoles(SimCluster.Running process, Presence presence) {
        this.node = process.node();
        this.network = node.network();
        this.metadata = process.metadata();
        this.backends = process.backends();
        this.presence = presence;
    }

    MetadataMember startMetadata(List<Address> members, Release release) {
        MetadataMember member =
                new MetadataMember(node, network, node.disk(), node.address(), members, METADATA.with(release));
        member.findMembersIn(metadata::state);
        member.hear(metadata.testimony());
        node.every(node.timings().heartbeat(), () -> presence.report(member.condition()));
        return member;
    }

    void startCoordinator(Supplier<SimBucket> named, String root) {
        AtomicReference<SimBucket> taken = new AtomicReference<>(named.get());
        OrphanedBackends orphans = new OrphanedBackends(
                node,
                () -> LogArchive.sweptBy(metadata.state(), node.name()),
                backend -> new OrphanedBackends.Folder(
                        new RecoverableBucket(
                                node,
                                metadata,
                                Objects.requireNonNull(taken.get()).view(node, folderOf(root, backend)),
                                presence,
                                ObjectLog.DATA_PREFIX,
                                null),
                        new BackendRegistry(metadata, backend),
                        BucketRecord.ofBackend(metadata, backend)::read),
                () -> CompletableFuture.completedFuture(!named.get().equals(taken.getAndSet(named.get()))));
        metadata.onChange(orphans::update);
        var _ = new Coordinator(
                node, network, metadata, orphans.reporting(presence), backends, reader(Duration.ZERO)::tails);
    }

    private static String folderOf(String root, String backend) {
        return root + (backend.equals(SimCluster.OBJECTS) ? "" : backend + "/");
    }

    /**
     * It is small enough that a short run rolls segments, takes checkpoints, fills queues and misses the cache.
     *
     * @param room how many times larger its queues and producer tables are. Those behind gateways must hold two of the
     *     largest request, and every gateway's producers, as on a real writer
     */
    void startWriter(int room, long tableBytes, Witness own) {
        WriterTuning tuning = new WriterTuning(
                new LogTuning(48 * room, Duration.ofDays(1), 8192, 4096, 1 << 10, 1 << 10),
                Duration.ofNanos(500_000),
                (64L << 10) * room,
                4 << 10,
                6000,
                tableBytes,
                32 << 10,
                Duration.ofSeconds(3));
        var _ = new Writer(node, network, metadata, presence, backends, own, tuning).countedIn(heap);
    }

    void startBroker(String backend) {
        var _ = new Broker(
                node, network, node.disk(), new BackendRegistry(metadata, backend), presence, BrokerTuning.SMALL);
    }

    void startObjectLog(SimBucket bucket, String root, String backend, MirrorAccess mirrors) {
        BucketRecord record = BucketRecord.ofBackend(metadata, backend);
        CheckedBucket checked = new CheckedBucket(
                node,
                network,
                bucket.view(node, folderOf(root, backend)),
                presence,
                new BucketUse(
                        record,
                        record.marks(),
                        () -> record.usersBesides(node.name()),
                        () -> record.isDownBesides(node.name()),
                        ObjectLog.DATA_PREFIX,
                        () -> ObjectLog.tracesOf(BucketRecord.storedSegments(metadata.state(), backend)),
                        ObjectLog.TRIAL_PERIOD,
                        new MoveMarks(node, bucket.view(node, root))::wasLeft,
                        new AddressRecord(metadata, backend)));
        RecoverableBucket recoverable = new RecoverableBucket(
                node,
                metadata,
                checked,
                checked.presence(),
                ObjectLog.DATA_PREFIX,
                backend.equals(SimCluster.OBJECTS) ? ARCHIVE : null);
        ObjectLog service = new ObjectLog(
                node, network, recoverable, new BackendRegistry(metadata, backend), recoverable.presence(), OBJECT_LOG);
        if (backend.equals(SimCluster.OBJECTS)) {
            service.keepSpareOf(new BrokersLog(node, network, metadata, presence, backends), SPARE_PERIOD);
            MirrorContext mirroring = new MirrorContext(
                    node,
                    network,
                    metadata,
                    backends,
                    recoverable,
                    mirrors,
                    service::copyIn,
                    Snapshot::objectsOf,
                    SnapshotCheck::unsound,
                    ARCHIVE);
            service.reportThrough(new MirrorKeeper(mirroring, presence)::describe);
        }
    }

    /** Each run draws the size of its buffers, so that two replicas never cut the log into the same pages. */
    MovableBucket startIndexer(SimBucket bucket, String root) {
        bucket.setPadding(ManifestPadding::of);
        BucketRecord record = BucketRecord.ofSnapshots(metadata);
        MovableBucket checked = new MovableBucket(
                node,
                network,
                bucket.view(node, root),
                presence,
                new BucketUse(
                        record,
                        record.marks(),
                        () -> record.usersBesides(node.name()),
                        () -> record.isDownBesides(node.name()),
                        SnapshotPointers.PREFIX,
                        List::of,
                        TRIAL_PERIOD));
        RecoverableBucket recoverable =
                new RecoverableBucket(node, metadata, checked, checked.presence(), SnapshotPointers.PREFIX, ARCHIVE);
        OrphanSweeper sweeper = new OrphanSweeper(
                node,
                recoverable,
                new BackendRegistry(metadata, SimCluster.OBJECTS),
                () -> LogArchive.sweptBy(metadata.state(), node.name()).contains(LogArchive.BACKEND));
        var _ = new Indexer(
                node,
                network,
                metadata,
                sweeper.start(recoverable.presence()),
                LogSource.of(node, network, metadata, node.name(), reader(Duration.ofMillis(20))),
                recoverable,
                new SimFolders(node.disk()),
                new IndexerTuning(Duration.ofMillis(600), 1L << node.random().nextInt(15, 21), 1 << 20, 2, 16 << 10));
        return checked;
    }

    /** @param watcher sees the states of its own copy, which can be ahead of the process's */
    Gateway startGateway(Consumer<ClusterState> watcher) {
        MetadataClient own = new MetadataClient(node, network, metadata);
        own.onChange(() -> watcher.accept(own.state()));
        return Gateway.connect(node, network, own, backends, node.name(), TOKEN::equals, heap);
    }

    private LogReader reader(Duration pace) {
        return new LogReader(node, network, metadata, backends, pace);
    }

    static Backend connect(SimNode node, Metadata metadata, String backend, String zone) {
        Registry registry = new BackendRegistry(metadata, backend);
        return metadata.state().backend(backend).servedBy() == Role.BROKER
                ? new BrokerBackend(node, node.network(), registry)
                : new ObjectBackend(node, node.network(), registry, zone);
    }
}
