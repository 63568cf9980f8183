package dev.shardlog.indexer.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.FieldClaims;
import dev.shardlog.documents.writes.Precedence;
import dev.shardlog.indexer.claims.ClaimMessages;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.segments.LocalCopy;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gathers every partition's report of its {@link FieldClaims}, before a replica proposes a field. A write that was acknowledged before
 * another was sent lies below any tail that is asked for once that other is in hand, and is earlier in order. So the reports go up to
 * that tail or time. One that has grown old only makes a write yield for longer, so it is kept until that happens.
 *
 * <p>It serves either a round that proposes, on the apply worker, or a scan, never both at once.
 */
final class ClaimScan implements Precedence {
    private static final long LEAST_BYTES = 1 << 20;
    private static final long LEAST_REPORT_BYTES = 32 << 10;
    private static final long MOST_REPORT_BYTES = 1 << 20;

    private final IndexerContext around;
    private final LocalCopy replica;
    private final Worker worker;
    private final long mostBytes;
    private final FieldClaims claims;

    /** By the shards of each partition. */
    private final Map<List<Integer>, FieldClaims.Report> reports = new LinkedHashMap<>();

    /** The scopes that want fields. */
    private final Set<String> wanted = new TreeSet<>();

    /** By scope, the mappings whose claims are gathered. */
    private Map<String, Mapping> watched = Map.of();

    private boolean watchesAll;

    /** By shard, the end of the writes that have asked, and of those that were in hand before the tails were asked for. */
    private final Map<Integer, Long> inHand = new HashMap<>();

    private Map<Integer, Long> covered = Map.of();
    private Map<Integer, Long> tails = Map.of();
    private long latestOrderMicros = Long.MIN_VALUE;

    /** The shards of the writes that have been yielded to since the last news. */
    private final Set<Integer> obstacles = new TreeSet<>();

    /** Whether the last scan has heard from every partition, and whether it has brought news. */
    private boolean complete;

    private boolean stirring;
    private boolean reading;
    private long readAwakeNs;
    private boolean refused;
    private volatile String reason = "";

    ClaimScan(IndexerContext around, LocalCopy replica, Worker worker, long bufferBytes) {
        this.around = around;
        this.replica = replica;
        this.worker = worker;
        this.mostBytes = Math.max(LEAST_BYTES, bufferBytes / 4);
        this.claims = new FieldClaims(mostBytes);
    }

    @Override
    public boolean allows(Waiting write, Mapping mapping, Map<String, Field> missing, Capacity taken) {
        if (!complete
                || !watched.containsKey(mapping.index())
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
            obstacles.add(obstacle.shard());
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

    /** Whether the log is being read for it, and a page has come within this time. */
    boolean isReading(Duration within) {
        return reading && !around.loop().hasBeenAwake(readAwakeNs, within);
    }

    /** Brings the claims up to date. True if a write that had to wait may now get another answer. */
    CompletableFuture<Boolean> scan() {
        boolean asksTails = !covered.equals(inHand);
        boolean wasComplete = complete;
        complete = false;
        return (asksTails ? askTails(around.metadata().state().shardNumbers()) : Done.now())
                .thenCompose(known -> replica.run(
                        worker, () -> mappingsToWatch(around.metadata().state())))
                .thenCompose(mappings -> {
                    boolean remapped = watch(mappings);
                    return gather(stirring || remapped).thenApply(changed -> changed || remapped || !wasComplete);
                })
                .thenCompose(news -> news ? replica.run(worker, this::merge) : completedFuture(false))
                .thenApply(news -> {
                    complete = true;
                    stirring = news;
                    return news;
                })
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
            reports.clear();
            covered = Map.copyOf(inHand);
            return Done.DONE;
        });
    }

    private Map<String, Mapping> mappingsToWatch(ClusterState state) {
        // The last of the cluster's fields may be needed by a write to any index.
        watchesAll = isScarce(state);
        return Stream.concat(
                        wanted.stream(),
                        watchesAll
                                ? state.values(Mappings.INDEXES).keySet().stream()
                                        .map(key -> key.substring(Mappings.INDEXES.length()))
                                : Stream.empty())
                .distinct()
                .map(scope -> around.mappings().find(state, scope))
                .filter(Objects::nonNull)
                .collect(Collectors.toMap(Mapping::index, mapping -> mapping));
    }

    private static boolean isScarce(ClusterState state) {
        return Capacity.of(state).isScarce();
    }

    /** True if these are other scopes than before, or other versions. */
    private boolean watch(Map<String, Mapping> mappings) {
        Map<String, Mapping> before = watched;
        watched = mappings;
        if (!mappings.keySet().equals(before.keySet())) {
            reports.clear();
            return true;
        }
        return mappings.values().stream()
                .anyMatch(mapping -> requireNonNull(before.get(mapping.index())).version() != mapping.version());
    }

    /**
     * Asks for the reports that are missing, and again for those that writes yield to. It fails only once every question has ended, so
     * that two scans never overlap.
     *
     * @param allClaims whether to ask again for all that have claims
     * @return whether any report is new
     */
    private CompletableFuture<Boolean> gather(boolean allClaims) {
        List<Partition> partitions = around.metadata().state().layout().partitions();
        reports.keySet().retainAll(partitions.stream().map(Partition::shards).collect(Collectors.toSet()));
        ClaimMessages.Subject subject = new ClaimMessages.Subject(
                watched.keySet().stream().sorted().toList(),
                watched.values().stream().mapToLong(Mapping::version).max().orElse(0),
                latestOrderMicros,
                Math.clamp(2 * mostBytes / partitions.size(), LEAST_REPORT_BYTES, MOST_REPORT_BYTES));
        reading = true;
        readAwakeNs = around.loop().awakeNs();
        return Futures.all(partitions.stream()
                        .filter(partition -> isDue(partition, allClaims))
                        .map(partition -> around.claims()
                                .of(
                                        partition,
                                        subject,
                                        tails,
                                        () -> readAwakeNs = around.loop().awakeNs())
                                .thenApply(report -> !report.equals(reports.put(partition.shards(), report))))
                        .toList())
                .whenComplete((changes, error) -> reading = false)
                .thenApply(changes -> changes.contains(true));
    }

    private boolean isDue(Partition partition, boolean allClaims) {
        FieldClaims.Report known = reports.get(partition.shards());
        return known == null
                || (!known.isEmpty() && (allClaims || obstacles.stream().anyMatch(partition::has)));
    }

    private boolean merge() {
        obstacles.clear();
        claims.clear();
        reports.values()
                .forEach(report -> claims.add(
                        report,
                        (scope, path) ->
                                !requireNonNull(watched.get(scope)).fields().containsKey(path)));
        return true;
    }
}
