package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.feed.MetadataProtocol.AskList;
import dev.shardlog.cluster.feed.MetadataProtocol.AskSound;
import dev.shardlog.cluster.feed.MetadataProtocol.DeclareMemberLost;
import dev.shardlog.cluster.feed.MetadataProtocol.DeclareWitnessLost;
import dev.shardlog.cluster.feed.MetadataProtocol.MemberList;
import dev.shardlog.cluster.feed.MetadataProtocol.ProbeMember;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves what operators ask of a member that may be at its {@link Gate}. None of it needs a leader. */
record GateServer(Loop loop, Network network, Seats seats, Supplier<Optional<Gate>> gate) {
    void serve() {
        Address self = seats.seat().self();
        network.serve(CreateCluster.class, request -> {
            Gate waiting = gate.get().orElseThrow(() -> Failure.conflict("the cluster exists already"));
            if (!self.equals(CreateCluster.founder(seats.members()))) {
                throw Failure.invalid(self + " lists other members: " + seats.members());
            }
            waiting.create(Image.created(request.first()));
            return Done.now();
        });
        network.serve(AskList.class, request -> completedFuture(new MemberList(seats.members())));
        network.serve(AskSound.class, request -> completedFuture(isSound()));
        network.serve(
                ProbeMember.class,
                request -> request.member().equals(self) ? completedFuture(isSound()) : probe(request.member()));
        network.serve(
                DeclareWitnessLost.class,
                request -> completedFuture(gate.get()
                        .filter(waiting -> waiting.declareLost(request.node()))
                        .isPresent()));
        network.serve(DeclareMemberLost.class, request -> {
            Gate waiting = gate.get().orElseThrow(() -> Failure.conflict(self + " waits for no member"));
            if (!waiting.knows(request.member())) {
                throw Failure.conflict(self + " does not wait for " + request.member());
            }
            waiting.declareLost(request.member());
            return Done.now();
        });
    }

    private boolean isSound() {
        return gate.get().filter(waiting -> waiting.standing().forgetful()).isEmpty();
    }

    /** It calls only an address that it knows for a member's. */
    private CompletableFuture<Boolean> probe(Address member) {
        return seats.members().contains(member)
                        || gate.get().filter(waiting -> waiting.knows(member)).isPresent()
                ? network.call(
                                member,
                                new AskSound(),
                                loop.timings().metadataCall().dividedBy(4))
                        .exceptionally(silence -> false)
                : completedFuture(false);
    }
}
