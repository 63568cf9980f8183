package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's log in the hands of its owner, for one epoch.
 *
 * <p>{@link LogState} lists its states and their transitions, and {@link WriteQueue} holds the entries on their way.
 *
 * <p>The writer alone releases, so it can pick a segment's end without asking the backend. From then until the link
 * commits, it cannot know which segment will hold the following positions: the next one if the link wins, the old one if
 * a takeover comes first. So it <em>bridges</em> them. Each batch goes to both, and is released when it is durable in
 * both, which is right either way. A slow or absent metadata store therefore delays no write, and once the link has
 * committed the old backend need not answer at all.
 */
public final class ShardLog {
    private static final int BATCH_BYTES = 256 << 10;

    private final Loop loop;
    private final ChainReader reader;
    private final LogOwner owner;
    private final int shard;
    private final int epoch;
    private final Origin.Epoch beginning;
    private final ProducerTable producers;
    private final ShardClock clock;
    private final Supplier<Now> now;
    private final WriteQueue queue;
    private final CheckpointSchedule checkpoints;
    private final Consumer<Batch> onReleased;

    /** When the newest batch was begun. */
    private Now stamped;

    private long orderMicros;

    private LogState state;
    private int segmentsOpened;
    private long toldWitnesses;
    private long witnessed;
    private boolean checkpointRecorded;

    /** What the last chain seen had announced. */
    private @Nullable Segment announced;

    /**
     * Proposes the link that ends what a takeover found. The log takes entries once {@link #isWritable}.
     *
     * @param announcement what this owner has asked the chain to announce, if anything. It is used if it lies in {@code first}
     */
    public ShardLog(
            Loop loop,
            ChainReader reader,
            LogTuning tuning,
            LogOwner owner,
            int shard,
            int epoch,
            Inheritance inheritance,
            Destination first,
            @Nullable Segment announcement) {
        this.loop = loop;
        this.reader = reader;
        this.owner = owner;
        this.shard = shard;
        this.epoch = epoch;
        this.beginning = inheritance.beginning();
        this.producers = inheritance.producers;
        this.clock = inheritance.resumeClock(loop, owner);
        this.now = clock::now;
        this.stamped = inheritance.lastStamp(owner.nowMicros());
        this.orderMicros = owner.orderMicros(inheritance.orderMicros);
        this.queue = new WriteQueue(inheritance.start());
        this.checkpoints = new CheckpointSchedule(producers, tuning, owner::mayCheckpoint);
        this.onReleased = batch -> owner.released(this, batch);
        List<byte[]> opening = opening(inheritance.start());
        // A later takeover must know how many blocks to look for, so an announced segment opens with one.
        // That block must tell it all that lies between the chain's open segment and this one.
        boolean isUsed = announcement != null
                && Destination.of(announcement).equals(first)
                && opening.size() == 1
                && inheritance.followsFromOpening(owner.format());
        this.segmentsOpened = announcement == null || isUsed ? 0 : 1;
        Segment segment = newSegment(first, inheritance.start(), opening);
        Origin origin = Origin.of(segment, inheritance.last, inheritance.start(), beginning)
                .afterRoll(isUsed ? inheritance.finishedRoll() : null);
        this.state =
                new LogState.Linking(inheritance.linkTo(segment, owner.nowMicros()), open(segment, origin, opening));
        owner.needsAttention(this);
    }

    /** Whether the entry has its position already. Unlike an offer, this leaves whoever waits for it waiting. */
    public boolean holds(Entry entry) {
        return producers.match(entry, now) instanceof ProducerTable.Resend;
    }

    /** Whether the entry is neither a resend nor refused for its producer or sequence. */
    public boolean isNew(Entry entry) {
        return producers.match(entry, now) instanceof ProducerTable.Fresh;
    }

    /** Logs a new entry, or answers a resend as its original is answered. With a {@code refusal}, only resends are taken. */
    public void offer(Entry entry, Waiter waiter, int place, @Nullable Verdict refusal) {
        require(isWritable(), "entries wait for the first link");
        switch (producers.match(entry, now)) {
            case ProducerTable.Refused(Verdict verdict, long forgottenSequence) ->
                waiter.answer(
                        place,
                        verdict == Verdict.CONFLICT
                                ? Conflicts.verdict(
                                        entry, refusal, () -> producers.hasPendingRival(entry, tail(), clock.now()))
                                : verdict,
                        forgottenSequence,
                        0);
            case ProducerTable.Resend(Receipt original) -> {
                original.await(waiter, place);
                if (original.position < tail()) {
                    original.tell(Verdict.LOGGED);
                }
            }
            case ProducerTable.Fresh _ -> {
                if (refusal != null) {
                    waiter.refuse(place, refusal);
                } else if (owner.mayRemember(entry, producers.knows(entry.producer()))) {
                    stage(entry).await(waiter, place);
                } else {
                    waiter.refuse(place, entry.producer().isKey() ? Verdict.TOO_MANY_KEYS : Verdict.OVERLOADED);
                }
            }
        }
    }

    private Receipt stage(Entry entry) {
        if (queue.stagedBytes() + entry.size() > BATCH_BYTES) {
            flush();
        }
        if (queue.staged().isEmpty()) {
            stamped = clock.now();
            orderMicros = owner.orderMicros(orderMicros);
            producers.times().observe(stamped.shardMicros(), stamped.skippedMicros());
            owner.staged(this);
        }
        Receipt receipt = producers.add(entry, queue.next(), stamped.shardMicros(), stamped.clusterMicros());
        clock.logged(entry, stamped);
        queue.stage(entry, receipt);
        return receipt;
    }

    /** Sends what is staged to the backend, as one batch. */
    public void flush() {
        OpenSegment current = state.current();
        if (queue.staged().isEmpty() || current == null) {
            return;
        }
        byte[] checkpoint = checkpoints.forNextBatch(queue);
        byte[] array = Batch.encode(
                owner.rules(),
                stamped,
                orderMicros,
                checkpoints.newest(),
                state.extension(),
                checkpoint,
                queue.staged());
        Batch batch = new Batch(queue.flushed(), current.append((int) (queue.next() - queue.flushed()), array));
        OpenSegment bridged = state.bridged();
        if (bridged != null) {
            bridged.carry(batch);
        }
        queue.sent(batch);
    }

    /** Call now and then, so that the producer table stays within its limit. Returns whether it went through the table. */
    public boolean tidy() {
        return producers.tidy(tail(), clock.now());
    }

    /** Call now and then, so that little more than {@code slackBytes} goes to producers that are not packed. Returns whether it packed. */
    public boolean pack(long slackBytes) {
        return producers.pack(tail(), slackBytes);
    }

    /** Forgets the named producers whose ids pass a test. */
    public void forgetNamed(LongPredicate isDeleted) {
        producers.named().forget(isDeleted);
    }

    /** A producer's last entry, or null until that is released. */
    public LastEntries.@Nullable Last lastEntry(ProducerId producer) {
        return producers.lastEntry(shard, producer, tail(), clock.now());
    }

    /** How many entries with idempotency keys it remembers. */
    public int keyCount() {
        return producers.keyCount();
    }

    /** The heap that its producers take. */
    public long producerBytes() {
        return producers.producerBytes();
    }

    /** The same, with its idempotency keys. */
    public long tableBytes() {
        return producers.heapBytes();
    }

    /** Whether {@link #cut} may be called. A link that may have been proposed has to be settled first. */
    public boolean canCut() {
        return state instanceof LogState.Open || state instanceof LogState.Rolling;
    }

    /**
     * Ends the open segment at its {@link #safeEnd}, and carries the rest into a new one. It asks
     * nothing of the old backend, so it also backs out of one that is dead.
     */
    public void cut(Destination to) {
        require(canCut(), "one link at a time");
        state.abandonRoll();
        cutTo(openAfter(current().lengthWith(toldWitnesses), to));
    }

    /**
     * Starts a new segment in the same place, after what is pending now. Unlike a cut, it makes no write start its wait
     * again, but the link is proposed only when the old segment has made all of those durable. A rebuild relies on the old
     * segment's checkpoint being durable already.
     */
    public void roll() {
        require(state instanceof LogState.Open, "one link at a time");
        OpenSegment old = current();
        OpenSegment next = openAfter(old.appendedLength(), Destination.of(old.segment));
        bridge(Link.ofRoll(old.segment.id(), end(old.appendedLength(), old.bytes()), next.segment), next);
    }

    /**
     * Stores a segment of nothing but a checkpoint in a full backend's reserve, and then cuts to it, unless the log has moved on
     * meanwhile. Cleanup can then free all that was released. The segment takes no writes, so another cut must follow.
     */
    public CompletableFuture<?> cutToReserve(Destination at) {
        require(canCut(), "one link at a time");
        OpenSegment old = current();
        long start = safeEnd();
        List<byte[]> opening = opening(start);
        Segment segment = newSegment(at, start, opening);
        List<Block> blocks = new ArrayList<>();
        Origin origin = Origin.of(segment, old.segment, start, beginning);
        opening.forEach(piece -> blocks.add(Block.frame(segment.id(), blocks.size(), 1, openingBatch(origin, piece))));
        int bytes = Block.sizeOf(blocks);
        return reader.storeInReserve(segment, blocks).thenRun(() -> {
            if (canCut() && current().equals(old) && safeEnd() == start) {
                state.abandonRoll();
                OpenSegment next = new OpenSegment(segment, bytes, loop.nowNs());
                queue.carryPending(next);
                cutTo(next);
            }
        });
    }

    /**
     * Goes back to the old segment, which holds all that was released over the bridge. The caller must know that the link has
     * not committed, and never can. It asks nothing of either backend, so a cut can follow even if the old one is dead.
     */
    public void withdrawCut() {
        if (state instanceof LogState.Bridging bridging) {
            bridging.next().close();
            become(new LogState.Open(bridging.old()));
            advance();
        }
    }

    private void cutTo(OpenSegment next) {
        long bytes = current().bytes() - queue.pendingBytesFrom(safeEnd());
        bridge(new Link(segment().id(), end(current().lengthWith(toldWitnesses), bytes), next.segment), next);
    }

    /** What is durable stays where it is. So does what witnesses were told of, since a takeover would wait for it. */
    private long safeEnd() {
        return Math.max(current().durableUntil(), toldWitnesses);
    }

    private OpenSegment openAfter(long length, Destination to) {
        long start = current().segment.positionAfter(length);
        List<byte[]> opening = opening(start);
        Segment segment = newSegment(to, start, opening);
        return open(segment, Origin.of(segment, segment(), safeEnd(), beginning), opening);
    }

    private void bridge(Link link, OpenSegment next) {
        OpenSegment old = current();
        become(
                link.roll() && old.durableLength() < link.end().length()
                        ? new LogState.Rolling(old, link, next)
                        : new LogState.Bridging(old, link, next));
        owner.needsAttention(this);
        tellWitnesses(state.durableUntil());
    }

    private List<byte[]> opening(long start) {
        require(tail() <= start && start <= queue.flushed(), "no end falls below a released write");
        producers.sweep(tail(), clock.now());
        return checkpoints.opening(start);
    }

    private Segment newSegment(Destination at, long start, List<byte[]> opening) {
        return Segment.open(newSegmentId(), at.backend(), at.placement(), start).openingWith(opening.size());
    }

    /** Begins a segment with its checkpoint, and with the pending batches from its start on. */
    private OpenSegment open(Segment segment, Origin origin, List<byte[]> opening) {
        OpenSegment opened = new OpenSegment(segment, reader.loglet(segment), loop.nowNs(), this::advance);
        for (byte[] piece : opening) {
            opened.append(1, openingBatch(origin, piece));
        }
        queue.carryPending(opened);
        return opened;
    }

    private byte[] openingBatch(Origin origin, byte[] piece) {
        return Batch.encode(owner.rules(), stamped, orderMicros, -1, origin.encode(), piece, List.of());
    }

    private Segment.End end(long length, long bytes) {
        return new Segment.End(length, owner.nowMicros(), Math.max(0, bytes));
    }

    private void become(LogState then) {
        require(state.mayBecome(then), "a shard's log makes only the listed transitions");
        state = then;
    }

    /** An id that nothing else will use. */
    public SegmentId newSegmentId() {
        return new SegmentId(shard, epoch, segmentsOpened++);
    }

    /** How many ids it has given out since the open segment's. Backends keep what is stored under those until the next link. */
    public int spareIds() {
        return segmentsOpened - 1 - segment().id().number();
    }

    /** The link to commit, again and again, until {@link #observe} shows it or the epoch has passed. */
    public @Nullable Link proposal() {
        return state.proposal(witnessed);
    }

    /** The open segment, if its checkpoint is durable and the chain does not say so yet. */
    public @Nullable SegmentId newCheckpoint() {
        return checkpointRecorded ? null : state.certainCheckpoint();
    }

    /** Learns from a committed chain of this epoch. */
    public void observe(Chain chain) {
        Segment open = chain.open();
        if (open == null) {
            return;
        }
        checkpointRecorded = open.checkpointed();
        announced = chain.announced();
        OpenSegment next = state.next();
        if (next != null && open.id().equals(next.segment.id())) {
            if (state instanceof LogState.Bridging bridging) {
                bridging.old().close();
            }
            become(new LogState.Open(next));
            advance();
        } else if (state instanceof LogState.Linking) {
            advance();
        }
    }

    /** Answers {@link LogOwner#needsWitness}: disks that hold no copy now know that all below this position is durable. */
    public void witnessed(long position) {
        witnessed = Math.max(witnessed, position);
        advance();
    }

    private void tellWitnesses(long durable) {
        if (durable > toldWitnesses) {
            toldWitnesses = durable;
            owner.needsWitness(this, durable);
        }
    }

    /** Makes the transitions that wait for a backend, and releases what is durable and witnessed. */
    private void advance() {
        if (state instanceof LogState.Linking(Link link, OpenSegment next)
                && announced != null
                && announced.id().equals(next.segment.id())
                && next.hasDurableCheckpoint()) {
            if (witnessed < tail()) {
                tellWitnesses(tail());
                return;
            }
            become(new LogState.Announced(link, next));
            owner.opened(this);
        } else if (state instanceof LogState.Rolling(OpenSegment old, Link link, OpenSegment next)
                && old.durableLength() >= link.end().length()) {
            become(new LogState.Bridging(old, link, next));
        }
        OpenSegment current = state.current();
        if (current == null) {
            return;
        }
        queue.release(Math.clamp(witnessed, tail(), state.durableUntil()), onReleased);
        tellWitnesses(state.storedUntil());
        if (current.isBroken() || proposal() != null || newCheckpoint() != null) {
            owner.needsAttention(this);
        }
    }

    /** Gives the shard up. What is pending may or may not be in the log, and the next owner will know. */
    public void close() {
        state.segments().forEach(OpenSegment::close);
        become(new LogState.Closed());
        queue.abandon();
    }

    public int shard() {
        return shard;
    }

    public int epoch() {
        return epoch;
    }

    /** The first position of this epoch. */
    public long start() {
        return beginning.start();
    }

    public boolean isWritable() {
        return state.current() != null;
    }

    /** Whether a link has yet to commit. */
    public boolean isBridging() {
        return state.link() != null;
    }

    /** The segment that takes the writes, and how it is getting on. Only a writable log has one. */
    public OpenSegment current() {
        return requireNonNull(state.current());
    }

    /** How long the oldest batch that is not released has been with the backend. */
    public Duration lag() {
        return queue.lag(now);
    }

    public ShardClock clock() {
        return clock;
    }

    /** What the chain knows of {@link #current}. */
    public Segment segment() {
        return current().segment;
    }

    /** The newest segment, while its checkpoint is on its way to the backend. */
    public @Nullable OpenSegment unconfirmedOpening() {
        return state.unconfirmedOpening();
    }

    /** The size of the newest segment's checkpoint. */
    public int openingBytes() {
        return checkpoints.openingBytes();
    }

    public boolean isSegmentFull() {
        return checkpoints.needsNewSegment() || current().isFull();
    }

    /** The first position not released. */
    public long tail() {
        return queue.released();
    }

    /** The position of the next write that is staged. */
    public long next() {
        return queue.next();
    }

    /** How far readers may go in the chain's open segment. Later writes lie in {@link #unlinkedAt}, or in none yet. */
    public Mark mark() {
        return state.markAt(tail());
    }

    /** The segment that holds a position past the {@link #mark}, if every takeover would add it to the chain. */
    public @Nullable Segment unlinkedAt(long position) {
        return state.unlinkedAt(position);
    }

    /** The memory held by what is not released. */
    public long unreleasedBytes() {
        return queue.stagedBytes() + queue.pendingBytes();
    }
}
