package dev.shardlog.node.roles;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.BackendRegistry;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.objectlog.ObjectTuning;

/** An object-log service. A third of its heap holds blocks, which leaves room for their copies in transit. */
final class ObjectLogRole {
    private ObjectLogRole() {}

    static void start(Node node, Host host) {
        host.build(() -> new ObjectLog(
                host.loop(),
                host.network(),
                host.bucket(),
                new BackendRegistry(
                        host.metadata(), requireNonNull(node.config().backend())),
                host.presence(),
                ObjectTuning.DEFAULT.withMemory(Runtime.getRuntime().maxMemory() / 3)));
    }
}
