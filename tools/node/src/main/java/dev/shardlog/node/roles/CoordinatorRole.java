package dev.shardlog.node.roles;

import dev.shardlog.archive.RecoverableBucket;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.coordinator.Coordinator;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.objectlog.cleanup.OrphanedBackends;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Worker;
import java.time.Duration;

/** A coordinator. It uses the bucket only to clean up after object-log services that have been removed. */
final class CoordinatorRole {
    private CoordinatorRole() {}

    static void start(Node node, Host host) {
        host.build(() -> {
            Worker worker = host.loop().worker("bucket");
            OrphanedBackends orphans = new OrphanedBackends(
                    host.loop(),
                    () -> LogArchive.sweptBy(
                            host.metadata().state(), node.config().name()),
                    backend -> folderOf(node, host, backend),
                    () -> worker.run(node::takeOtherBucket));
            host.metadata().onChange(orphans::update);
            Backends backends = new Backends(host);
            LogReader log = new LogReader(host.loop(), host.network(), host.metadata(), backends, Duration.ZERO);
            return new Coordinator(
                    host.loop(),
                    host.network(),
                    host.metadata(),
                    orphans.reporting(host.presence()),
                    backends,
                    log::tails);
        });
    }

    private static OrphanedBackends.Folder folderOf(Node node, Host host, String backend) {
        return new OrphanedBackends.Folder(
                new RecoverableBucket(
                        host.loop(),
                        host.metadata(),
                        host.open(node.bucket(), node.config().bucketFolder(backend)),
                        host.presence(),
                        ObjectLog.DATA_PREFIX,
                        null),
                new BackendRegistry(host.metadata(), backend),
                BucketRecord.ofBackend(host.metadata(), backend)::read);
    }
}
