package dev.shardlog.node.roles;

import static java.util.Objects.requireNonNull;

import dev.shardlog.archive.ArchiveTuning;
import dev.shardlog.archive.RecoverableBucket;
import dev.shardlog.archive.mirror.MirrorContext;
import dev.shardlog.archive.mirror.MirrorKeeper;
import dev.shardlog.bucket.BucketUse;
import dev.shardlog.bucket.CheckedBucket;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.AddressRecord;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.cluster.backends.BrokersLog;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotCheck;
import dev.shardlog.node.BucketFollower;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.warmup.SwitchDrill;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.spare.SparePacker;
import dev.shardlog.runtime.HeapPlan;
import java.util.concurrent.CompletableFuture;

/** An object-log service. A third of its heap holds blocks, which leaves room for their copies in transit. */
final class ObjectLogRole {
    private ObjectLogRole() {}

    static void start(Node node, Host host) {
        String backend = requireNonNull(node.config().backend());
        host.build(() -> {
            Metadata metadata = host.metadata();
            BucketRecord record = BucketRecord.ofBackend(metadata, backend);
            CheckedBucket checked = new CheckedBucket(
                    host.loop(),
                    host.network(),
                    host.bucket(),
                    host.presence(),
                    new BucketUse(
                            record,
                            record.marks(),
                            () -> record.usersBesides(node.config().name()),
                            () -> record.isDownBesides(node.config().name()),
                            ObjectLog.DATA_PREFIX,
                            () -> ObjectLog.tracesOf(BucketRecord.storedSegments(metadata.state(), backend)),
                            ObjectLog.TRIAL_PERIOD,
                            () -> BucketRecord.wasLeft(
                                            metadata.state(), node.bucket().addresses())
                                    ? CompletableFuture.completedFuture(true)
                                    : host.hasClusterLeftBucket(),
                            new AddressRecord(metadata, backend)));
            RecoverableBucket bucket = new RecoverableBucket(
                    host.loop(),
                    metadata,
                    checked,
                    checked.presence(),
                    ObjectLog.DATA_PREFIX,
                    backend.equals(ClusterOptions.OBJECTS) ? ArchiveTuning.DEFAULT : null);
            ObjectLog service = new ObjectLog(
                    host.loop(),
                    host.network(),
                    bucket,
                    new BackendRegistry(metadata, backend),
                    bucket.presence(),
                    ObjectTuning.DEFAULT.withMemory(HeapPlan.OF_THIS_PROCESS.objectBytes()));
            if (backend.equals(ClusterOptions.OBJECTS)) {
                Backends backends = new Backends(host, host.zone());
                service.keepSpareOf(
                        new BrokersLog(host.loop(), host.network(), metadata, host.presence(), backends),
                        SparePacker.PERIOD);
                MirrorContext mirroring = new MirrorContext(
                        host.loop(),
                        host.network(),
                        metadata,
                        backends,
                        bucket,
                        new S3MirrorAccess(node, host),
                        service::copyIn,
                        Snapshot::objectsOf,
                        SnapshotCheck::unsound,
                        ArchiveTuning.DEFAULT);
                service.reportThrough(new MirrorKeeper(mirroring, host.presence())::describe);
            }
            // Its catalogs and recovered tails are of one bucket, and a seal must not record an end that the next one
            // lacks.
            BucketFollower.start(node, host, checked, node::startOver);
            return service;
        });
        SwitchDrill.start(Role.OBJECT_LOG, node.isRestart(), host::isOnObjects);
    }
}
