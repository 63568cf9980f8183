package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.Testimony;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.metadata.Witnesses.Need;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.GrowingTimeout;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a starting member out of Raft until it holds all that its earlier runs can have promised, since its disk may be
 * old or empty and it cannot tell. There are two ways through.
 *
 * <ol>
 *   <li><b>From a leader</b>, which commits a barrier and then hands over its image. This member acknowledges nothing,
 *       so a majority of the others was still in the leader's term after this run began. No later leader exists, and a
 *       candidate that an earlier run voted for lacks the barrier and cannot win. The leader's log holds all that it
 *       remembers this member acknowledging.
 *   <li><b>From everyone.</b> Whatever an earlier run acknowledged or voted for, some other member sent it, and that
 *       member's answer shows a log and a term at least as high. This member takes the best log and the highest term.
 * </ol>
 *
 * Either way it has no vote left in the term that it takes. An answer stays good for the whole run, because all that
 * matters is that it was given after the run began.
 *
 * <p>All this holds within one {@link Seats seating}. A configured list changes only here, the second way, and only if most of the stored list has come along. Those
 * that were left out are then too few to elect a leader of their own.
 *
 * <p>The second way needs a sound copy of every command among the answers, although any one disk may be bad. A lone member has no
 * such margin, nor has a list that leaves too many out. They ask many {@link Witnesses} whether anything is missing. The others
 * wait for one, and a moment for all that run, in case two disks are old: a store is of no use before some node runs.
 */
final class Gate {
    private static final Logger LOG = LoggerFactory.getLogger(Gate.class);
    private static final Duration ROUND = Duration.ofMillis(100);
    private static final Duration LONGEST_HANDOVER = Duration.ofMinutes(1);
    private static final Duration QUIET_FOR = Duration.ofSeconds(10);

    /** Asks a member, gated or running, how far it has come. {@code version} is that on the caller's disk. */
    @WireName("metadata.survey-member")
    record SurveyMember(Address from, long run, Address to, long seating, List<Address> members, long version)
            implements Request<Standing> {}

    /** Asks a member for its image; with {@code barrier}, only as a leader that has just committed one. */
    @WireName("metadata.hand-over")
    record HandOver(boolean barrier) implements Request<Piece> {}

    /**
     * How far a member has come.
     *
     * @param run see {@link Runs}
     * @param forgetful whether it knows that it lacks something: its disk is empty or damaged
     * @param had where the log of a damaged disk ended, if that is known
     * @param atWork whether it has seen the store make a change since its own gate
     * @param expected how many members its state expects, which stands in for a seat that it has not stored yet
     * @param dispute what has proved its disk old. Such a disk counts as empty, since its terms may outrank the right ones
     */
    record Standing(
            long run,
            int term,
            Image.Tip tip,
            boolean forgetful,
            Image.@Nullable Tip had,
            boolean leads,
            boolean atWork,
            Image.@Nullable Seat seat,
            int expected,
            @Nullable Testimony dispute) {}

    private final Loop loop;
    private final Network network;
    private final Runs runs;
    private final Address self;
    private final List<Address> members;
    private final Seats seats;
    private final Release release;
    private final Image stored;
    private final ClusterState storedState;
    private final Map<Address, Standing> standings = new HashMap<>();
    private final Map<Address, String> objections = new HashMap<>();
    private final Set<Address> asked = new HashSet<>();
    private final Set<Address> lost = new HashSet<>();
    private final CompletableFuture<Image> passed = new CompletableFuture<>();
    private final GrowingTimeout handOverTimeout;
    private final long openedNs;

    private final Witnesses witnesses = new Witnesses();
    /** The stored image, or a better one that has been copied without a barrier. */
    private Image held;

    private ClusterState heldState;

    private Address source;
    private boolean copying;
    private boolean barrierFailed;

    /** @param isNewcomer whether the disk has its {@link TicketFiles ticket} for this seating, so that it lacks nothing by being empty */
    Gate(
            Loop loop,
            Network network,
            Runs runs,
            Seats seats,
            StoreFormat.Contents disk,
            ClusterState storedState,
            boolean isNewcomer,
            Release release) {
        this.release = release;
        this.runs = runs;

        this.loop = loop;
        this.network = network;
        this.seats = seats;
        this.self = seats.seat().self();
        this.members = seats.members();
        this.handOverTimeout = new GrowingTimeout(loop, loop.timings().dial(), LONGEST_HANDOVER);
        this.openedNs = loop.awakeNs();
        this.source = self;
        this.storedState = storedState;
        Testimony dispute = Eras.dispute(storedState);
        this.stored =
                dispute != null && seats.owns(disk.image()) ? disk.image().emptied() : seats.startingFrom(disk.image());
        boolean forgetful = disk.damaged()
                || dispute != null
                || (disk.image().tip().index() == 0 && !isNewcomer)
                || stored.tip().index() == 0;
        this.held = stored;
        this.heldState = stored.equals(disk.image()) ? storedState : stored.latest();
        StoreFormat.Mark whole = disk.whole();
        note(
                self,
                new Standing(
                        runs.own(),
                        Math.max(stored.term(), whole == null ? 0 : whole.term()),
                        stored.tip(),
                        forgetful,
                        whole == null || dispute != null ? null : whole.tip(),
                        false,
                        false,
                        stored.seat(),
                        storedState.settings().expected(Role.METADATA).size(),
                        dispute));
        loop.execute(this::survey);
        loop.schedule(QUIET_FOR, () -> {
            if (!passed.isDone()) {
                LOG.warn("The metadata member {} waits for {}", self, waitingFor());
            }
        });
    }

    /** The image to store and to start from. */
    CompletableFuture<Image> passed() {
        return passed;
    }

    /** The members have changed, so it never passes. */
    void close() {
        passed.completeExceptionally(Failure.retryable("the members have changed"));
    }

    /** The members for which only a disk vouches, this one among them. */
    Set<Address> restarted() {
        boolean isLed = answered().map(this::standingOf).anyMatch(standing -> standing.leads() && standing.atWork());
        // Without a leader, a member that is silent has been declared lost, and what it had is gone too.
        return members.stream()
                .filter(member ->
                        standings.containsKey(member) ? !standingOf(member).atWork() : !isLed)
                .collect(Collectors.toSet());
    }

    Image stored() {
        return stored;
    }

    /** The state after all that the disk holds, committed or not. */
    ClusterState storedState() {
        return storedState;
    }

    Standing standing() {
        return requireNonNull(standings.get(self));
    }

    /** Whether a member is on this list, or on one that a member has stored. */
    boolean knows(Address member) {
        return members.contains(member)
                || answered()
                        .map(other -> standingOf(other).seat())
                        .anyMatch(seat -> seat != null && seat.members().contains(member));
    }

    void hear(Testimony testimony) {
        witnesses.hear(testimony, obstacle() == null);
    }

    /** Passes with a new cluster's log, which the others then copy, unless anyone has told of an earlier one. */
    void create(Image created) {
        for (Address member : members) {
            Standing standing = standings.get(member);
            if (standing == null) {
                throw Failure.retryable(self + " has no answer from " + member + objections.getOrDefault(member, ""));
            }
            if (standing.term() > 0 || passed.isDone()) {
                throw Failure.conflict("the cluster exists already");
            }
        }
        if (witnesses.told().stream().anyMatch(seen -> seen.version() > 0)) {
            throw Failure.conflict("the cluster has existed before, as some of its nodes remember");
        }
        pass(created);
    }

    void declareLost(Address member) {
        if (lost.add(member)) {
            LOG.warn("The metadata member {} goes on without what {} held, as an operator ordered", self, member);
        }
    }

    /** Returns whether it now goes on without that node's word. */
    boolean declareLost(String node) {
        return need() != Need.ANY_NODE && witnesses.declareLost(node, heldState);
    }

    String waitingFor() {
        String obstacle = obstacle();
        if (obstacle == null && isBest(held)) {
            obstacle = doubt();
        }
        return obstacle != null ? obstacle : "a copy of the log from " + source;
    }

    private void survey() {
        if (passed.isDone()) {
            return;
        }
        for (Address member : members) {
            if (!member.equals(self) && asked.add(member)) {
                loop.when(
                        network.call(
                                member,
                                new SurveyMember(
                                        self, runs.own(), member, seats.version(), members, storedState.version()),
                                loop.timings().dial()),
                        standing -> {
                            asked.remove(member);
                            note(member, standing);
                            runs.met(member, standing.run());
                            if (!standing.forgetful()) {
                                lost.remove(member); // It has come back, perhaps with the last copy of a command.
                            }
                            tryToPass();
                        },
                        failure -> {
                            asked.remove(member);
                            objections.put(member, failure.isTransient() ? "" : " (" + failure.getMessage() + ")");
                        });
            }
        }
        tryToPass();
        loop.schedule(ROUND, this::survey);
    }

    private void note(Address member, Standing standing) {
        standings.put(member, standing);
        if (standing.dispute() != null) {
            witnesses.hear(standing.dispute(), false);
        }
    }

    private void tryToPass() {
        if (passed.isDone() || copying) {
            return;
        }
        Optional<Address> leader = answered()
                .filter(member -> standingOf(member).leads())
                .max(Comparator.comparingInt(member -> standingOf(member).term()));
        boolean allAnswered = obstacle() == null;
        if (leader.isPresent() && !(allAnswered && barrierFailed)) {
            copy(leader.get(), true);
        } else if (allAnswered && isBest(held)) {
            passUnlessDoubted();
        } else if (allAnswered) {
            copy(
                    answered()
                            .filter(member -> !lost.contains(member))
                            .max(Comparator.comparing(
                                    member -> standingOf(member).tip()))
                            .orElseThrow(),
                    false);
        }
    }

    private void copy(Address from, boolean barrier) {
        source = from;
        copying = true;
        List<Seen> told = witnesses.told();
        Transfers.Source member = Transfers.Source.at(network, from, handOverTimeout);
        loop.when(
                member.ask(new HandOver(barrier)).thenCompose(first -> ImagePieces.fetch(member, first, release)),
                image -> {
                    copying = false;
                    if (!seats.owns(image)) {
                        return;
                    }
                    if (barrier) {
                        // Otherwise that leader is of an old history, and stops when it hears the same nodes.
                        ClusterState leaders = image.latest();
                        if (told.stream().allMatch(seen -> Eras.includes(leaders, seen))) {
                            pass(image);
                        }
                    } else if (obstacle() == null && isBest(image)) {
                        held = image;
                        heldState = image.latest();
                        passUnlessDoubted();
                    }
                },
                failure -> {
                    barrierFailed = barrier;
                    copying = false;
                });
    }

    private void passUnlessDoubted() {
        if (doubt() == null) {
            pass(held);
        } else {
            barrierFailed = false; // The nodes may be ahead only because a leader is at work after all.
        }
    }

    /** Why the best of the members' logs may not be the latest, or null. */
    private @Nullable String doubt() {
        String objection = witnesses.objection(heldState);
        if (objection != null) {
            return objection;
        }
        List<Address> leftOut = leftOutBeyondMargin();
        String missing = witnesses.missing(heldState, need());
        if (missing == null) {
            // Otherwise a node that is as old as the disks could outrun those that know better.
            return witnesses.haveAllSpoken(heldState)
                            || loop.hasBeenAwake(openedNs, loop.timings().dial())
                    ? null
                    : "the nodes that run to speak";
        }
        return missing + " to confirm that no later metadata has been seen"
                + (leftOut.isEmpty() ? "" : ", or an operator's word that a member of " + leftOut + " is lost");
    }

    private Need need() {
        return !leftOutBeyondMargin().isEmpty()
                ? Need.EVERY_RUNNING_NODE
                : members.size() == 1 ? Need.EVERY_NODE : Need.ANY_NODE;
    }

    /** The members of an earlier list that are not heard, if they and one bad disk could be all that hold a command. */
    private List<Address> leftOutBeyondMargin() {
        int ledHere = answered()
                .map(this::standingOf)
                .filter(standing -> standing.seat() != null && standing.seat().isAmong(members))
                .mapToInt(Standing::term)
                .max()
                .orElse(0);
        for (Standing standing : answered().map(this::standingOf).toList()) {
            Image.Seat before = standing.seat();
            // A later term shows that this list has had an election since, so that seat is only on an old disk.
            if (before != null && standing.term() >= ledHere) {
                Set<Address> taken = seatsTaken(before.members());
                List<Address> unheard = before.members().stream()
                        .filter(member -> !taken.contains(member) && !lost.contains(member))
                        .toList();
                if (!unheard.isEmpty() && unheard.size() >= before.members().size() / 2) {
                    return unheard;
                }
            }
        }
        return List.of();
    }

    private void pass(Image image) {
        passed.complete(image.takenBy(new Image.Seat(members, self), highestTerm()));
    }

    /** Why the answers so far are not enough to pass without a leader, or null if they are. */
    private @Nullable String obstacle() {
        List<Address> counted =
                members.stream().filter(member -> !lost.contains(member)).toList();
        List<String> silent = counted.stream()
                .filter(member -> !standings.containsKey(member))
                .map(member -> member + objections.getOrDefault(member, ""))
                .toList();
        if (!silent.isEmpty()) {
            return "an answer from " + String.join(" and ", silent) + ", or an operator's word that it is lost";
        }
        Image.Tip best = counted.stream()
                .map(member -> standingOf(member).tip())
                .reduce(stored.tip(), BinaryOperator.maxBy(Comparator.naturalOrder()));
        List<Address> forgetful = counted.stream()
                .filter(member -> {
                    Standing standing = standingOf(member);
                    return standing.forgetful()
                            && (standing.had() == null || standing.had().compareTo(best) > 0);
                })
                .toList();
        if (stored.tip().index() == 0
                && counted.stream().allMatch(member -> standingOf(member).tip().index() == 0)) {
            Testimony dispute = standing().dispute();
            return dispute == null
                    ? "a member that holds the cluster: every disk is empty or unreadable"
                    : Witnesses.newerDisk(dispute);
        }
        // In term 1 no leader has been elected, so there is nothing to forget: it is a new cluster.
        if (forgetful.size() > members.size() / 2 && (highestTerm() > 1 || counted.equals(forgetful))) {
            return "the disks of " + forgetful + ", which are empty or damaged and may have held the only copies of"
                    + " some commands, or an operator's word that one is lost";
        }
        return rivalry(answered()
                .map(this::standingOf)
                .filter(standing -> standing.tip().equals(best))
                .toList());
    }

    /** Why the members that wrote the best log could still elect a leader beside those on this list, or null. */
    private @Nullable String rivalry(List<Standing> best) {
        String obstacle = null;
        for (Standing standing : best) {
            Image.Seat before = standing.seat();
            if (before == null) {
                obstacle = seats.version() != 0 || members.size() > standing.expected() / 2
                        ? obstacle
                        : "a list of members that names most of the cluster's " + standing.expected();
            } else if (before.isAmong(members)) {
                return null;
            } else if (seatsTaken(before.members()).size() <= before.members().size() / 2) {
                obstacle = "a list of members that keeps most of " + before.members();
            }
        }
        return obstacle == null ? null : obstacle + "; its own is " + members;
    }

    /** Which of an earlier list now run with this one, at the same address or with the same disk. */
    private Set<Address> seatsTaken(List<Address> earlier) {
        return answered()
                .map(member -> {
                    Image.Seat seat = standingOf(member).seat();
                    return seat != null && seat.isAmong(earlier) ? seat.self() : member;
                })
                .filter(earlier::contains)
                .collect(Collectors.toSet());
    }

    private boolean isBest(Image image) {
        return answered()
                .filter(member -> member.equals(self) || !lost.contains(member))
                .allMatch(member -> standingOf(member).tip().compareTo(image.tip()) <= 0);
    }

    private int highestTerm() {
        return answered().mapToInt(member -> standingOf(member).term()).max().orElseThrow();
    }

    private Stream<Address> answered() {
        return members.stream().filter(standings::containsKey);
    }

    private Standing standingOf(Address member) {
        return requireNonNull(standings.get(member));
    }
}
