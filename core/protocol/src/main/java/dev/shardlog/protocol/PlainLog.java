package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;

/** How a cluster without indexers refuses a request that needs them. */
public final class PlainLog {
    private static final String REASON = "this cluster was created with no indexers, so it is a plain log with no"
            + " documents or search; read it with GET /_log/shards/N/records";

    private PlainLog() {}

    public static Failure refusal() {
        return Failure.invalid(REASON);
    }

    /** It goes by the reason, since the status and the type are those of any invalid request. */
    public static boolean isRefusal(Failure failure) {
        return failure.getMessage().equals(REASON);
    }
}
