package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import java.util.Map;

/** Says whether a write may make its new fields now, or has to let an earlier write of some shard go first. */
public interface Precedence {
    /** For a log whose shards have no order among them. */
    Precedence NONE = (write, mapping, missing, taken) -> true;

    /** @param lastInHand the latest record of its shard that is known to be in the log */
    record Waiting(int shard, LogRecord record, LogRecord lastInHand) {}

    /** The mapping and the room that is taken include what has been allowed for the same command. */
    boolean allows(Waiting write, Mapping mapping, Map<String, Field> missing, Capacity taken);
}
