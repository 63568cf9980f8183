package dev.shardlog.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.feed.Transfers;
import dev.shardlog.cluster.feed.Transfers.Piece;
import dev.shardlog.metadata.PeerMessage.NotAppended;
import dev.shardlog.metadata.PeerMessage.OfferSnapshot;
import dev.shardlog.metadata.PeerMessage.Reply;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.GrowingTimeout;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries MicroRaft's messages. A reply goes back as the answer to its request, so a vote or an acknowledgement meant
 * for one run of a member can never reach the next.
 */
final class RaftTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(RaftTransport.class);

    @Compact
    @WireName("metadata.raft-call")
    record RaftCall(Address from, long run, long seating, Address to, PeerMessage message)
            implements Request<RaftAnswer> {}

    /** {@code flushNs} is how long the sender's disk usually takes. */
    @Compact
    record RaftAnswer(@Nullable PeerMessage reply, long flushNs) {}

    private final Loop loop;
    private final Network network;
    private final Runs runs;
    private final Address self;
    private final List<Address> members;
    private final long seating;
    private final RaftCodec codec;
    private final Transfers transfers;
    private final Successors successors;
    private final RoundTrips trips;
    private final Release release;
    private final GrowingTimeout pieceTimeout;
    private final Set<Address> receivingSnapshot = new HashSet<>();
    private final List<PeerMessage> replies = new ArrayList<>();
    private Consumer<RaftMessage> node = message -> {};
    private @Nullable RaftState state;
    private long quietUntilNs;
    private boolean fetchingSnapshot;

    RaftTransport(
            Loop loop,
            Network network,
            Runs runs,
            Seats seats,
            RaftCodec codec,
            Transfers transfers,
            Successors successors,
            RoundTrips trips,
            Release release) {
        this.trips = trips;
        this.successors = successors;
        this.transfers = transfers;
        this.release = release;
        this.pieceTimeout = new GrowingTimeout(loop, loop.timings().memberCall(), Duration.ofMinutes(1));
        this.members = seats.members();
        this.seating = seats.version();
        this.loop = loop;
        this.network = network;
        this.runs = runs;
        this.self = seats.seat().self();
        this.codec = codec;
        this.quietUntilNs = loop.nowNs();
    }

    /** Starts to take messages. The node must have handled each by the time it returns. */
    void deliverTo(Consumer<RaftMessage> started, RaftState itsState) {
        state = itsState;
        node = started;
        network.serve(RaftCall.class, call -> {
            requireAddressee(self, call.to());
            if (call.seating() != seating) {
                throw Failure.retryable("the members have changed");
            }
            // One that was taken off the list may still lead in its own eyes, and must get no help to commit.
            if (!members.contains(call.from())) {
                throw Failure.invalid(call.from() + " is not among the members " + members);
            }
            runs.require(call.from(), call.run());
            return call.message() instanceof OfferSnapshot offer && offer.first() != null
                    ? fetch(call.from(), offer.first()).thenApply(ledger -> deliver(call, ledger))
                    : completedFuture(deliver(call, null));
        });
    }

    /** Two addresses on the list may lead to one member, whose word must count once. */
    static void requireAddressee(Address self, Address wanted) {
        if (!wanted.equals(self)) {
            throw Failure.invalid("the member " + self + " answers there");
        }
    }

    /** Takes no more messages, and no answers to earlier ones. */
    void close() {
        node = message -> {};
    }

    private RaftAnswer deliver(RaftCall call, @Nullable ReplicatedState offered) {
        replies.clear();
        node.accept(codec.decode(call.from(), call.message(), offered));
        return new RaftAnswer(replies.isEmpty() ? null : replies.getFirst(), successors.usualFlushNs());
    }

    /** It may outlast its call. The library then answers the leader's next offer with the news that it has caught up. */
    private CompletableFuture<ReplicatedState> fetch(Address leader, Piece first) {
        if (fetchingSnapshot) {
            throw Failure.retryable(self + " is fetching a snapshot already");
        }
        fetchingSnapshot = true;
        return ImagePieces.fetch(Transfers.Source.at(network, leader, pieceTimeout), first, release)
                .whenComplete((image, error) -> fetchingSnapshot = false)
                .thenApply(image -> image.snapshot().ledger());
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (message instanceof InstallSnapshotRequest offer && !offer.isSenderLeader()) {
            return; // A deposed leader's snapshot would be acknowledged to its successor, which did not ask.
        }
        Address to = (Address) target.getId();
        // The library resends long before a large state has arrived.
        if (message instanceof InstallSnapshotRequest offer
                && offer.getSnapshotChunk() != null
                && receivingSnapshot.contains(to)) {
            return;
        }
        try {
            PeerMessage encoded = RaftCodec.encode(
                    message, snapshot -> transfers.offer(ImagePieces.of(new Image(0, snapshot, List.of()))));
            // The library lets a member stand for election just after it has voted, and depose its own candidate.
            if (encoded instanceof PeerMessage.Vote vote && vote.granted()) {
                quietUntilNs = loop.nowNs() + loop.timings().candidacy().toNanos() + 2 * trips.excessNs();
            }
            if (encoded instanceof NotAppended refusal) {
                replies.add(Backtracking.explain(requireNonNull(state), refusal));
            } else if (encoded instanceof Reply) {
                replies.add(encoded);
            } else if (!(encoded instanceof PeerMessage.AskPreVote) || loop.nowNs() - quietUntilNs >= 0) {
                call(to, encoded);
            }
        } catch (Failure busy) {
            LOG.debug("No snapshot is offered to {} for now", to, busy);
        } catch (RuntimeException | Error fatal) {
            loop.fail(fatal); // The library would log it and go on.
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    private void call(Address to, PeerMessage message) {
        boolean bulky = message instanceof OfferSnapshot offer && offer.first() != null;
        long askedNs = loop.awakeNs();
        if (bulky) {
            receivingSnapshot.add(to);
        }
        loop.when(
                network.call(
                                to,
                                new RaftCall(self, runs.own(), seating, to, message),
                                loop.timings().memberCall())
                        .whenComplete((answer, error) -> {
                            if (bulky) {
                                // A follower that refuses is still busy with an earlier offer, and each one holds a
                                // transfer.
                                loop.schedule(
                                        error == null ? Duration.ZERO : Duration.ofSeconds(1),
                                        () -> receivingSnapshot.remove(to));
                            }
                        }),
                answer -> {
                    if (!bulky) {
                        trips.answered(to, askedNs);
                    }
                    if (answer.reply() instanceof PeerMessage.Appended) {
                        successors.answered(to, answer.flushNs());
                    }
                    PeerMessage reply = answer.reply() instanceof NotAppended refusal && state != null
                            ? Backtracking.skip(state, to, refusal)
                            : answer.reply();
                    if (reply != null) {
                        node.accept(codec.decode(to, reply, null));
                    }
                },
                lost -> {});
    }
}
