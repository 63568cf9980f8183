package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.documents.mapping.Reservations;
import dev.shardlog.documents.mapping.Reservations.Claim;
import dev.shardlog.documents.mapping.Reservations.Reservation;
import dev.shardlog.protocol.EndingNames;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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

    /** Runs a step while these names take no writes, and once every earlier write to a free one has made its index. */
    <T> CompletableFuture<T> whileReserved(Claim claim, Function<Reservation, CompletableFuture<T>> step) {
        // A deletion that cannot go ahead is to hold up no write.
        return (claim.deleted().isEmpty() ? Done.now() : finisher.warn(EndingNames.NONE, access.metadata.state()))
                .thenCompose(reachable -> reserve(claim, step));
    }

    private <T> CompletableFuture<T> reserve(Claim claim, Function<Reservation, CompletableFuture<T>> step) {
        String key = Reservations.RESERVED
                + HexFormat.of().toHexDigits(access.loop.random().nextLong());
        return turns.take(state -> access.metadata.commit(Reservations.reserve(state, key, claim.names())))
                .exceptionally(Access::retryConflict)
                .thenCompose(reserved -> {
                    Reservation reservation = new Reservation(key, reserved.versionOf(key));
                    if (reservation.version() == 0) {
                        throw Failure.retryable("nothing was changed, because the reservation of the names has ended");
                    }
                    CompletableFuture<T> result =
                            stopWrites(claim, reserved).thenCompose(stopped -> step.apply(reservation));
                    access.loop.after(result, () -> release(reservation));
                    return result;
                });
    }

    private CompletableFuture<Done> stopWrites(Claim claim, ClusterState reserved) {
        if (!claim.free().isEmpty()) {
            return finisher.fence(reserved).thenCompose(fenced -> documents.awaitApplied());
        }
        // This needs less than a fence: no backend to write to, and no word from the metadata to the writer.
        return finisher.warn(new EndingNames(AliasHistory.storedVersion(reserved), claim.deleted()), reserved);
    }

    private void release(Reservation reservation) {
        if (reservation.standsIn(access.metadata.state())) {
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
