package dev.shardlog.objectlog.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.CleanupFailures;
import dev.shardlog.bucket.FolderWalk;
import dev.shardlog.loglet.Erasure;
import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.catalog.BucketScan;
import dev.shardlog.objectlog.catalog.BucketScans;
import dev.shardlog.objectlog.catalog.ObjectIndex;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.read.Fetcher;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs cleanup. Each chore starts from what the store and the registry say now, and any service may do any of them at
 * any time, so a crash or a second janitor costs only requests.
 */
public final class Cleaner {
    private static final Logger LOG = LoggerFactory.getLogger(Cleaner.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration SPANS_PERIOD = Duration.ofSeconds(10);
    private static final int KEYS_PER_DELETE = 1000;
    private static final int SWEEPS_PER_PACK_SEARCH = 10;

    /** No run has this incarnation, so its heir is the one service that searches the packs. */
    private static final long NOBODY = 0;

    private final ServiceContext context;
    private final Loop loop;
    private final BucketScans surveys;
    private final BucketQueue store;
    private final PackSweeper packs;
    private final Compactor compactor;
    private final BooleanSupplier deferred;
    private final CleanupFailures failures;
    private @Nullable List<Registry.Server> sweptFor;
    private long sweptAtNs;
    private int sweeps;
    private long recordedAtNs;

    /** Compaction pauses while {@code deferred}. */
    public Cleaner(
            ServiceContext context,
            BucketScans surveys,
            Fetcher fetcher,
            BooleanSupplier deferred,
            DoubleSupplier uploadedBytesPerS) {
        this.deferred = deferred;
        this.context = context;
        this.loop = context.loop();
        this.surveys = surveys;
        this.failures = new CleanupFailures(loop);
        this.recordedAtNs = loop.nowNs();
        this.store = context.queue(4);
        this.packs = new PackSweeper(context, Keys.PACKS);
        this.compactor = new Compactor(
                context, packs, fetcher, deferred, new PackingPace(loop, context.tuning(), uploadedBytesPerS));
    }

    public void start() {
        repeat("delete shared objects", this::deleteGarbage);
        repeat("list shared objects", this::sweepIfDue);
        repeat("record its watermarks", this::recordSpans);
        for (int round = 0; round < Compactor.ROUNDS_AT_ONCE; round++) {
            loop.schedule(PAUSE, this::compact);
        }
        repeat("delete packs", packs::round);
    }

    public List<String> problems() {
        Stream<String> overdue = surveys.catalogs().stream()
                .filter(catalog -> context.looksAfter(catalog.incarnation()))
                .flatMap(catalog -> catalog.overdue(context.registry(), loop).stream())
                .map(segment -> Erasure.overdueIn("the objects that shard " + segment.shard() + " shares with others"))
                .limit(1);
        return Stream.concat(failures.problems().stream(), overdue).toList();
    }

    /** The bytes that this service should have packed by now, and has not. */
    public long backlogBytes() {
        return surveys.catalogs().stream()
                .filter(catalog -> context.looksAfter(catalog.incarnation()))
                .mapToLong(
                        catalog -> catalog.unpackedBytes(loop, context.tuning().packAfter()))
                .sum();
    }

    private void repeat(String step, Supplier<CompletableFuture<?>> chore) {
        loop.schedule(
                PAUSE,
                () -> loop.after(
                        surveys.servesTakeover() ? Done.now() : failures.watch(step, chore.get()),
                        () -> repeat(step, chore)));
    }

    private CompletableFuture<?> deleteGarbage() {
        surveys.forgetIdle();
        List<CompletableFuture<Done>> deletes = new ArrayList<>();
        for (BucketScan survey : surveys.all()) {
            survey.catalog().prune(context.registry(), loop.nowNs());
            if (context.standsByFor(survey.catalog().incarnation())) {
                continue;
            }
            CompletableFuture<Done> released = survey.catalog().takeNewWindows()
                    ? survey.raiseWatermark().thenCompose(raised -> survey.releaseMerged())
                    : Done.now();
            deletes.add(released.thenCompose(done -> deleteGarbage(survey))
                    .thenCompose(done -> survey.catalog()
                                    .hasGarbageFrom(survey.watermark().get().sequence())
                            ? survey.raiseWatermark().thenCompose(raised -> deleteGarbage(survey))
                            : Done.now()));
        }
        return Futures.all(deletes);
    }

    private CompletableFuture<Done> deleteGarbage(BucketScan survey) {
        List<String> keys = survey.catalog().garbage(survey.watermark().get().sequence(), KEYS_PER_DELETE);
        return keys.isEmpty()
                ? Done.now()
                : store.delete(keys).thenCompose(done -> {
                    survey.catalog().deleted(keys);
                    return deleteGarbage(survey);
                });
    }

    /**
     * Tells the metadata how far this service's segments have got, so that no sealer takes an old copy of the bucket for
     * the whole. The metadata keeps a watermark for good, so spans are also taken out once they are of no use.
     */
    private CompletableFuture<?> recordSpans() {
        if (!loop.hasElapsed(recordedAtNs, SPANS_PERIOD)) {
            return Done.now();
        }
        recordedAtNs = loop.nowNs();
        return Futures.all(surveys.all().stream()
                .filter(survey ->
                        survey.catalog().incarnation() == context.presence().incarnation()
                                || survey.watermark().hasOnlySpentSpans())
                .map(survey -> survey.watermark()
                        .updateSpans()
                        .thenCompose(done -> context.writesWindows() ? survey.releaseMerged() : Done.now()))
                .toList());
    }

    /** Goes on without a pause for as long as there is a backlog. */
    private void compact() {
        CompletableFuture<Integer> stored = completedFuture(0);
        for (ObjectIndex catalog : surveys.catalogs()) {
            if (!deferred.getAsBoolean()
                    && !catalog.endedAtNs().isEmpty()
                    && context.looksAfter(catalog.incarnation())) {
                stored = stored.thenCompose(before -> compactor.round(catalog).thenApply(more -> before + more));
            }
        }
        loop.when(stored, count -> loop.schedule(count == 0 ? PAUSE : Duration.ZERO, this::compact), loop::fail);
    }

    /** Looks for uploads that landed late, and for incarnations that have lost their service. */
    private CompletableFuture<Done> sweepIfDue() {
        List<Registry.Server> servers = context.registry().servers();
        boolean changed = !servers.equals(sweptFor);
        if (!changed && !loop.hasElapsed(sweptAtNs, context.tuning().sweepEvery())) {
            return Done.now();
        }
        if ((changed || ++sweeps % SWEEPS_PER_PACK_SEARCH == 0) && context.looksAfter(NOBODY)) {
            packs.search();
        }
        return sweep(new FolderWalk(store, Keys.LOG), new HashSet<>()).thenApply(done -> {
            sweptFor = servers;
            sweptAtNs = loop.nowNs();
            return done;
        });
    }

    /** Visits each incarnation's prefix once. */
    private CompletableFuture<Done> sweep(FolderWalk walk, Set<Long> visited) {
        return walk.next()
                .thenCompose(keys -> Futures.all(keys.stream()
                        .flatMapToLong(key -> Keys.parseIncarnation(key).stream())
                        .filter(incarnation -> visited.add(incarnation) && context.looksAfter(incarnation))
                        .mapToObj(this::survey)
                        .toList()))
                .thenCompose(done -> walk.isDone() ? Done.now() : sweep(walk, visited));
    }

    /** One incarnation that cannot be listed must not keep the others from being swept. */
    private CompletableFuture<Done> survey(long incarnation) {
        return failures.watch(
                        "list " + Keys.log(incarnation), surveys.of(incarnation).refresh())
                .exceptionally(error -> {
                    LOG.warn(
                            "cannot survey {}: {}",
                            Keys.log(incarnation),
                            Failure.of(error).getMessage());
                    return Done.DONE;
                });
    }
}
