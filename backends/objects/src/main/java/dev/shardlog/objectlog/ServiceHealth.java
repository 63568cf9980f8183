package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.PeerHealth.Standing;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Whether each service answers this node, and can reach the store. Appends and reads take as long as the store does, so
 * a service that has some to answer is probed meanwhile.
 */
final class ServiceHealth {
    /** One refusal may be a connection that broke. The next shows that no new one can be made. */
    private static final int REFUSALS = 2;

    private static final Duration PROBE_GAP = Duration.ofMillis(150);
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(3);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(12);

    private static final Duration MISTAKE_MEMORY = Duration.ofSeconds(30);

    private final Loop loop;
    private final Network network;
    private final Registry registry;
    private final PeerHealth<Placement.Holder> health;
    private final Set<Placement.Holder> stalled = new HashSet<>();

    private final Map<Placement.Holder, Long> cameBackAtNs = new HashMap<>();

    /** How many probes of each service are under way. */
    private final Map<Placement.Holder, Integer> probes = new HashMap<>();

    /** Tells {@code onSilent} of each service that stops answering. */
    ServiceHealth(Loop loop, Network network, Registry registry, Consumer<Placement.Holder> onSilent) {
        this.loop = loop;
        this.network = network;
        this.registry = registry;
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(
                        loop.timings().serviceSilence(), REFUSALS, PROBE_GAP, FIRST_PROBATION, LONGEST_PROBATION),
                this::ask);
        health.onChange((service, standing) -> {
            if (standing == Standing.SUSPECT) {
                onSilent.accept(service);
            } else if (standing == Standing.PROBATION) {
                cameBackAtNs.put(service, loop.nowNs());
            }
        });
    }

    boolean answers(Placement.Holder service) {
        return health.standingOf(service) != Standing.SUSPECT;
    }

    boolean trusts(Placement.Holder service) {
        return health.trusts(service);
    }

    /** Whether it last said that it has been unable to store anything for seconds. */
    boolean isStalled(Placement.Holder service) {
        return stalled.contains(service);
    }

    /** How much longer a service that is behind may be silent. One that was given up too soon lately gets much more. */
    Duration graceOf(Placement.Holder service) {
        Long cameBack = cameBackAtNs.get(service);
        return cameBack == null || loop.hasElapsed(cameBack, MISTAKE_MEMORY)
                ? loop.timings().busyServiceGrace()
                : loop.timings().patientSilence();
    }

    void answered(Placement.Holder service) {
        health.answered(service);
    }

    /** Notes that a call failed. A probe tells whether the service is to blame. */
    void doubt(Placement.Holder service) {
        if (!probes.containsKey(service)) {
            probe(service);
        }
    }

    /** Call every {@link Timings#serviceProbe}. */
    void tick(Placement.Holder service, boolean isAwaited) {
        if (isAwaited || isStalled(service) || probes.containsKey(service)) {
            probe(service);
        }
    }

    void forget(Placement.Holder service) {
        health.forget(service);
        stalled.remove(service);
        cameBackAtNs.remove(service);
    }

    /** A service that is not trusted is probed by {@link #health} itself. */
    private void probe(Placement.Holder service) {
        if (!health.trusts(service) || find(service).isEmpty()) {
            return;
        }
        probes.merge(service, 1, Integer::sum);
        Runnable ended = () -> probes.computeIfPresent(service, (same, count) -> count == 1 ? null : count - 1);
        loop.when(health.watch(service, ask(service)), pulse -> ended.run(), failure -> {
            ended.run();
            if (failure.kind() == Failure.Kind.UNKNOWN) {
                doubt(service);
            }
        });
    }

    /** A full queue to the service says nothing of it. Any other refusal counts as much as silence. */
    private CompletableFuture<Done> ask(Placement.Holder service) {
        Optional<Registry.Server> server = find(service);
        if (server.isEmpty()) {
            return failedFuture(Failure.unknown(service.name() + " is not listed"));
        }
        return network.call(
                        server.get().address(),
                        new ServiceMessages.ProbeUploader(),
                        loop.timings().serviceCall())
                .handle((pulse, error) -> {
                    if (error != null) {
                        Failure failure = Failure.of(error);
                        throw failure.kind() == Failure.Kind.OVERLOADED
                                ? failure
                                : Failure.unknown(failure.getMessage());
                    }
                    var _ = pulse.stalled() ? stalled.add(service) : stalled.remove(service);
                    return Done.DONE;
                });
    }

    private Optional<Registry.Server> find(Placement.Holder service) {
        return registry.servers().stream()
                .filter(server -> server.name().equals(service.name()))
                .findFirst();
    }
}
