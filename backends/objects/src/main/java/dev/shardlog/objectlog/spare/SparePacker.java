package dev.shardlog.objectlog.spare;

import static java.util.stream.Collectors.toCollection;

import dev.shardlog.bucket.CleanupFailures;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.ReleasedLog.Part;
import dev.shardlog.loglet.ReleasedLog.Parts;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.cleanup.PackSweeper;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.KeepSpare;
import dev.shardlog.objectlog.service.ServiceMessages.Spared;
import dev.shardlog.objectlog.service.ServiceMessages.SurveySpares;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the brokers' log into spare packs. The services of the {@link SpareCrew} deal the shards among themselves, and each shard has a turn
 * once in a period, at its own phase. A pack counts once it has been read back. A service that gains a shard goes on from what the bucket
 * lists, so a crash or a second packer costs only requests. Neither brokers nor writers wait for it.
 */
public final class SparePacker {
    /** What a recovery without brokers may lose, besides a turn's own time. */
    public static final Duration PERIOD = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(SparePacker.class);
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(1);
    private static final int TURNS_AT_ONCE = 64;

    /** A new listing finds the packs that landed late, and those that the bucket has lost. */
    private static final int TURNS_PER_LISTING = 120;

    private static final class ShardCopy {
        final int shard;
        Map<SegmentId, Long> lengths = new TreeMap<>();
        int turnsUntilListing;
        long dueNs;

        /** When its next regular turn is. One more may come before that. */
        long phaseNs;

        boolean running;
        boolean failing;

        /** The segments that its latest turn saw. */
        @Nullable
        Set<SegmentId> seen;

        /** When that turn began, if it surely saw all. */
        OptionalLong seenAllNs = OptionalLong.empty();

        /** The bucket has all that was released before this, or the shard was gained then. */
        long wholeAsOfNs;

        /** Whether a turn has copied it all since it was gained, and since the archive was last off. */
        boolean wasWhole;

        ShardCopy(int shard, long nowNs, long dueNs) {
            this.shard = shard;
            this.wholeAsOfNs = nowNs;
            this.dueNs = dueNs;
            this.phaseNs = dueNs;
        }
    }

    private final ServiceContext context;
    private final Loop loop;
    private final ReleasedLog log;
    private final Duration period;
    private final PackNames names;
    private final SpareStore store;
    private final SpareSurvey survey;
    private final PackSweeper sweeper;
    private final CleanupFailures failures;
    private final SpareMover mover;
    private final SpareCrew crew;

    private final Map<Integer, ShardCopy> shards = new TreeMap<>();
    private int running;
    private boolean sweeps;
    private boolean isDealt;

    public SparePacker(ServiceContext context, ReleasedLog log, Duration period) {
        this.context = context;
        this.loop = context.loop();
        this.log = log;
        this.period = period;
        this.names = new PackNames(context, log);
        this.store = new SpareStore(context, names::file);
        this.survey = new SpareSurvey(context, store, names, log);
        this.sweeper = new PackSweeper(context, Keys.SPARES);
        this.failures = new CleanupFailures(loop);
        this.mover = new SpareMover(context, store, log, sweeper, period);
        this.crew = new SpareCrew(context, log, period);
    }

    /** See {@link dev.shardlog.loglet.Backend#keepSpare}. */
    public CompletableFuture<Spared> keep(KeepSpare request) {
        return mover.keep(request);
    }

    /** See {@link dev.shardlog.loglet.Backend#spares}. */
    public CompletableFuture<Survey> survey(SurveySpares request) {
        return survey.of(request);
    }

    /** Call it a few times a second. */
    public void tick() {
        deal();
        if (!log.isWanted()) {
            shards.values().forEach(copy -> copy.wasWhole = false);
        }
        startTurns();
        if (!sweeps) {
            sweeps = true;
            sweep();
        }
    }

    /** The lag, unless no copy is wanted. */
    public Map<String, Long> figures() {
        long lagNs = shards.values().stream()
                .mapToLong(copy -> loop.nowNs() - copy.wholeAsOfNs)
                .max()
                .orElse(0);
        Map<String, Long> figures = new TreeMap<>();
        figures.put(Condition.LOG_ARCHIVE_LAG_MILLIS, Duration.ofNanos(lagNs).toMillis());
        figures.put(Condition.LOG_ARCHIVE_SHARDS, (long) shards.size());
        boolean awaitsShards = !isDealt && !crew.isFaulty(context.presence().name());
        if (awaitsShards || shards.values().stream().anyMatch(copy -> !copy.wasWhole)) {
            figures.put(Condition.LOG_ARCHIVE_LAG_MILLIS + Condition.UNSURE, 1L);
        }
        return log.isWanted() ? figures : Map.of();
    }

    public List<String> problems() {
        return Stream.of(failures.problems().stream(), mover.problems().stream(), log.obstacle().stream())
                .flatMap(Function.identity())
                .toList();
    }

    private void sweep() {
        loop.schedule(
                SWEEP_PAUSE, () -> loop.after(failures.watch("delete spare packs", sweeper.round()), this::sweep));
    }

    private void deal() {
        List<String> services = crew.names();
        int own = services.indexOf(context.presence().name());
        isDealt = own >= 0;
        for (int shard : List.copyOf(shards.keySet())) {
            if (!isDealt || shard % services.size() != own) {
                shards.remove(shard);
                mover.leave(shard);
            }
        }
        for (int shard = own; isDealt && shard < log.shards(); shard += services.size()) {
            shards.computeIfAbsent(shard, gained -> new ShardCopy(gained, loop.nowNs(), firstTurnNs(gained)));
        }
    }

    /** Phases go by the cluster's time, so an heir keeps them. A turn that was due a moment ago may have been missed, and is taken now. */
    private long firstTurnNs(int shard) {
        long periodNs = period.toNanos();
        long missedNs = periodNs / 3;
        long timeNs = Math.floorMod(log.nowMicros(), periodNs / 1000) * 1000;
        return loop.nowNs() - missedNs + Math.floorMod(periodNs / log.shards() * shard - timeNs + missedNs, periodNs);
    }

    private void startTurns() {
        shards.values().stream()
                .filter(copy -> !copy.running && loop.nowNs() - copy.dueNs >= 0)
                .sorted(Comparator.comparingLong(copy -> copy.dueNs - loop.nowNs()))
                .limit(TURNS_AT_ONCE - running)
                .toList()
                .forEach(this::startTurn);
    }

    private void startTurn(ShardCopy copy) {
        running++;
        copy.running = true;
        copy.phaseNs += period.toNanos() * (1 + Math.floorDiv(loop.nowNs() - copy.phaseNs, period.toNanos()));
        copy.dueNs = copy.phaseNs;
        CompletableFuture<Done> turn = listIfDue(copy).thenCompose(done -> log.isWanted() ? look(copy) : Done.now());
        loop.when(
                turn,
                done -> {
                    copy.failing = false;
                    endTurn(copy);
                },
                failure -> {
                    LOG.debug("cannot copy shard {} to the bucket: {}", copy.shard, failure.getMessage());
                    if (!copy.failing) {
                        copy.dueNs = loop.nowNs() + Math.min(copy.phaseNs - loop.nowNs(), period.toNanos() / 6);
                    }
                    copy.failing = true;
                    endTurn(copy);
                });
    }

    private void endTurn(ShardCopy copy) {
        running--;
        copy.running = false;
        if (copy.equals(shards.get(copy.shard))) {
            mover.visit(copy.shard);
            loop.detach(names.sweep(copy.shard));
        }
        loop.execute(this::startTurns);
    }

    private CompletableFuture<Done> listIfDue(ShardCopy copy) {
        return copy.turnsUntilListing-- > 0 ? Done.now() : list(copy);
    }

    private CompletableFuture<Done> list(ShardCopy copy) {
        Map<SegmentId, Long> lengths = new TreeMap<>();
        return store.list(copy.shard)
                .thenCombine(names.list(copy.shard), (listed, done) -> listed)
                .thenCompose(listed -> {
                    listed.keySet().forEach(sweeper::watch);
                    return Futures.all(listed.entrySet().stream()
                            .filter(packs -> !names.hasLeftBrokers(packs.getKey()))
                            .map(packs -> store.checkedLength(packs.getValue())
                                    .thenAccept(length -> lengths.put(packs.getKey(), length)))
                            .toList());
                })
                .thenApply(checked -> {
                    copy.lengths = lengths;
                    copy.turnsUntilListing = TURNS_PER_LISTING;
                    return Done.DONE;
                });
    }

    private CompletableFuture<Done> look(ShardCopy copy) {
        long startNs = loop.nowNs();
        return Done.now()
                .thenCompose(done -> log.partsOf(copy.shard))
                .thenCompose(parts -> copyIfNeeded(copy, parts, startNs));
    }

    private CompletableFuture<Done> copyIfNeeded(ShardCopy copy, Parts parts, long startNs) {
        Set<SegmentId> ids = parts.oldestFirst().stream().map(Part::id).collect(toCollection(TreeSet::new));
        Set<SegmentId> earlier = copy.seen;
        OptionalLong earlierNs = copy.seenAllNs;
        copy.seen = ids;
        copy.seenAllNs = parts.complete() ? OptionalLong.of(startNs) : OptionalLong.empty();
        copy.lengths.keySet().forEach(sweeper::watch);
        copy.lengths.keySet().retainAll(ids);
        if (context.registry().retention().compareTo(period) < 0
                && (earlier == null || Collections.disjoint(earlier, ids))) {
            // Cleanup has left nothing from before the last turn. If it stops, the next turn copies all.
            if (earlierNs.isPresent()) {
                copy.wholeAsOfNs = earlierNs.getAsLong();
                copy.wasWhole = true;
            }
            copy.dueNs = startNs + period.toNanos() / 2;
            return Done.now();
        }
        // A drain's copy was packed before it joined the log.
        boolean hasNewCopy = ids.stream().anyMatch(id -> Keys.isCopy(id) && !copy.lengths.containsKey(id));
        return (hasNewCopy ? list(copy) : Done.now()).thenCompose(done -> catchUp(copy, parts, startNs));
    }

    /** A segment that cannot be read does not keep later ones from the bucket. */
    private CompletableFuture<Done> catchUp(ShardCopy copy, Parts parts, long startNs) {
        List<Failure> unread = new ArrayList<>();
        CompletableFuture<Done> all = Done.now();
        for (Part part : parts.oldestFirst()) {
            all = all.thenCompose(done -> pack(copy, part, unread));
        }
        return all.thenApply(done -> {
            if (!unread.isEmpty()) {
                throw unread.getFirst();
            }
            if (!parts.complete()) {
                throw Failure.retryable("it may have later writes");
            }
            copy.wholeAsOfNs = startNs;
            copy.wasWhole = true;
            return done;
        });
    }

    /** Stores one pack after another. A chain of futures would grow with the backlog. */
    private CompletableFuture<Done> pack(ShardCopy copy, Part part, List<Failure> unread) {
        CompletableFuture<Done> packed = new CompletableFuture<>();
        packOn(copy, part, unread, packed);
        return packed;
    }

    private void packOn(ShardCopy copy, Part part, List<Failure> unread, CompletableFuture<Done> packed) {
        long from = copy.lengths.getOrDefault(part.id(), 0L);
        if (from >= part.length()) {
            packed.complete(Done.DONE);
        } else if (!log.isWanted() || !copy.equals(shards.get(copy.shard))) {
            packed.completeExceptionally(Failure.conflict("this service no longer copies it"));
        } else {
            // A put that fails may have landed, so the sweeper hears of it either way.
            loop.when(
                    store.copy(part, from, part.length()).whenComplete((stored, error) -> sweeper.watch(part.id())),
                    stored -> {
                        copy.lengths.put(part.id(), stored.pack().next());
                        packOn(copy, part, unread, packed);
                    },
                    failure -> {
                        if (SpareStore.isOfBucket(failure)) {
                            packed.completeExceptionally(failure);
                        } else {
                            unread.add(failure);
                            packed.complete(Done.DONE);
                        }
                    });
        }
    }
}
