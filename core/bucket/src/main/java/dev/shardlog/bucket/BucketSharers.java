package dev.shardlog.bucket;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks the other nodes that use a bucket whether they see what this one puts. */
final class BucketSharers {
    /** Answered only by a node that has proved its own bucket. */
    @WireName("bucket.has-key")
    record HasKey(String key) implements Request<Boolean> {}

    private static final int ASKED = 3;
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final FreshObject fresh;
    private final Supplier<List<Address>> others;
    private boolean differs;

    BucketSharers(Loop loop, Network network, FreshObject fresh, Supplier<List<Address>> others) {
        this.loop = loop;
        this.network = network;
        this.fresh = fresh;
        this.others = others;
    }

    /**
     * The first answer decides.
     *
     * @param starting whether this node has yet to use the bucket, so that a refusal stands until some node answers again
     */
    CompletableFuture<Done> requireSameBucket(boolean starting) {
        boolean ifUnknown = starting && differs;
        List<Address> asked = new ArrayList<>(others.get());
        if (asked.isEmpty() && !ifUnknown) {
            return Done.now();
        }
        Collections.shuffle(asked, loop.random());
        return fresh.isMissedBy(key -> ask(asked.stream().limit(ASKED).toList(), key), ifUnknown)
                .thenApply(missed -> {
                    differs = missed;
                    if (missed) {
                        throw Failure.conflict("another node that uses the bucket does not see what this one puts,"
                                + " so one of them is on a copy of it");
                    }
                    return Done.DONE;
                });
    }

    private CompletableFuture<Boolean> ask(List<Address> nodes, String key) {
        CompletableFuture<Boolean> first = new CompletableFuture<>();
        loop.after(
                Futures.all(nodes.stream()
                        .map(node ->
                                network.call(node, new HasKey(key), PATIENCE).thenApply(first::complete))
                        .toList()),
                () -> first.completeExceptionally(Failure.unknown("no other node has answered")));
        return first;
    }
}
