package dev.shardlog.cluster.status;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** Asks a writer for the unwritable shards that its heartbeats name, when those do not reach the metadata store. */
@WireName("writer.ask-unwritable")
public record AskUnwritable() implements Request<List<Integer>> {}
