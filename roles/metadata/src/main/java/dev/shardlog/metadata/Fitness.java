package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.status.BucketTries;
import dev.shardlog.cluster.status.TakeoverOutlook;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's judgement of which running nodes can do their work. It commits what {@link Handover} decides, tells health what
 * is wrong, and marks the writers that the coordinator may give more shards. It stores nothing: a new leader finds it all out
 * again within a few knocks.
 */
final class Fitness {
    private static final Logger LOG = LoggerFactory.getLogger(Fitness.class);
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(3);
    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(24);

    private record Attempt(int epoch, long sinceNs) {}

    private final Loop loop;
    private final Timings timings;
    private final Duration tick;
    private final Consensus consensus;
    private final Feed feed;
    private final Heartbeats heartbeats;
    private final NodeProbes dials;
    private final BucketTries buckets;
    private final AppendTries appends;
    /** A writer that has had a fault gets shards again only after a probation, or they would bounce. */
    private final PeerHealth<String> health;

    private final SlowStart slowStart;
    private final Laggards laggards;

    /** The run of each writer that its standing is about. A restart is no relapse. */
    private final Map<String, Long> runs = new HashMap<>();

    /** By shard, the last takeover that was seen under way. */
    private final Map<Integer, Attempt> takeovers = new HashMap<>();

    /** When each writer was last seen to have been silent for as long as a cut link. */
    private final Map<String, Long> stalledNs = new HashMap<>();

    /** When each cold writer was last late with a heartbeat or an answer. */
    private final Map<String, Long> lapsedNs = new HashMap<>();

    /** While nearly all writers are cold, since when each has had shards that would otherwise leave it. */
    private final Map<String, Long> reprievedNs = new HashMap<>();

    private boolean moving;

    Fitness(Loop loop, Network network, Consensus consensus, Feed feed, Heartbeats heartbeats) {
        this.loop = loop;
        this.timings = loop.timings();
        this.tick = timings.knockGap().dividedBy(4);
        this.consensus = consensus;
        this.feed = feed;
        this.heartbeats = heartbeats;
        this.dials = new NodeProbes(loop, network);
        this.buckets = new BucketTries(loop, network);
        this.appends = new AppendTries(loop, network);
        this.health = new PeerHealth<>(
                loop,
                new PeerHealth.Policy(
                        timings.linkSilence(), 1, timings.knockGap(), FIRST_PROBATION, LONGEST_PROBATION));
        this.slowStart = new SlowStart(loop);
        this.laggards = new Laggards(loop);
        loop.everyExactly(tick, this::check);
    }

    /** Adds the leader's findings to what the nodes have said of themselves. */
    Map<String, Condition> annotate(Map<String, Condition> conditions) {
        Map<String, Condition> annotated = new TreeMap<>(conditions);
        for (Member node : feed.state().members().values()) {
            annotated.computeIfPresent(node.name(), (name, said) -> said.with(Map.of(), dialProblems(node)));
        }
        List<Handover.Writer> writers = writers();
        Handover handover = new Handover(outlook(), timings, writers, appends);
        for (Handover.Writer writer : writers) {
            List<String> missed = handover.missedBy(writer);
            boolean fit = writer.alert()
                    && !writer.undialable()
                    && !writer.secluded()
                    && writer.trusted()
                    && !isWarmingUp(writer, writers.size())
                    && !writer.condition().reach().cannotAppend()
                    && missed.isEmpty();
            List<String> problems = new ArrayList<>();
            missed.forEach(
                    backend -> problems.add("it does not reach backend '" + backend + "', which another writer does"));
            if (writer.secluded()) {
                problems.add("other writers cannot call it");
            }
            Map<String, Long> figures = new TreeMap<>(Map.of(Condition.FIT, fit ? 1L : 0L));
            if (fit && writer.isLimited()) {
                figures.put(Condition.MOST_SHARDS, (long) writer.mostShards());
            }
            if (heartbeats.isNewcomer(requireNonNull(feed.state().members().get(writer.name())))) {
                figures.put(Condition.NEWCOMER, 1L);
            }
            annotated.computeIfPresent(writer.name(), (name, said) -> said.with(figures, problems));
        }
        return annotated;
    }

    /** A cold writer that is late even with few shards would stall with more. One with more than its share may still give some up. */
    private boolean isWarmingUp(Handover.Writer writer, int among) {
        Long sinceNs = lapsedNs.get(writer.name());
        List<Shard> shards = feed.state().shards();
        return writer.cold()
                && sinceNs != null
                && !loop.hasBeenAwake(sinceNs, timings.patientSilence())
                && shards.stream()
                                .filter(shard -> shard.owner().equals(writer.name()))
                                .count()
                        <= Math.ceilDiv(shards.size(), among);
    }

    /**
     * Call just before a node is judged down. That verdict gives a writer's shards to those with the fewest, which would be
     * the ones that have just lost theirs. So better heirs are named first, and both commands commit together.
     */
    void bequeath(Member node) {
        if (node.role() == Role.WRITER) {
            // It may be up again before the next tick.
            noteDown(node);
            List<MemberCommand.Assign.Move> moves =
                    new Handover(outlook(), timings, writers(), appends).pastTheLimited(node.name());
            if (!moves.isEmpty()) {
                loop.detach(consensus.commit(new MemberCommand.Assign(moves), null));
            }
        }
    }

    private List<String> dialProblems(Member node) {
        return dialFailure(node)
                .map(why -> "the metadata leader cannot call it: " + why)
                .or(() -> dials.wasEverAnswered(node)
                        ? Optional.empty()
                        : Optional.of("it has not answered the metadata leader yet"))
                .stream()
                .toList();
    }

    /** Followers note who was down too, so that a probation outlasts an election. */
    private void check() {
        for (Member writer : feed.state().members(Role.WRITER)) {
            if (loop.hasBeenAwake(heartbeats.of(writer).heardNs(), timings.linkSilence())) {
                stalledNs.put(writer.name(), loop.awakeNs());
            }
            Long earlier = runs.put(writer.name(), writer.incarnation());
            if (earlier != null && earlier != writer.incarnation()) {
                health.forget(writer.name());
                slowStart.forget(writer.name());
                health.suspect(writer.name(), "it has restarted");
            } else if (!writer.up() && !feed.state().hasLeft(writer.name())) {
                noteDown(writer);
            } else if (!consensus.leads()) {
                health.answered(writer.name());
            }
            slowStart.watch(writer.name(), health.trusts(writer.name()));
        }
        if (consensus.leads()) {
            lead();
        } else {
            dials.clear();
            laggards.clear();
        }
    }

    private void noteDown(Member writer) {
        health.suspect(writer.name(), "it is down");
        slowStart.lostShards(writer.name());
    }

    private void lead() {
        for (Member node : feed.state().members().values()) {
            if (node.up()) {
                dials.watch(node, isBeating(node), tick);
            } else {
                dials.forget(node);
            }
        }
        List<Handover.Writer> writers = writers();
        Handover handover = new Handover(outlook(), timings, writers, appends);
        Map<String, Laggards.Relief> lagging =
                laggards.judge(writers, feed.state().backends().keySet(), dials::usualNs);
        writers.stream()
                .filter(writer -> writer.cold() && !writer.alert())
                .forEach(writer -> lapsedNs.put(writer.name(), loop.awakeNs()));
        List<MemberCommand.Assign.Move> urgent = withoutReprieved(handover.moves(this::isStuck));
        List<MemberCommand.Assign.Move> moves =
                urgent.isEmpty() && !moving ? handover.relief(lagging, laggards::isSlow) : urgent;
        Map<String, Long> losses = moves.stream()
                .collect(Collectors.groupingBy(
                        move -> feed.state().shard(move.shard()).owner(), TreeMap::new, Collectors.counting()));
        for (Handover.Writer writer : writers) {
            if (writer.undialable()
                    || losses.containsKey(writer.name())
                    || laggards.isStarved(writer.name())
                    || handover.missedBy(writer).stream().anyMatch(backend -> handover.isCutOff(writer, backend))) {
                health.suspect(writer.name(), "it cannot write");
            } else {
                health.answered(writer.name());
            }
        }
        losses.keySet().forEach(urgent.isEmpty() ? this::noteLagged : slowStart::lostShards);
        if (!moves.isEmpty() && !moving) {
            writers.stream()
                    .filter(writer ->
                            losses.containsKey(writer.name()) && !feed.state().isHandingOver(writer.name()))
                    .forEach(writer -> LOG.warn(
                            "{} shards leave {}: {}",
                            losses.get(writer.name()),
                            writer.name(),
                            urgent.isEmpty()
                                    ? "its writes wait far longer than the other writers'"
                                    : cause(writer, handover)));
            moving = true;
            loop.after(consensus.commit(new MemberCommand.Assign(moves), null), () -> moving = false);
        }
    }

    /** After a full stop every writer stalls now and then, and a shard that moves begins its takeover again on one as cold. */
    private List<MemberCommand.Assign.Move> withoutReprieved(List<MemberCommand.Assign.Move> moves) {
        if (moves.isEmpty() || !heartbeats.areNearlyAllWritersCold()) {
            reprievedNs.clear();
            return moves;
        }
        ClusterState state = feed.state();
        Set<String> owners = moves.stream()
                .map(move -> state.shard(move.shard()).owner())
                .filter(owner -> !state.isHandingOver(owner))
                .collect(Collectors.toSet());
        reprievedNs.keySet().retainAll(owners);
        owners.forEach(owner -> reprievedNs.putIfAbsent(owner, loop.awakeNs()));
        owners.removeIf(owner -> loop.hasBeenAwake(reprievedNs.getOrDefault(owner, 0L), timings.patientSilence()));
        return moves.stream()
                .filter(move -> !owners.contains(state.shard(move.shard()).owner()))
                .toList();
    }

    private void noteLagged(String writer) {
        laggards.relieved(writer);
        slowStart.lagged(writer);
    }

    private TakeoverOutlook outlook() {
        ClusterState state = feed.state();
        return new TakeoverOutlook(
                state,
                name -> {
                    Member node = state.members().get(name);
                    Condition said = node == null ? null : heartbeats.of(node).condition();
                    return said == null ? Condition.STARTING : said;
                },
                buckets::hasJustPassed);
    }

    private boolean isStuck(Shard shard) {
        if (shard.isOpen()) {
            return false;
        }
        Attempt seen = new Attempt(shard.chain().epoch(), loop.awakeNs());
        Attempt first = takeovers.merge(shard.number(), seen, (old, now) -> old.epoch() == now.epoch() ? old : now);
        return loop.hasBeenAwake(first.sinceNs(), timings.patientSilence());
    }

    private List<Handover.Writer> writers() {
        List<Handover.Writer> writers = new ArrayList<>();
        Set<String> secluded = secluded();
        Map<String, Integer> limits = slowStart.limits(
                feed.state().members(Role.WRITER).stream()
                        .filter(Member::up)
                        .map(Member::name)
                        .toList(),
                feed.state().shards().size());
        for (Member writer : feed.state().members(Role.WRITER)) {
            Condition said = heartbeats.of(writer).condition();
            if (writer.up() && said != null) {
                writers.add(new Handover.Writer(
                        writer.name(),
                        said,
                        dialFailure(writer).isPresent() || said.figures().containsKey(Condition.CERTIFICATE_ENDED),
                        secluded.contains(writer.name()),
                        isBeating(writer) && dials.answers(writer),
                        health.trusts(writer.name()),
                        heartbeats.isCold(writer),
                        limits.getOrDefault(writer.name(), Integer.MAX_VALUE)));
            }
        }
        return writers;
    }

    /**
     * The writers that clients do not reach, and that two other writers then missed too, or the only other. If that goes for all
     * of them, none is worse than another. A writer that misses servers as well has bad links itself, and is no witness.
     */
    private Set<String> secluded() {
        List<Member> up =
                feed.state().members(Role.WRITER).stream().filter(Member::up).toList();
        TakeoverOutlook outlook = outlook();
        Map<String, Long> misses = up.stream()
                .map(writer -> outlook.conditions().apply(writer.name()).reach().missed())
                .filter(missed -> missed.stream()
                        .map(feed.state().members()::get)
                        .allMatch(node -> node == null || node.role() == Role.WRITER))
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        Set<String> secluded = up.stream()
                .map(Member::name)
                .filter(name -> misses.getOrDefault(name, 0L) >= Math.min(2, up.size() - 1))
                .collect(Collectors.toSet());
        return secluded.size() == up.size()
                ? Set.of()
                : secluded.stream().filter(this::hasRunThroughout).collect(Collectors.toSet());
    }

    /** Others miss a writer that is paused or starved too, and that one is left to the {@link FailureDetector}. */
    private boolean hasRunThroughout(String writer) {
        Long sinceNs = stalledNs.get(writer);
        return sinceNs == null || loop.hasBeenAwake(sinceNs, timings.seclusion());
    }

    private Optional<String> dialFailure(Member node) {
        return dials.failure(node, !loop.hasBeenAwake(heartbeats.of(node).upSinceNs(), timings.settling()));
    }

    private static String cause(Handover.Writer writer, Handover handover) {
        List<String> missed = handover.missedBy(writer);
        if (writer.undialable() || writer.secluded()) {
            return "it cannot be called";
        }
        missed = missed.isEmpty() ? writer.condition().reach().missed() : missed;
        return missed.isEmpty() ? "its writes are not confirmed" : "it does not reach " + String.join(" or ", missed);
    }

    private boolean isBeating(Member node) {
        return !loop.hasBeenAwake(heartbeats.of(node).heardNs(), timings.overdueHeartbeat());
    }
}
