package dev.shardlog.node.faults;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;

/** Stops a node's disk for good, and loses or tears what was not synced. The sender then kills the process. */
public record PowerLoss() implements Request<Done> {}
