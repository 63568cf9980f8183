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
    /** Answered by a node that has found the label in its own bucket. */
    @WireName("bucket.has-key")
    record HasKey(String key) implements Request<Sighting> {}

    /** Whether a node finds the key, and whether it has proved its own bucket. */
    record Sighting(boolean found, boolean proved) {}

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
     * The first answer of a node with a proved bucket decides. If there is none, the others are starting too, and a starting node
     * needs all that answer to agree with it.
     *
     * @param starting whether this node has yet to use the bucket, so that a refusal by a proved node stands until one answers again
     */
    CompletableFuture<Done> requireSameBucket(boolean starting) {
        boolean ifUnknown = starting && differs;
        List<Address> asked = new ArrayList<>(others.get());
        if (asked.isEmpty() && !ifUnknown) {
            return Done.now();
        }
        Collections.shuffle(asked, loop.random());
        List<Sighting> answers = new ArrayList<>();
        return fresh.isMissedBy(key -> ask(asked.stream().limit(ASKED).toList(), key, starting, answers), ifUnknown)
                .thenApply(missed -> {
                    differs = missed && (ifUnknown || answers.stream().anyMatch(Sighting::proved));
                    if (missed) {
                        throw Failure.conflict("another node that uses the bucket does not see what this one puts,"
                                + " so one of them is on a copy of it");
                    }
                    return Done.DONE;
                });
    }

    /** Whether a node with a proved bucket sees what this one has just put. */
    CompletableFuture<Boolean> isVouchedFor() {
        List<Address> asked = others.get();
        return asked.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : fresh.isMissedBy(key -> ask(asked, key, false, new ArrayList<>()), true)
                        .thenApply(missed -> !missed);
    }

    /** Whether every other node that is up says that it finds an object. */
    CompletableFuture<Boolean> allFind(String key) {
        return Futures.all(others.get().stream()
                        .map(node -> network.call(node, new HasKey(key), PATIENCE))
                        .toList())
                .thenApply(answers -> answers.stream().allMatch(Sighting::found));
    }

    private CompletableFuture<Boolean> ask(List<Address> nodes, String key, boolean starting, List<Sighting> answers) {
        CompletableFuture<Boolean> first = new CompletableFuture<>();
        loop.after(
                Futures.all(nodes.stream()
                        .map(node -> network.call(node, new HasKey(key), PATIENCE)
                                .thenAccept(seen -> {
                                    answers.add(seen);
                                    if (seen.proved()) {
                                        first.complete(seen.found());
                                    }
                                }))
                        .toList()),
                () -> {
                    if (starting && !answers.stream().allMatch(Sighting::found)) {
                        first.complete(false);
                    }
                    first.completeExceptionally(Failure.unknown("no other node has answered"));
                });
        return first;
    }
}
