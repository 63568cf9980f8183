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

    /** Succeeds if the node's loop answers at all. One that is starting refuses the request. */
    public static CompletableFuture<Done> at(Network network, Address node, Duration timeout) {
        return network.call(node, new Knock(), timeout).handle((heard, error) -> {
            if (error != null && Failure.of(error).kind() != Failure.Kind.RETRYABLE) {
                throw Failure.of(error);
            }
            return Done.DONE;
        });
    }
}
