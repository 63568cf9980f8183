package dev.shardlog.reader;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.detour.NodeDetours;
import dev.shardlog.log.Batch;
import dev.shardlog.log.Chain;
import dev.shardlog.log.ChainReader;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads any shard from any position. Reads that wait at the tail share one poll for each writer. */
public final class LogReader implements TailSource {

    private static final Duration HURRIED_PACE = Duration.ofMillis(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

    /** How long past its wait a read goes on looking for a writer that can tell it where the tail is. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    /** A writer's memory is unlikely to reach back further than this many segments. */
    private static final int RECENT_SEGMENTS = 2;

    /** A backend answers with at least a block, however little was asked for. So many of the largest fill their share of the heap. */
    private static final long BACKEND_READS =
            Math.max(2, HeapPlan.OF_THIS_PROCESS.backendReadBytes() / Limits.REQUEST_BYTES);

    private static final Duration LONGEST_WAIT_FOR_TURN = Duration.ofSeconds(10);

    private record Read(Fetch.Cursor cursor, long deadlineNs, CompletableFuture<Page> page) {
        void endEmpty() {
            page.complete(new Page(cursor.from(), List.of(), null));
        }
    }

    private final Loop loop;
    private final NodeDetours writers;
    private final Metadata metadata;
    private final ChainReader chains;
    private @Nullable ZoneReads zoneReads;
    private final Trigger poll;
    private final Trigger hurry;
    private final List<Read> waiting = new ArrayList<>();
    private final BitSet hurried = new BitSet();

    /** By backend, so that one that hangs holds up no read of another. */
    private final Map<String, MemoryQueue> turns = new HashMap<>();

    /** Polls are at least {@code pace} apart: a longer pace makes larger pages, and a shorter one fresher ones. */
    public LogReader(Loop loop, Network network, Metadata metadata, Function<String, Backend> backends, Duration pace) {
        this(loop, new NodeDetours(loop, network, metadata), metadata, backends, pace);
    }

    /** For a loop whose other calls use the same detours, so that each failed link is found once. */
    public LogReader(
            Loop loop, NodeDetours writers, Metadata metadata, Function<String, Backend> backends, Duration pace) {
        this.loop = loop;
        this.writers = writers;
        this.metadata = metadata;
        this.chains = new ChainReader(backends);
        this.poll = new Trigger(loop, pace, () -> poll(read -> true));
        this.hurry = new Trigger(loop, HURRIED_PACE, () -> poll(this::isHurried));
    }

    /** Lets it read other zones' shards from the bucket, which is cheaper and later. Returns this reader. */
    public LogReader savingOnZones() {
        zoneReads = new ZoneReads(loop, chains);
        return this;
    }

    /**
     * Returns released writes from {@code from} on, or an empty page if there are none after {@code wait}. It fails with
     * {@code GONE} below the head and in a {@link Gap}, and transiently while the writes cannot be reached. It never skips.
     *
     * @param labelled whether the page must name its segment; such a read also waits for a link in flight, and is empty only
     *     if its writer is confirmed to own the shard still
     */
    public CompletableFuture<Page> read(int shard, long from, int maxBytes, Duration wait, boolean labelled) {
        Read read = new Read(
                new Fetch.Cursor(shard, from, maxBytes, labelled),
                loop.nowNs() + wait.toNanos(),
                new CompletableFuture<>());
        enqueue(read);
        return read.page();
    }

    @Override
    public CompletableFuture<Page> read(int shard, long from, int maxBytes, Duration wait) {
        return read(shard, from, maxBytes, wait, false);
    }

    /**
     * For each shard, a position at or past every write acknowledged before this call. A shard is absent if its writer
     * does not answer, or is not confirmed to own it still.
     */
    public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return tails(shards, List.of(), claimed -> {});
    }

    /**
     * @param ids as in {@link ClaimTails}
     * @param claimed is told what a writer says, if that comes before the metadata has confirmed it
     */
    public CompletableFuture<Map<Integer, Long>> tails(
            List<Integer> shards, List<String> ids, Consumer<Map<Integer, Long>> claimed) {
        ClusterState state = metadata.state();
        Map<Address, List<Integer>> byWriter = new LinkedHashMap<>();
        for (int shard : shards) {
            Member owner = !state.isCreated() ? null : state.ownerOf(shard);
            if (owner != null) {
                byWriter.computeIfAbsent(owner.address(), address -> new ArrayList<>())
                        .add(shard);
            }
        }
        Map<Integer, Long> tails = new TreeMap<>();
        List<CompletableFuture<Done>> calls = new ArrayList<>();
        byWriter.forEach((writer, owned) ->
                calls.add(confirm(writer, owned, ids, claimed).handle((confirmed, unreachable) -> {
                    if (confirmed != null) {
                        tails.putAll(confirmed);
                    } else {
                        // A bug is no silent writer, and passes on.
                        var _ = Failure.of(unreachable);
                    }
                    return Done.DONE;
                })));
        return Futures.all(calls).thenApply(done -> tails);
    }

    /**
     * Asks the writer and the metadata at once. Having the writer ask takes a round trip more, but also works if only
     * the writer reaches the metadata, or if it is of a release that makes no claims.
     */
    private CompletableFuture<Map<Integer, Long>> confirm(
            Address writer, List<Integer> shards, List<String> ids, Consumer<Map<Integer, Long>> claimed) {
        Supplier<CompletableFuture<Map<Integer, Long>>> inTurn = () -> writers.call(
                        writer, new ConfirmTails(shards), loop.timings().tailConfirmation())
                .thenApply(ConfirmTails.Tails::tails);
        if (!metadata.reachable()) {
            return inTurn.get();
        }
        CompletableFuture<ClusterState> state =
                loop.within(loop.timings().tailConfirmation(), "reading the metadata", metadata.confirmed());
        return writers.call(writer, new ClaimTails(shards, ids), loop.timings().tailConfirmation())
                .thenCompose(claims -> {
                    if (!state.isDone()) {
                        claimed.accept(claims.confirmedBy(metadata.state()));
                    }
                    return state.thenApply(claims::confirmedBy);
                })
                .exceptionallyCompose(error ->
                        Failure.of(error).kind() == Failure.Kind.RETRYABLE ? inTurn.get() : failedFuture(error));
    }

    @Override
    public void hurry(int shard) {
        hurried.set(shard);
        hurry.request();
        if (zoneReads != null) {
            zoneReads.hurry(shard);
        }
    }

    private boolean isHurried(Read read) {
        return hurried.get(read.cursor().shard());
    }

    private void enqueue(Read read) {
        waiting.add(read);
        poll.request();
        if (isHurried(read)) {
            hurry.request();
        }
    }

    private void poll(Predicate<Read> due) {
        ClusterState state = metadata.state();
        List<Read> reads = waiting.stream().filter(due).toList();
        waiting.removeIf(due);
        Map<Address, List<Read>> byWriter = new LinkedHashMap<>();
        for (Read read : reads) {
            try {
                Member owner = !state.isCreated() || isOld(read)
                        ? null
                        : state.ownerOf(read.cursor().shard());
                if (owner == null) {
                    readBackend(read, null);
                } else {
                    byWriter.computeIfAbsent(owner.address(), address -> new ArrayList<>())
                            .add(read);
                }
            } catch (Failure refusal) {
                read.page().completeExceptionally(refusal);
            }
        }
        byWriter.forEach(this::fetch);
        reads.forEach(read -> hurried.clear(read.cursor().shard()));
    }

    private boolean isOld(Read read) {
        List<Segment> segments = chainOf(read).segments();
        return !segments.isEmpty()
                && read.cursor().from()
                        < segments.get(Math.max(0, segments.size() - RECENT_SEGMENTS))
                                .start();
    }

    private void fetch(Address writer, List<Read> reads) {
        long waitNs = loop.timings().tailPoll().toNanos();
        for (Read read : reads) {
            waitNs = Math.clamp(read.deadlineNs() - loop.nowNs(), 0, waitNs);
        }
        Fetch fetch = new Fetch(reads.stream().map(this::cursorOf).toList(), (int) Math.ceilDiv(waitNs, 1_000_000));
        loop.when(
                writers.call(writer, fetch, loop.timings().tailSilence()),
                news -> hear(reads, fetch, news),
                failure -> reads.forEach(read -> readBackend(read, null)));
    }

    private Fetch.Cursor cursorOf(Read read) {
        return zoneReads != null && !isHurried(read) && zoneReads.serves(metadata.state(), read.cursor())
                ? read.cursor().forMarkAlone()
                : read.cursor();
    }

    private void hear(List<Read> reads, Fetch fetch, Fetch.News news) {
        BitSet handled = new BitSet();
        for (Fetch.Slice slice : news.slices()) {
            handled.set(slice.cursor());
            if (zoneReads != null && fetch.cursors().get(slice.cursor()).wantsMarkAlone()) {
                takeMark(reads.get(slice.cursor()), slice, zoneReads);
            } else {
                take(reads.get(slice.cursor()), slice);
            }
        }
        for (int cursor : news.unanswered()) {
            handled.set(cursor);
            readBackend(reads.get(cursor), null);
        }
        List<Read> ending = new ArrayList<>();
        for (int cursor = handled.nextClearBit(0); cursor < reads.size(); cursor = handled.nextClearBit(cursor + 1)) {
            Read read = reads.get(cursor);
            if (loop.nowNs() - read.deadlineNs() < 0) {
                enqueue(read);
            } else if (read.cursor().labelled()) {
                ending.add(read);
            } else {
                read.endEmpty();
            }
        }
        if (!ending.isEmpty()) {
            endIfConfirmed(ending);
        }
    }

    /** A writer that was deposed unawares would go on saying that the log ends where it left it. */
    private void endIfConfirmed(List<Read> reads) {
        List<Integer> shards =
                reads.stream().map(read -> read.cursor().shard()).distinct().toList();
        loop.detach(tails(shards).thenAccept(tails -> {
            for (Read read : reads) {
                int shard = read.cursor().shard();
                Long tail = tails.get(shard);
                if (tail != null && tail <= read.cursor().from()) {
                    read.endEmpty();
                } else if (loop.hasElapsed(read.deadlineNs(), GRACE)) {
                    read.page()
                            .completeExceptionally(
                                    Failure.retryable(
                                            "shard " + shard
                                                    + " may have more records: the metadata has not confirmed that its writer owns it still"));
                } else {
                    loop.schedule(RETRY_PAUSE, () -> enqueue(read));
                }
            }
        }));
    }

    private void takeMark(Read read, Fetch.Slice slice, ZoneReads nearby) {
        if (isHurried(read)) {
            enqueue(read);
            return;
        }
        Segment segment = segmentOf(read, slice);
        long until = segment == null ? 0 : ChainReader.readableUntil(segment, slice.mark());
        loop.detach(nearby.read(read.cursor(), segment, until).thenAccept(page -> {
            if (page == null) {
                enqueue(read);
            } else {
                read.page().complete(page);
            }
        }));
    }

    private void take(Read read, Fetch.Slice slice) {
        long from = read.cursor().from();
        Segment segment = read.cursor().labelled() ? segmentOf(read, slice) : null;
        long until = !read.cursor().labelled()
                ? Long.MAX_VALUE
                : segment == null ? from : ChainReader.readableUntil(segment, slice.mark());
        List<Batch> batches = new ArrayList<>();
        long position = slice.first();
        try {
            for (Block block : Block.split(slice.blocks())) {
                Batch batch = new Batch(position, block);
                position = batch.next();
                if (position <= until) {
                    batches.add(batch);
                }
            }
        } catch (Failure damagedOnTheWay) {
            batches.clear();
        }
        if (batches.isEmpty()) {
            readBackend(read, slice);
        } else {
            require(slice.first() <= from && from < batches.getFirst().next(), "a slice covers its cursor");
            read.page().complete(new Page(from, batches, segment));
        }
    }

    /** Past the ends that this node's chain has, the writer may know more: a link may be in doubt, or not have been heard of here. */
    private @Nullable Segment segmentOf(Read read, Fetch.@Nullable Slice slice) {
        Chain chain = chainOf(read);
        Segment known = chain.covering(read.cursor().from());
        Segment told = slice == null || chain.isRebuilding() ? null : slice.segment();
        return told != null
                        && (known == null || (known.end() == null && told.id().compareTo(known.id()) >= 0))
                ? told
                : known;
    }

    private void readBackend(Read read, Fetch.@Nullable Slice slice) {
        Fetch.Cursor cursor = read.cursor();
        Chain chain = chainOf(read);
        Segment segment = segmentOf(read, slice);
        long until = segment == null ? 0 : ChainReader.readableUntil(segment, slice == null ? null : slice.mark());
        Gap gap = chain.gapAt(cursor.from());
        if (gap != null) {
            read.page().completeExceptionally(gap.failure(cursor.shard()));
        } else if (cursor.from() < chain.head()) {
            read.page()
                    .completeExceptionally(new Failure(
                            Failure.Kind.GONE,
                            "shard " + cursor.shard() + " is cleaned up below position " + chain.head()));
        } else if (segment != null && cursor.from() < until) {
            loop.when(
                    readInTurn(segment, cursor, until),
                    batches -> read.page().complete(new Page(cursor.from(), batches, segment)),
                    failure -> {
                        // The segment was trimmed or has been moved, and a newer chain will tell which.
                        if (failure.kind() == Failure.Kind.GONE) {
                            loop.when(metadata.sync(), state -> enqueue(read), read.page()::completeExceptionally);
                        } else {
                            read.page().completeExceptionally(failure);
                        }
                    });
        } else if (loop.hasElapsed(read.deadlineNs(), GRACE)) {
            read.page()
                    .completeExceptionally(Failure.retryable("shard " + cursor.shard() + " has no reachable writer"));
        } else {
            loop.schedule(RETRY_PAUSE, () -> enqueue(read));
        }
    }

    private CompletableFuture<List<Batch>> readInTurn(Segment segment, Fetch.Cursor cursor, long until) {
        long askedNs = loop.nowNs();
        return turns.computeIfAbsent(segment.backend(), first -> new MemoryQueue(loop, BACKEND_READS))
                .inTurn(
                        1,
                        () -> loop.hasElapsed(askedNs, LONGEST_WAIT_FOR_TURN)
                                ? failedFuture(Failure.retryable(
                                        "too many reads wait for backend '" + segment.backend() + "'"))
                                : chains.read(segment, cursor.from(), until, cursor.maxBytes()));
    }

    private Chain chainOf(Read read) {
        ClusterState state = metadata.state();
        return !state.isCreated()
                ? Chain.EMPTY
                : state.shard(read.cursor().shard()).chain();
    }
}
