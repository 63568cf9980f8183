package dev.shardlog.protocol;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** Has a writer log the drops that are due by this version of the metadata, and asks where it has finished the changes of names up to it. */
@WireName("writer.release-names")
public record ReleaseNames(long version) implements Request<ReleaseNames.Released> {
    /**
     * @param shards those that it can write to, and whose drops are durable. None until it knows that version, and holds no name for it
     * @param aheadMicros by how much their timestamps are ahead of the cluster's time, at most
     */
    public record Released(List<Integer> shards, long aheadMicros) {}
}
