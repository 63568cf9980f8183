package dev.shardlog.cluster.status;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Asks a writer to append and read on a backend. It fails, with the reason, if the writer cannot. */
@WireName("writer.preflight")
public record Preflight(String backend, int limitMillis) implements Request<Preflight.Passed> {
    /** How long the append took; 0 if the writer has no shard to try it with. */
    public record Passed(long appendMicros) {}
}
