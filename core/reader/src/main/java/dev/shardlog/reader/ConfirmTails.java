package dev.shardlog.reader;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Map;

/** Asks a writer for the tails of those shards that a linearizable read, begun after this arrives, says are its own. */
@WireName("writer.confirm-tails")
public record ConfirmTails(List<Integer> shards) implements Request<ConfirmTails.Tails> {
    /** By shard. */
    public record Tails(Map<Integer, Long> tails) {}
}
