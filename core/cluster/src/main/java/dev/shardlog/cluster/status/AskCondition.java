package dev.shardlog.cluster.status;

import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Asks one run of a node how it is now. The metadata goes on listing a run as up for a moment after it has ended. */
@WireName("node.ask-condition")
public record AskCondition(long incarnation) implements Request<Condition> {}
