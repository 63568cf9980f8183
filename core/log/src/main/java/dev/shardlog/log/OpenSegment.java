package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayDeque;

/** A segment that this writer is appending to, and how far it has got. */
public final class OpenSegment implements Loglet.Listener {
    /** A roll that a cut has replaced. A takeover still finishes it if this segment ends with one of its batches, up to {@code until}. */
    private record AbandonedRoll(OpenSegment next, long until) {}

    final Segment segment;
    private final long openedNs;
    private final Loglet.Appender appender;
    private final Runnable onProgress;

    /** Where each block above the confirmed length ends. */
    private final ArrayDeque<Long> unconfirmed = new ArrayDeque<>();

    /** Those after whose batches nothing is confirmed yet, oldest first. */
    private final ArrayDeque<AbandonedRoll> abandoned = new ArrayDeque<>(0);

    private long appendedLength;
    private long confirmedLength;
    private long storedLength;
    private long bytes;
    private boolean broken;
    private boolean misled;

    OpenSegment(Segment segment, Loglet loglet, long openedNs, Runnable onProgress) {
        this.segment = segment;
        this.openedNs = openedNs;
        this.onProgress = onProgress;
        this.appender = loglet.open(this);
    }

    /** One that already holds all that it ever will, and so is broken from the start. */
    OpenSegment(Segment segment, long bytes, long openedNs) {
        this.segment = segment;
        this.openedNs = openedNs;
        this.onProgress = () -> {};
        this.appender = new Loglet.Appender() {
            @Override
            public void append(Block block) {
                require(false, "a broken segment sends nothing");
            }

            @Override
            public void close() {}
        };
        this.appendedLength = segment.openingLength();
        this.confirmedLength = appendedLength;
        this.bytes = bytes;
        this.broken = true;
    }

    /** Frames the next block and appends it. */
    Block append(int span, byte[] array) {
        Block block = Block.frame(segment.id(), appendedLength, span, array);
        send(block);
        return block;
    }

    /** Appends a batch that was framed for another segment. */
    void carry(Batch batch) {
        require(segment.offsetOf(batch.position()) == appendedLength, "a carried batch keeps its positions");
        send(batch.block().movedTo(segment.id(), appendedLength));
    }

    private void send(Block block) {
        appendedLength = block.nextOffset();
        unconfirmed.addLast(appendedLength);
        bytes += block.size();
        if (!broken) {
            appender.append(block);
        }
    }

    @Override
    public void durable(long tail) {
        long edge = confirmedLength;
        while (edge < tail && !unconfirmed.isEmpty()) {
            edge = unconfirmed.removeFirst();
        }
        // A tail that falls, or lies at no block's edge, is nonsense. Nothing more from that appender is believed.
        misled |= edge != tail;
        if (misled) {
            broken = true;
        } else {
            confirmedLength = tail;
            while (!abandoned.isEmpty() && abandoned.getFirst().until() < tail) {
                abandoned.removeFirst().next().close();
            }
        }
        onProgress.run();
    }

    @Override
    public void stored(long tail) {
        if (!misled && tail > confirmedLength && unconfirmed.contains(tail)) {
            storedLength = tail;
            onProgress.run();
        }
    }

    /** All below this position is durable, or {@linkplain #stored stored}. */
    long storedUntil() {
        return abandoned.isEmpty() ? segment.positionAfter(Math.max(confirmedLength, storedLength)) : durableUntil();
    }

    /** The batches that a roll has carried into {@code next} count as durable once they are so there too, or with a later block here. */
    void abandonRollTo(OpenSegment next) {
        require(durableUntil() <= next.segment.start(), "nothing that has counted as durable is withheld");
        if (next.segment.start() < segment.positionAfter(appendedLength)) {
            abandoned.addLast(new AbandonedRoll(next, appendedLength));
        } else {
            next.close();
        }
    }

    /** From this position on, a takeover may give the writes to an abandoned roll's segment. */
    long unsettledFrom() {
        return abandoned.isEmpty()
                ? Long.MAX_VALUE
                : abandoned.getFirst().next().segment.start();
    }

    @Override
    public void broken(Failure cause) {
        broken = true;
        onProgress.run();
    }

    void close() {
        appender.close();
        abandoned.forEach(roll -> roll.next().close());
    }

    public String backend() {
        return segment.backend();
    }

    public long openedNs() {
        return openedNs;
    }

    public long appendedLength() {
        return appendedLength;
    }

    /** What is confirmed, less what an abandoned roll's segment lacks. */
    public long durableLength() {
        return abandoned.isEmpty()
                ? confirmedLength
                : Math.min(
                        confirmedLength,
                        segment.offsetOf(abandoned.getFirst().next().durableUntil()));
    }

    /** Whether it has confirmed less than it was given. */
    public boolean isAwaited() {
        return durableLength() < appendedLength;
    }

    boolean hasDurableCheckpoint() {
        return durableLength() >= segment.openingLength();
    }

    /** The length that holds what is durable, and all below a position. */
    long lengthWith(long position) {
        return position > durableUntil() ? segment.offsetOf(position) : durableLength();
    }

    long durableUntil() {
        return segment.positionAfter(durableLength());
    }

    public long bytes() {
        return bytes;
    }

    /** See {@link Loglet.Appender#progressNs}. */
    public long progressNs() {
        return appender.progressNs();
    }

    boolean isFull() {
        return appender.isFull();
    }

    /** See {@link Loglet.Appender#lacksCopy}. */
    public boolean lacksCopy() {
        return appender.lacksCopy();
    }

    /** See {@link Loglet.Appender#isQueued}. */
    public boolean isQueued() {
        return appender.isQueued();
    }

    public boolean isFailing() {
        return appender.isFailing();
    }

    /** See {@link Loglet.Appender#isOvertaken}. */
    public boolean isOvertaken() {
        return appender.isOvertaken();
    }

    /** See {@link Loglet.Appender#unluckyWait}. */
    public Duration unluckyWait() {
        return appender.unluckyWait();
    }

    /** Whether it takes a cut to make durable what it has been given, or to settle which segment holds that. */
    public boolean isBroken() {
        return broken || (!abandoned.isEmpty() && unconfirmed.isEmpty());
    }
}
