package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's log in the hands of its owner, for one epoch.
 *
 * <p>An entry is <em>staged</em> when it gets its position, <em>pending</em> once its batch has gone to the backend,
 * and <em>released</em> when it and all before it are durable.
 *
 * <p>The writer alone releases, so it can pick a segment's end without asking the backend. From then until the link
 * commits, it cannot know which segment will hold the following positions: the next one if the link wins, the old one if
 * a takeover comes first. So it <em>bridges</em> them. Each batch goes to both, and is released when it is durable in
 * both, which is right either way. A slow or absent metadata store therefore delays no write, and once the link has
 * committed the old backend need not answer at all.
 */
public final class ShardLog {
    /** Hears from the log, on its loop. */
    public interface Owner {
        /** Entries are staged, and {@link #flush} should be called soon. */
        void staged(ShardLog log);

        /** Called in order of position, before the batch's writes are acknowledged. */
        void released(ShardLog log, Batch batch);

        /** There is a {@link #proposal} or a {@link #newCheckpoint} to commit, or the segment has broken. */
        void needsAttention(ShardLog log);

        /** The cluster's time. */
        long nowMicros();

        /** The {@link LogRecord#rules} of what is logged now. */
        int rules();
    }

    private static final int BATCH_BYTES = 256 << 10;

    /** Checkpoints take at most about one part in this many of the log. */
    private static final int CHECKPOINT_RATIO = 16;
    /** And at least this, so that a takeover has little to replay when there are few producers. */
    private static final int CHEAP_CHECKPOINT_RATIO = 64;

    /** A link that has not committed yet, and the segment that it adds. */
    private record Bridge(Link link, OpenSegment next) {}

    private final Loop loop;
    private final ChainReader reader;
    private final LogTuning tuning;
    private final Owner owner;
    private final int shard;
    private final int epoch;
    private final ProducerTable producers;
    private final ShardClock clock;
    private final Supplier<Now> now;

    private final List<Entry> staged = new ArrayList<>();
    private final ArrayDeque<Batch> pending = new ArrayDeque<>();
    private final ArrayDeque<Receipt> unreleased = new ArrayDeque<>();
    private int stagedBytes;
    private long pendingBytes;
    private long released;
    private long flushed;
    private long next;

    /** When the newest batch was begun. */
    private Now stamped;

    /** The chain's open segment; null until this owner's first link has committed. */
    private @Nullable OpenSegment current;

    private @Nullable Bridge bridge;
    private int segmentsOpened;
    private boolean checkpointRecorded;
    private long newestCheckpoint = -1;
    private long bytesUntilCheckpoint;

    /** The size of the checkpoint that the newest segment opens with. */
    private int openingBytes;

    /** Whether a checkpoint is due that is too large to go with a batch. */
    private boolean needsNewSegment;

    /** Proposes the link that ends what a takeover found. The log takes entries once {@link #isWritable}. */
    public ShardLog(
            Loop loop,
            ChainReader reader,
            LogTuning tuning,
            Owner owner,
            int shard,
            int epoch,
            Takeover.Inheritance inheritance,
            Destination first) {
        this.loop = loop;
        this.reader = reader;
        this.tuning = tuning;
        this.owner = owner;
        this.shard = shard;
        this.epoch = epoch;
        this.producers = inheritance.producers;
        this.clock = new ShardClock(loop, owner::nowMicros, inheritance.timestamp);
        this.now = clock::now;
        this.stamped = new Now(owner.nowMicros(), inheritance.timestamp);
        this.released = inheritance.last == null ? 0 : inheritance.last.positionAfter(inheritance.length);
        this.flushed = released;
        this.next = released;
        bridgeTo(first, inheritance.last, inheritance.length, 0);
    }

    /** Logs a new entry, or answers a resend as its original is answered. With a {@code refusal}, only resends are taken. */
    public void offer(Entry entry, Waiter waiter, int place, @Nullable Verdict refusal) {
        require(isWritable(), "entries wait for the first link");
        switch (producers.match(entry, now)) {
            case ProducerTable.Refused(Verdict verdict, long forgottenSequence) ->
                waiter.answer(
                        place, verdict == Verdict.CONFLICT ? conflict(entry, refusal) : verdict, forgottenSequence, 0);
            case ProducerTable.Resend(Receipt original) -> {
                original.await(waiter, place);
                if (original.position < released) {
                    original.tell(Verdict.LOGGED);
                }
            }
            case ProducerTable.Fresh _ -> {
                if (refusal == null) {
                    stage(entry).await(waiter, place);
                } else {
                    waiter.refuse(place, refusal);
                }
            }
        }
    }

    /**
     * By later aliases, a numbered request may have brought other content under the same sequence, so its sender has to look
     * again. A pipeline's conflict can only be an entry whose receipt is gone, and {@code STALE} would deny that it is logged.
     */
    private static Verdict conflict(Entry entry, @Nullable Verdict refusal) {
        return entry.window() == 0 && (refusal == Verdict.STALE || refusal == Verdict.OVERLOADED)
                ? refusal
                : Verdict.CONFLICT;
    }

    private Receipt stage(Entry entry) {
        if (stagedBytes + entry.size() > BATCH_BYTES) {
            flush();
        }
        if (staged.isEmpty()) {
            stamped = clock.now();
            owner.staged(this);
        }
        Receipt receipt = producers.add(entry, next, stamped.shardMicros(), stamped.clusterMicros());
        unreleased.addLast(receipt);
        staged.add(entry);
        stagedBytes += entry.size();
        next += entry.count();
        return receipt;
    }

    /** Sends what is staged to the backend, as one batch. */
    public void flush() {
        if (staged.isEmpty() || current == null) {
            return;
        }
        byte[] checkpoint = Batch.NO_CHECKPOINT;
        if (bytesUntilCheckpoint <= 0 && !needsNewSegment) {
            needsNewSegment = producers.maxCheckpointBytes() > tuning.checkpointBlockBytes();
            if (!needsNewSegment) {
                checkpoint = checkpoint(released);
                newestCheckpoint = flushed;
            }
        }
        byte[] array = Batch.encode(owner.rules(), stamped.shardMicros(), newestCheckpoint, checkpoint, staged);
        Batch batch = new Batch(flushed, current.append((int) (next - flushed), array));
        if (bridge != null) {
            bridge.next().carry(batch);
        }
        pending.addLast(batch);
        pendingBytes += array.length;
        bytesUntilCheckpoint -= stagedBytes;
        flushed = next;
        staged.clear();
        stagedBytes = 0;
    }

    private byte[] checkpoint(long asOf) {
        byte[] checkpoint = producers.checkpoint(asOf);
        bytesUntilCheckpoint = Math.clamp(
                tuning.checkpointEveryBytes(),
                (long) CHECKPOINT_RATIO * checkpoint.length,
                (long) CHEAP_CHECKPOINT_RATIO * checkpoint.length);
        return checkpoint;
    }

    /** Call now and then, so that the producer table stays within its limit. */
    public void tidy() {
        producers.tidy(released, clock.now());
    }

    /** A producer's last entry, or null until that is released. */
    public LastEntries.@Nullable Last lastEntry(ProducerId producer) {
        return producers.lastEntry(shard, producer, released, clock.now());
    }

    /** How many entries with idempotency keys it remembers. */
    public int keyCount() {
        return producers.keyCount();
    }

    /** Whether {@link #cut} may be called. A link that may have been proposed has to be settled first. */
    public boolean canCut() {
        return proposal() == null;
    }

    /**
     * Ends the open segment at the first position not released, and carries what is pending into a new one. It asks
     * nothing of the old backend, so it also backs out of one that is dead.
     */
    public void cut(Destination to) {
        require(canCut(), "one link at a time");
        if (bridge != null) {
            bridge.next().close();
        }
        OpenSegment old = requireNonNull(current);
        bridgeTo(to, old.segment, old.durableLength(), old.bytes() - pendingBytes);
    }

    /**
     * Starts a new segment in the same place, after what is pending now. Unlike a cut, it makes no write start its wait
     * again, but the link is proposed only when the old segment has made all of those durable.
     */
    public void roll() {
        require(bridge == null, "one link at a time");
        OpenSegment old = requireNonNull(current);
        bridgeTo(Destination.of(old.segment), old.segment, old.appendedLength(), old.bytes());
    }

    private void bridgeTo(Destination to, @Nullable Segment last, long length, long bytes) {
        long start = last == null ? 0 : last.positionAfter(length);
        require(released <= start && start <= flushed, "no end falls below a released write");
        producers.sweep(released, clock.now());
        byte[] checkpoint = checkpoint(start);
        needsNewSegment = false;
        openingBytes = checkpoint.length;
        int pieceBytes =
                Math.max(tuning.checkpointBlockBytes(), Math.ceilDiv(checkpoint.length, Segment.MAX_OPENING_BLOCKS));
        Segment segment = Segment.open(newSegmentId(), to.backend(), to.placement(), start)
                .openingWith(Math.ceilDiv(checkpoint.length, pieceBytes));
        OpenSegment opened = new OpenSegment(segment, reader.loglet(segment), loop.nowNs(), this::advance);
        for (int from = 0; from < checkpoint.length; from += pieceBytes) {
            byte[] piece = Arrays.copyOfRange(checkpoint, from, Math.min(checkpoint.length, from + pieceBytes));
            opened.append(1, Batch.encode(owner.rules(), stamped.shardMicros(), -1, piece, List.of()));
        }
        for (Batch batch : pending) {
            if (batch.position() >= start) {
                opened.carry(batch);
            }
        }
        Segment.End end = new Segment.End(length, owner.nowMicros(), Math.max(0, bytes));
        bridge = new Bridge(new Link(last == null ? null : last.id(), end, segment), opened);
        owner.needsAttention(this);
    }

    /** An id that nothing else will use. */
    public SegmentId newSegmentId() {
        return new SegmentId(shard, epoch, segmentsOpened++);
    }

    /** The link to commit, again and again, until {@link #observe} shows it or the epoch has passed. */
    public @Nullable Link proposal() {
        return bridge != null
                        && (current == null
                                || current.durableLength()
                                        >= bridge.link().end().length())
                ? bridge.link()
                : null;
    }

    /**
     * The open segment, if its checkpoint is durable and the chain does not say so yet. A link that leaves the checkpoint
     * out may still commit, and cleanup must then find the one before.
     */
    public @Nullable SegmentId newCheckpoint() {
        if (current == null || checkpointRecorded || !current.hasDurableCheckpoint()) {
            return null;
        }
        boolean isLeftOut = bridge != null && bridge.link().end().length() < current.segment.openingLength();
        return isLeftOut ? null : current.segment.id();
    }

    /** Learns from a committed chain of this epoch. */
    public void observe(Chain chain) {
        Segment open = chain.open();
        if (open == null) {
            return;
        }
        checkpointRecorded = open.checkpointed();
        if (bridge != null && open.id().equals(bridge.link().next().id())) {
            if (current != null) {
                current.close();
            }
            current = bridge.next();
            bridge = null;
            advance();
        }
    }

    private void advance() {
        if (current == null) {
            return;
        }
        long durable = bridge == null
                ? current.durableUntil()
                : Math.min(current.durableUntil(), bridge.next().durableUntil());
        while (released < durable) {
            Batch batch = pending.removeFirst();
            pendingBytes -= batch.block().size();
            released = batch.next();
            owner.released(this, batch);
        }
        require(released == durable, "a durable tail lies at the edge of a batch, and never below a released one");
        while (!unreleased.isEmpty() && unreleased.getFirst().position < released) {
            unreleased.removeFirst().released();
        }
        if (current.isBroken() || proposal() != null || newCheckpoint() != null) {
            owner.needsAttention(this);
        }
    }

    /** Gives the shard up. What is pending may or may not be in the log, and the next owner will know. */
    public void close() {
        if (current != null) {
            current.close();
        }
        if (bridge != null) {
            bridge.next().close();
        }
        current = null;
        bridge = null;
        unreleased.forEach(receipt -> receipt.tell(Verdict.MOVED));
    }

    public int shard() {
        return shard;
    }

    public boolean isWritable() {
        return current != null;
    }

    public boolean isBridging() {
        return bridge != null;
    }

    public boolean isBroken() {
        return requireNonNull(current).isBroken();
    }

    /** Whether the open segment has confirmed less than it was given. */
    public boolean awaitsBackend() {
        return requireNonNull(current).durableLength() < current.appendedLength();
    }

    /** The open segment's {@link Loglet.Appender#progressNs}. */
    public long progressNs() {
        return requireNonNull(current).progressNs();
    }

    /** How long the oldest batch that is not released has been with the backend. */
    public Duration lag() {
        return Duration.of(
                pending.isEmpty()
                        ? 0
                        : clock.now().shardMicros() - pending.getFirst().timestamp(),
                ChronoUnit.MICROS);
    }

    /** The chain's open segment. */
    public Segment segment() {
        return requireNonNull(current).segment;
    }

    public long segmentOpenedNs() {
        return requireNonNull(current).openedNs;
    }

    /** The size of the newest segment's checkpoint, if that is not durable yet and was sent {@code within} this time. */
    public int checkpointBytesUnderWay(Duration within) {
        OpenSegment newest = bridge == null ? current : bridge.next();
        return newest == null || newest.hasDurableCheckpoint() || loop.hasElapsed(newest.openedNs, within)
                ? 0
                : openingBytes;
    }

    public boolean isSegmentFull() {
        return needsNewSegment || requireNonNull(current).isFull();
    }

    public boolean isSegmentFailing() {
        return requireNonNull(current).isFailing();
    }

    public long segmentBytes() {
        return requireNonNull(current).bytes();
    }

    /** The first position not released. */
    public long tail() {
        return released;
    }

    /** How far readers may go in the open segment. Writes released over a bridge have no certain segment yet. */
    public Mark mark() {
        return new Mark(
                segment().id(),
                bridge == null
                        ? released
                        : Math.min(released, bridge.link().next().start()));
    }

    /** The memory held by what is not released. */
    public long unreleasedBytes() {
        return stagedBytes + pendingBytes;
    }
}
