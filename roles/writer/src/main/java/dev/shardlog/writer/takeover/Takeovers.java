package dev.shardlog.writer.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.IdleTimes;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.AcceptedLosses;
import dev.shardlog.cluster.backends.Shortfall;
import dev.shardlog.cluster.status.Losses;
import dev.shardlog.log.Chain;
import dev.shardlog.log.ChainReader;
import dev.shardlog.log.Destination;
import dev.shardlog.log.EpochStart;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Inheritance;
import dev.shardlog.log.LogOwner;
import dev.shardlog.log.LogTuning;
import dev.shardlog.log.RebuildScope;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.log.Takeover;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.writer.cuts.SegmentPolicy;
import dev.shardlog.writer.intake.TableBudget;
import dev.shardlog.writer.shard.OwnedShard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes over each shard that the writer gains, again and again until it has a log or is given up. */
public final class Takeovers {
    private static final Logger LOG = LoggerFactory.getLogger(Takeovers.class);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private static final Duration ATTEMPT_GAP = Duration.ofMillis(1);

    /** Between takeovers of a shard whose stored state is broken. */
    private static final Duration BROKEN_PAUSE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Metadata metadata;
    private final ChainReader chains;
    private final LogTuning tuning;
    private final SegmentPolicy policy;
    private final TailProbe sightings;
    private final WitnessPoll witnesses;
    private final BrokerTails brokerTails;
    private final TableBudget tables;
    private final OrderKeeper order;
    private final LogOwner events;
    private int pausing;

    public Takeovers(
            Loop loop,
            Metadata metadata,
            ChainReader chains,
            LogTuning tuning,
            SegmentPolicy policy,
            TailProbe sightings,
            WitnessPoll witnesses,
            TableBudget tables,
            OrderKeeper order,
            LogOwner events) {
        this.tables = tables;
        this.order = order;
        this.loop = loop;
        this.metadata = metadata;
        this.chains = chains;
        this.tuning = tuning;
        this.policy = policy;
        this.sightings = sightings;
        this.witnesses = witnesses;
        this.brokerTails = new BrokerTails(loop, metadata);
        this.events = events;
    }

    public void begin(List<OwnedShard> gained) {
        if (!gained.isEmpty()) {
            gained.forEach(owned -> owned.gainedNs = loop.nowNs());
            brokerTails.follow(gained);
            gained.forEach(this::takeOver);
            loop.schedule(loop.timings().slowSeal(), () -> announce(gained));
        }
    }

    /** What slows a seal may slow a commit too. With its segment announced, a takeover waits for both at once. */
    private void announce(List<OwnedShard> gained) {
        List<Segment> segments = new ArrayList<>();
        for (OwnedShard owned : gained) {
            Shard shard = metadata.state().shard(owned.number);
            if (owned.phase() == OwnedShard.Phase.SEALING
                    && shard.chain().unended().size() == 1) {
                policy.toAnnounce(shard).ifPresent(first -> {
                    owned.announcement = Segment.announcement(owned.number, owned.epoch, first);
                    segments.add(owned.announcement);
                });
            }
        }
        if (!segments.isEmpty()) {
            loop.detach(metadata.commit(new ChainCommand.Announce(segments), Loglet.SEAL_TIMEOUT));
        }
    }

    private void takeOver(OwnedShard owned) {
        if (owned.phase() == OwnedShard.Phase.CLOSED) {
            return;
        }
        if (!metadata.knowsTime() || !order.learn()) {
            awaitOrder(owned);
            return;
        }
        ClusterState state = metadata.state();
        Chain chain = state.shard(owned.number).chain();
        boolean wasInDoubt = Losses.isTailInDoubt(state, owned.number);
        if (whatMayBeMissing(state, owned.number).isPresent()) {
            witnesses.askAhead(owned.number);
        }
        loop.when(
                Done.now()
                        .thenCompose(begun -> {
                            Takeover takeover = prepare(owned, chain);
                            return chain.isRebuilding()
                                    ? witnesses
                                            .lastStart(owned.number)
                                            .thenCompose(start -> takeover.rebuild(scopeOf(state, owned.number, start)))
                                    : takeover.run(wasInDoubt && LogArchive.isKept(state) ? LogArchive.BACKEND : null);
                        })
                        .thenCompose(found -> chain.acceptsLoss()
                                ? completedFuture(found)
                                : askWitnesses(owned, found, wasInDoubt).thenApply(none -> found)),
                found -> resume(owned, found),
                failure -> tryAgain(owned, failure));
    }

    private void awaitOrder(OwnedShard owned) {
        owned.waitFor(order.awaited());
        Chain chain = metadata.state().shard(owned.number).chain();
        if (chain.isRebuilding() || !order.wantsSeal(owned.number, owned.epoch)) {
            loop.schedule(PAUSE, () -> takeOver(owned));
            return;
        }
        // Only a whole takeover finds every segment that the last owner may write to.
        loop.when(
                Done.now().thenCompose(begun -> prepare(owned, chain).run()),
                found -> {
                    tables.release(owned);
                    order.noteSeal(owned.number, owned.epoch);
                    takeOver(owned);
                },
                failure -> tryAgain(owned, failure));
    }

    private Takeover prepare(OwnedShard owned, Chain chain) {
        claim(owned, owned.wantedBytes);
        return new Takeover(loop, chain, chains, tuning, events, bytes -> claim(owned, bytes));
    }

    private void tryAgain(OwnedShard owned, Failure failure) {
        LOG.debug("shard {} waits: {}", owned.number, failure.getMessage());
        tables.release(owned);
        owned.waitFor(failure.getMessage());
        recordShortfall(owned, failure);
        pausing++;
        loop.schedule(failure.kind() == Failure.Kind.INTERNAL ? BROKEN_PAUSE : pause(owned), () -> {
            pausing--;
            takeOver(owned);
        });
    }

    private void recordShortfall(OwnedShard owned, Failure failure) {
        if (failure.label().equals(Loglet.SHORTFALL) && owned.phase() != OwnedShard.Phase.CLOSED) {
            new Shortfall(owned.epoch, failure.getMessage())
                    .record(metadata.state(), owned.number)
                    .ifPresent(command -> loop.detach(metadata.commit(command)));
        }
    }

    /** Any object-log service finds what another has stored, but each broker has to be asked, also one whose join the metadata lacks. */
    private static RebuildScope scopeOf(ClusterState state, int shard, EpochStart witnessed) {
        List<String> unheard = state.settings().expected(Role.BROKER).stream()
                .filter(name -> !state.members().containsKey(name))
                .toList();
        if (!unheard.isEmpty()) {
            throw Failure.retryable(String.join(", ", unheard) + " to join and say what they hold, or to be removed");
        }
        return new RebuildScope(
                shard,
                List.copyOf(state.backends().keySet()),
                place -> state.backends().containsKey(place.backend())
                        && (state.backend(place.backend()).servedBy() != Role.BROKER
                                || place.placement().holders().stream()
                                        .allMatch(holder -> state.members().containsKey(holder.name()))),
                Duration.ofMillis(state.settings().retentionMillis()),
                SnapshotPointers.leastPositionOf(state, shard),
                state.consumed(shard),
                witnessed,
                AcceptedLosses.allowHolesIn(state, shard));
    }

    /** Many shards that have been stuck for long share a rate of attempts. */
    private Duration pause(OwnedShard owned) {
        long pauseNs = Math.min((loop.nowNs() - owned.gainedNs) / 4, pausing * ATTEMPT_GAP.toNanos());
        return Duration.ofNanos(Math.clamp(pauseNs, PAUSE.toNanos(), BROKEN_PAUSE.toNanos()));
    }

    private CompletableFuture<Done> askWitnesses(OwnedShard owned, Inheritance found, boolean wasInDoubt) {
        ClusterState state = metadata.state();
        long end = found.end();
        if (!wasInDoubt && Losses.isTailInDoubt(state, owned.number)) {
            throw Failure.retryable("another look at its end, since two of its brokers have just been declared lost");
        }
        if (wasInDoubt) {
            // Every witness of a later write may be gone too.
            found.skip(Gap.AFTER_LOST_BROKERS);
            return sightings.requireNoneFrom(end, owned, state);
        }
        int shard = owned.number;
        Optional<String> missing = whatMayBeMissing(state, shard);
        CompletableFuture<Done> heard = witnesses.hear(shard, missing.isPresent());
        return missing.map(what -> sightings.requireNoneBeyondStored(end, shard, state, what))
                .orElseGet(Done::now)
                .thenCompose(none -> brokerTails.requireNoneFrom(end, shard, state))
                .thenCompose(none -> heard)
                .thenApply(done -> {
                    witnesses.requireNoneFrom(end, shard, state, missing.orElse(BrokerTails.MISSING));
                    return done;
                });
    }

    /** Empty if the end was told by the very servers that confirmed the last writes, as far as the state shows. */
    private static Optional<String> whatMayBeMissing(ClusterState state, int shard) {
        if (state.shard(shard).chain().isRebuilding()) {
            return Optional.of("the rest of its log, or for 'recover --accept-loss'");
        }
        if (TailProbe.isTailFromBucket(state, shard)) {
            return Optional.of("an object that its bucket lacks");
        }
        return TailProbe.isTailFromDisks(state, shard) ? Optional.of(BrokerTails.MISSING) : Optional.empty();
    }

    private void claim(OwnedShard owned, long bytes) {
        if (owned.phase() == OwnedShard.Phase.CLOSED) {
            throw Failure.retryable("the shard has been given up");
        }
        tables.claim(owned, bytes);
    }

    private void resume(OwnedShard owned, Inheritance found) {
        if (owned.phase() == OwnedShard.Phase.CLOSED) {
            return;
        }
        Shard shard = metadata.state().shard(owned.number);
        Segment announcement = owned.announcement;
        Optional<Destination> first = Optional.ofNullable(announcement)
                .map(Destination::of)
                .filter(policy::isStillGood)
                .or(() -> policy.destination(shard));
        if (first.isEmpty()) {
            if (shard.chain().open() != null) {
                owned.findNoHome(found.end());
            }
            owned.waitFor("enough servers of backend '" + shard.target() + "'");
            loop.schedule(PAUSE, () -> resume(owned, found));
            return;
        }
        if (!policy.pacer().hasRoomOn(first.get().backend())) {
            owned.waitFor("backend '" + first.get().backend() + "' to take other shards' checkpoints");
            loop.schedule(PAUSE, () -> resume(owned, found));
            return;
        }
        IdleTimes.of(metadata.state(), owned.number).ifPresent(found::credit);
        found.endNamedProducersIfLost(metadata.state().version());
        ShardLog log =
                new ShardLog(loop, chains, tuning, events, owned.number, owned.epoch, found, first.get(), announcement);
        policy.pacer().count(log);
        owned.start(log);
        owned.observe(metadata.state());
    }
}
