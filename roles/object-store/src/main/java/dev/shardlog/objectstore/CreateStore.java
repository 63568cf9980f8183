package dev.shardlog.objectstore;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** An operator's word, to each process of the store, that its disk is empty because the store is new. It fails transiently until the disk says so. */
@WireName("store.create")
public record CreateStore() implements Request<Done> {}
