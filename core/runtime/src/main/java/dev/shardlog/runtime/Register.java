package dev.shardlog.runtime;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A value that the whole cluster agrees on. Calls fail only transiently. */
public interface Register {
    /** Starts the id of a bucket's label while that bucket is being moved. No bucket has such a label. */
    String MOVING = "moving-";

    /** It may be late, but is empty only if nothing had been written when the call began. */
    CompletableFuture<Optional<String>> read();

    /** Completes once reads show all that had been written when the call began. */
    default CompletableFuture<Done> catchUp() {
        return Done.now();
    }

    /** Writes the value if the present one is {@code old}, or null for none, and returns whichever is there then. */
    CompletableFuture<String> replace(@Nullable String old, String value);
}
