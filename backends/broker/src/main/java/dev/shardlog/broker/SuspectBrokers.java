package dev.shardlog.broker;

import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The brokers that this node has given up on, although the registry may call them up: it cannot reach them, or their
 * disks are slow or full. One is trusted again after a run of good probes, which doubles with each relapse.
 */
final class SuspectBrokers {
    private static final Logger LOG = LoggerFactory.getLogger(SuspectBrokers.class);
    private static final Duration PROBE_EVERY = Duration.ofMillis(250);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FORGIVE_AFTER = Duration.ofMinutes(1);
    private static final int FIRST_PROBES = 3;
    private static final int MAX_PROBES = 48;

    private record Probation(Holder holder, int probes, long atNs) {}

    private final BrokerPeers peers;
    private final Runnable onChange;
    private final Set<Holder> suspects = new HashSet<>();
    private final Map<String, Probation> probations = new HashMap<>();

    SuspectBrokers(BrokerPeers peers, Runnable onChange) {
        this.peers = peers;
        this.onChange = onChange;
    }

    boolean contains(Holder holder) {
        return suspects.contains(holder);
    }

    void add(Holder holder, Failure cause) {
        if (isCurrent(holder) && suspects.add(holder)) {
            LOG.warn("New segments avoid {}: {}", holder.name(), cause.getMessage());
            Probation last = probations.get(holder.name());
            boolean relapse = last != null
                    && last.holder().equals(holder)
                    && !peers.loop().hasElapsed(last.atNs(), FORGIVE_AFTER);
            probe(holder, last != null && relapse ? Math.min(2 * last.probes(), MAX_PROBES) : FIRST_PROBES, 0);
            onChange.run();
        }
    }

    private void probe(Holder holder, int needed, int passed) {
        if (passed == needed || !isCurrent(holder)) {
            probations.put(
                    holder.name(), new Probation(holder, needed, peers.loop().nowNs()));
            suspects.remove(holder);
            onChange.run();
            return;
        }
        AppendBlocks nothing = new AppendBlocks(holder.incarnation(), new byte[0], List.of());
        peers.loop()
                .when(
                        peers.loop()
                                .sleep(PROBE_EVERY)
                                .thenCompose(woken -> peers.call(holder.name(), nothing, PROBE_TIMEOUT)),
                        synced -> probe(holder, needed, passed + 1),
                        failure -> probe(holder, needed, 0));
    }

    private boolean isCurrent(Holder holder) {
        Server server = peers.find(holder.name());
        return server != null && server.holder().equals(holder) && server.liveness() != Liveness.LOST;
    }
}
