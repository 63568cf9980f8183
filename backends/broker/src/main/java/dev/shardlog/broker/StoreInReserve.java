package dev.shardlog.broker;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** An append that may use the space which a full broker keeps back. */
@WireName("broker.store-in-reserve")
public record StoreInReserve(AppendBlocks append) implements Request<AppendBlocks.Synced> {}
