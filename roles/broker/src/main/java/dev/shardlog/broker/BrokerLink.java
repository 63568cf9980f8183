package dev.shardlog.broker;

import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's stream of appends to one run of one broker. Parcels overlap and are resent one by one, but count only in
 * order, so a segment's tail on this broker has no holes below it. A link that falls too far behind is cut for good.
 */
final class BrokerLink {
    /** It doubles with each resend, so that a disk slower than this still gets its answer through. */
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(1);

    private static final int MAX_DOUBLINGS = 2;
    private static final Duration RESEND_AFTER = Duration.ofMillis(50);

    /** How long a parcel is resent once the other brokers have confirmed it, and while they have not. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Duration PATIENCE_WHEN_AWAITED = Duration.ofSeconds(10);
    private static final int WINDOW_BYTES = 16 << 20;
    private static final int BACKLOG_FACTOR_WHEN_AWAITED = 4;

    private static final class Delivery {
        final Parcel parcel;
        final long queuedNs;
        int sends;
        AppendBlocks.@Nullable Synced answer;

        Delivery(Parcel parcel, long queuedNs) {
            this.parcel = parcel;
            this.queuedNs = queuedNs;
        }

        int bytes() {
            return parcel.blocks().length;
        }
    }

    private final Peers peers;
    private final Holder holder;
    private final long maxBacklogBytes;
    private final Consumer<Failure> onCut;
    private final Set<QuorumAppender> appenders = new LinkedHashSet<>();
    private final Deque<Delivery> uncounted = new ArrayDeque<>();
    private final Deque<Delivery> unsent = new ArrayDeque<>();
    private long backlogBytes;
    private long flyingBytes;
    private String lastTrouble = "it is slow";
    private boolean cut;

    BrokerLink(Peers peers, Holder holder, long maxBacklogBytes, Consumer<Failure> onCut) {
        this.peers = peers;
        this.holder = holder;
        this.maxBacklogBytes = maxBacklogBytes;
        this.onCut = onCut;
    }

    void attach(QuorumAppender appender) {
        appenders.add(appender);
    }

    void detach(QuorumAppender appender) {
        appenders.remove(appender);
    }

    void offer(Parcel parcel) {
        if (!cut) {
            Delivery delivery = new Delivery(parcel, peers.loop().nowNs());
            uncounted.add(delivery);
            unsent.add(delivery);
            backlogBytes += delivery.bytes();
            fillWindow();
        }
    }

    /** Cuts the link if its backlog is too large or too old. */
    void checkBacklog() {
        Delivery oldest = uncounted.peek();
        if (oldest != null
                && exceeds(oldest, maxBacklogBytes, PATIENCE)
                && (exceeds(oldest, BACKLOG_FACTOR_WHEN_AWAITED * maxBacklogBytes, PATIENCE_WHEN_AWAITED)
                        || oldest.parcel.isConfirmed())) {
            cut(Failure.retryable(holder.name() + " fell behind: " + lastTrouble));
        }
    }

    private boolean exceeds(Delivery oldest, long bytes, Duration age) {
        return backlogBytes > bytes || peers.loop().hasElapsed(oldest.queuedNs, age);
    }

    private void fillWindow() {
        while (!unsent.isEmpty() && flyingBytes < WINDOW_BYTES) {
            flyingBytes += unsent.element().bytes();
            send(unsent.remove());
        }
    }

    private void send(Delivery delivery) {
        if (cut) {
            return;
        }
        Duration timeout = FIRST_TIMEOUT.multipliedBy(1L << Math.min(delivery.sends++, MAX_DOUBLINGS));
        AppendBlocks request =
                new AppendBlocks(holder.incarnation(), delivery.parcel.blocks(), delivery.parcel.closed());
        peers.loop()
                .when(peers.call(holder.name(), request, timeout), answer -> answered(delivery, answer), failure -> {
                    lastTrouble = failure.getMessage();
                    if (failure.isPassing()) {
                        peers.loop().schedule(RESEND_AFTER, () -> send(delivery));
                        checkBacklog();
                    } else {
                        cut(Failure.retryable(lastTrouble));
                    }
                });
    }

    private void answered(Delivery delivery, AppendBlocks.Synced answer) {
        delivery.answer = answer;
        flyingBytes -= delivery.bytes();
        for (Delivery next = uncounted.peek(); next != null && next.answer != null; next = uncounted.peek()) {
            uncounted.remove();
            backlogBytes -= next.bytes();
            List<SegmentId> sealed = next.answer.sealed();
            for (Parcel.Mark mark : next.parcel.marks()) {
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
            unsent.clear();
            onCut.accept(cause);
            List.copyOf(appenders).forEach(appender -> appender.lose(this, cause));
        }
    }
}
