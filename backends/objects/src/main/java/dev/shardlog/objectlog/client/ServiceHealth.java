package dev.shardlog.objectlog.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.PeerHealth.Standing;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Whether each service answers this node, and can reach the store. Appends and reads take as long as the store does, so
 * a service that has some to answer is probed meanwhile.
 *
 * <p>A service that is behind with its appends may be silent for longer, since sending its backlog elsewhere only adds load.
 */
public final class ServiceHealth {
    /** One refusal may be a connection that broke. The next shows that no new one can be made. */
    private static final int REFUSALS = 2;

    private static final Duration PROBE_GAP = Duration.ofMillis(150);
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(3);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(12);
    private static final Duration BEHIND_FOR = Duration.ofSeconds(3);
    private static final Duration MISTAKE_MEMORY = Duration.ofSeconds(30);

    /** What this node has seen of one service. Times are those of {@link Loop#awakeNs}. */
    private static final class Seen {
        int probesUnderWay;
        boolean stalled;
        boolean refused;
        long heardNs = Long.MIN_VALUE;
        long behindUntilNs = Long.MIN_VALUE;

        /** It came back from suspicion lately, so that was probably wrong. */
        long misjudgedUntilNs = Long.MIN_VALUE;
    }

    private final Loop loop;
    private final Network network;
    private final Registry registry;
    private final PeerHealth<Placement.Holder> health;
    private final Map<Placement.Holder, Seen> services = new HashMap<>();

    /** Tells {@code onSilent} of each service that stops answering. */
    public ServiceHealth(Loop loop, Network network, Registry registry, Consumer<Placement.Holder> onSilent) {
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
                seen(service).misjudgedUntilNs = loop.awakeNs() + MISTAKE_MEMORY.toNanos();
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
        return seen(service).stalled;
    }

    void answered(Placement.Holder service) {
        Seen seen = seen(service);
        seen.heardNs = loop.awakeNs();
        seen.refused = false;
        health.answered(service);
    }

    void noteBehind(Placement.Holder service) {
        seen(service).behindUntilNs = loop.awakeNs() + BEHIND_FOR.toNanos();
    }

    /** Notes that a call failed. A probe tells whether the service is to blame. */
    void doubt(Placement.Holder service) {
        if (seen(service).probesUnderWay == 0) {
            probe(service);
        }
    }

    /** Call every {@link Timings#serviceProbe}. */
    void tick(Placement.Holder service, boolean isAwaited) {
        Seen seen = seen(service);
        if (answers(service) && isExcused(seen)) {
            health.answered(service);
        }
        if (isAwaited || seen.stalled || seen.probesUnderWay > 0) {
            probe(service);
        }
    }

    public void forget(Placement.Holder service) {
        health.forget(service);
        services.remove(service);
    }

    private boolean isExcused(Seen seen) {
        Duration grace = seen.heardNs < seen.misjudgedUntilNs
                ? loop.timings().patientSilence()
                : loop.timings().busyServiceGrace();
        return !seen.refused && seen.heardNs < seen.behindUntilNs && !loop.hasBeenAwake(seen.heardNs, grace);
    }

    private Seen seen(Placement.Holder service) {
        return services.computeIfAbsent(service, unseen -> new Seen());
    }

    /** A service that is not trusted is probed by {@link #health} itself. */
    private void probe(Placement.Holder service) {
        if (!health.trusts(service) || find(service).isEmpty()) {
            return;
        }
        Seen seen = seen(service);
        seen.probesUnderWay++;
        loop.when(health.watch(service, ask(service)), pulse -> seen.probesUnderWay--, failure -> {
            seen.probesUnderWay--;
            doubt(service);
        });
    }

    /** A probe that is stuck in a queue says nothing of a service that answers meanwhile. A refusal counts as silence. */
    private CompletableFuture<Done> ask(Placement.Holder service) {
        Optional<Registry.Server> server = find(service);
        if (server.isEmpty()) {
            return failedFuture(Failure.unknown(service.name() + " is not listed"));
        }
        Seen seen = seen(service);
        Duration timeout = loop.timings().serviceCall();
        long sentNs = loop.nowNs();
        return network.call(server.get().address(), new ServiceMessages.ProbeUploader(), timeout)
                .handle((pulse, error) -> {
                    if (error == null) {
                        seen.stalled = pulse.stalled();
                        seen.heardNs = loop.awakeNs();
                        seen.refused = false;
                        return Done.DONE;
                    }
                    Failure failure = Failure.of(error);
                    boolean queued = failure.kind() == Failure.Kind.OVERLOADED || loop.hasElapsed(sentNs, timeout);
                    boolean heardLately = seen.heardNs
                            > loop.awakeNs() - loop.timings().serviceSilence().toNanos();
                    if (queued && (heardLately || isExcused(seen))) {
                        return Done.DONE;
                    }
                    seen.refused = !queued;
                    throw Failure.unknown(failure.getMessage());
                });
    }

    private Optional<Registry.Server> find(Placement.Holder service) {
        return registry.servers().stream()
                .filter(server -> server.name().equals(service.name()))
                .findFirst();
    }
}
