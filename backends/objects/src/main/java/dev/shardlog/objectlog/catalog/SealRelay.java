package dev.shardlog.objectlog.catalog;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.service.RecoveryOwners;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.SealUploads;
import dev.shardlog.objectlog.service.ServiceMessages.Tail;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.PeerHealth.Standing;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Passes seals on to the services that hold their segments. The asker may be the one that is cut off, and a fence ends every
 * segment of the holder. So a holder is given up only if it is judged down, refuses, or answers none of its seals for a while.
 */
public final class SealRelay {
    private static final Duration PROBATION = Duration.ofSeconds(1);

    private final ServiceContext context;
    private final Network network;
    private final PeerHealth<Long> health;

    /** By incarnation, what ends each seal that waits for it. */
    private final Map<Long, Set<Consumer<Failure>>> waiting = new LinkedHashMap<>();

    public SealRelay(ServiceContext context, Network network) {
        this.context = context;
        this.network = network;
        Duration silence = context.loop().timings().holderPatience();
        this.health =
                new PeerHealth<>(context.loop(), new PeerHealth.Policy(silence, 1, silence, PROBATION, PROBATION));
        health.onChange((incarnation, standing) -> {
            if (standing == Standing.SUSPECT) {
                giveUp(incarnation);
            }
        });
        context.registry()
                .onChange(() -> List.copyOf(waiting.keySet()).stream()
                        .filter(incarnation -> holder(incarnation).isEmpty())
                        .forEach(this::giveUp));
    }

    /** It fails if the holder has to be fenced. */
    public CompletableFuture<Tail> passOn(SealUploads request) {
        long incarnation = request.incarnation();
        Optional<Registry.Server> holder = holder(incarnation);
        if (holder.isEmpty() || health.standingOf(incarnation) == Standing.SUSPECT) {
            return failedFuture(Failure.unknown("the holder is down or silent"));
        }
        CompletableFuture<Tail> answer = new CompletableFuture<>();
        Consumer<Failure> end = answer::completeExceptionally;
        Set<Consumer<Failure>> others = waiting.computeIfAbsent(incarnation, none -> new LinkedHashSet<>());
        others.add(end);
        Duration timeout = context.loop().timings().patientSilence();
        context.loop()
                .when(
                        health.watch(incarnation, network.call(holder.get().address(), request, timeout)),
                        answer::complete,
                        end);
        return answer.whenComplete((tail, error) -> others.remove(end));
    }

    private Optional<Registry.Server> holder(long incarnation) {
        return context.registry().servers().stream()
                .filter(server -> server.incarnation() == incarnation && RecoveryOwners.isUp(server))
                .filter(server -> !server.name().equals(context.presence().name()))
                .findFirst();
    }

    private void giveUp(long incarnation) {
        Set<Consumer<Failure>> ends = waiting.remove(incarnation);
        if (ends != null) {
            List.copyOf(ends).forEach(end -> end.accept(Failure.unknown("the holder is down or silent")));
        }
    }
}
