package dev.shardlog.broker;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Decides which appends a broker may confirm. A seal is remembered until the registry says that the segment is no longer
 * open, which shuts it just as well and never changes back.
 */
final class AppendGuard {
    private static final Duration FORGET_EVERY = Duration.ofSeconds(1);

    /** A broker that was cut off may get a seal before it hears that it was judged down. */
    private static final Duration HINDSIGHT = Duration.ofSeconds(1);

    private static final class State {
        boolean sealed;
        long sealedNs;

        /** Whether the last append was taken with no lapse shortly before it, or since. */
        boolean keptUp;

        boolean hasLapsed;
        long lapsedNs;
        long checkedAtChange = -1;
        CompletableFuture<?> lastAppend = Done.now();
    }

    private final Loop loop;
    private final Registry registry;
    private final Map<SegmentId, State> segments = new HashMap<>();
    private long registryChanges;

    AppendGuard(Loop loop, Registry registry) {
        this.loop = loop;
        this.registry = registry;
        registry.onChange(() -> registryChanges++);
        loop.every(
                FORGET_EVERY,
                () -> segments.entrySet()
                        .removeIf(entry -> entry.getValue().lastAppend.isDone() && !isOpen(entry.getKey())));
    }

    /** Whether an append is accepted. If so, a later seal's answer waits for {@code answered}. */
    boolean admit(SegmentId segment, CompletableFuture<?> answered) {
        State state = stateOf(segment);
        if (state.checkedAtChange != registryChanges) {
            state.checkedAtChange = registryChanges;
            state.sealed |= !isOpen(segment);
        }
        if (!state.sealed) {
            state.lastAppend = answered;
            // A writer gives up on a broker that lags for this long. So one that still gets appends by then has caught
            // up.
            state.keptUp = !state.hasLapsed
                    || loop.hasElapsed(state.lapsedNs, loop.timings().brokerLag());
        }
        return !state.sealed;
    }

    void seal(SegmentId segment) {
        State state = stateOf(segment);
        if (!state.sealed) {
            state.sealed = true;
            state.sealedNs = loop.nowNs();
        }
    }

    /** Whether a segment is sealed here and has no recorded end yet, so that a shard's writes wait for whoever reads it. */
    boolean isBeingTakenOver(SegmentId segment) {
        State state = segments.get(segment);
        return state != null && state.sealed && isOpen(segment);
    }

    /** Notes that the other holders of each open segment may have gone on without this broker. */
    void lapsed() {
        for (State state : segments.values()) {
            if (!state.sealed || !loop.hasElapsed(state.sealedNs, HINDSIGHT)) {
                state.keptUp = false;
                state.hasLapsed = true;
                state.lapsedNs = loop.nowNs();
            }
        }
    }

    /** Whether this run took the segment's appends until it was sealed, with no sign of having fallen behind. */
    boolean keptUp(SegmentId segment) {
        return stateOf(segment).keptUp;
    }

    /** Completes once each accepted append to this segment is synced or has failed. It waits for no other segment's. */
    CompletableFuture<Done> settled(SegmentId segment) {
        return stateOf(segment).lastAppend.handle((synced, failed) -> Done.DONE);
    }

    /** The segments that this run may have taken appends for, and that were open a moment ago. */
    Collection<SegmentId> recent() {
        return segments.entrySet().stream()
                .filter(entry -> entry.getValue().checkedAtChange >= 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    private State stateOf(SegmentId segment) {
        return segments.computeIfAbsent(segment, id -> new State());
    }

    boolean isOpen(SegmentId segment) {
        return registry.fate(segment) instanceof Fate.Open;
    }
}
