package dev.shardlog.writer.health;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Evidence;
import dev.shardlog.cluster.ExpiringBuckets;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Probe;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.PeerHealth.Standing;
import dev.shardlog.runtime.Timings;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges, from one writer's own traffic, which backends its shards had better leave: those that are dead, and those that
 * are slow for another reason than their queue or the load of the machines. It is quick only while there is somewhere better to go.
 */
public final class Fallback {
    private static final Logger LOG = LoggerFactory.getLogger(Fallback.class);
    private static final Duration PROBE_GAP = Duration.ofMillis(500);
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(5);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(40);

    /** A probe's segment is kept until its shard links, so only a few shards lend their ids. */
    private static final int PROBING_SHARDS = 8;

    /** A usual wait of up to this part of the least limit is ordinary. */
    private static final int ORDINARY_DIVISOR = 3;

    /** The limit grows by this many times what the usual wait has beyond that. */
    private static final int EXCESS_FACTOR = 5;

    /** About how many ticks the usual wait covers. A brownout is left long before it has become usual. */
    private static final int MEMORY_TICKS = 100;

    /** On busy cores, a probe of a cold path may take longer still, by this many times the allowance for hiccups. */
    private static final int COLD_PROBE_FACTOR = 3;

    /** Such a path has this many times the allowance to warm up, before its slow probes are held against it. */
    private static final int WARM_UP_FACTOR = 25;

    /** Probes do not warm all of it, so shards may wait on it in vain for this many times the allowance. */
    private static final int COLD_STAYS_FACTOR = 6;

    /**
     * On a quiet machine an object takes about so many times as long as an append to brokers. Busy cores and disks stretch both,
     * so a wait within this many times the brokers' says nothing against a store.
     */
    private static final int OBJECT_WAIT_FACTOR = 25;

    private final Loop loop;
    private final Timings timings;
    private final Metadata metadata;
    private final Function<String, Backend> backends;
    private final OwnedShards shards;
    private final Contacts contacts;
    private final PeerHealth<String> health;
    private final Map<String, Long> usualWaitsNs = new HashMap<>();

    /** The backends that have passed no probe since this writer lost a shard that it could not write. No order clears them. */
    private final Set<String> unproven = new HashSet<>();

    /** The latest of each backend that has had one. */
    private final Map<String, Suspicion> suspicions = new HashMap<>();

    /** Since the latest order to each backend. */
    private final Map<String, Stays> stays = new HashMap<>();

    /** By backend. They run only while another backend keeps shards waiting. */
    private final Map<String, SourceTrials> refugeTrials = new HashMap<>();

    private List<Plan> plansSeen = List.of();
    private long latestOrder;

    public Fallback(
            Loop loop, Metadata metadata, Function<String, Backend> backends, OwnedShards shards, Contacts contacts) {
        this.loop = loop;
        this.timings = loop.timings();
        this.metadata = metadata;
        this.backends = backends;
        this.shards = shards;
        this.contacts = contacts;
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(timings.backendSilence(), 1, PROBE_GAP, FIRST_PROBATION, LONGEST_PROBATION),
                this::probeSuspect);
        health.onChange((backend, standing) -> {
            if (standing == Standing.TRUSTED) {
                LOG.info("backend '{}' answers again; shards return to it", backend);
            }
        });
    }

    public Standing standingOf(String backend) {
        return health.standingOf(backend);
    }

    /** Whether a shard could gain by moving to this backend. */
    public boolean isWorthTrying(String backend) {
        return standingOf(backend) != Standing.SUSPECT && contacts.reaches(backend);
    }

    /** Whether shards may go there without an order. */
    public boolean mayFallBackTo(BackendSpec backend) {
        return !backend.excluded() && !ExpiringBuckets.includes(metadata.state(), backend.name());
    }

    /** An operator's order overrides the verdict. */
    public void ordered(String backend) {
        health.forget(backend);
        stays.remove(backend);
    }

    /** A new or repeated order does so for a writer that has none of its shards too, since its guard heeds every writer's verdict. */
    public void noteOrders(List<Plan> plans) {
        for (Plan plan : plans) {
            if (plan.order() > latestOrder) {
                latestOrder = plan.order();
                ordered(plan.to());
            } else if (plansSeen.stream().anyMatch(plan::wasRepeatedSince)) {
                ordered(plan.to());
            }
        }
        plansSeen = plans;
    }

    /** Whether operators have left shards a trusted backend to fall back to. */
    public boolean isAllowed() {
        return metadata.state().backends().values().stream()
                .anyMatch(spec -> mayFallBackTo(spec) && health.trusts(spec.name()));
    }

    /** The backends that are not trusted now. */
    public List<String> suspects() {
        return health.distrusted();
    }

    Evidence.Doubt doubtOf(String backend) {
        if (health.trusts(backend)) {
            return Evidence.Doubt.NONE;
        }
        Suspicion suspicion = suspicionOf(backend);
        long silentMicros = MICROSECONDS.convert(suspicion.silence());
        // A cold backend warms up while this writer waits for a core too, so that part of the patience is in real time.
        boolean isSilent = suspicion.silence().compareTo(PROBE_GAP.plus(longestWarmProbeOf(backend))) >= 0
                && suspicion.wasLastHeardBefore(PROBE_GAP.plus(longestProbeOf(backend)));
        long failedMicros = Math.max(
                MICROSECONDS.convert(suspicion.failedWait()),
                standingOf(backend) == Standing.SUSPECT ? silentMicros : 0);
        return new Evidence.Doubt(
                true,
                isSilent ? silentMicros : 0,
                suspicion.hasLasted(patienceWith(backend).multipliedBy(WARM_UP_FACTOR)) ? failedMicros : 0,
                MICROSECONDS.convert(
                        staysOn(backend).waitedInVain(patienceWith(backend).multipliedBy(COLD_STAYS_FACTOR))));
    }

    /** By how much busy cores, here or at the backend's servers, have lately held up calls. A trial can fall between two such stalls. */
    Duration hiccupOf(String backend) {
        return allowanceFor(backend).dividedBy(2);
    }

    /** How often a trusted backend has become suspect. */
    public long fallbacks() {
        return health.suspicions();
    }

    /**
     * Whether this writer should get no more shards: it has yet to show that it can append to a backend that takeovers need, or
     * the last probe has failed of every backend that shards are on, are bound for or may fall back to.
     */
    public boolean cannotAppend() {
        if (unproven.isEmpty() && suspects().isEmpty()) {
            return false;
        }
        ClusterState state = metadata.state();
        return state.shards().stream().anyMatch(shard -> unproven.contains(shard.backend()))
                || state.backends().values().stream()
                        .filter(spec -> standingOf(spec.name()) != Standing.SUSPECT)
                        .noneMatch(spec -> mayFallBackTo(spec)
                                || state.shards().stream()
                                        .anyMatch(shard -> shard.target().equals(spec.name())
                                                || shard.backend().equals(spec.name())));
    }

    /** A writer that loses a stranded shard, or one whose takeover hangs, stays unfit until it has passed a probe. */
    public void gaveUp(OwnedShard shard) {
        ShardLog log = shard.writableLog();
        boolean isStranded = log != null && shard.progress.isStranded();
        if (log != null && isStranded) {
            suspect(log.segment().backend(), "has stopped answering");
        }
        if (isStranded || (shard.log() == null && loop.hasElapsed(shard.gainedNs, timings.backendSilence()))) {
            for (String backend : metadata.state().backends().keySet()) {
                if (unproven.add(backend)) {
                    prove(backend);
                }
            }
        }
    }

    private void prove(String backend) {
        loop.when(
                loop.sleep(PROBE_GAP)
                        .thenCompose(woken -> isRetired(backend)
                                ? completedFuture(Duration.ZERO)
                                : probe(backend, timings.backendSilence())),
                took -> unproven.remove(backend),
                failure -> prove(backend));
    }

    /** Call once a tick. */
    public void watch() {
        suspects().stream().filter(this::isRetired).forEach(health::forget);
        // An idle shard would not notice, and its open segment cannot be drained.
        metadata.state().backends().keySet().stream()
                .filter(backend -> ExpiringBuckets.includes(metadata.state(), backend))
                .forEach(backend -> suspect(backend, "has a lifecycle rule"));
        Map<String, LongSummaryStatistics> waitsNs = new HashMap<>();
        Set<String> progressing = new TreeSet<>();
        Set<String> overdue = new HashSet<>();
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            String awaited = "";
            if (log != null && log.current().isAwaited()) {
                awaited = log.segment().backend();
            } else if (shard.isHomeless()) {
                awaited = metadata.state().shard(shard.number).target();
            }
            if (shard.progress.sample(log, awaited) && log != null) {
                contacts.progressed(log.segment().backend());
                progressing.add(log.segment().backend());
            }
            if (!awaited.isEmpty()) {
                shard.meter.held(shard.progress.held());
                boolean queued = log == null || log.current().isQueued();
                judge(awaited, shard.progress, queued);
                if (!queued && shard.progress.oldestWait().compareTo(timings.backendSilence()) >= 0) {
                    overdue.add(awaited);
                }
                if (!queued && health.trusts(awaited)) {
                    waitsNs.computeIfAbsent(awaited, first -> new LongSummaryStatistics())
                            .accept(shard.progress.oldestWait().toNanos());
                }
            }
        }
        progressing.forEach(backend -> progressed(backend, overdue.contains(backend)));
        waitsNs.forEach((backend, waits) -> {
            long usualNs = usualWaitsNs.getOrDefault(backend, 0L);
            usualWaitsNs.put(backend, usualNs + ((long) waits.getAverage() - usualNs) / MEMORY_TICKS);
        });
    }

    /** A stall ends with all that it held. A backend whose answers leave writes overdue is no better than a silent one, if they have no other. */
    private void progressed(String backend, boolean keepsWritesOverdue) {
        if (health.trusts(backend)) {
            staysOn(backend).confirmed();
        } else if (!keepsWritesOverdue || hasFallback(backend)) {
            suspicionOf(backend).answered();
        }
    }

    private Stays staysOn(String backend) {
        return stays.computeIfAbsent(backend, _ -> new Stays(loop));
    }

    /** One that has too few servers left will never pass a probe, and no shard is waiting to return to it. */
    private boolean isRetired(String backend) {
        ClusterState state = metadata.state();
        return state.members().values().stream()
                                .filter(member -> member.backend().equals(backend) && !state.hasLeft(member.name()))
                                .count()
                        < state.backend(backend).quorum()
                && !state.isInUse(backend);
    }

    private void judge(String backend, StallTimer progress, boolean queued) {
        Duration stalled = progress.stalled();
        Duration limit = slowWaitOn(backend);
        // One limit for the backend that it was on, and one for another that it may have tried.
        if (stalled.compareTo(limit) >= 0 && progress.unreleased().compareTo(limit.multipliedBy(2)) >= 0) {
            progress.strand();
        }
        boolean isLate = progress.oldestWait().compareTo(limit) >= 0;
        Duration half = limit.dividedBy(2);
        boolean answersKnocks = contacts.reaches(backend);
        if (health.trusts(backend) && progress.oldestWait().compareTo(half) >= 0) {
            boolean isSilent = stalled.compareTo(half) >= 0;
            refuges(backend, isSilent ? Standing.PROBATION : Standing.TRUSTED)
                    .filter(refuge -> isSilent ? answersKnocks : !queued && refuge.servedBy() == Role.BROKER)
                    .forEach(refuge -> trialsOn(refuge).tryIfDue());
        }
        boolean isUnlucky = answersKnocks && health.trusts(backend) && progress.mayBeUnlucky();
        boolean isDead = isLate
                ? stalled.compareTo(limit) >= 0 && !isUnlucky
                : stalled.compareTo(timings.linkSilence().plus(allowanceFor(backend))) >= 0 && !answersKnocks;
        // Servers that run and confirm nothing may wait for disks that the refuge shares, so that must show that it
        // does not.
        if (stalled.compareTo(timings.backendSilence()) >= 0
                || (isDead
                        && refuges(backend, Standing.PROBATION)
                                .anyMatch(refuge -> !answersKnocks
                                        || !health.trusts(backend)
                                        || trialsOn(refuge).hasOutrun(stalled)))) {
            // The wait counts towards a guard's verdict. The gap is left over for the round of appends that ends a mere
            // stall.
            suspect(
                    backend,
                    "has stopped answering",
                    stalled.compareTo(PROBE_GAP) > 0 ? stalled.minus(PROBE_GAP) : Duration.ZERO);
        } else if (isLate
                && !isUnlucky
                && progress.oldestWait().compareTo(timings.lateAppend()) >= 0
                && !queued
                && refuges(backend, Standing.TRUSTED).anyMatch(other -> doesBetter(other, progress.oldestWait()))) {
            // Never for one on probation, or shards would go to and fro between two slow backends.
            suspect(backend, "is slow");
        }
    }

    /** A backend that is merely slow is compared only with brokers: a trial there is quick, and costs nothing. */
    private boolean doesBetter(BackendSpec refuge, Duration wait) {
        return refuge.servedBy() != Role.BROKER
                || trialsOn(refuge)
                                .slowestWarm()
                                .multipliedBy(OBJECT_WAIT_FACTOR)
                                .compareTo(wait)
                        <= 0;
    }

    private SourceTrials trialsOn(BackendSpec refuge) {
        return refugeTrials.computeIfAbsent(
                refuge.name(), name -> new SourceTrials(loop, () -> probe(name, timings.slowAppend())));
    }

    /**
     * The wait at which shards leave a backend, and below which they return. A store that is always slow is not left for being
     * so, nor is a backend for the {@link Jitter} of busy nodes. Otherwise it gets the least time.
     */
    private Duration slowWaitOn(String backend) {
        long leastNs = timings.slowAppend().toNanos();
        long excessNs = usualWaitsNs.getOrDefault(backend, 0L) - leastNs / ORDINARY_DIVISOR;
        long extraNs = Math.max(EXCESS_FACTOR * excessNs, allowanceFor(backend).toNanos());
        return Duration.ofNanos(
                Math.min(leastNs + extraNs, timings.backendSilence().toNanos()));
    }

    private Suspicion suspicionOf(String distrusted) {
        return Objects.requireNonNull(suspicions.get(distrusted));
    }

    private Duration allowanceFor(String backend) {
        return contacts.jitterOf(backend).allowance();
    }

    private Duration longestProbeOf(String backend) {
        return longestWarmProbeOf(backend).plus(patienceWith(backend).multipliedBy(COLD_PROBE_FACTOR));
    }

    private Duration longestWarmProbeOf(String backend) {
        return timings.backendSilence().plus(allowanceFor(backend));
    }

    /** The allowance for hiccups, unless shards have nowhere else to go, so that writes would pay for it. */
    private Duration patienceWith(String backend) {
        return hasFallback(backend) ? allowanceFor(backend) : Duration.ZERO;
    }

    private boolean hasFallback(String from) {
        return metadata.state().backends().values().stream()
                .anyMatch(other -> !other.name().equals(from) && mayFallBackTo(other));
    }

    private boolean hasRefuge(String from, Standing worst) {
        return refuges(from, worst).findAny().isPresent();
    }

    private Stream<BackendSpec> refuges(String from, Standing worst) {
        return metadata.state().backends().values().stream()
                .filter(other -> !other.name().equals(from)
                        && mayFallBackTo(other)
                        && standingOf(other.name()).compareTo(worst) <= 0
                        && contacts.reaches(other.name()));
    }

    private void suspect(String backend, String why) {
        suspect(backend, why, Duration.ZERO);
    }

    private void suspect(String backend, String why, Duration silence) {
        if (health.trusts(backend)) {
            LOG.warn("backend '{}' {}; shards leave it if another one answers", backend, why);
            suspicions.put(backend, new Suspicion(loop, slowWaitOn(backend), silence));
            staysOn(backend).ended(slowWaitOn(backend));
        }
        health.suspect(backend, why);
    }

    /**
     * A slow answer shows that the backend is better than nothing, and starts its probation again. A failure counts only
     * if it lasts for as long as a shard would have stayed.
     */
    private CompletableFuture<?> probeSuspect(String backend) {
        long startNs = loop.awakeNs();
        return loop.retry(timings.knockGap(), () -> !loop.hasBeenAwake(startNs, slowWaitOn(backend)), () -> {
                    long lostNs = loop.awakeNs() - startNs;
                    return probe(backend, longestProbeOf(backend)).thenApply(took -> took.plusNanos(lostNs));
                })
                .thenAccept(took -> {
                    if (!health.trusts(backend)
                            && !suspicionOf(backend).passes(took, slowWaitOn(backend))
                            && hasRefuge(backend, Standing.TRUSTED)) {
                        health.suspect(backend, "is slow");
                    }
                });
    }

    /** Appends and reads, and returns how long the append took. A writer with no shard to try it with stores nothing, and returns 0. */
    public CompletableFuture<Duration> probe(String backend, Duration limit) {
        List<ShardLog> logs = shards.all().stream()
                .map(OwnedShard::log)
                .filter(Objects::nonNull)
                .toList();
        if (logs.isEmpty()) {
            return probeDry(backend, limit);
        }
        SegmentId spare = logs.get(loop.random().nextInt(Math.min(logs.size(), PROBING_SHARDS)))
                .newSegmentId();
        // The spare segment dies if its shard links or moves meanwhile, which says nothing of the backend. The next try
        // has only the time that is left, or a shard that links often would keep a silent backend from failing a probe.
        long startNs = loop.nowNs();
        return Probe.run(loop, backends.apply(backend), spare, limit)
                .exceptionallyCompose(failure ->
                        metadata.state().shard(spare.shard()).chain().fate(spare) instanceof Fate.Dead
                                        && !Failure.of(failure).isTransient()
                                ? probe(
                                        backend,
                                        Duration.ofNanos(Math.max(0, limit.toNanos() - (loop.nowNs() - startNs))))
                                : failedFuture(failure));
    }

    public CompletableFuture<Duration> probeDry(String backend, Duration limit) {
        return contacts.reaches(backend)
                ? Probe.runDry(loop, backends.apply(backend), limit)
                : failedFuture(Failure.retryable("too few of its servers answer"));
    }
}
