package dev.shardlog.node.roles;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.bucket.Impose;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.objectstore.ObjectStore;
import dev.shardlog.objectstore.StoreTuning;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;

/** A process of the bundled store. It joins the cluster only to be seen in its health, and to say where it serves. */
final class ObjectStoreRole {
    private static final Duration ANNOUNCE_PERIOD = Duration.ofSeconds(2);

    private ObjectStoreRole() {}

    static void start(Node node, Host host) {
        NodeConfig config = node.config();
        if (node.secrets().bucket() == null) {
            throw Failure.invalid("an object store needs 'bucket' in " + config.secrets());
        }
        NavigableMap<String, Address> stores = requireNonNull(config.objectStores());
        // A disk from before 0.4.0 has no record of the list, and would take a shortened one.
        if (stores.size() < config.bucket().endpoints().size()) {
            throw Failure.invalid("'object_stores' lists " + stores.size() + " of the bucket's "
                    + config.bucket().endpoints().size() + " endpoints; that list is fixed for life");
        }
        ObjectStore.Config settings = new ObjectStore.Config(
                List.copyOf(stores.values()),
                stores.headMap(config.name()).size(),
                config.zone(),
                config.bucket().name(),
                () -> node.secrets().acceptedBucketKeys(),
                Impose.named(requireNonNullElse(config.objectLatency(), "local")),
                config.takesImpose());
        ObjectStore store = host.build(() -> new ObjectStore(
                host.loop(), host.network(), host.newNetwork(), node.disk(), settings, StoreTuning.DEFAULT));
        node.serveHttp(host, ObjectStore.HTTP_LIMITS, store.handler());
        host.joinReporting(store::condition);
        host.loop()
                .every(
                        ANNOUNCE_PERIOD,
                        () -> BundledStore.announce(
                                        host.metadata().state(), node.bucket().addresses())
                                .ifPresent(command ->
                                        host.loop().detach(host.metadata().commit(command))));
    }
}
