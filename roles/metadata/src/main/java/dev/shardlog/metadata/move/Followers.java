package dev.shardlog.metadata.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.cluster.backends.TakeBucket;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The indexers and object-log services, each of which takes the new bucket after a move, once its own files name it.
 *
 * @param addresses those of the new bucket
 * @param told the nodes whose files are known to name it. The others may rightly have another bucket, or other endpoints
 */
public record Followers(Loop loop, Network network, Metadata metadata, List<String> addresses, Set<String> told) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration CALL_PATIENCE = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** Gives the names of those that are not known to have a fit bucket. It waits a while for those that are up and were told. */
    public CompletableFuture<List<String>> behind() {
        return behind(loop.nowNs());
    }

    private CompletableFuture<List<String>> behind(long startNs) {
        ClusterState state = metadata.state();
        return Futures.all(Stream.of(Role.INDEXER, Role.OBJECT_LOG)
                        .flatMap(role -> state.members(role).stream())
                        .filter(node -> node.liveness() != Liveness.LOST)
                        .map(node -> hasFollowed(state, node).thenApply(has -> has ? List.<Member>of() : List.of(node)))
                        .toList())
                .thenApply(each -> each.stream().flatMap(List::stream).toList())
                .thenCompose(behind -> behind.stream().anyMatch(node -> node.up() && told.contains(node.name()))
                                && !loop.hasElapsed(startNs, PATIENCE)
                        ? loop.sleep(PAUSE).thenCompose(slept -> behind(startNs))
                        : completedFuture(behind.stream().map(Member::name).toList()));
    }

    private CompletableFuture<Boolean> hasFollowed(ClusterState state, Member node) {
        return network.call(node.address(), new TakeBucket(), CALL_PATIENCE)
                .handle((used, silence) -> silence == null
                        && used.fit()
                        && (told.contains(node.name())
                                ? used.addresses().equals(addresses)
                                : !BucketRecord.wasLeft(state, used.addresses())));
    }
}
