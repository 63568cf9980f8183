package dev.shardlog.broker;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;

/** Gives a broker joined blocks that another one holds. It passes seals and incarnations, since it confirms no append. */
public record RepairBlocks(byte[] blocks) implements Request<Done> {}
