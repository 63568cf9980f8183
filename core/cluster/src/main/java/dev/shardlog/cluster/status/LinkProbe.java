package dev.shardlog.cluster.status;

import dev.shardlog.cluster.feed.MetadataProtocol.Knock;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Tries the link to a node. */
public final class LinkProbe {
    private LinkProbe() {}

    /** Succeeds if the node's loop answers at all. No node serves the request, so the answer is a refusal. */
    public static CompletableFuture<Done> at(Network network, Address node, Duration timeout) {
        return network.call(node, new Knock(), timeout).exceptionally(error -> {
            Failure failure = Failure.of(error);
            if (failure.kind() != Failure.Kind.RETRYABLE) {
                throw failure;
            }
            return Done.DONE;
        });
    }
}
