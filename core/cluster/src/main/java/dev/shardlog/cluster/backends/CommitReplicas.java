package dev.shardlog.cluster.backends;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Has an indexer store all that it has applied on its disk, so that a restart needs none of that log again. */
@WireName("indexer.commit-replicas")
public record CommitReplicas() implements Request<Done> {}
