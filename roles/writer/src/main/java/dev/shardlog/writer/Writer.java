package dev.shardlog.writer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.detour.NodeDetourServer;
import dev.shardlog.cluster.status.AskUnwritable;
import dev.shardlog.cluster.status.DryAppend;
import dev.shardlog.cluster.status.Preflight;
import dev.shardlog.log.Batch;
import dev.shardlog.log.ChainReader;
import dev.shardlog.log.Destination;
import dev.shardlog.log.LogOwner;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Backend;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.reader.ClaimTails;
import dev.shardlog.reader.ConfirmTails;
import dev.shardlog.reader.Fetch;
import dev.shardlog.runtime.Beat;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.writer.cuts.LeadIn;
import dev.shardlog.writer.cuts.Linker;
import dev.shardlog.writer.cuts.PlacementHints;
import dev.shardlog.writer.cuts.SegmentPolicy;
import dev.shardlog.writer.health.Contacts;
import dev.shardlog.writer.health.Fallback;
import dev.shardlog.writer.health.Meters;
import dev.shardlog.writer.health.OutageWatch;
import dev.shardlog.writer.health.PlaceTrials;
import dev.shardlog.writer.health.StallTimer;
import dev.shardlog.writer.intake.DetourServer;
import dev.shardlog.writer.intake.Intake;
import dev.shardlog.writer.intake.ProducerFence;
import dev.shardlog.writer.intake.TableBudget;
import dev.shardlog.writer.intake.WriteBudget;
import dev.shardlog.writer.names.AliasFence;
import dev.shardlog.writer.pacing.FeedPacer;
import dev.shardlog.writer.shard.DateWatch;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import dev.shardlog.writer.tail.TailCache;
import dev.shardlog.writer.tail.TailServer;
import dev.shardlog.writer.takeover.OrderKeeper;
import dev.shardlog.writer.takeover.TailProbe;
import dev.shardlog.writer.takeover.Takeovers;
import dev.shardlog.writer.takeover.WitnessPoll;
import dev.shardlog.writer.takeover.WitnessRounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Holds the shards that the metadata gives to this run of this node, and gives them up when it says so. */
public final class Writer {
    public static final Duration TICK = Duration.ofMillis(50);

    private static final int NAMED_CAUSES = 8;

    /** A block costs about as much as a write. So when this many shards flush together, the next round gathers longer. */
    private static final int BUSY_SHARDS = 16;

    private static final int BUSY_GAP_FACTOR = 2;

    /** A client joins its callers' writes. An append counts as one more caller for so many bytes. */
    private static final int CALLER_BYTES = 1024;

    private final Loop loop;
    private final Metadata metadata;
    private final Presence presence;
    private final WriterTuning tuning;
    private final OwnedShards shards = new OwnedShards();
    private final ProducerFence producers = new ProducerFence();
    private final AliasFence aliases;
    private final Contacts contacts;
    private final TableBudget tables;
    private final Takeovers takeovers;
    private final Fallback fallback;
    private final OutageWatch outages;
    private final Meters meters;
    private final SegmentPolicy steering;
    private final PlacementHints hints;
    private final Linker linker;
    private final DateWatch dates;
    private final OrderKeeper order;
    private final FeedPacer pacer;
    private final WriteBudget budget;
    private final Intake intake;
    private final TailCache cache;
    private final TailServer tails;
    private final TailProbe sightings;
    private final WitnessRounds witnesses;
    private final Beat beat;
    private final Trigger flush;
    private final Trigger steer;
    private final List<ShardLog> staged = new ArrayList<>();
    private HeapPool.Share inPool = HeapPool.unlimited().share(0);
    private ClusterState routed = ClusterState.UNCREATED;
    private Routes routes = routed.routes();
    private long releasedWrites;
    private volatile boolean written;

    public Writer(
            Loop loop,
            Network network,
            Metadata metadata,
            Presence presence,
            Function<String, Backend> backends,
            Witness own,
            WriterTuning tuning) {
        this.loop = loop;
        this.metadata = metadata;
        this.presence = presence;
        this.tuning = tuning;
        this.aliases = new AliasFence(loop, metadata, shards, producers);
        this.contacts = new Contacts(loop, network, metadata);
        this.fallback = new Fallback(loop, metadata, backends, shards, contacts);
        this.outages = new OutageWatch(loop, metadata, backends, shards, contacts);
        this.meters = new Meters(loop, metadata, fallback);
        this.steer = new Trigger(loop, Duration.ofMillis(5), this::steer);
        this.steering = new SegmentPolicy(loop, metadata, backends, fallback, tuning, steer::request);
        this.hints = new PlacementHints(loop, metadata, backends, shards);
        this.linker = new Linker(loop, metadata, shards);
        this.dates = new DateWatch(loop, metadata, shards);
        this.order = new OrderKeeper(loop, network, metadata, presence.name());
        this.pacer = new FeedPacer(loop, network, metadata, shards);
        this.budget = new WriteBudget(shards, contacts, new PlaceTrials(loop, backends), tuning.unreleasedBytes());
        this.intake = new Intake(loop, metadata, shards, budget, pacer, tuning);
        this.cache = new TailCache(tuning.cacheBytes());
        this.tails = new TailServer(loop, metadata, shards, cache);
        this.sightings = new TailProbe(loop, network, shards);
        this.witnesses = new WitnessRounds(loop, network, metadata, presence.name(), own);
        this.tables = new TableBudget(shards, tuning.tableBytes());
        this.takeovers = new Takeovers(
                loop,
                metadata,
                new ChainReader(backends),
                tuning.log(),
                steering,
                sightings,
                new WitnessPoll(loop, network, metadata),
                tables,
                order,
                new Events());
        this.beat = new Beat(loop);
        this.flush = new Trigger(loop, tuning.flushGap(), this::flush);
        Network served = NodeDetourServer.on(network, metadata);
        served.serveInParts(
                Append.class,
                (append, early) -> beat.count(
                        1 + append.entries().length / CALLER_BYTES, intake.append(aliases.screened(append), early)));
        new DetourServer(served, metadata, contacts, presence.name()).serve();
        aliases.serve(served);
        order.serve(served);
        served.serve(AskUnwritable.class, asked -> completedFuture(silentShards()));
        served.serve(Fetch.class, tails::fetch);
        served.serve(ConfirmTails.class, tails::confirm);
        served.serve(StoredTails.AskMark.class, asked -> completedFuture(tails.markOf(asked.shard())));
        served.serve(ClaimTails.class, asked -> completedFuture(tails.claim(asked)));
        served.serve(
                Routes.Lookup.class,
                lookup -> completedFuture(routes().at(metadata.knowsTime() ? metadata.nowMicros() : 0)));
        served.serve(
                Preflight.class,
                asked -> fallback.probe(asked.backend(), Duration.ofMillis(asked.limitMillis()))
                        .thenApply(took -> new Preflight.Passed(TimeUnit.MICROSECONDS.convert(took))));
        served.serve(
                DryAppend.class,
                asked -> fallback.probeDry(asked.backend(), Duration.ofMillis(asked.limitMillis()))
                        .thenApply(took -> new Preflight.Passed(0)));
        metadata.onChange(this::follow);
        loop.execute(this::follow);
        loop.every(TICK, this::tick);
    }

    private void follow() {
        ClusterState state = metadata.state();
        aliases.follow(state);
        boolean joined = hasJoined(state);
        List<OwnedShard> gained = new ArrayList<>();
        for (Shard shard : state.shards()) {
            OwnedShard owned = shards.get(shard.number());
            if (owned != null && owned.epoch != shard.chain().epoch()) {
                ShardLog log = owned.writableLog();
                if (log != null) {
                    sightings.gaveUp(owned.number, log.tail());
                }
                fallback.gaveUp(owned);
                shards.remove(owned);
                tables.release(owned);
                cache.forget(owned.number);
                owned.close();
                owned = null;
            }
            if (owned != null) {
                if (owned.order != shard.order()) {
                    owned.order = shard.order();
                    fallback.ordered(shard.desired());
                }
                owned.observe(state);
            } else if (joined && shard.owner().equals(presence.name())) {
                gained.add(gain(shard));
            }
        }
        fallback.noteOrders(state.plans());
        takeovers.begin(gained);
        steer.request();
        tails.mayHaveNews();
    }

    private OwnedShard gain(Shard shard) {
        OwnedShard owned = new OwnedShard(
                shard.number(), shard.chain().epoch(), meters.of(shard.target()), new StallTimer(loop), aliases);
        owned.order = shard.order();
        shards.add(owned);
        if (!metadata.state().layout().isEmpty()) {
            cache.follow(owned.number);
        }
        return owned;
    }

    /** Until then, the epochs under this node's name belong to an earlier run. */
    private boolean hasJoined(ClusterState state) {
        Member self = state.members().get(presence.name());
        return self != null && self.incarnation() == presence.incarnation();
    }

    /** Every client in trouble keeps asking for them. */
    @SuppressWarnings("ReferenceEquality") // Comparing two states would take longer than the routes.
    private Routes routes() {
        if (routed != metadata.state()) {
            routed = metadata.state();
            routes = routed.routes();
        }
        return routes;
    }

    private void flush() {
        if (staged.size() >= BUSY_SHARDS) {
            flush.restFor(tuning.flushGap().multipliedBy(BUSY_GAP_FACTOR));
        }
        staged.forEach(ShardLog::flush);
        staged.clear();
    }

    private void steer() {
        long sweptBytes = 0;
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            if (log != null) {
                if (sweptBytes < TableBudget.WORK_BYTES && log.tidy()) {
                    log.forgetNamed(producers::isDeleted);
                    sweptBytes += log.producerBytes();
                }
                shard.meter = meters.of(log.segment().backend());
            }
        }
        steering.steer(shards.all());
    }

    /** Counts its tables, its cache, the mappings and what is not durable yet. Those have limits of their own, so the gateway's requests give way. */
    public Writer countedIn(HeapPool pool) {
        inPool = pool.share(tuning.cacheBytes());
        return this;
    }

    /** Whether it had released a write by its last tick. Any thread may call. */
    public boolean hasBeenWrittenTo() {
        return written;
    }

    private void tick() {
        intake.expire();
        tables.recount(metadata.state());
        hints.compareServers();
        fallback.watch();
        meters.trySources();
        outages.watch();
        budget.watch();
        dates.check();
        order.watch();
        steer.request();
        List<OwnedShard> stuck = shards.all().stream()
                .filter(shard -> shard.writableLog() == null)
                .toList();
        Map<String, Long> figures = new TreeMap<>(meters.figures());
        String waitingFor = "";
        List<String> distrusted = List.of();
        if (!hasJoined(metadata.state())) {
            waitingFor = "the metadata store";
        } else if (!stuck.isEmpty()) {
            waitingFor = stuck.size() + " unwritable shards; " + causes(stuck);
        } else if (!witnesses.waitingFor().isEmpty()) {
            waitingFor = witnesses.waitingFor();
        } else if (!fallback.suspects().isEmpty()) {
            waitingFor = "backend " + String.join(" and ", fallback.suspects()) + " to answer for a while"
                    + (fallback.isAllowed() ? "; shards fall back meanwhile" : "; no other may be fallen back to");
            distrusted = List.copyOf(fallback.suspects());
        }
        figures.put("shards", (long) shards.all().size());
        figures.put("released_writes", releasedWrites);
        written = releasedWrites > 0;
        long unreleasedBytes = intake.heldBytes();
        // A failover can double the tables at once, and waits for no request.
        long tableBytes = Math.max(tables.usedBytes(), Math.min(2 * tables.usedBytes(), tuning.tableBytes()));
        long mappingBytes = HeapPlan.bytesOfMetadata(metadata.state().values().size());
        inPool.hold(tuning.cacheBytes() + tableBytes + mappingBytes + unreleasedBytes);
        figures.put("unreleased_bytes", unreleasedBytes);
        figures.put("overloaded_entries", intake.refusals());
        figures.put("idempotency_keys", intake.keys());
        figures.put("fallbacks", fallback.fallbacks());
        pacer.report(figures);
        intake.report(figures);
        witnesses.report(figures);
        List<Integer> silent = silentShards();
        List<String> problems = new ArrayList<>(tables.report(figures));
        if (!silent.isEmpty()) {
            problems.add("no backend confirms the writes of shards "
                    + ShardSet.format(silent.stream().sorted().toList()));
        }
        presence.report(new Condition(
                waitingFor,
                figures,
                problems,
                silent,
                List.of(),
                contacts.report(distrusted, fallback.cannotAppend())));
    }

    private List<Integer> silentShards() {
        return shards.all().stream()
                .filter(shard -> shard.progress.isStranded()
                        || shard.progress.unreleased().compareTo(loop.timings().unwritable()) >= 0)
                .map(shard -> shard.number)
                .toList();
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

    private final class Events implements LogOwner {
        @Override
        public void staged(ShardLog log) {
            if (staged.isEmpty()) {
                flush.requestAfter(beat.untilNext());
            }
            staged.add(log);
        }

        @Override
        public void needsWitness(ShardLog log, long position) {
            witnesses.add(log, position);
        }

        @Override
        public void released(ShardLog log, Batch batch) {
            releasedWrites += batch.block().span();
            cache.add(log.shard(), batch);
            hints.logged(log.shard(), batch.block().size());
            OwnedShard owned = shards.get(log.shard());
            if (owned != null) {
                owned.meter.logged(batch.block().span(), batch.block().size());
                LeadIn leadIn = owned.leadIn();
                if (leadIn != null) {
                    leadIn.copy(batch.block());
                }
            }
            tails.mayHaveNews();
        }

        @Override
        public void opened(ShardLog log) {
            // Not from inside the log, which is in the middle of a transition.
            loop.execute(() -> {
                OwnedShard owned = shards.get(log.shard());
                if (owned != null) {
                    owned.unparkAll();
                }
                tails.mayHaveNews();
            });
        }

        @Override
        public boolean mayRemember(Entry entry, boolean isProducerKnown) {
            return tables.admits(entry, isProducerKnown);
        }

        @Override
        public boolean mayCheckpoint(int bytes) {
            return tables.admitsCheckpoint(bytes);
        }

        @Override
        public boolean isRunning(Destination place) {
            return steering.isStillGood(place) && !contacts.misses(place);
        }

        @Override
        public long nowMicros() {
            return metadata.nowMicros();
        }

        @Override
        public long orderMicros(long atLeastMicros) {
            return metadata.orderMicros(atLeastMicros);
        }

        @Override
        public int rules() {
            return Release.rulesAt(format());
        }

        @Override
        public int format() {
            return metadata.state().format();
        }

        @Override
        public void needsAttention(ShardLog log) {
            linker.request();
            steer.request();
        }
    }
}
