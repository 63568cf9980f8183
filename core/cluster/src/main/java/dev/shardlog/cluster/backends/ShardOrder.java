package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.Shard;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The shards in a line, each writer's together. It is worked out again only when an owner changes. */
final class ShardOrder {
    private List<Shard> shards = List.of();
    private double[] ranks = {};

    /** See {@link dev.shardlog.loglet.Registry#rank}. */
    @SuppressWarnings("ReferenceEquality") // The list is the same until the state changes.
    double rank(int shard, List<Shard> latest) {
        if (latest != shards && !sameOwners(latest)) {
            List<Shard> line =
                    latest.stream().sorted(Comparator.comparing(Shard::owner)).toList();
            ranks = new double[line.size()];
            for (int place = 0; place < line.size(); place++) {
                ranks[line.get(place).number()] = (place + 0.5) / line.size();
            }
        }
        shards = latest;
        return shard < ranks.length ? ranks[shard] : 0;
    }

    private boolean sameOwners(List<Shard> latest) {
        return latest.size() == shards.size()
                && IntStream.range(0, shards.size())
                        .allMatch(at ->
                                latest.get(at).owner().equals(shards.get(at).owner()));
    }
}
