package dev.shardlog.indexer.log;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks other indexers how far they have applied some shards. */
public final class AppliedPositions {
    @WireName("indexer.ask-positions")
    public record Ask(List<Integer> shards) implements Request<Told> {}

    /** In the order of the shards that were asked for; 0 where there is no open copy. */
    public record Told(long[] positions) {}

    private static final Duration TIMEOUT = Duration.ofMillis(500);

    /** Once a replica has answered, one that is further on has this long to do so too. */
    private static final Duration FOR_THE_REST = Duration.ofMillis(10);

    private final Loop loop;
    private final Network network;

    AppliedPositions(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
    }

    /** By shard, the furthest that it has heard of. It never fails. */
    CompletableFuture<Map<Integer, Long>> ask(ClusterState state, List<Integer> shards) {
        Map<Integer, Long> furthest = new TreeMap<>();
        return Futures.all(state.layout().partitions().stream()
                        .filter(partition -> shards.stream().anyMatch(partition::has))
                        .map(partition -> ask(state, partition, furthest))
                        .toList())
                .thenApply(heard -> new TreeMap<>(furthest));
    }

    private CompletableFuture<Done> ask(ClusterState state, Partition partition, Map<Integer, Long> furthest) {
        CompletableFuture<Done> enough = new CompletableFuture<>();
        List<CompletableFuture<Done>> calls = new ArrayList<>();
        partition.replicas().stream()
                .flatMap(name -> Stream.ofNullable(state.members().get(name)))
                .filter(Member::up)
                .forEach(indexer -> calls.add(network.call(indexer.address(), new Ask(partition.shards()), TIMEOUT)
                        .handle((told, silent) -> {
                            if (told != null) {
                                IntStream.range(0, partition.shards().size())
                                        .forEach(slot -> furthest.merge(
                                                partition.shards().get(slot), told.positions()[slot], Math::max));
                                loop.schedule(FOR_THE_REST, () -> enough.complete(Done.DONE));
                            }
                            return Done.DONE;
                        })));
        loop.after(Futures.all(calls), () -> enough.complete(Done.DONE));
        return enough;
    }
}
