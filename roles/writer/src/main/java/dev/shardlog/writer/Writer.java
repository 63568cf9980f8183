package dev.shardlog.writer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Losses;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Preflight;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Batch;
import dev.shardlog.log.Chain;
import dev.shardlog.log.ChainReader;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Probe;
import dev.shardlog.log.ShardLog;
import dev.shardlog.log.Takeover;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.reader.ClaimTails;
import dev.shardlog.reader.ConfirmTails;
import dev.shardlog.reader.Fetch;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the shards that the metadata gives to this run of this node, and gives them up when it says so. */
public final class Writer {
    private static final Logger LOG = LoggerFactory.getLogger(Writer.class);
    private static final Duration TICK = Duration.ofMillis(50);

    /** Between takeovers of a shard whose stored state is broken. */
    private static final Duration BROKEN_PAUSE = Duration.ofSeconds(1);

    /** By then a shard that acknowledges nothing has refused writes, and a fallback would have helped if it could. */
    private static final Duration UNWRITABLE_AFTER = Duration.ofSeconds(3);

    private static final int NAMED_CAUSES = 8;

    /** A block costs about as much as a write. So when this many shards flush together, the next round gathers longer. */
    private static final int BUSY_SHARDS = 16;

    private static final int BUSY_GAP_FACTOR = 4;

    private final Loop loop;
    private final Metadata metadata;
    private final Presence presence;
    private final WriterTuning tuning;
    private final ChainReader chains;
    private final OwnedShards shards = new OwnedShards();
    private final AliasFence aliases = new AliasFence(shards);
    private final Function<String, Backend> backends;
    private final Fallback fallback;
    private final Meters meters;
    private final SegmentPolicy steering;
    private final Linker linker;
    private final Intake intake;
    private final TailCache cache;
    private final TailServer tails;
    private final Sightings sightings;
    private final Trigger flush;
    private final Trigger steer;
    private final ShardLog.Owner events = new Events();
    private final List<ShardLog> staged = new ArrayList<>();
    private long releasedWrites;

    public Writer(
            Loop loop,
            Network network,
            Metadata metadata,
            Presence presence,
            Function<String, Backend> backends,
            WriterTuning tuning) {
        this.loop = loop;
        this.metadata = metadata;
        this.presence = presence;
        this.tuning = tuning;
        this.chains = new ChainReader(backends);
        this.backends = backends;
        this.fallback = new Fallback(loop, backend -> probe(backend, Fallback.SILENT_AFTER));
        this.meters = new Meters(loop, metadata, backend -> fallback.suspects().contains(backend));
        this.steer = new Trigger(loop, Duration.ofMillis(5), this::steer);
        this.steering = new SegmentPolicy(loop, metadata, backends, fallback, tuning, steer::request);
        this.linker = new Linker(loop, metadata, shards);
        this.intake = new Intake(loop, metadata, shards, aliases, tuning);
        this.cache = new TailCache(tuning.cacheBytes());
        this.tails = new TailServer(loop, metadata, shards, cache);
        this.sightings = new Sightings(loop, network, shards);
        this.flush = new Trigger(loop, tuning.flushGap(), this::flush);
        network.serveInParts(Append.class, intake::append);
        aliases.serve(network);
        network.serve(Fetch.class, tails::fetch);
        network.serve(ConfirmTails.class, tails::confirm);
        network.serve(ClaimTails.class, asked -> completedFuture(tails.claim(asked.shards())));
        network.serve(
                Routes.Lookup.class,
                lookup ->
                        completedFuture(metadata.state().routes().at(metadata.knowsTime() ? metadata.nowMicros() : 0)));
        network.serve(
                Preflight.class,
                asked -> probe(asked.backend(), Duration.ofMillis(asked.limitMillis()))
                        .thenApply(took -> new Preflight.Passed(TimeUnit.MICROSECONDS.convert(took))));
        metadata.onChange(this::follow);
        loop.execute(this::follow);
        loop.every(TICK, this::tick);
    }

    private void follow() {
        ClusterState state = metadata.state();
        aliases.follow(state);
        boolean joined = hasJoined(state);
        for (Shard shard : state.shards()) {
            OwnedShard owned = shards.get(shard.number());
            if (owned != null && owned.epoch != shard.chain().epoch()) {
                ShardLog log = owned.writableLog();
                if (log != null) {
                    sightings.gaveUp(owned.number, log.tail());
                }
                shards.remove(owned);
                cache.forget(owned.number);
                owned.close();
                owned = null;
            }
            if (owned != null) {
                if (owned.order != shard.order()) {
                    owned.order = shard.order();
                    fallback.ordered(shard.desired());
                }
                owned.observe(shard.chain());
            } else if (joined && shard.owner().equals(presence.name())) {
                OwnedShard gained = new OwnedShard(shard.number(), shard.chain().epoch(), meters.of(shard.target()));
                gained.order = shard.order();
                shards.add(gained);
                takeOver(gained);
            }
        }
        steer.request();
        tails.mayHaveNews();
    }

    /** Until then, the epochs under this node's name belong to an earlier run. */
    private boolean hasJoined(ClusterState state) {
        Member self = state.members().get(presence.name());
        return self != null && self.incarnation() == presence.incarnation();
    }

    private void takeOver(OwnedShard owned) {
        if (owned.isClosed()) {
            return;
        }
        if (!metadata.knowsTime()) {
            owned.waitFor("other nodes' clocks, to learn the cluster's time");
            loop.schedule(TICK, () -> takeOver(owned));
            return;
        }
        Chain chain = metadata.state().shard(owned.number).chain();
        boolean wasInDoubt = Losses.isTailInDoubt(metadata.state(), owned.number);
        loop.when(
                new Takeover(loop, chain, chains, tuning.log(), metadata.nowMicros())
                        .run()
                        .thenCompose(found -> wasInDoubt || Losses.isTailInDoubt(metadata.state(), owned.number)
                                ? sightings
                                        .requireNoneFrom(found.end(), owned, metadata.state())
                                        .thenApply(none -> found)
                                : completedFuture(found)),
                found -> resume(owned, found),
                failure -> {
                    LOG.debug("shard {} waits: {}", owned.number, failure.getMessage());
                    owned.waitFor(failure.getMessage());
                    loop.schedule(failure.kind() == Failure.Kind.INTERNAL ? BROKEN_PAUSE : TICK, () -> takeOver(owned));
                });
    }

    private void resume(OwnedShard owned, Takeover.Inheritance found) {
        if (owned.isClosed()) {
            return;
        }
        Shard shard = metadata.state().shard(owned.number);
        Optional<Destination> first = steering.destination(shard);
        if (first.isEmpty()) {
            owned.homeless = shard.chain().open() != null;
            owned.waitFor("enough servers of backend '" + shard.target() + "'");
            loop.schedule(TICK, () -> resume(owned, found));
            return;
        }
        if (!metadata.state().layout().isEmpty()) {
            cache.follow(owned.number);
        }
        owned.start(new ShardLog(loop, chains, tuning.log(), events, owned.number, owned.epoch, found, first.get()));
    }

    /** A writer with no shard to try a backend with has nothing against it. */
    private CompletableFuture<Duration> probe(String backend, Duration limit) {
        List<ShardLog> logs = shards.all().stream()
                .map(OwnedShard::log)
                .filter(Objects::nonNull)
                .toList();
        if (logs.isEmpty()) {
            return completedFuture(Duration.ZERO);
        }
        SegmentId spare = logs.get(loop.random().nextInt(logs.size())).newSegmentId();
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

    private void watchBackends() {
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            String awaited = "";
            if (log != null && log.awaitsBackend()) {
                awaited = log.segment().backend();
            } else if (shard.homeless) {
                awaited = metadata.state().shard(shard.number).target();
            }
            if (shard.watch(awaited) >= Fallback.SILENT_AFTER.dividedBy(TICK)) {
                fallback.stalled(awaited);
            }
        }
    }

    private void flush() {
        if (staged.size() >= BUSY_SHARDS) {
            flush.restFor(tuning.flushGap().multipliedBy(BUSY_GAP_FACTOR));
        }
        staged.forEach(ShardLog::flush);
        staged.clear();
    }

    private void steer() {
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            if (log != null) {
                log.tidy();
                shard.meter = meters.of(log.segment().backend());
            }
        }
        steering.steer(shards.all());
    }

    private void tick() {
        intake.expire();
        watchBackends();
        steer.request();
        List<OwnedShard> stuck = shards.all().stream()
                .filter(shard -> shard.writableLog() == null)
                .toList();
        String waitingFor = "";
        if (!hasJoined(metadata.state())) {
            waitingFor = "the metadata store";
        } else if (!stuck.isEmpty()) {
            waitingFor = stuck.size() + " unwritable shards; " + causes(stuck);
        } else if (!fallback.suspects().isEmpty()) {
            waitingFor = "backend " + String.join(" and ", fallback.suspects())
                    + " to answer for a while; shards fall back meanwhile";
        }
        Map<String, Long> figures = new TreeMap<>(meters.figures());
        figures.put("shards", (long) shards.all().size());
        figures.put("released_writes", releasedWrites);
        figures.put("unreleased_bytes", intake.heldBytes());
        figures.put("overloaded_entries", intake.refusals());
        figures.put("idempotency_keys", intake.keys());
        figures.put("fallbacks", fallback.fallbacks());
        List<Integer> silent = new ArrayList<>();
        for (OwnedShard shard : shards.all()) {
            if (shard.countSilence() >= UNWRITABLE_AFTER.dividedBy(TICK)) {
                silent.add(shard.number);
            }
        }
        List<String> problems = silent.isEmpty()
                ? List.of()
                : List.of("no backend confirms the writes of shards "
                        + ShardSet.format(silent.stream().sorted().toList()));
        presence.report(new Condition(waitingFor, figures, problems, silent));
    }

    /** Names the first shard that waits for each thing. */
    private static String causes(List<OwnedShard> stuck) {
        Set<String> named = new HashSet<>();
        return stuck.stream()
                .filter(shard -> named.add(shard.waitingFor()))
                .limit(NAMED_CAUSES)
                .map(shard -> "shard " + shard.number + " waits for " + shard.waitingFor())
                .collect(Collectors.joining("; "));
    }

    private final class Events implements ShardLog.Owner {
        @Override
        public void staged(ShardLog log) {
            staged.add(log);
            flush.request();
        }

        @Override
        public void released(ShardLog log, Batch batch) {
            releasedWrites += batch.block().span();
            cache.add(log.shard(), batch);
            OwnedShard owned = shards.get(log.shard());
            LeadIn leadIn = owned == null ? null : owned.leadIn();
            if (leadIn != null) {
                leadIn.copy(batch.block());
            }
            tails.mayHaveNews();
        }

        @Override
        public long nowMicros() {
            return metadata.nowMicros();
        }

        @Override
        public int rules() {
            return Release.rulesAt(metadata.state().format());
        }

        @Override
        public void needsAttention(ShardLog log) {
            linker.request();
            steer.request();
        }
    }
}
