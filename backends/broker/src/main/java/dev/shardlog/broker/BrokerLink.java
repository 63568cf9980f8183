package dev.shardlog.broker;

import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A node's stream of appends to one run of one broker. Parcels overlap and are resent one by one, but count only in
 * order, so a segment's tail on this broker has no holes below it. A link that falls too far behind is cut for good.
 */
final class BrokerLink {

    private static final Duration WATCH_EVERY = Duration.ofMillis(100);
    private static final Duration RESEND_AFTER = Duration.ofMillis(50);

    private static final int WINDOW_BYTES = 16 << 20;
    private static final int BACKLOG_FACTOR_WHEN_AWAITED = 4;

    /** Hears of a link's troubles. */
    interface Listener {
        /** Writes of that time still wait for this broker, which has fallen silent. */
        void silent(long sinceNs);

        void cut(Failure cause);
    }

    private static final class Delivery {
        final AppendPayload parcel;
        final long queuedNs;
        final long queuedAwakeNs;
        /** The number of its latest sending on this link; 0 before the first. */
        long sending;

        long sentNs;
        long confirmedNs;
        AppendBlocks.@Nullable Synced answer;

        /** Whether the broker has said early that all of its blocks are synced, and whether their segments have heard that. */
        boolean isStored;

        boolean isReported;

        Delivery(AppendPayload parcel, Loop loop) {
            this.parcel = parcel;
            this.queuedNs = loop.nowNs();
            this.queuedAwakeNs = loop.awakeNs();
        }

        int bytes() {
            return parcel.blocks().length;
        }
    }

    private final BrokerPeers peers;
    private final Holder holder;
    private final long maxBacklogBytes;
    private final Listener listener;
    private final Timings timings;
    private final Set<QuorumAppender> appenders = new LinkedHashSet<>();
    private final Deque<Delivery> uncounted = new ArrayDeque<>();
    private final Deque<Delivery> unsent = new ArrayDeque<>();
    /** The end of {@link #uncounted} that the other brokers have not confirmed either. The rest is this one's lag. */
    private final Deque<Delivery> awaited = new ArrayDeque<>();

    private long lagBytes;
    private long backlogBytes;
    private long flyingBytes;
    private long sendings;
    private long newestAnswered;
    private long answeredNs = Long.MIN_VALUE;
    private long answeredAwakeNs = Long.MIN_VALUE;
    private long quietSinceNs;
    private boolean watching;
    private String lastTrouble = "it is slow";
    private boolean cut;

    BrokerLink(BrokerPeers peers, Holder holder, long maxBacklogBytes, Listener listener) {
        this.peers = peers;
        this.holder = holder;
        this.maxBacklogBytes = maxBacklogBytes;
        this.listener = listener;
        this.timings = peers.loop().timings();
        this.quietSinceNs = peers.loop().nowNs();
    }

    void attach(QuorumAppender appender) {
        appenders.add(appender);
    }

    void detach(QuorumAppender appender) {
        appenders.remove(appender);
    }

    long answeredNs() {
        return answeredNs;
    }

    /** For how long the oldest parcel that no two brokers have confirmed has waited here. */
    long waitNs() {
        return awaited.isEmpty() ? 0 : peers.loop().nowNs() - awaited.element().queuedNs;
    }

    void offer(AppendPayload parcel) {
        if (!cut) {
            Delivery delivery = new Delivery(parcel, peers.loop());
            uncounted.add(delivery);
            awaited.add(delivery);
            unsent.add(delivery);
            backlogBytes += delivery.bytes();
            fillWindow();
            keepWatching();
        }
    }

    private void keepWatching() {
        if (!watching && !uncounted.isEmpty()) {
            watching = true;
            // Answers that are only a little out of order get this long to arrive.
            long overtakenBelow = newestAnswered;
            peers.loop().schedule(WATCH_EVERY, () -> {
                watching = false;
                checkBacklog();
                checkSilence();
                resendWhatIsLost(overtakenBelow);
                keepWatching();
            });
        }
    }

    /** A broker that only lags the other two costs nothing, so it has more time. */
    private void checkSilence() {
        if (hasBeenSilentFor(timings.brokerSilence())) {
            listener.silent(awaited.element().queuedNs);
        }
    }

    /** Whether writes have waited so long for this broker, and it has answered nothing meanwhile. */
    boolean hasBeenSilentFor(Duration silence) {
        Delivery oldest = awaited.peek();
        return oldest != null
                && !oldest.parcel.marks().isEmpty()
                && peers.loop().hasBeenAwake(Math.max(oldest.queuedAwakeNs, answeredAwakeNs), silence);
    }

    /**
     * A parcel that is merely queued must not be sent again, or an overloaded broker spends its time on copies. So one
     * counts as lost only when a later one has been answered. If none is, the oldest goes again, to draw such an answer.
     */
    private void resendWhatIsLost(long overtakenBelow) {
        Loop loop = peers.loop();
        for (Delivery delivery : uncounted) {
            if (delivery.sending > 0
                    && delivery.answer == null
                    && loop.hasElapsed(delivery.sentNs, timings.brokerAppend())
                    && (delivery.sending < overtakenBelow || loop.hasElapsed(quietSinceNs, timings.brokerAppend()))) {
                quietSinceNs = loop.nowNs();
                send(delivery);
            }
        }
    }

    /** Cuts the link if it lags far behind the other brokers, or if all are much further behind this node. */
    void checkBacklog() {
        Loop loop = peers.loop();
        while (!awaited.isEmpty() && awaited.element().parcel.isConfirmed()) {
            awaited.element().confirmedNs = loop.nowNs();
            lagBytes += awaited.remove().bytes();
        }
        Delivery oldest = uncounted.peek();
        if (oldest != null
                && (lagBytes > maxBacklogBytes
                        || (!oldest.equals(awaited.peek()) && loop.hasElapsed(oldest.confirmedNs, timings.brokerLag()))
                        || backlogBytes > BACKLOG_FACTOR_WHEN_AWAITED * maxBacklogBytes
                        || loop.hasElapsed(oldest.queuedNs, timings.brokerPatience()))) {
            cut(Failure.retryable(holder.name() + " fell behind: " + lastTrouble));
        }
    }

    private void fillWindow() {
        while (!unsent.isEmpty() && flyingBytes < WINDOW_BYTES) {
            flyingBytes += unsent.element().bytes();
            send(unsent.remove());
        }
    }

    private void send(Delivery delivery) {
        long sending = ++sendings;
        delivery.sending = sending;
        delivery.sentNs = peers.loop().nowNs();
        AppendBlocks request =
                new AppendBlocks(holder.incarnation(), delivery.parcel.blocks(), delivery.parcel.closed());
        peers.loop()
                .when(
                        peers.call(holder.name(), request, timings.brokerPatience(), part -> stored(delivery, part)),
                        answer -> answered(delivery, sending, answer),
                        failure -> failed(delivery, sending, failure));
    }

    /** Like answers, these count only in order, and never past a parcel that has met a seal. */
    private void stored(Delivery delivery, AppendBlocks.Synced part) {
        delivery.isStored |= part.sealed().isEmpty();
        List<AppendPayload.Mark> marks = new ArrayList<>();
        for (Delivery next : uncounted) {
            if (!next.isStored) {
                break;
            }
            if (!next.isReported) {
                next.isReported = true;
                marks.addAll(next.parcel.marks());
            }
        }
        marks.forEach(mark -> mark.appender().stored(this, mark.tail()));
    }

    private void failed(Delivery delivery, long sending, Failure failure) {
        lastTrouble = failure.getMessage();
        if (!failure.isTransient()) {
            cut(Failure.retryable(lastTrouble));
            return;
        }
        peers.loop().schedule(RESEND_AFTER, () -> {
            if (!cut && delivery.answer == null && delivery.sending == sending) {
                send(delivery);
            }
        });
    }

    private void answered(Delivery delivery, long sending, AppendBlocks.Synced answer) {
        newestAnswered = Math.max(newestAnswered, sending);
        answeredNs = peers.loop().nowNs();
        answeredAwakeNs = peers.loop().awakeNs();
        quietSinceNs = answeredNs;
        if (delivery.answer != null) {
            return;
        }
        delivery.answer = answer;
        flyingBytes -= delivery.bytes();
        for (Delivery next = uncounted.peek(); next != null && next.answer != null; next = uncounted.peek()) {
            uncounted.remove();
            backlogBytes -= next.bytes();
            if (next.equals(awaited.peek())) {
                awaited.remove();
            } else {
                lagBytes -= next.bytes();
            }
            List<SegmentId> sealed = next.answer.sealed();
            for (AppendPayload.Mark mark : next.parcel.marks()) {
                QuorumAppender appender = mark.appender();
                if (sealed.contains(appender.segment())) {
                    appender.lose(
                            this, new Failure(Failure.Kind.SEALED, "segment " + appender.segment() + " is sealed"));
                } else {
                    appender.synced(this, mark.tail());
                }
            }
        }
        fillWindow();
    }

    private void cut(Failure cause) {
        if (!cut) {
            cut = true;
            uncounted.clear();
            awaited.clear();
            unsent.clear();
            listener.cut(cause);
            List.copyOf(appenders).forEach(appender -> appender.lose(this, cause));
        }
    }
}
