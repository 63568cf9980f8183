package dev.shardlog.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A node's handle on the metadata store. It lives on the node's loop. */
public interface Metadata {
    /** The newest committed state that this node has seen. It never goes backward. Any thread may call. */
    ClusterState state();

    /** Calls the listener on the loop after {@link #state} has changed. */
    void onChange(Runnable listener);

    /**
     * Commits a command, at most once however often it is resent, and returns a state that reflects it; so does {@link
     * #state} by then. It fails with the command's refusal, or with {@code UNKNOWN} if no leader has answered within
     * about two seconds. The command may then still land, though never after a later one from this handle, so do not
     * plan the same request again.
     */
    CompletableFuture<ClusterState> commit(Command command);

    /** As {@link #commit(Command)}, but resends for this long to learn the outcome. */
    default CompletableFuture<ClusterState> commit(Command command, Duration patience) {
        return commit(command);
    }

    /**
     * Returns a state that reflects every command committed before this call, or fails transiently within about
     * two seconds. Calls made close together share one round trip.
     */
    CompletableFuture<ClusterState> sync();

    /**
     * As {@link #sync}, but it works on a gateway that waits to join the {@link ServingNodes}, so that an operator can end that wait.
     * Tell a client nothing of indexes by it.
     */
    default CompletableFuture<ClusterState> syncNodes() {
        return sync();
    }

    /**
     * The state to answer a read by. It reflects every change that a client could know of before this call. Unlike {@link #sync}
     * it needs no leader, if all {@link ServingNodes} answer.
     */
    default CompletableFuture<ClusterState> confirmed() {
        return sync();
    }

    /** How long ago the latest {@link #confirmed} began that has succeeded, or {@link Long#MAX_VALUE} if none has. */
    default long confirmedAgoMillis() {
        return Long.MAX_VALUE;
    }

    /**
     * Completes if the leader's state {@linkplain Eras#includes includes} a committed point. If it does not, the metadata is old:
     * the leader stops the cluster. This fails transiently then, as it does when no leader answers.
     */
    default CompletableFuture<Done> testify(Testimony testimony) {
        return sync().thenApply(state -> {
            if (!Eras.includes(state, testimony.seen())) {
                throw Failure.retryable("the metadata lacks what " + testimony.name() + " has seen");
            }
            return Done.DONE;
        });
    }

    /** The latest {@linkplain ArchiveState#debt debt} that this node's disk would tell a recovery of. One that keeps no notes waits for none. */
    default long debtOnDisk() {
        return Long.MAX_VALUE;
    }

    /** Names the version that this node's gateway gives the requests that it reads. Any thread may ask for it. */
    default void datesRequestsBy(LongSupplier version) {}

    /** Completes once the running gateways date no further request before this version, or have had their time. It never fails. */
    default CompletableFuture<Done> spread(long version) {
        return Done.now();
    }

    /** Lets other nodes ask this one for a version after which the archive in the bucket holds no {@link RestartNotice}. */
    default void readsArchiveBy(Supplier<CompletableFuture<Long>> end) {}

    /** Whether this node has been out of touch for too long to rule out that a token is revoked. Any thread may call. */
    default boolean mayLackRevocations() {
        return false;
    }

    /** Whether a leader has answered lately. A hint only. */
    boolean reachable();

    /**
     * The {@link dev.shardlog.cluster.client.ClusterClock cluster's time}, in microseconds since 1970. It can step back a little. Until
     * {@link #knowsTime} it is this node's wall clock. Any thread may call.
     */
    long nowMicros();

    /** The {@link dev.shardlog.log.LogOwner#orderMicros time that orders writes}. Any thread may call. */
    default long orderMicros(long atLeastMicros) {
        return Math.max(atLeastMicros, nowMicros());
    }

    /** The same time, if this node has heard it, and otherwise {@link Long#MIN_VALUE}. Any thread may call. */
    default long heardOrderMicros() {
        return Long.MIN_VALUE;
    }

    /** Takes another node's {@link #heardOrderMicros}. */
    default void hearOrder(long orderMicros) {}

    /** Exchanges that time with the writers and the sources of clocks. It waits only briefly for one that is silent, and never fails. */
    default CompletableFuture<Done> shareOrder() {
        return Done.now();
    }

    /** Whether other nodes' clocks have been read. No write should be dated before that. */
    boolean knowsTime();

    /** Throws a transient failure unless it does. */
    default void requireTime() {
        if (!knowsTime()) {
            throw Failure.retryable("this node does not know the cluster's time yet");
        }
    }

    /**
     * What each running node last said of itself, by name. The answer grows with the cluster, and comes from the leader. So it is
     * for coordinators and operators, and not for what every node does.
     */
    CompletableFuture<Map<String, Condition>> conditions();

    /** At least the figures of the disks that are full or low. While all have room that is nothing, so any node may ask. */
    default CompletableFuture<Map<String, Condition>> lowDisks() {
        return conditions();
    }

    /**
     * Sends a request to every member. It gives the answers {@code grace} after a majority has answered, or once all have
     * that will, and fails transiently if none does. It needs no leader.
     */
    <R> CompletableFuture<List<R>> askMembers(Request<R> request, Duration grace);

    /**
     * The same, with answers that are all given after {@code event}. The request may be sent before it too, so that the grace of a
     * member that answers neither runs meanwhile. Such a member still gets a quarter of it after the event.
     */
    default <R> CompletableFuture<List<R>> askMembersAfter(
            CompletableFuture<?> event, Request<R> request, Duration grace) {
        return event.thenCompose(happened -> askMembers(request, grace));
    }

    /** The address of the metadata member of this name. It needs no leader, and no copy of the state. */
    default CompletableFuture<Optional<Address>> locate(String member) {
        return completedFuture(Optional.ofNullable(state().members().get(member))
                .filter(known -> known.role() == Role.METADATA)
                .map(Member::address));
    }
}
