package dev.shardlog.node.faults;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;

/** Loses or tears what a node has not synced, and stops the node. Its end is the only answer. */
public record PowerLoss() implements Request<Done> {}
