package dev.shardlog.objectlog.catalog;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.SurveyUploads;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A service's part of a {@linkplain dev.shardlog.loglet.Backend#survey survey}. It fences and scans every incarnation that is over,
 * once for all shards. Those that the metadata knows are found even if listings are late.
 */
public final class BucketSurvey {
    /** A survey may outlast its request, and the next request then finds its result. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(10);

    private final ServiceContext context;
    private final Registry registry;
    private final BucketScans scans;
    private final BucketQueue store;
    private final Map<SurveyUploads, CompletableFuture<Survey>> answers = new HashMap<>();

    /** The incarnation of each open segment that shared objects, windows or watermarks name. */
    private @Nullable CompletableFuture<NavigableMap<SegmentId, Long>> unpacked;

    public BucketSurvey(ServiceContext context, BucketScans scans) {
        this.context = context;
        this.registry = context.registry();
        this.scans = scans;
        this.store = context.queue(32);
    }

    /** Lists the segments that have no recorded end. */
    public CompletableFuture<Survey> of(SurveyUploads request) {
        CompletableFuture<Survey> known = answers.get(request);
        if (known != null && !known.isCompletedExceptionally()) {
            return known.copy();
        }
        CompletableFuture<Survey> answer = unpacked().thenCompose(all -> survey(request, all));
        answers.put(request, answer);
        keep(answer, () -> answers.remove(request, answer));
        return answer.copy();
    }

    private void keep(CompletableFuture<?> result, Runnable forget) {
        context.loop().after(result, () -> context.loop().schedule(KEPT_FOR, forget));
    }

    private CompletableFuture<NavigableMap<SegmentId, Long>> unpacked() {
        if (unpacked == null || unpacked.isCompletedExceptionally()) {
            NavigableMap<SegmentId, Long> holders = new TreeMap<>();
            CompletableFuture<NavigableMap<SegmentId, Long>> scanned = incarnations()
                    .thenCompose(over -> Futures.all(over.stream()
                            .map(incarnation -> scans.of(incarnation)
                                    .recoverSegments()
                                    .thenAccept(ids -> ids.forEach(id -> holders.put(id, incarnation))))
                            .toList()))
                    .thenApply(done -> holders);
            unpacked = scanned;
            keep(scanned, () -> unpacked = null);
        }
        return unpacked;
    }

    /** A service joins before it stores anything, so the view that follows the listing shows which of them are still running. */
    private CompletableFuture<Set<Long>> incarnations() {
        return store.listAll(Keys.LOG, "")
                .thenCompose(items -> registry.sync().thenApply(synced -> {
                    Set<Long> over = new TreeSet<>();
                    items.forEach(item -> Keys.parseIncarnation(item.key()).ifPresent(over::add));
                    registry.servers().forEach(server -> over.remove(server.incarnation()));
                    over.addAll(registry.pastIncarnations());
                    return over;
                }));
    }

    private CompletableFuture<Survey> survey(SurveyUploads request, NavigableMap<SegmentId, Long> all) {
        SegmentId limit = new SegmentId(request.shard(), request.belowEpoch(), 0);
        Map<SegmentId, Placement> places = new TreeMap<>();
        all.subMap(new SegmentId(request.shard(), 0, 0), limit)
                .forEach((id, incarnation) -> places.put(id, placementOf(incarnation)));
        Map<SegmentId, List<Watermark.Span>> packed = new HashMap<>();
        return openPacks(request.shard())
                .thenCompose(packs -> Futures.all(packs.stream()
                        .map(pack -> runsOf(pack)
                                .thenAccept(runs -> runs.forEach(run -> {
                                    places.put(
                                            run.segment(),
                                            placementOf(pack.incarnation().orElseThrow()));
                                    packed.computeIfAbsent(run.segment(), id -> new ArrayList<>())
                                            .add(new Watermark.Span(run.segment(), run.offset(), run.next()));
                                })))
                        .toList()))
                .thenCompose(read -> {
                    registry.segments(request.shard()).forEach(known -> places.put(known.id(), known.placement()));
                    return Futures.all(places.keySet().stream()
                            .filter(id -> isOpen(id) && id.compareTo(limit) < 0)
                            .map(id -> measure(id, requireNonNull(places.get(id)), packed.getOrDefault(id, List.of())))
                            .toList());
                })
                .thenApply(items -> new Survey(items, List.of()));
    }

    private CompletableFuture<Survey.Item> measure(SegmentId id, Placement placement, List<Watermark.Span> packed) {
        return scans.of(placement.holders().getFirst().incarnation())
                .recoverEnd(id, packed)
                .thenApply(end -> new Survey.Item(id, placement, end.tail(), end.doubt()));
    }

    /** Objects do not name their service, and any service can read any incarnation's. */
    private Placement placementOf(long incarnation) {
        return new Placement(List.of(new Placement.Holder(context.presence().name(), incarnation)));
    }

    /** The packs of segments whose ends were lost with the metadata. Drains' copies sort first, and the others after all known ones. */
    private CompletableFuture<List<Keys.Pack>> openPacks(int shard) {
        SegmentId lastEnded = registry.segments(shard).stream()
                .map(Registry.Linked::id)
                .filter(id -> !isOpen(id))
                .max(SegmentId::compareTo)
                .orElse(new SegmentId(shard, 0, 0));
        return store.listAll(Keys.packsOfCopies(shard), "")
                .thenCombine(
                        store.listAll(Keys.packs(shard), Keys.packsUpTo(lastEnded, 0)),
                        (copies, later) -> Stream.concat(copies.stream(), later.stream())
                                .flatMap(item -> Keys.parsePack(item.key()).stream())
                                .filter(pack ->
                                        pack.incarnation().isPresent() && (isOpen(pack.first()) || isOpen(pack.last())))
                                .distinct()
                                .toList());
    }

    private CompletableFuture<List<Table.Run>> runsOf(Keys.Pack pack) {
        return Table.fetch(store, pack.key(), 0)
                .thenApply(table -> table.orElseThrow(() -> Failure.unknown(pack.key() + " is listed, but absent"))
                        .runs());
    }

    private boolean isOpen(SegmentId id) {
        return registry.fate(id) instanceof Fate.Open;
    }
}
