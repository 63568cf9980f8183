package dev.shardlog.node.roles;

import static java.util.Objects.requireNonNull;

import dev.shardlog.broker.Broker;
import dev.shardlog.broker.BrokerTuning;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;

/** A broker of the backend that its configuration names. */
final class BrokerRole {
    private BrokerRole() {}

    static void start(Node node, Host host) {
        host.build(() -> new Broker(
                host.loop(),
                host.network(),
                node.disk(),
                new BackendRegistry(
                        host.metadata(), requireNonNull(node.config().backend())),
                host.presence(),
                BrokerTuning.DEFAULT));
    }
}
