package dev.shardlog.cluster.status;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Asks a writer for the {@link Preflight} of one that has no shard. It shows only that its appends reach the backend's servers. */
@WireName("writer.dry-append")
public record DryAppend(String backend, int limitMillis) implements Request<Preflight.Passed> {}
