package dev.shardlog.host;

import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Request;

/** Knows the clients' tokens. */
public interface Tokens {
    /** Throws a {@code DENIED} failure for a wrong token, and a transient one if this node cannot tell yet. */
    Principal identify(String token);

    /** Throws a failure unless the caller may act as this named producer. */
    default void checkHolder(Principal caller, Request.Holder holder) {}
}
