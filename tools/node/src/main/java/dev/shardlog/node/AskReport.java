package dev.shardlog.node;

import dev.shardlog.recovery.NodeReport;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** From a recovery to any node, with or without metadata. */
@WireName("node.ask-report")
public record AskReport(String name) implements Request<NodeReport> {}
