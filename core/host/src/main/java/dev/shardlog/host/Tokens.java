package dev.shardlog.host;

import dev.shardlog.runtime.Principal;

/** Knows the clients' tokens. */
public interface Tokens {
    /** Throws a {@code DENIED} failure for a wrong token, and a transient one if this node cannot tell yet. */
    Principal identify(String token);
}
