package dev.shardlog.objectlog.spare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Keys.NameRow;
import dev.shardlog.objectlog.format.Keys.Pack;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets spare packs be found by gets, since a listing may lack any. Before a run puts a pack, it files the pack's key at the next place
 * in its own row for that segment. Two services may end a pack differently, so they cannot share a row.
 *
 * <p>A recovery may not know of a new segment. So the first pack of such a one is also filed in a row for the shard and the week.
 */
final class PackNames {
    private static final int CALLS_AT_ONCE = 128;
    private static final int GETS_PER_STEP = 16;

    /** Stands in the keys of the weeks' rows. No segment has it. */
    private static final int WEEKS_EPOCH = Integer.MAX_VALUE;

    private static final class Row {
        int length;

        /** A put that failed may still land, so its place keeps its content. */
        final Map<Integer, String> unconfirmed = new TreeMap<>();
    }

    private final Registry registry;
    private final ReleasedLog log;
    private final BucketQueue store;

    /** By shard, this run's rows, and those of others that a listing has shown. */
    private final Map<Integer, Map<NameRow, Row>> rows = new HashMap<>();

    PackNames(ServiceContext context, ReleasedLog log) {
        this.registry = context.registry();
        this.log = log;
        this.store = context.queue(CALLS_AT_ONCE);
    }

    CompletableFuture<Done> file(Pack pack) {
        SegmentId segment = pack.first();
        boolean canBeFound =
                rowsOf(segment.shard()).containsKey(new NameRow(segment, log.run())) || log.isOnRecord(segment);
        return (canBeFound ? Done.now() : append(week(segment.shard(), 0), pack))
                .thenCompose(done -> append(segment, pack));
    }

    private CompletableFuture<Done> append(SegmentId under, Pack pack) {
        // Its row may have been deleted, and must not begin again.
        if (hasLeftBrokers(pack.first())) {
            throw Failure.retryable("segment " + pack.first() + " has left the brokers");
        }
        NameRow name = new NameRow(under, log.run());
        Row row = rowOf(name);
        return confirm(name, row).thenCompose(done -> {
            row.unconfirmed.put(row.length++, pack.key());
            return confirm(name, row);
        });
    }

    private CompletableFuture<Done> confirm(NameRow name, Row row) {
        return Futures.all(new TreeMap<>(row.unconfirmed)
                        .entrySet().stream()
                                .map(place -> store.put(
                                                name.key(place.getKey()),
                                                place.getValue().getBytes(UTF_8))
                                        .thenRun(() -> row.unconfirmed.remove(place.getKey())))
                                .toList())
                .thenApply(all -> Done.DONE);
    }

    /** Every pack of these segments. Some may never have been stored, or have been deleted. */
    CompletableFuture<List<Pack>> of(Stream<SegmentId> segments) {
        List<Long> runs = log.runs();
        return Futures.all(segments.flatMap(segment -> runs.stream().map(run -> new NameRow(segment, run)))
                        .map(row -> read(row, 0, 2, new ArrayList<>()))
                        .toList())
                .thenApply(found -> found.stream().flatMap(List::stream).toList());
    }

    /** A pack of each segment that recovered metadata may lack. That metadata may be of the week before the pack's. */
    CompletableFuture<List<Pack>> ofNewSegments(int shard) {
        return of(IntStream.rangeClosed(-1, 1).mapToObj(weeks -> week(shard, weeks)));
    }

    /** It reads past a name that the bucket has lost. */
    private CompletableFuture<List<Pack>> read(NameRow row, int from, int to, List<Pack> found) {
        return Futures.all(IntStream.range(from, to)
                        .mapToObj(row::key)
                        .map(store::get)
                        .toList())
                .thenCompose(names -> {
                    names.stream()
                            .flatMap(Optional::stream)
                            .flatMap(name -> Keys.parsePack(new String(name, UTF_8)).stream())
                            .filter(pack ->
                                    pack.first().shard() == row.segment().shard())
                            .forEach(found::add);
                    return names.reversed().stream().limit(2).allMatch(Optional::isEmpty)
                            ? completedFuture(found)
                            : read(row, to, to + GETS_PER_STEP, found);
                });
    }

    /** Learns of other runs' names, so that they are deleted in time. */
    CompletableFuture<Done> list(int shard) {
        return store.listAll(Keys.packs(Keys.PACK_NAMES, shard), "").thenApply(items -> {
            items.stream()
                    .flatMap(item -> Keys.parsePackName(item.key()).stream())
                    .forEach(name -> {
                        Row row = rowOf(name.row());
                        row.length = Math.max(row.length, name.count() + 1);
                    });
            return Done.DONE;
        });
    }

    /** Deletes the names that nobody will look for. */
    CompletableFuture<?> sweep(int shard) {
        List<NameRow> needless = rowsOf(shard).keySet().stream()
                .filter(row -> row.segment().epoch() == WEEKS_EPOCH
                        ? row.segment().compareTo(week(shard, -1)) < 0
                        : hasLeftBrokers(row.segment()))
                .toList();
        return store.deleteAll(needless.stream()
                        .flatMap(row -> IntStream.range(0, rowOf(row).length).mapToObj(row::key)))
                .thenRun(() -> needless.forEach(rowsOf(shard)::remove));
    }

    /** Whether it is dead, or the chain has it on this backend, and so knows how far its packs go. */
    boolean hasLeftBrokers(SegmentId segment) {
        return registry.fate(segment) instanceof Fate.Dead
                || registry.segments(segment.shard()).stream()
                        .map(Registry.Linked::id)
                        .anyMatch(segment::equals);
    }

    private SegmentId week(int shard, int fromNow) {
        return new SegmentId(
                shard, WEEKS_EPOCH, Math.toIntExact(1 + log.elapsed().toDays() / 7 + fromNow));
    }

    private Map<NameRow, Row> rowsOf(int shard) {
        return rows.computeIfAbsent(shard, first -> new LinkedHashMap<>());
    }

    private Row rowOf(NameRow name) {
        return rowsOf(name.segment().shard()).computeIfAbsent(name, first -> new Row());
    }
}
