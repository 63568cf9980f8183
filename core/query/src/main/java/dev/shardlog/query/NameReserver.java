package dev.shardlog.query;

import dev.shardlog.documents.mapping.Reservations;
import dev.shardlog.documents.mapping.Reservations.Reservation;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Makes {@link Reservations}, and ends those whose node has gone. It lives on a loop. */
final class NameReserver {
    private static final Duration PATROL = Duration.ofSeconds(1);

    private final Access access;
    private final DocumentClient documents;
    private final DropFinisher finisher;
    private final NameTurns turns;
    private final Map<Reservation, Long> firstSeenNs = new HashMap<>();

    NameReserver(DocumentClient documents, DropFinisher finisher, NameTurns turns) {
        this.turns = turns;
        this.access = documents.access;
        this.documents = documents;
        this.finisher = finisher;
        access.loop.every(PATROL, this::patrol);
    }

    /** Runs a step while these names take no writes, and once every earlier write to them has made its index. */
    <T> CompletableFuture<T> whileReserved(Set<String> names, Function<Reservation, CompletableFuture<T>> step) {
        String key = Reservations.RESERVED
                + HexFormat.of().toHexDigits(access.loop.random().nextLong());
        return turns.take(state -> access.metadata.commit(Reservations.reserve(state, key, names)))
                .exceptionally(Access::retryConflict)
                .thenCompose(reserved -> {
                    Reservation reservation = new Reservation(key, reserved.versionOf(key));
                    if (reservation.version() == 0) {
                        throw Failure.retryable("the alias's name was reserved for too long");
                    }
                    CompletableFuture<T> result = finisher.fence(reserved)
                            .thenCompose(fenced -> documents.awaitApplied())
                            .thenCompose(applied -> step.apply(reservation));
                    access.loop.after(result, () -> release(reservation));
                    return result;
                });
    }

    private void release(Reservation reservation) {
        if (access.metadata.state().values().containsKey(reservation.key())) {
            access.loop.detach(access.metadata.commit(reservation.release()));
        }
    }

    private void patrol() {
        List<Reservation> all = Reservations.all(access.metadata.state());
        firstSeenNs.keySet().retainAll(all);
        for (Reservation reservation : all) {
            long sinceNs = firstSeenNs.computeIfAbsent(reservation, unseen -> access.loop.nowNs());
            if (access.loop.hasElapsed(sinceNs, ReplicaSelector.PATIENCE)) {
                release(reservation);
            }
        }
    }
}
