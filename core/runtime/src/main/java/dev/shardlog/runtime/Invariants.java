package dev.shardlog.runtime;

/** Checks that stay on in production: a node that has broken an invariant stops rather than answer wrongly. */
public final class Invariants {
    private Invariants() {}

    public static void require(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("broken invariant: " + invariant);
        }
    }
}
