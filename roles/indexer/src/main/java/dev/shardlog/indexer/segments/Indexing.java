package dev.shardlog.indexer.segments;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.indexer.segments.Peers.Peer;
import dev.shardlog.indexer.segments.SegmentMessages.Fitness;
import dev.shardlog.indexer.segments.SegmentMessages.Status;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides where one copy's segments come from.
 *
 * <pre>
 * alone      it has not caught up yet, or has skipped writes, so a leader's segments do not fit it. It inverts and merges for itself
 * leading    no copy that it trusts is fitter, or as fit and of a better rank. It inverts and merges, and offers the results
 * following  it takes the leader's segments, and inverts only the text that is late
 * </pre>
 *
 * A leader whose own text is late calls itself slow for a while, so the next copy takes over, and it follows that one. When all are
 * slow the machines are short of time, and more inverting would make that worse: the first leads, and the others are patient.
 * But a follower that only waits for such a leader's segments may be sound, so now and then it tries to <em>relieve</em> the leader.
 */
public final class Indexing {
    private static final Duration TICK = Duration.ofMillis(50);
    private static final Duration FIRST_REST = Duration.ofSeconds(4);
    private static final Duration LONGEST_REST = Duration.ofSeconds(64);

    /** Text that waits this long takes a copy out of searches. A paced flood keeps it below. */
    private static final Duration RELIEVES_AT = Duration.ofSeconds(3);

    /** A paced flood keeps a copy a few seconds behind, which is still far newer than a snapshot. */
    private static final Duration LENDS_WITHIN = Duration.ofSeconds(10);

    /** Time to work off the last leader's backlog, and to measure the lag anew. */
    private static final Duration RELIEF = Duration.ofSeconds(5);

    private static final Duration AFTER_VAIN_RELIEF = Duration.ofSeconds(15);

    /** A new leader's merges grow from this. The last one may be back in seconds, and may have the same large merge under way. */
    private static final long FIRST_MERGE_BYTES = 4 << 20;

    private static final int MOST_PARKED = 256;

    /** A store holds two buffers of pending text. A follower needs room for all of its leader's, beside what it has read ahead. */
    private static final double LEADERS_BUFFERS = 1.5;

    /** A follower inverts its oldest pending documents this often, since a few notes differ from its leader's and so are in no segment of it. */
    private static final Duration TIDY_PERIOD = Duration.ofSeconds(30);

    private record Parked(SegmentMessages.Watch watch, CompletableFuture<Status> answer, Loop.Timer timer) {}

    private final SegmentExchange node;
    private final Loop loop;
    private final LocalCopy copy;
    private final int partition;
    private final Duration period;
    private final PendingAge pending;
    private final LeaderProgress progress;
    private final Offers offers;
    private final PeerCheckpoints loans;
    private final Peers peers;
    private final SegmentIntake intake;
    private final List<Parked> parked = new ArrayList<>();
    private final long[] demanded;
    private @Nullable Peer leader;
    private long chosenAwakeNs;
    private Fitness fitness = Fitness.COLD;
    private Duration rest = Duration.ZERO;
    private long slowNs;

    /** When its last relief began, unless it has since been fit in its own right. */
    private OptionalLong reliefNs = OptionalLong.empty();

    private long version;
    private long roomyAwakeNs;
    private long builtAwakeNs;
    private boolean closed;

    /** @param period the least time between two rounds of inverting, unless a search waits */
    public Indexing(SegmentExchange node, LocalCopy copy, Duration period) {
        this.node = node;
        this.loop = node.loop;
        this.copy = copy;
        this.partition = copy.partition().id();
        this.period = period;
        this.pending = new PendingAge(loop);
        this.progress = new LeaderProgress(loop, copy.partition().shards().size());
        this.offers = new Offers(node, copy, () -> announce(false));
        this.loans = new PeerCheckpoints(node, copy);
        this.peers =
                new Peers(loop, node.network, node.name, partition, copy.store().lineage(), this::update);
        this.intake = new SegmentIntake(node, copy, peers, offers, this::update);
        this.demanded = new long[copy.partition().shards().size()];
        this.chosenAwakeNs = loop.awakeNs();
        this.roomyAwakeNs = chosenAwakeNs;
        this.builtAwakeNs = chosenAwakeNs;
        this.version = loop.random().nextLong(1, Long.MAX_VALUE / 2);
        offers.list();
        node.add(partition, this);
        loop.execute(this::tick);
    }

    /** Call when the copy's positions have moved. */
    public void update() {
        if (closed) {
            return;
        }
        Duration age = pending.of(copy.applied(), copy.searchable());
        judge(age);
        Peer chosen =
                copy.hasCaughtUp() && !copy.isCramped() && !copy.frontier().hasSkipped() ? peers.choose(fitness) : null;
        if (chosen != leader) {
            leader = chosen;
            chosenAwakeNs = loop.awakeNs();
            progress.startOver();
            node.counts.leaderChanges++;
            node.log.info(
                    "the segments of partition {} now come from {}",
                    partition,
                    chosen == null ? node.name : chosen.member.name());
            passOnDemand();
        }
        intake.follow(leader);
        if (!copy.isFull()) {
            roomyAwakeNs = loop.awakeNs();
        }
        copy.assign(leader == null ? leading() : following(leader, age));
    }

    private Duties leading() {
        boolean awaited = !Positions.reach(copy.frontier().searchable(), demanded)
                && Positions.reach(copy.frontier().applied(), demanded);
        long seconds = Math.min(3600, TimeUnit.NANOSECONDS.toSeconds(loop.awakeNs() - chosenAwakeNs));
        long mergeBytes = peers.isEmpty() ? Long.MAX_VALUE : (1 + seconds) * (1 + seconds) * FIRST_MERGE_BYTES;
        return new Duties(
                true, false, awaited, true, mergeBytes, peers.isEmpty() ? 2 : LEADERS_BUFFERS, copy.applied());
    }

    private Duties following(Peer followed, Duration age) {
        Status status = followed.status;
        Duration patience = period.plus(loop.timings().followerLate());
        if (status != null && (status.fitness() != Fitness.FIT || intake.isInstalling())) {
            patience = patience.plusMillis(status.pendingMillis()).multipliedBy(2);
        }
        // While the leader works, however late, inverting here would only take time from it.
        boolean overloaded = status != null
                && progress.isSteady(status.applied(), copy.applied())
                && (status.fitness() == Fitness.SLOW || status.fitness() == Fitness.RELIEVING)
                && !Positions.reach(status.applied(), copy.applied());
        // A fit leader's segments are too far ahead of it, and a wait for each buffer could keep it behind for good.
        boolean outrun = status != null && status.fitness() == Fitness.FIT && copy.isBehind() && copy.isFull();
        // The segments wait for the log, and the log for room that only a segment can make.
        boolean deadlocked = copy.isJammed() && intake.isAheadOfCopy();
        boolean late = !overloaded
                && (outrun
                        || deadlocked
                        || (age.compareTo(patience) > 0 && pending.hasStalled(patience))
                        || loop.hasBeenAwake(roomyAwakeNs, patience))
                && loop.hasBeenAwake(chosenAwakeNs, loop.timings().leaderLate());
        boolean tidies = loop.hasBeenAwake(Math.max(chosenAwakeNs, builtAwakeNs), TIDY_PERIOD);
        return new Duties(late, tidies, false, false, intake.mergeBytes(), 2 - LEADERS_BUFFERS, intake.reach());
    }

    /**
     * Installs a segment that this copy has built, and takes over the caller's reference.
     *
     * @param inverted whether it was made from text, and not from other segments
     */
    public CompletableFuture<Done> install(StoredSegment built, boolean inverted) {
        if (inverted) {
            builtAwakeNs = loop.awakeNs();
            node.counts.inverted += built.documents();
        } else {
            node.counts.merged += built.documents();
        }
        return offers.install(built, inverted && !peers.isEmpty());
    }

    /** A search waits for the writes below these positions. */
    public void hurry(long[] floors) {
        if (!Positions.reach(demanded, floors)) {
            for (int slot = 0; slot < demanded.length; slot++) {
                demanded[slot] = Math.max(demanded[slot], floors[slot]);
            }
            passOnDemand();
            update();
        }
    }

    public void close() {
        closed = true;
        node.remove(partition, this);
        peers.rank(List.of());
        intake.close();
        offers.close();
        loans.close();
        fitness = Fitness.COLD;
        announce(true);
    }

    boolean leads() {
        return leader == null && copy.hasCaughtUp();
    }

    CompletableFuture<Done> hurriedByPeer(long[] floors) {
        if (floors.length == demanded.length) {
            hurry(floors);
        }
        return Done.now();
    }

    CompletableFuture<SegmentMessages.Piece> read(SegmentMessages.Read read) {
        return loans.has(read.id()) ? loans.read(read) : offers.read(read);
    }

    CompletableFuture<SegmentMessages.Loan> lend(SegmentMessages.Borrow borrow) {
        if (!copy.hasCaughtUp() || (copy.isBehind() && !copy.isWithin(LENDS_WITHIN))) {
            throw Failure.retryable(node.name + " is behind the log");
        }
        return loans.lend(borrow);
    }

    CompletableFuture<Status> watch(SegmentMessages.Watch watch) {
        if (watch.seen() == 0 || (watch.offers() && watch.seen() != version) || parked.size() >= MOST_PARKED) {
            return completedFuture(status(watch));
        }
        CompletableFuture<Status> answer = new CompletableFuture<>();
        parked.removeIf(other -> other.answer().isDone());
        parked.add(new Parked(
                watch, answer, loop.schedule(loop.timings().leaderPoll(), () -> answer.complete(status(watch)))));
        return answer;
    }

    private Status status(SegmentMessages.Watch watch) {
        return new Status(
                version,
                fitness,
                copy.store().lineage(),
                pending.of(copy.applied(), copy.searchable()).toMillis(),
                copy.applied(),
                watch.offers() ? offers.all() : List.of());
    }

    private void announce(boolean toAll) {
        version++;
        for (Parked one : List.copyOf(parked)) {
            if (toAll || one.watch().offers()) {
                parked.remove(one);
                one.timer().cancel();
                one.answer().complete(status(one.watch()));
            }
        }
    }

    private void tick() {
        if (closed) {
            return;
        }
        peers.rank(node.copiesOf(partition));
        offers.expire();
        loans.expire();
        offers.list();
        update();
        loop.schedule(TICK, this::tick);
    }

    private void judge(Duration age) {
        Duration limit = period.plus(loop.timings().leaderLate());
        if (age.compareTo(RELIEVES_AT) > 0
                && isHeldBack()
                && (reliefNs.isEmpty() || loop.hasElapsed(reliefNs.getAsLong(), AFTER_VAIN_RELIEF))) {
            reliefNs = OptionalLong.of(loop.nowNs());
        }
        boolean relieves = reliefNs.isPresent() && !loop.hasElapsed(reliefNs.getAsLong(), RELIEF);
        boolean late = !relieves && leads() && age.compareTo(limit) > 0 && loop.hasBeenAwake(chosenAwakeNs, limit);
        if (late) {
            if (fitness == Fitness.FIT) {
                node.log.info(
                        "another copy should lead partition {}: text has waited {} ms", partition, age.toMillis());
                boolean relapse = !rest.isZero() && !loop.hasElapsed(slowNs, LONGEST_REST.multipliedBy(2));
                rest = !relapse ? FIRST_REST : rest.compareTo(LONGEST_REST) < 0 ? rest.multipliedBy(2) : rest;
            }
            slowNs = loop.nowNs();
        }
        Fitness now = !copy.hasCaughtUp() || !node.isWarm()
                ? Fitness.COLD
                : isResting()
                        ? Fitness.SLOW
                        : relieves ? Fitness.RELIEVING : copy.isBehind() ? Fitness.SLOW : Fitness.FIT;
        if (now == Fitness.FIT) {
            reliefNs = OptionalLong.empty();
        }
        if (now != fitness) {
            fitness = now;
            announce(true);
        }
    }

    private boolean isResting() {
        return !rest.isZero() && !loop.hasElapsed(slowNs, rest);
    }

    /** Whether it is behind for want of a slow leader's segments alone. In a flood its buffer is full. */
    private boolean isHeldBack() {
        Status status = leader == null ? null : leader.status;
        return status != null
                && status.fitness() == Fitness.SLOW
                && peers.isNextInRank()
                && copy.isBehind()
                && !copy.isFull()
                && !isResting()
                && Positions.reach(copy.applied(), status.applied());
    }

    private void passOnDemand() {
        if (leader != null && !Positions.reach(copy.searchable(), demanded)) {
            loop.detach(node.network.call(
                    leader.member.address(),
                    new SegmentMessages.Hurry(partition, demanded.clone()),
                    loop.timings().leaderSilence()));
        }
    }
}
