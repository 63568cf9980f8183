package dev.shardlog.indexer.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.FieldClaims;
import dev.shardlog.documents.writes.Precedence;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.segments.LocalCopy;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the {@link FieldClaims} of all shards' unapplied writes, before a replica proposes a field. A write that was acknowledged
 * before another was sent lies below any tail that is asked for once that other is in hand, and is earlier in order. So the scan goes
 * from what some replica has applied to that tail or time, and keeps what it has read for the next one.
 *
 * <p>It serves either a round that proposes, on the apply worker, or a scan, never both at once.
 */
final class ClaimScan implements Precedence {
    private static final int PAGE_BYTES = 256 << 10;
    private static final long LEAST_BYTES = 1 << 20;

    /** How far a shard has been read, and a time that no later record of it precedes. */
    private record Cursor(long next, long orderMicros) {
        static final Cursor START = new Cursor(0, Long.MIN_VALUE);
    }

    private final IndexerContext around;
    private final LocalCopy replica;
    private final Worker worker;
    private final FieldClaims claims;
    private final MemoryQueue pages;
    private final Map<Integer, Cursor> cursors = new HashMap<>();

    /** By shard, what some replica has applied. */
    private final Map<Integer, Long> applied = new HashMap<>();

    /** The scopes that want fields, and those whose claims are read. */
    private final Set<String> wanted = new TreeSet<>();

    private Set<String> watched = Set.of();
    private boolean watchesAll;

    /** By shard, the end of the writes that have asked, and of those that were in hand before the tails were asked for. */
    private final Map<Integer, Long> inHand = new HashMap<>();

    private Map<Integer, Long> covered = Map.of();
    private Map<Integer, Long> tails = Map.of();
    private long latestOrderMicros = Long.MIN_VALUE;

    /** Whether the last scan has read all that it had to. */
    private boolean complete;

    private boolean reading;
    private long readAwakeNs;
    private boolean refused;
    private volatile String reason = "";

    ClaimScan(IndexerContext around, LocalCopy replica, Worker worker, long bufferBytes) {
        this.around = around;
        this.replica = replica;
        this.worker = worker;
        this.claims = new FieldClaims(Math.max(LEAST_BYTES, bufferBytes / 4));
        this.pages = new MemoryQueue(around.loop(), Math.max(LEAST_BYTES, bufferBytes / 4));
    }

    @Override
    public boolean allows(Waiting write, Mapping mapping, Map<String, Field> missing, Capacity taken) {
        if (!complete
                || !watched.contains(mapping.index())
                || (taken.isScarce()
                        && !watchesAll
                        && isScarce(around.metadata().state()))
                || write.record().position() >= covered.getOrDefault(write.shard(), 0L)) {
            wanted.add(mapping.index());
            inHand.merge(write.shard(), write.lastInHand().position() + 1, Math::max);
            latestOrderMicros = Math.max(latestOrderMicros, write.lastInHand().orderMicros());
            refused = true;
            return false;
        }
        FieldClaims.Place obstacle =
                claims.obstacle(FieldClaims.Place.of(write.shard(), write.record()), mapping, missing, taken);
        if (obstacle != null) {
            refused = true;
            reason = "no replica has applied an earlier write at position " + obstacle.position() + " of shard "
                    + obstacle.shard();
        }
        return obstacle == null;
    }

    /** Whether a write has had to wait since the last call. */
    boolean takeRefusal() {
        boolean was = refused;
        refused = false;
        return was;
    }

    /** What a write last had to wait for. Any thread may call. */
    String reason() {
        return reason;
    }

    /** Whether it is reading the log, and has got a page within this time. */
    boolean isReading(Duration within) {
        return reading && !around.loop().hasBeenAwake(readAwakeNs, within);
    }

    /** Brings the claims up to date. True if a write that had to wait may now get another answer. */
    CompletableFuture<Boolean> scan() {
        ClusterState before = around.metadata().state();
        boolean asksTails = !covered.equals(inHand);
        boolean wasComplete = complete;
        complete = false;
        List<Integer> others = before.shardNumbers().stream()
                .filter(shard -> !replica.partition().has(shard))
                .toList();
        return (asksTails ? askTails(before.shardNumbers()) : Done.now())
                .thenCombine(around.log().applied(others), (known, heard) -> heard)
                .thenCompose(heard -> {
                    ClusterState state = around.metadata().state();
                    noteApplied(state, heard);
                    return replica.run(worker, () -> prepare(state));
                })
                .thenCompose(prepared -> readAll(prepared.mappings()).thenApply(read -> {
                    complete = true;
                    return prepared.changed() || asksTails || !wasComplete;
                }))
                .whenComplete((changed, error) -> {
                    if (error != null) {
                        reason = "earlier writes cannot be read: "
                                + Failure.of(error).getMessage();
                    }
                });
    }

    private CompletableFuture<Done> askTails(List<Integer> shards) {
        return around.log().tails(shards).thenApply(found -> {
            for (int shard : shards) {
                if (!found.containsKey(shard)) {
                    throw Failure.retryable("shard " + shard + " has no writer that is confirmed");
                }
            }
            tails = found;
            covered = Map.copyOf(inHand);
            return Done.DONE;
        });
    }

    private void noteApplied(ClusterState state, Map<Integer, Long> heard) {
        heard.forEach((shard, position) -> applied.merge(shard, position, Math::max));
        List<Integer> own = replica.partition().shards();
        IntStream.range(0, own.size())
                .forEach(slot -> applied.merge(own.get(slot), replica.applied()[slot], Math::max));
        state.shardNumbers().forEach(shard -> applied.merge(shard, Subscription.indexed(state, shard), Math::max));
    }

    /** @param mappings the watched ones, by name */
    private record Prepared(Map<String, List<Mapping>> mappings, boolean changed) {}

    private Prepared prepare(ClusterState state) {
        // The last of the cluster's fields may be needed by a write to any index.
        watchesAll = isScarce(state);
        List<Mapping> mappings = Stream.concat(
                        wanted.stream(),
                        watchesAll
                                ? state.values(Mappings.INDEXES).keySet().stream()
                                        .map(key -> key.substring(Mappings.INDEXES.length()))
                                : Stream.empty())
                .distinct()
                .map(scope -> around.mappings().find(state, scope))
                .filter(Objects::nonNull)
                .toList();
        Set<String> scopes = mappings.stream().map(Mapping::index).collect(Collectors.toSet());
        FieldClaims.Change change =
                scopes.equals(watched) ? claims.forgetSettled(mappings, this::appliedOf) : FieldClaims.Change.ALL;
        if (change == FieldClaims.Change.ALL) {
            claims.clear();
            cursors.clear();
        }
        watched = scopes;
        return new Prepared(
                mappings.stream().collect(Collectors.groupingBy(Mapping::name)), change != FieldClaims.Change.NONE);
    }

    private static boolean isScarce(ClusterState state) {
        return Capacity.of(state).isScarce();
    }

    private long appliedOf(int shard) {
        return applied.getOrDefault(shard, 0L);
    }

    /** It fails only once every read has ended, so that two scans never overlap. */
    private CompletableFuture<Done> readAll(Map<String, List<Mapping>> mappings) {
        reading = true;
        readAwakeNs = around.loop().awakeNs();
        List<CompletableFuture<Done>> reads = tails.keySet().stream()
                .map(shard -> Done.now().thenCompose(ready -> read(shard, mappings)))
                .toList();
        return Futures.all(reads.stream()
                        .map(read -> read.handle((done, error) -> Done.DONE))
                        .toList())
                .thenCompose(ended -> {
                    reading = false;
                    return Futures.all(reads);
                })
                .thenApply(all -> Done.DONE);
    }

    private CompletableFuture<Done> read(int shard, Map<String, List<Mapping>> mappings) {
        Cursor cursor = cursors.getOrDefault(shard, Cursor.START);
        long from = Math.max(cursor.next(), appliedOf(shard));
        if (from >= tails.getOrDefault(shard, 0L) || cursor.orderMicros() > latestOrderMicros) {
            return completedFuture(Done.DONE);
        }
        return pages.use(
                        () -> around.log().readPast(shard, from, PAGE_BYTES),
                        LogSource.Slice::bytes,
                        slice -> replica.run(worker, () -> note(shard, from, slice, mappings)))
                .thenComposeAsync(
                        next -> {
                            cursors.put(shard, next);
                            readAwakeNs = around.loop().awakeNs();
                            return read(shard, mappings);
                        },
                        around.loop());
    }

    private Cursor note(int shard, long from, LogSource.Slice slice, Map<String, List<Mapping>> mappings) {
        if (slice.next() <= from) {
            throw Failure.retryable("shard " + shard + " gives no write at position " + from);
        }
        long orderMicros = Long.MIN_VALUE;
        for (LogRecord record : slice.records().get()) {
            orderMicros = record.orderMicros();
            for (Mapping mapping : mappings.getOrDefault(record.write().index(), List.of())) {
                claims.note(mapping, shard, record);
            }
        }
        return new Cursor(slice.next(), orderMicros);
    }
}
