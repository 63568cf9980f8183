package dev.shardlog.runtime;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A value that the whole cluster agrees on. It is written once. Calls fail only transiently. */
public interface Register {
    /** Empty only if nothing had been written when the call began. */
    CompletableFuture<Optional<String>> read();

    /** Writes the value unless there is one, and returns whichever is there then. */
    CompletableFuture<String> propose(String value);
}
