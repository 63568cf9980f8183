package dev.shardlog.query.messages;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.runtime.Failure;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A search changes nothing, and goes to every indexer. So whatever it upsets must cost only itself, not the nodes. */
public final class Bugs {
    private static final Logger LOG = LoggerFactory.getLogger(Bugs.class);

    private Bugs() {}

    /** An expected failure stays as it is. Anything else is logged, and becomes {@code INTERNAL}. */
    public static Failure contain(String doing, Throwable error) {
        Throwable cause = error instanceof CompletionException ? requireNonNullElse(error.getCause(), error) : error;
        if (cause instanceof Failure expected) {
            return expected;
        }
        LOG.error("{} failed", doing, cause);
        return new Failure(Failure.Kind.INTERNAL, doing + " failed: " + cause);
    }
}
