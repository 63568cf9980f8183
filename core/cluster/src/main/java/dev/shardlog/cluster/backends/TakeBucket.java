package dev.shardlog.cluster.backends;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** Has an indexer or an object-log service take the bucket that its files name, soon and without a restart. It answers with the present one. */
@Since(5)
@WireName("bucket.take")
public record TakeBucket() implements Request<TakeBucket.InUse> {
    /**
     * @param addresses one for each of the bucket's endpoints
     * @param fit whether it has passed the node's checks
     */
    public record InUse(List<String> addresses, boolean fit) {}
}
