package dev.shardlog.indexer.apply;

import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps at most one page of the log in hand for each shard of a partition, which bounds what reading can cost. A slice has
 * whole blocks, so those that are larger than was asked for take turns.
 */
public final class Feeds {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(2);

    private static final class Feed {
        final ReadAhead reads;

        @Nullable
        Preview inHand;

        MemoryQueue.@Nullable Grant room;

        /** Whether it gave up a slice that it could not apply, and reads again once it can. */
        boolean parked;

        /** Whether the log has answered its latest read with records, even if they found no room. */
        boolean answered;

        /** Counts its reads. Only the answer to the latest is used. */
        long reading;

        long stopAt = Long.MAX_VALUE;
        Loop.Timer holdEnd = () -> {};

        Feed(ReadAhead reads) {
            this.reads = reads;
        }

        void empty() {
            inHand = null;
            if (room != null) {
                room.release();
                room = null;
            }
        }
    }

    private final Loop loop;
    private final LogSource log;
    private final List<Integer> shards;
    private final int pageBytes;
    private final MemoryQueue oversized;
    private final Runnable onWork;
    private final Consumer<Failure> onGone;
    private final List<Feed> feeds;
    private boolean closed;

    public Feeds(
            Loop loop,
            LogSource log,
            List<Integer> shards,
            long bufferBytes,
            Runnable onWork,
            Consumer<Failure> onGone) {
        this.loop = loop;
        this.log = log;
        this.shards = shards;
        this.pageBytes = Math.clamp(bufferBytes / shards.size(), 1 << 10, 2 << 20);
        this.oversized = new MemoryQueue(loop, bufferBytes / 2);
        this.onWork = onWork;
        this.onGone = onGone;
        this.feeds = shards.stream()
                .map(shard -> new Feed(new ReadAhead(loop, log, shard, pageBytes, onWork)))
                .toList();
    }

    /** Fills a slot from a position on, in place of what it has or has asked for. */
    public void read(int slot, long from) {
        if (closed) {
            return;
        }
        Feed feed = feeds.get(slot);
        feed.empty();
        feed.parked = false;
        long reading = ++feed.reading;
        loop.when(
                oversized.read(() -> ask(slot, from), this::excessOf),
                held -> {
                    if (reading != feed.reading) {
                        held.grant().release();
                        return;
                    }
                    feed.room = held.grant();
                    if (held.value().next() > from) {
                        feed.inHand = new Preview(held.value());
                        onWork.run();
                    } else {
                        read(slot, from);
                    }
                },
                failure -> {
                    if (failure.kind() == Failure.Kind.GONE) {
                        onGone.accept(failure);
                    } else {
                        loop.schedule(RETRY_PAUSE, () -> {
                            if (reading == feed.reading) {
                                read(slot, from);
                            }
                        });
                    }
                });
    }

    private CompletableFuture<LogSource.Slice> ask(int slot, long from) {
        Feed feed = feeds.get(slot);
        feed.answered = false;
        return feed.reads.read(from).thenApply(slice -> {
            feed.answered = slice.next() > from;
            return slice;
        });
    }

    /** If the slice has to wait, the next round looks for one that stands in its way. */
    private long excessOf(LogSource.Slice slice) {
        long excess = slice.bytes() - pageBytes;
        if (excess > 0) {
            onWork.run();
        }
        return excess;
    }

    /** What can be applied, below {@code until} if that is given. */
    public List<Applier.Work> work(long[] applied, long @Nullable [] until) {
        List<Applier.Work> works = new ArrayList<>();
        for (int slot = 0; slot < feeds.size(); slot++) {
            Feed feed = feeds.get(slot);
            long stopAt = until == null ? feed.stopAt : Math.min(feed.stopAt, until[slot]);
            if (applied[slot] >= stopAt) {
                // It may be waiting for the very shard that waits for its room.
                if (feed.room != null && feed.room.isWaitedFor()) {
                    feed.empty();
                    feed.parked = true;
                }
            } else if (feed.inHand != null) {
                works.add(new Applier.Work(slot, feed.inHand.slice(), stopAt));
            } else if (feed.parked) {
                read(slot, applied[slot]);
            }
        }
        return works;
    }

    /** A shard's unapplied slices up to {@code tail}. Null while they are being read, and empty if they cannot be held. */
    @Nullable
    List<Preview> upTo(int slot, long tail) {
        Feed feed = feeds.get(slot);
        return closed || feed.inHand == null ? null : feed.reads.upTo(feed.inHand, tail);
    }

    /** Whether it waits for the log, and not for its turn or for the replica. */
    public boolean awaitsLog(int slot) {
        return !feeds.get(slot).answered;
    }

    public long bytesInHand() {
        long bytes = 0;
        for (Feed feed : feeds) {
            bytes += feed.reads.bytes()
                    + (feed.inHand == null ? 0 : feed.inHand.slice().bytes());
        }
        return bytes;
    }

    /** Replaces the slices that are used up or unreadable. */
    public void advance(List<Applier.Work> works, long[] next, List<Integer> unreadable) {
        for (Applier.Work work : works) {
            long position = next[work.slot()];
            if (position >= work.slice().next() || unreadable.contains(work.slot())) {
                read(work.slot(), position);
            }
        }
    }

    /** Has the slices that stand in another's way read again after it. Their writes may be yielding to one of that slice. */
    public void giveWay(List<Applier.Work> works, long[] next) {
        for (Applier.Work work : works) {
            MemoryQueue.Grant room = feeds.get(work.slot()).room;
            if (room != null && room.isWaitedFor()) {
                read(work.slot(), next[work.slot()]);
            }
        }
    }

    /** Someone waits for the writes below these floors, which are known to be in the log. */
    public void hurry(long[] applied, long[] floors) {
        for (int slot = 0; slot < floors.length; slot++) {
            if (applied[slot] < floors[slot]) {
                log.hurry(shards.get(slot));
            }
        }
    }

    /** Keeps a shard from being applied past a position, for a short while at most. */
    public void hold(int slot, long stopAt) {
        Feed feed = feeds.get(slot);
        feed.holdEnd.cancel();
        feed.stopAt = stopAt;
        if (stopAt != Long.MAX_VALUE) {
            feed.holdEnd = loop.schedule(LONGEST_HOLD, () -> release(slot));
        }
        onWork.run();
    }

    public void release(int slot) {
        hold(slot, Long.MAX_VALUE);
    }

    public void close() {
        closed = true;
    }
}
