package dev.shardlog.node.faults;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Loses or tears what a node has not synced, and stops the node. Its end is the only answer. */
@WireName("fault.power-loss")
public record PowerLoss() implements Request<Done> {}
