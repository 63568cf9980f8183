package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.cluster.Voters;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.GrowingTimeout;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link Seating} that this member knows to be committed, from its disk, its log or another member. A member that is on no list
 * is a spare, and waits here for one.
 */
final class Seats {
    /** Both ends take the later seating of the two. */
    @WireName("metadata.compare-seating")
    record Compare(Address from, Known known) implements Request<Known> {}

    /**
     * @param timeline that of the member's state, since a recovery ends every seating. It is negative if that state is disputed
     * @param members those of the seating, or of the member's configuration
     */
    record Known(int timeline, Seating seating, List<Address> members) {
        boolean replaces(Known other) {
            return timeline >= 0
                    && seating.version() != other.seating.version()
                    && (timeline == other.timeline
                            ? seating.version() > other.seating.version()
                            : timeline > other.timeline);
        }
    }

    /** Asks for a committed state of the member's seating, as an image. */
    @WireName("metadata.fetch-base")
    record FetchBase() implements Request<Transfers.Piece> {}

    @WireName("metadata.ask-ticket")
    record AskTicket() implements Request<Ticket> {}

    /** Gets the ticket of a member that the caller does not reach. */
    @Since(Voters.LEVEL)
    @WireName("metadata.relay-ticket")
    record RelayTicket(Address from) implements Request<Ticket> {}

    /** @param member the address that it has on lists */
    record Ticket(Address member, long number) {}

    /** Beyond the elections that the old group may hold before it learns of its end, so that the newer of two disks has the higher term. */
    static final int TERM_MARGIN = 256;

    private final Loop loop;
    private final Network network;
    private final Address self;
    private final List<Address> configured;
    private final Release release;
    private final Consumer<Boolean> moved;
    private final GrowingTimeout fetchTimeout;
    private Known known;
    private Image.@Nullable Snapshot base;
    private long ticket;
    private boolean hasLoaded;
    private boolean fetching;
    private boolean isListedElsewhere;

    /**
     * @param storing makes a spare's ticket durable
     * @param moved runs after each change, with whether the seating has this run's ticket
     */
    Seats(
            Loop loop,
            Network network,
            Transfers transfers,
            Image.Seat configured,
            Release release,
            LongFunction<CompletableFuture<Done>> storing,
            Consumer<Boolean> moved) {
        this.loop = loop;
        this.network = network;
        this.self = configured.self();
        this.configured = configured.members();
        this.release = release;
        this.moved = moved;
        this.fetchTimeout = new GrowingTimeout(loop, loop.timings().dial(), Duration.ofMinutes(1));
        this.known = new Known(0, Seating.CONFIGURED, this.configured);
        network.serve(Compare.class, told -> {
            hear(told.from(), told.known());
            return completedFuture(known);
        });
        network.serve(FetchBase.class, asked -> {
            if (base == null) {
                throw Failure.retryable(self + " has no seating");
            }
            return completedFuture(transfers.offer(ImagePieces.of(new Image(0, base, List.of()))));
        });
        network.serve(
                RelayTicket.class,
                asked -> network.call(
                        asked.from(), new AskTicket(), loop.timings().dial()));
        network.serve(AskTicket.class, asked -> {
            ticket = ticket == 0 ? loop.random().nextLong(1, Long.MAX_VALUE) : ticket;
            Ticket given = new Ticket(self, ticket);
            return (isSpare() ? storing.apply(ticket) : Done.now()).thenApply(stored -> given);
        });
    }

    List<Address> members() {
        return known.members();
    }

    Seating seating() {
        return known.seating();
    }

    Image.Seat seat() {
        return new Image.Seat(members(), self);
    }

    /** That of the seating, which tells its Raft group from the others. */
    long version() {
        return known.seating().version();
    }

    boolean isSpare() {
        return !members().contains(self);
    }

    /** What is wrong with being a spare, or nothing. */
    String complaint() {
        return isListedElsewhere ? "a list of members that names it, as the others' do" : "";
    }

    /** Whether an image is one of this seating's group. */
    boolean owns(Image image) {
        return Seating.versionIn(image.snapshot().ledger().state()) == version()
                && image.snapshot().term() >= known.seating().term();
    }

    /** What stands in for a stored image. One of an earlier group holds nothing that the base lacks. */
    Image startingFrom(Image stored) {
        if (owns(stored)) {
            return stored;
        }
        return base == null
                ? new Image(stored.term(), Image.EMPTY.snapshot(), List.of())
                : new Image(Math.max(stored.term(), base.term()), seat(), base, List.of());
    }

    /** Takes what the member's disk says, and the state after its last entry. Only its snapshot is known to be committed. */
    void load(Image stored, ClusterState latest) {
        Known onDisk = knownBy(stored.snapshot().ledger().state());
        boolean isDisputed = Eras.dispute(latest) != null;
        // What another member has said outweighs a disputed disk.
        if (onDisk.replaces(known) && !(isDisputed && hasLoaded)) {
            take(onDisk, stored.snapshot());
        }
        hasLoaded = true;
        if (owns(stored)) {
            int timeline = isDisputed ? -1 : TimelineJump.timelineOf(latest.version());
            known = new Known(timeline, known.seating(), known.members());
        }
    }

    /** The member has applied the command that names the next seating, which is its group's last. */
    void reach(ReplicatedState applied) {
        move(knownBy(applied.state()), new Image.Snapshot(0, 0, applied));
    }

    /** Finds out whether the members have changed. */
    void compareWith(Stream<Address> others) {
        others.filter(other -> !other.equals(self))
                .distinct()
                .forEach(other -> loop.when(
                        network.call(
                                other, new Compare(self, known), loop.timings().dial()),
                        theirs -> hear(other, theirs),
                        silence -> {}));
    }

    private void hear(Address from, Known theirs) {
        if (theirs.seating().version() == version()) {
            isListedElsewhere |= isSpare() && theirs.members().contains(self);
        } else if (theirs.replaces(known) && theirs.seating().version() == 0) {
            move(new Known(theirs.timeline(), Seating.CONFIGURED, configured), null);
        } else if (theirs.replaces(known) && !fetching) {
            fetching = true;
            Transfers.Source member = Transfers.Source.at(network, from, fetchTimeout);
            loop.when(
                    member.ask(new FetchBase())
                            .thenCompose(first -> ImagePieces.fetch(member, first, release))
                            .whenComplete((image, error) -> fetching = false),
                    image -> move(knownBy(image.snapshot().ledger().state()), image.snapshot()),
                    failure -> {});
        }
    }

    private void move(Known next, Image.@Nullable Snapshot snapshot) {
        if (next.replaces(known)) {
            List<Address> before = members();
            boolean hasTicket = next.seating().tickets().contains(ticket);
            take(next, snapshot);
            moved.accept(hasTicket);
            compareWith(Stream.concat(members().stream(), before.stream()));
        }
    }

    /** A snapshot that the old group made gets the place that every member gives it: the new group's first. */
    private void take(Known next, Image.@Nullable Snapshot snapshot) {
        int first = next.seating().term();
        known = next;
        base = snapshot == null || next.seating().version() == 0
                ? null
                : snapshot.term() < first ? new Image.Snapshot(1, first, snapshot.ledger()) : snapshot;
        ticket = 0;
        isListedElsewhere = false;
    }

    private Known knownBy(ClusterState committed) {
        Seating seating = Seating.of(committed);
        return new Known(
                TimelineJump.timelineOf(committed.version()),
                seating,
                seating.version() == 0 ? configured : seating.members());
    }
}
