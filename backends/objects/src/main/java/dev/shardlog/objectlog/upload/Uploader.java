package dev.shardlog.objectlog.upload;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.batch.Bundler;
import dev.shardlog.objectlog.batch.UploadBatch;
import dev.shardlog.objectlog.batch.UploadingSegment;
import dev.shardlog.objectlog.catalog.Fences;
import dev.shardlog.objectlog.catalog.ObjectIndex;
import dev.shardlog.objectlog.catalog.Watermark;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.StoredObject;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.read.Fetcher;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.StageTime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores one incarnation's batches in shared objects.
 *
 * <p>Uploads overlap and finish in any order. A batch may ride again in a later object, which costs bytes but no
 * request: always if its upload has failed, and otherwise as {@link Hedging} allows.
 */
final class Uploader {
    /** Hears the outcome of uploads. */
    interface Listener {
        /** This shared object is in the store, and has blocks that are not yet confirmed. */
        void put(long sequence, int bytes);

        /** These parts are durable, and any sealer will find them. */
        void stored(List<UploadBatch.Part> parts);

        void fenced();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);
    private static final int MAX_UPLOADS = 128;
    private static final int MAX_COPIES = 4;
    private static final Duration STALL = Duration.ofSeconds(3);
    private static final long MAX_BACKOFF_NS = 250_000_000;

    private final ServiceContext context;
    private final Loop loop;
    private final ObjectTuning tuning;
    private final ObjectIndex catalog;
    private final Fetcher fetcher;
    private final Fences fences;
    private final Listener listener;
    private final Hedging hedging;
    private final Bundler bundler;
    private final UploadWindow window;
    private final Set<UploadBatch> unconfirmed = new LinkedHashSet<>();
    private final NavigableSet<Long> unsettled = new TreeSet<>();
    private final DirectoryWriter directories;
    private final StageTime gathering = new StageTime("upload_gather");
    private final StageTime bundling = new StageTime("upload_bundle");
    private final StageTime flying = new StageTime("upload_flight");
    private final StageTime checking = new StageTime("upload_check");
    private @Nullable UploadBatch filling;
    private long fillingSinceNs;
    private long unconfirmedBytes;

    private long uploadingBytes;
    private int uploads;
    private long nextSequence;
    private long highestStored = -1;
    private long fillerAtNs;
    private long nextFlushNs;
    private long budgetAllowsNs;
    private Loop.@Nullable Timer flushTimer;
    private long flushAtNs;
    private boolean isBundling;
    private boolean recheckArmed;
    private int failuresInARow;
    private boolean awaitsStore;
    private long awaitsSinceNs;
    private boolean probing;
    private boolean doubted;
    private boolean refused;

    Uploader(ServiceContext context, ObjectIndex catalog, Fetcher fetcher, Fences fences, Listener listener) {
        this.context = context;
        this.loop = context.loop();
        this.tuning = context.tuning();
        this.catalog = catalog;
        this.fetcher = fetcher;
        this.fences = fences;
        this.listener = listener;
        this.directories = new DirectoryWriter(context, catalog);
        this.nextFlushNs = loop.nowNs();
        this.budgetAllowsNs = nextFlushNs;
        this.fillerAtNs = nextFlushNs;
        this.bundler = new Bundler(loop);
        this.hedging = new Hedging(tuning, nextFlushNs);
        this.window = new UploadWindow(tuning.shareBytes());
    }

    /** What its queue can still take. Less than nothing if it is overfull. */
    long freeBytes() {
        return tuning.shareBytes() - unconfirmedBytes;
    }

    double storedBytesPerS() {
        return hedging.storedBytesPerS(loop.nowNs());
    }

    /** Whether uploads have been tried for seconds, and none has succeeded. */
    boolean isStalled() {
        return awaitsStore && loop.hasElapsed(awaitsSinceNs, STALL);
    }

    /** Whether the store has refused an ordinary upload for lack of room, or as too much, and taken none since. */
    boolean isRefused() {
        return refused;
    }

    void add(UploadingSegment segment, Block block, boolean inReserve) {
        if (filling == null || filling.bytes() >= tuning.objectBytes() || filling.isInReserve() != inReserve) {
            filling = new UploadBatch(inReserve);
            fillingSinceNs = loop.nowNs();
            unconfirmed.add(filling);
        }
        filling.add(segment, block, bundler);
        unconfirmedBytes += block.size();
        armFlush();
    }

    void report(Map<String, Long> figures) {
        List.of(gathering, bundling, flying, checking).forEach(stage -> stage.report(figures));
    }

    void tick() {
        directories.flushIfDue();
        probeIfStalled();
    }

    /** Writers leave a stalled service, so it has to find out for itself that the store is back. */
    private void probeIfStalled() {
        if (awaitsStore && (doubted || isStalled()) && unconfirmed.isEmpty() && !probing) {
            probing = true;
            loop.when(
                    context.bucket().put(Keys.PROBE, new byte[1]),
                    done -> {
                        probing = false;
                        storeAnswered();
                    },
                    failure -> probing = false);
        }
    }

    private void armFlush() {
        boolean hurried = filling != null && filling.bytes() >= context.hurryBytes() && hasRoom();
        long dueNs = hurried ? budgetAllowsNs : nextFlushNs;
        if (isBundling || unconfirmed.isEmpty() || (flushTimer != null && flushAtNs - dueNs <= 0)) {
            return;
        }
        if (flushTimer != null) {
            flushTimer.cancel();
        }
        flushAtNs = dueNs;
        flushTimer = loop.schedule(Duration.ofNanos(Math.max(0, dueNs - loop.nowNs())), this::flush);
    }

    private boolean hasRoom() {
        return uploads < MAX_UPLOADS && uploadingBytes < window.bytes() && nextSequence < lastInReach();
    }

    /** A search for unlisted objects would not find one beyond this sequence. */
    private long lastInReach() {
        return highestStored + Watermark.STRIDE;
    }

    /** The last sequence in reach goes to an empty object, since that can be put again and again until it is stored. */
    private void putFillerIfOutOfReach() {
        if (nextSequence < lastInReach() || loop.nowNs() - fillerAtNs < MAX_BACKOFF_NS) {
            return;
        }
        fillerAtNs = loop.nowNs();
        Table empty = new Table(lastInReach(), List.of());
        nextSequence = empty.sequence() + 1;
        loop.when(
                putOnce(Keys.shared(catalog.incarnation(), empty.sequence()), empty.allocateObject(), needsReserve()),
                done -> stored(empty),
                failure -> {});
    }

    private boolean needsReserve() {
        return unconfirmed.stream().anyMatch(UploadBatch::isInReserve);
    }

    private CompletableFuture<Done> putOnce(String key, byte[] object, boolean inReserve) {
        return inReserve
                ? context.bucket().putInReserve(key, object)
                : context.bucket()
                        .put(key, object)
                        .whenComplete((done, error) -> refused =
                                error != null && (refused || Failure.of(error).kind() == Failure.Kind.OVERLOADED));
    }

    private StoredObject stored(Table table) {
        highestStored = Math.max(highestStored, table.sequence());
        return catalog.add(table);
    }

    private void flush() {
        flushTimer = null;
        unconfirmed.stream().filter(batch -> !batch.isWanted()).toList().forEach(this::forget);
        if (unconfirmed.isEmpty()) {
            return;
        }
        putFillerIfOutOfReach();
        if (!hasRoom()) {
            recheck(1);
            return;
        }
        long startNs = loop.nowNs();
        boolean inReserve = needsReserve();
        List<UploadBatch> fresh = chooseFresh(inReserve);
        // The next objects catch up with what a hiccup leaves over, so that is no reason to stop hedging.
        boolean backlog = unconfirmed.stream()
                        .filter(batch -> batch.copiesInFlight() == 0 && !fresh.contains(batch))
                        .mapToLong(UploadBatch::bytes)
                        .sum()
                >= mostCargoBytes();
        if (filling != null && fresh.contains(filling)) {
            gathering.add(startNs - fillingSinceNs);
            filling = null;
        }
        isBundling = true;
        loop.when(
                bundler.finish(fresh),
                done -> {
                    isBundling = false;
                    List<UploadBatch> cargo = withRiders(fresh, inReserve);
                    // A look that finds nothing to send must not make the next lone write wait.
                    int puts = cargo.isEmpty() || backlog
                            ? 1
                            : hedging.puts(context.registry().isThrifty());
                    if (!cargo.isEmpty()) {
                        upload(cargo, puts);
                        bundling.add(loop.nowNs() - startNs);
                        rest(startNs, puts);
                    }
                    recheck(puts);
                    // An ordinary batch waits while the reserve is in use, so another look at once would find nothing
                    // again.
                    if (filling != null && (!cargo.isEmpty() || filling.isInReserve() == needsReserve())) {
                        armFlush();
                    }
                },
                loop::fail);
    }

    /** The gap counts from the start of a flush, so the rate of requests does not depend on the processor. */
    private void rest(long startNs, int puts) {
        long gapNs = context.flushGapNs(puts);
        long backoffNs = Math.min(MAX_BACKOFF_NS, gapNs * (failuresInARow / 2));
        nextFlushNs = startNs + Math.max(gapNs * puts, backoffNs);
        long budgetNs = context.budgetGapNs(puts, storedBytesPerS());
        budgetAllowsNs = startNs + Math.max(budgetNs * puts, backoffNs);
    }

    private void recheck(int puts) {
        if (!recheckArmed) {
            recheckArmed = true;
            loop.schedule(Duration.ofNanos(context.flushGapNs(puts)), () -> {
                recheckArmed = false;
                armFlush();
            });
        }
    }

    private long mostCargoBytes() {
        return window.bytes() < tuning.shareBytes()
                ? Math.min(tuning.objectBytes(), window.bytes())
                : tuning.objectBytes();
    }

    /** What has no copy in flight, oldest first. */
    private List<UploadBatch> chooseFresh(boolean inReserve) {
        List<UploadBatch> fresh = new ArrayList<>();
        long bytes = 0;
        for (UploadBatch batch : unconfirmed) {
            if (batch.isInReserve() == inReserve && batch.copiesInFlight() == 0 && bytes < mostCargoBytes()) {
                fresh.add(batch);
                bytes += batch.bytes();
            }
        }
        return fresh;
    }

    /** Adds what may ride along or is overdue, oldest first. */
    private List<UploadBatch> withRiders(List<UploadBatch> fresh, boolean inReserve) {
        List<UploadBatch> cargo = new ArrayList<>(fresh);
        long bytes = fresh.stream().mapToLong(UploadBatch::bytes).sum();
        hedging.sentNew(fresh.stream().mapToLong(UploadBatch::storedBytes).sum(), loop.nowNs());
        boolean rides = !fresh.isEmpty() && hedging.ridesTwice();
        for (UploadBatch batch : unconfirmed) {
            if (batch.isInReserve() == inReserve
                    && bytes + batch.bytes() <= mostCargoBytes()
                    && ((rides && batch.copiesInFlight() == 1)
                            || (isOverdue(batch)
                                    && hedging.spend(batch.bytes(), loop.nowNs() - batch.firstSentAtNs())))) {
                cargo.add(batch);
                bytes += batch.bytes();
            }
        }
        return cargo;
    }

    private boolean isOverdue(UploadBatch batch) {
        return batch.copiesInFlight() > 0
                && batch.copiesInFlight() < MAX_COPIES
                && loop.hasElapsed(batch.sentAtNs(), hedging.carryAfter());
    }

    private void upload(List<UploadBatch> cargo, int puts) {
        List<UploadBatch.Part> parts = new ArrayList<>();
        for (UploadBatch batch : cargo) {
            parts.addAll(batch.wanted());
            batch.sent(loop.nowNs());
        }
        // In shard order, so that compaction gets a group of shards in one range.
        parts.sort(
                Comparator.comparing((UploadBatch.Part part) -> part.segment().id())
                        .thenComparingLong(UploadBatch.Part::offset));
        Table table = new Table(
                nextSequence++, parts.stream().map(UploadBatch.Part::send).toList());
        byte[] object = table.allocateObject();
        ByteBuffer body = ByteBuffer.wrap(object).position(table.bytes());
        parts.forEach(part -> part.blocks().forEach(block -> block.copyTo(body)));
        put(table, object, puts, cargo);
    }

    private void put(Table table, byte[] object, int puts, List<UploadBatch> cargo) {
        awaitStore();
        unsettled.add(table.sequence());
        CompletableFuture<Boolean> fenced = race(
                        Keys.shared(catalog.incarnation(), table.sequence()),
                        object,
                        puts,
                        cargo.getFirst().isInReserve())
                .thenCompose(done -> {
                    storeAnswered();
                    StoredObject stored = stored(table);
                    if (cargo.stream().anyMatch(unconfirmed::contains)) {
                        listener.put(table.sequence(), object.length);
                    }
                    if (!context.writesWindows()) {
                        fetcher.remember(stored, object);
                    }
                    directories.add(table);
                    if (nextSequence - table.sequence() > Watermark.STRAGGLERS) {
                        throw Failure.retryable("an upload took so long that a scan may not look for it");
                    }
                    long storedNs = loop.nowNs();
                    return fences.check(catalog.incarnation(), tailsWith(cargo))
                            .whenComplete((isFenced, error) -> checking.add(loop.nowNs() - storedNs));
                });
        loop.when(
                fenced.whenComplete((isFenced, error) -> {
                    unsettled.remove(table.sequence());
                    catalog.settleBelow(unsettled.isEmpty() ? nextSequence : unsettled.first());
                }),
                isFenced -> {
                    if (isFenced) {
                        listener.fenced();
                    } else {
                        confirm(cargo);
                    }
                },
                failure -> {
                    if (++failuresInARow == 10) {
                        LOG.warn("uploads keep failing: {}", failure.getMessage());
                    }
                    cargo.forEach(UploadBatch::copyFailed);
                });
    }

    private static Map<SegmentId, Long> tailsWith(List<UploadBatch> uploaded) {
        Map<SegmentId, Long> tails = new LinkedHashMap<>();
        for (UploadBatch batch : uploaded) {
            for (UploadBatch.Part part : batch.wanted()) {
                tails.put(part.segment().id(), part.segment().uploaded(part.offset(), part.next()));
            }
        }
        return tails;
    }

    /** Puts the same key several times at once. The first success counts, and only one object is left stored. */
    private CompletableFuture<Done> race(String key, byte[] object, int puts, boolean inReserve) {
        CompletableFuture<Done> first = new CompletableFuture<>();
        long startNs = loop.nowNs();
        long quickBytes = window.quickBytes();
        uploads++;
        uploadingBytes += object.length;
        List<CompletableFuture<Done>> all = new ArrayList<>();
        for (int put = 0; put < puts; put++) {
            all.add(putOnce(key, object, inReserve)
                    .whenComplete((done, error) -> hedging.putTook(loop.nowNs() - startNs)));
            loop.when(all.getLast(), first::complete, failure -> {});
        }
        loop.when(
                Futures.all(all).whenComplete((done, error) -> {
                    window.ended(
                            all.stream().anyMatch(put -> !put.isCompletedExceptionally()),
                            loop.nowNs() - startNs,
                            object.length,
                            quickBytes);
                    uploads--;
                    uploadingBytes -= object.length;
                }),
                done -> {},
                failure -> loop.execute(() -> first.completeExceptionally(failure)));
        return first;
    }

    /** A read or a seal has gone badly. A service with nothing to upload would not notice that it is cut off. */
    void doubtStore() {
        doubted = true;
        awaitStore();
    }

    private void awaitStore() {
        if (!awaitsStore) {
            awaitsStore = true;
            awaitsSinceNs = loop.nowNs();
        }
    }

    private void storeAnswered() {
        doubted = false;
        awaitsStore = false;
        failuresInARow = 0;
    }

    private void confirm(List<UploadBatch> cargo) {
        List<UploadBatch.Part> parts = new ArrayList<>();
        for (UploadBatch batch : cargo) {
            if (unconfirmed.contains(batch)) {
                parts.addAll(batch.wanted());
                hedging.earn(batch.bytes());
                flying.add(loop.nowNs() - batch.firstSentAtNs());
                forget(batch);
            }
        }
        if (!parts.isEmpty()) {
            listener.stored(parts);
        }
    }

    private void forget(UploadBatch batch) {
        unconfirmed.remove(batch);
        unconfirmedBytes -= batch.bytes();
        batch.clear();
        if (batch.equals(filling)) {
            filling = null;
        }
    }
}
