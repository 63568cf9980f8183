package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.metadata.PeerMessage.OfferSnapshot;
import dev.shardlog.metadata.PeerMessage.Reply;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries MicroRaft's messages. A reply goes back as the answer to its request, so a vote or an acknowledgement meant
 * for one run of a member can never reach the next.
 */
final class RaftTransport implements Transport {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration QUIET_AFTER_VOTING = Duration.ofMillis(300);

    @WireName("metadata.raft-call")
    record RaftCall(Address from, PeerMessage message) implements Request<RaftAnswer> {}

    record RaftAnswer(@Nullable PeerMessage reply) {}

    private final Loop loop;
    private final Network network;
    private final Address self;
    private final List<Address> members;
    private final RaftCodec codec;
    private final Set<Address> receivingSnapshot = new HashSet<>();
    private final List<PeerMessage> replies = new ArrayList<>();
    private Consumer<RaftMessage> node = message -> {};
    private long quietUntilNs;

    RaftTransport(Loop loop, Network network, Address self, List<Address> members, RaftCodec codec) {
        this.members = members;
        this.loop = loop;
        this.network = network;
        this.self = self;
        this.codec = codec;
        this.quietUntilNs = loop.nowNs();
    }

    /** Starts to take messages. The node must have handled each by the time it returns. */
    void deliverTo(Consumer<RaftMessage> started) {
        node = started;
        network.serve(RaftCall.class, call -> {
            // One that was taken off the list may still lead in its own eyes, and must get no help to commit.
            if (!members.contains(call.from())) {
                throw Failure.invalid(call.from() + " is not among the members " + members);
            }
            replies.clear();
            node.accept(codec.decode(call.from(), call.message()));
            return completedFuture(new RaftAnswer(replies.isEmpty() ? null : replies.getFirst()));
        });
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (message instanceof InstallSnapshotRequest offer && !offer.isSenderLeader()) {
            return; // A deposed leader's snapshot would be acknowledged to its successor, which did not ask.
        }
        try {
            PeerMessage encoded = RaftCodec.encode(message);
            // The library lets a member stand for election just after it has voted, and depose its own candidate.
            if (encoded instanceof PeerMessage.Vote vote && vote.granted()) {
                quietUntilNs = loop.nowNs() + QUIET_AFTER_VOTING.toNanos();
            }
            if (encoded instanceof Reply) {
                replies.add(encoded);
            } else if (!(encoded instanceof PeerMessage.AskPreVote) || loop.nowNs() - quietUntilNs >= 0) {
                call((Address) target.getId(), encoded);
            }
        } catch (RuntimeException | Error fatal) {
            loop.fail(fatal); // The library would log it and go on.
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    private void call(Address to, PeerMessage message) {
        // The library resends long before a large state has arrived.
        boolean bulky = message instanceof OfferSnapshot offer && offer.state() != null;
        if (bulky && !receivingSnapshot.add(to)) {
            return;
        }
        loop.when(
                network.call(to, new RaftCall(self, message), TIMEOUT).whenComplete((answer, error) -> {
                    if (bulky) {
                        receivingSnapshot.remove(to);
                    }
                }),
                answer -> {
                    if (answer.reply() != null) {
                        node.accept(codec.decode(to, answer.reply()));
                    }
                },
                lost -> {});
    }
}
