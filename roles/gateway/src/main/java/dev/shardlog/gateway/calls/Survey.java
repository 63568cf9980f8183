package dev.shardlog.gateway.calls;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one node could find out about the cluster in a short time. It is immutable, so any thread may judge it.
 *
 * @param confirmed whether the metadata store answered, so that {@code state} is current
 * @param readable whether gets and searches can confirm a state, which they may without the metadata store
 * @param conditions null if the metadata store did not give them
 * @param tails of the shards whose writer confirmed that it takes their writes
 * @param unwritable what each writer that answered has said of its shards. Only those are asked whose word the metadata store
 *     cannot pass on
 * @param metadataWaits what the metadata members wait for, which is asked only then too
 * @param obstacles for each backend that cannot take writes, why not
 * @param orderMicros as in {@link dev.shardlog.cluster.Metadata#heardOrderMicros}
 */
public record Survey(
        ClusterState state,
        boolean confirmed,
        boolean readable,
        @Nullable Map<String, Condition> conditions,
        Map<Integer, Long> tails,
        Map<String, List<Integer>> unwritable,
        Map<Address, String> metadataWaits,
        Map<String, String> obstacles,
        long atMicros,
        long orderMicros) {}
