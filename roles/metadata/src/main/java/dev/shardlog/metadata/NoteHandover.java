package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Voters;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Members are {@link Witness}es too, so replacing them in turn would leave a write with none. This copies the notes of all witnesses that
 * answer to the members. Like a takeover it must hear most voters, and like a writer it must be synced by most of the next ones.
 */
record NoteHandover(Loop loop, Network network) {
    CompletableFuture<Done> to(Voters next, ClusterState state) {
        List<Member> witnesses = Witness.allIn(state);
        DurableEnds all = new DurableEnds();
        return answering(
                        witnesses.stream()
                                .filter(node -> node.up() || next.names().contains(node.name())),
                        node -> network.call(
                                        node.address(),
                                        new Witness.Ask(node.name(), state.shardNumbers()),
                                        loop.timings().dial())
                                .thenApply(noted -> all.raise(noted.ends())))
                .thenCompose(heard -> {
                    require(Witness.hasHeardEnough(Witness.votersIn(state), heard));
                    return answering(
                            witnesses.stream()
                                    .filter(node -> node.role() == Role.METADATA && heard.contains(node.name())),
                            node -> network.call(
                                    node.address(),
                                    new Witness.Note(node.name(), all.encode()),
                                    loop.timings().metadataCall()));
                })
                .thenApply(synced -> require(Witness.hasHeardEnough(
                        witnesses.stream()
                                .filter(node -> next.names().contains(node.name()))
                                .toList(),
                        synced)));
    }

    private static Done require(boolean hasQuorum) {
        if (!hasQuorum) {
            throw Failure.retryable("too few members answer as witnesses");
        }
        return Done.DONE;
    }

    private static CompletableFuture<Set<String>> answering(
            Stream<Member> nodes, Function<Member, CompletableFuture<?>> call) {
        Set<String> answered = new HashSet<>();
        return Futures.all(nodes.map(node -> call.apply(node)
                                .handle((answer, silence) -> silence == null && answered.add(node.name())))
                        .toList())
                .thenApply(asked -> answered);
    }
}
