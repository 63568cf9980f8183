package dev.shardlog.reader;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Request;

/** A question to a shard's writer that another writer can pass on. */
public interface WriterRead<R> extends Request<R> {
    /** What asks another writer to pass this on to the one at this address. */
    Request<R> detourTo(Address writer);
}
