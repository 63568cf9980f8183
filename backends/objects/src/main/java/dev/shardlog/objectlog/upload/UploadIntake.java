package dev.shardlog.objectlog.upload;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.batch.UploadBatch;
import dev.shardlog.objectlog.batch.UploadingSegment;
import dev.shardlog.objectlog.catalog.Fences;
import dev.shardlog.objectlog.catalog.ObjectIndex;
import dev.shardlog.objectlog.follow.Announcer;
import dev.shardlog.objectlog.read.Fetcher;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.objectlog.service.ServiceMessages.Progress;
import dev.shardlog.objectlog.service.ServiceMessages.UploadBlocks;
import dev.shardlog.objectlog.service.ServiceMessages.UploadInReserve;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.StageTime;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One incarnation's open segments, and the appends that wait for an answer. */
public final class UploadIntake implements Uploader.Listener {

    /** A probe may queue behind messages of this size, so each is answered at once, to show that the service is alive. */
    private static final int RECEIPT_BYTES = 128 << 10;

    private static final int MAX_WAITING_BLOCKS = 1 << 20;

    /** What a run costs in the catalog, with room for second copies and for ended segments that wait to be packed. */
    private static final int BYTES_PER_RUN = 100;

    private static final int MIN_RUNS_PER_SEGMENT = 256;

    /** An open segment keeps its windows from being packed. So many of their objects are listed in two pages. */
    private static final int MAX_WINDOW_OBJECTS = 1500;

    private final long incarnation;
    private final long maxRuns;
    private final long marginBytes;
    private final Loop loop;
    private final Registry registry;
    private final ObjectIndex catalog;
    private final Uploader uploader;
    private final WindowWriter windows;
    private final Announcer announcer;
    private final Runnable onFenced;
    private final Map<SegmentId, UploadingSegment> segments = new LinkedHashMap<>();

    /** The bytes of the waiting appends, for each sender that has any. */
    private final Map<Long, Long> waitingBytes = new HashMap<>();

    private final Trigger answering;
    private final StageTime appends = new StageTime("upload");
    private List<Waiting> waiting = new ArrayList<>();
    private int waitingBlocks;

    public UploadIntake(
            ServiceContext context, ObjectIndex catalog, Fetcher fetcher, Fences fences, Runnable onFenced) {
        this.incarnation = catalog.incarnation();
        this.maxRuns = context.tuning().shareBytes() / BYTES_PER_RUN;
        this.marginBytes = context.tuning().shareBytes() / 4;
        this.loop = context.loop();
        this.registry = context.registry();
        this.catalog = catalog;
        this.onFenced = onFenced;
        this.announcer = new Announcer(loop);
        this.uploader = new Uploader(context, catalog, fetcher, fences, this);
        this.windows = new WindowWriter(context, catalog, fetcher.recentRuns(), this::merged);
        this.answering = new Trigger(loop, Duration.ofMillis(1), this::answer);
    }

    public long incarnation() {
        return incarnation;
    }

    /**
     * Windows and packs wait while appends queue, until the catalog is full: nothing else keeps it from growing. Nor do they wait
     * in a full store, where only a pack may make room.
     */
    public boolean defersCompaction() {
        return uploader.freeBytes() < 2 * marginBytes
                && catalog.runs() < maxRuns
                && !(uploader.isRefused() && isStalled());
    }

    public Map<String, Long> figures() {
        Map<String, Long> figures = new HashMap<>();
        appends.report(figures);
        uploader.report(figures);
        return figures;
    }

    /** Its recent load, after compression. */
    public double storedBytesPerS() {
        return uploader.storedBytesPerS();
    }

    public Announcer announcer() {
        return announcer;
    }

    public void doubtStore() {
        uploader.doubtStore();
    }

    public boolean isStalled() {
        return uploader.isStalled();
    }

    public CompletableFuture<Progress> append(UploadBlocks request, Consumer<Progress> earlyParts) {
        request.closed().forEach(this::seal);

        if (uploader.freeBytes() <= -marginBytes || waitingBlocks >= MAX_WAITING_BLOCKS) {
            throw new Failure(Failure.Kind.OVERLOADED, "the object-log service has too much waiting for the store");
        }
        return take(request, false, earlyParts);
    }

    /** It passes the queue, which a full store has filled. Senders bound these, and each is given up when it is answered. */
    public CompletableFuture<Done> storeInReserve(UploadInReserve request) {
        if (!uploader.isRefused()) {
            throw Failure.retryable("the object store is not known to be full");
        }
        int patienceMillis = (int) loop.timings().storeRead().dividedBy(2).toMillis();
        return take(new UploadBlocks(incarnation, 0, request.blocks(), List.of(), patienceMillis), true, part -> {})
                .thenApply(progress -> {
                    if (seal(request.segment())
                            < Block.split(request.blocks()).getLast().nextOffset()) {
                        throw Failure.unknown("the object store has not taken segment " + request.segment());
                    }
                    return Done.DONE;
                });
    }

    private CompletableFuture<Progress> take(UploadBlocks request, boolean inReserve, Consumer<Progress> earlyParts) {
        List<Block> blocks = Block.split(request.blocks());
        Waiting append = new Waiting(request, blocks.size(), earlyParts);
        for (int index = 0; index < blocks.size(); index++) {
            Block block = blocks.get(index);
            UploadingSegment segment = segment(block.segment());
            if (!segment.sealed() && block.offset() == segment.accepted()) {
                segment.accept(block);
                uploader.add(segment, block, inReserve);
            }
            append.owners[index] = segment;
            append.nextOffsets[index] = block.nextOffset();
        }
        if (!append.update()) {
            waiting.add(append);
            waitingBlocks += blocks.size();
            waitingBytes.merge(append.sender, append.bytes, Long::sum);
        }
        append.tell();
        return append.answer;
    }

    /** Returns the tail. The seal is only in memory, which is enough: no other run confirms this one's segments. */
    public long seal(SegmentId id) {
        UploadingSegment segment = segment(id);
        segment.seal();
        answering.request();
        return segment.confirmed();
    }

    /** Forgets the segments that the registry now guards, and answers appends that have waited too long. */
    public void tidy() {
        segments.values().removeIf(this::sealIfOver);

        uploader.tick();
        windows.closeIfDue();
        answer();
    }

    @Override
    public void put(long sequence, int bytes) {
        announcer.announce(sequence, bytes);
    }

    @Override
    public void stored(List<UploadBatch.Part> parts) {
        for (UploadBatch.Part part : parts) {
            sealIfOver(part.segment());
            part.segment().stored(part.offset(), part.next());
        }
        answer();
        if (!defersCompaction()) {
            parts.forEach(windows::add);
        }
    }

    private void merged(SegmentId id, int runsBefore, int runsAfter, long window) {
        UploadingSegment segment = segments.get(id);
        if (segment != null) {
            segment.merged(runsBefore, runsAfter, window);
        }
    }

    @Override
    public void fenced() {
        retire();
        onFenced.run();
    }

    /** Confirms nothing more. */
    public void retire() {
        segments.values().forEach(UploadingSegment::seal);
        waiting.forEach(append -> append.answer.completeExceptionally(ServiceMessages.over()));
        waiting.clear();
        windows.close();
    }

    private UploadingSegment segment(SegmentId id) {
        UploadingSegment segment = segments.get(id);
        if (segment == null) {
            segment = new UploadingSegment(id);
            if (!sealIfOver(segment)) {
                segments.put(id, segment);
            }
        }
        return segment;
    }

    private boolean sealIfOver(UploadingSegment segment) {
        boolean over = !(registry.fate(segment.id()) instanceof Fate.Open);
        if (over) {
            segment.seal();
        }
        return over;
    }

    /**
     * What a sender has here, and its share of what is free. A refusal wastes the messages behind it too, so those
     * that are on their way may overfill the queue by a margin.
     */
    private long windowBytesOf(long sender) {
        return waitingBytes.getOrDefault(sender, 0L) + uploader.freeBytes() / Math.max(1, waitingBytes.size());
    }

    private boolean isCrowded(UploadingSegment segment) {
        return (segment.runs() > MIN_RUNS_PER_SEGMENT && (long) segment.runs() * segments.size() > maxRuns)
                || windows.nextNumber() - segment.firstWindow() > MAX_WINDOW_OBJECTS;
    }

    private void answer() {
        List<Waiting> before = waiting;
        waiting = new ArrayList<>();
        for (Waiting append : before) {
            if (append.update()) {
                appends.add(loop.nowNs() - append.arrivedNs);
                waitingBlocks -= append.owners.length;
                waitingBytes.computeIfPresent(
                        append.sender, (same, bytes) -> bytes == append.bytes ? null : bytes - append.bytes);
            } else {
                waiting.add(append);
            }
        }
        before.forEach(Waiting::tell);
    }

    /** An append that has not had its last answer. It holds none of the blocks. */
    private final class Waiting {
        final CompletableFuture<Progress> answer = new CompletableFuture<>();
        final UploadingSegment[] owners;
        final long[] nextOffsets;
        final long sender;
        final long bytes;
        private final Consumer<Progress> earlyParts;
        private final long arrivedNs = loop.nowNs();
        private final BitSet undecided = new BitSet();
        private final BitSet durable = new BitSet();
        private final BitSet sealed = new BitSet();
        private final BitSet missed = new BitSet();
        private final BitSet crowded = new BitSet();

        private final Duration patience;
        private boolean hasNews;
        private boolean isOver;

        Waiting(UploadBlocks request, int blocks, Consumer<Progress> earlyParts) {
            this.sender = request.sender();
            this.patience = Duration.ofMillis(request.patienceMillis());
            this.bytes = request.blocks().length;
            this.hasNews = bytes >= RECEIPT_BYTES;
            this.owners = new UploadingSegment[blocks];
            this.nextOffsets = new long[blocks];
            this.earlyParts = earlyParts;
            undecided.set(0, blocks);
        }

        /** Returns whether the next answer is the last. */
        boolean update() {
            for (int index = undecided.nextSetBit(0); index >= 0; index = undecided.nextSetBit(index + 1)) {
                BitSet outcome = outcome(owners[index], nextOffsets[index]);
                if (outcome != null) {
                    outcome.set(index);
                    crowded.set(index, isCrowded(owners[index]));
                    undecided.clear(index);
                    hasNews = true;
                }
            }
            isOver = undecided.isEmpty() || loop.hasElapsed(arrivedNs, patience);
            return isOver;
        }

        /** Sends what {@link #update} has found. */
        void tell() {
            if (isOver) {
                answer.complete(progress());
            } else if (hasNews) {
                earlyParts.accept(progress());
            }
            hasNews = false;
        }

        private @Nullable BitSet outcome(UploadingSegment segment, long next) {
            if (next <= segment.confirmed()) {
                return durable;
            }
            if (segment.sealed()) {
                return sealed;
            }
            return next > segment.accepted() ? missed : null;
        }

        private Progress progress() {
            return new Progress(
                    durable.toLongArray(),
                    sealed.toLongArray(),
                    missed.toLongArray(),
                    crowded.toLongArray(),
                    windowBytesOf(sender));
        }
    }
}
