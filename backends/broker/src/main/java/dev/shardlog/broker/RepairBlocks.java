package dev.shardlog.broker;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Gives a broker joined blocks that another one holds. It passes seals and incarnations, since it confirms no append. */
@WireName("broker.repair-blocks")
public record RepairBlocks(byte[] blocks) implements Request<Done> {}
