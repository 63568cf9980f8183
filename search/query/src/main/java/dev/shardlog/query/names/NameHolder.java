package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.documents.mapping.Holds;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Has every writer {@linkplain Holds hold} names while they change, and aborts the holds that nobody will use. It lives on a loop. */
final class NameHolder {
    /** For one attempt to hear from every shard's writer. */
    static final Duration WRITERS_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration PATROL = Duration.ofSeconds(1);

    private final Access access;
    private final IndexClient.Log log;
    private final Set<String> inUse = new HashSet<>();
    private final Map<Holds.Hold, Long> firstSeenNs = new HashMap<>();

    NameHolder(Access access, IndexClient.Log log) {
        this.access = access;
        this.log = log;
        access.loop.every(PATROL, this::patrol);
    }

    /** Runs a step while no writer logs a write to these names. It is given the position in each shard from which that is so. */
    <T> CompletableFuture<T> whileHeld(
            Set<String> names, BiFunction<Holds.Hold, Map<Integer, Long>, CompletableFuture<T>> step) {
        // A change that cannot go ahead is to hold up no write.
        return tell(HoldNames.NONE, access.metadata.state()).thenCompose(reachable -> hold(names, step));
    }

    private <T> CompletableFuture<T> hold(
            Set<String> names, BiFunction<Holds.Hold, Map<Integer, Long>, CompletableFuture<T>> step) {
        String key = Holds.key(access.loop.random().nextLong(), access.node);
        inUse.add(key);
        CompletableFuture<T> result = access.metadata
                .commit(Holds.hold(key, names))
                .thenCompose(state -> {
                    Holds.Hold hold = new Holds.Hold(key, state.versionOf(key));
                    if (!hold.standsIn(state)) {
                        throw Failure.retryable(
                                "nothing was deleted or changed, because another request has changed the names");
                    }
                    return tell(new HoldNames(hold.version(), names), state)
                            .thenCompose(positions -> step.apply(hold, positions));
                });
        access.loop.after(result, () -> {
            inUse.remove(key);
            abort(new Holds.Hold(key, access.metadata.state().versionOf(key)));
        });
        return result;
    }

    /**
     * One attempt to tell everyone who can log a write and may not know this state. A writer that nobody reaches cannot be told from one
     * that is dead, and takes writes until an heir has sealed it.
     */
    private CompletableFuture<Map<Integer, Long>> tell(HoldNames hold, ClusterState state) {
        return log.hold(hold, state.routes().epochs(), access.loop.nowNs() + WRITERS_TIMEOUT.toNanos())
                .handle((heard, error) -> {
                    if (error != null) {
                        throw Failure.retryable(
                                "nothing was deleted or changed, because some shard's writer cannot be told to stop writing to the index: "
                                        + Failure.of(error).getMessage());
                    }
                    return heard;
                });
    }

    private void abort(Holds.Hold hold) {
        if (hold.standsIn(access.metadata.state())) {
            access.loop.detach(access.metadata.commit(hold.abort()));
        }
    }

    /** Aborting a hold too early only makes its request start again. */
    private void patrol() {
        List<Holds.Hold> all = Holds.all(access.metadata.state());
        firstSeenNs.keySet().retainAll(all);
        for (Holds.Hold hold : all) {
            long sinceNs = firstSeenNs.computeIfAbsent(hold, unseen -> access.loop.nowNs());
            if (isAbandoned(hold) || access.loop.hasElapsed(sinceNs, ReplicaSelector.PATIENCE)) {
                abort(hold);
            }
        }
    }

    private boolean isAbandoned(Holds.Hold hold) {
        if (hold.node().equals(access.node)) {
            return !inUse.contains(hold.key());
        }
        Member holder = access.metadata.state().members().get(hold.node());
        return holder != null && !holder.up();
    }
}
