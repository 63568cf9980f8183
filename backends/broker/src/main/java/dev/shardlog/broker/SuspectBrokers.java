package dev.shardlog.broker;

import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.PeerHealth;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The brokers that this node has given up on, although the registry may call them up: it cannot reach them, or their
 * disks are slow or full. They are probed with empty appends, which wait for the disk as any other does.
 */
final class SuspectBrokers {
    private static final Logger LOG = LoggerFactory.getLogger(SuspectBrokers.class);
    private static final Duration PROBE_GAP = Duration.ofMillis(250);
    private static final Duration FIRST_PROBATION = Duration.ofMillis(500);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(16);

    private final BrokerPeers peers;
    private final PeerHealth<Holder> health;
    private final Set<Holder> full = new HashSet<>();

    SuspectBrokers(BrokerPeers peers, Runnable onChange) {
        this.peers = peers;
        Duration silence = peers.loop().timings().brokerSilence();
        this.health = new PeerHealth<>(
                peers.loop(),
                new PeerHealth.Policy(silence, 1, PROBE_GAP, FIRST_PROBATION, LONGEST_PROBATION),
                this::probe);
        health.onChange((holder, standing) -> onChange.run());
    }

    boolean contains(Holder holder) {
        return !health.trusts(holder);
    }

    /** Whether its last probe was refused for lack of space, on its disk or in its queue. */
    boolean isFull(Holder holder) {
        return full.contains(holder);
    }

    void add(Holder holder, Failure cause) {
        if (isCurrent(holder) && health.trusts(holder)) {
            LOG.warn("New segments avoid {}: {}", holder.name(), cause.getMessage());
            health.suspect(holder, cause.getMessage());
        }
    }

    private CompletableFuture<?> probe(Holder holder) {
        if (!isCurrent(holder)) {
            health.forget(holder);
            full.remove(holder);
            return Done.now();
        }
        AppendBlocks nothing = new AppendBlocks(holder.incarnation(), new byte[0], List.of());
        return peers.call(holder.name(), nothing, peers.loop().timings().brokerAppend())
                .whenComplete((synced, error) -> {
                    if (error != null && Failure.of(error).kind() == Failure.Kind.OVERLOADED) {
                        full.add(holder);
                    } else {
                        full.remove(holder);
                    }
                })
                .exceptionally(error -> {
                    throw Failure.unknown(Failure.of(error).getMessage());
                });
    }

    private boolean isCurrent(Holder holder) {
        Server server = peers.find(holder.name());
        return server != null && server.holder().equals(holder) && server.liveness() != Liveness.LOST;
    }
}
