package dev.shardlog.node.roles;

import dev.shardlog.broker.BrokerBackend;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.backends.BackendRegistry;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry;
import dev.shardlog.node.Host;
import dev.shardlog.objectlog.ObjectBackend;
import dev.shardlog.runtime.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** One loop's clients of the cluster's backends, by name. Only this class knows which kinds of backend there are. */
final class Backends implements Function<String, Backend> {
    private final Host host;
    private final String readZone;
    private final Map<String, Backend> clients = new HashMap<>();

    Backends(Host host) {
        this(host, "");
    }

    /** @param readZone where it reads from brokers if it can */
    Backends(Host host, String readZone) {
        this.host = host;
        this.readZone = readZone;
    }

    @Override
    public Backend apply(String name) {
        return clients.computeIfAbsent(name, this::connect);
    }

    private Backend connect(String name) {
        BackendSpec spec = host.metadata().state().backends().get(name);
        if (spec == null) {
            throw Failure.retryable("this node does not know the backend '" + name + "' yet");
        }
        Registry registry = new BackendRegistry(host.metadata(), name);
        return switch (spec.servedBy()) {
            case BROKER -> new BrokerBackend(host.loop(), host.network(), registry, readZone);
            case OBJECT_LOG -> new ObjectBackend(host.loop(), host.network(), registry, host.zone());
            default -> throw new IllegalStateException("no backend is served by " + spec.servedBy());
        };
    }
}
