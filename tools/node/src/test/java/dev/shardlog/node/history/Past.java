package dev.shardlog.node.history;

import dev.shardlog.broker.store.HollowFiles;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * A made-up history on twelve brokers, each of which holds a quarter of the shards. Its segments record their bytes but
 * span no positions, so no reader asks for the payloads that are not there.
 *
 * @param segments for each shard
 * @param fileBytes the size of a broker's old files
 */
record Past(int shards, int segments, int fileBytes) {
    static final int SEGMENT_BYTES = 512 << 20;
    private static final int TRIOS = 4;
    private static final int EPOCH = 1;

    /** Makes a new cluster leave an epoch free for this history. */
    static ClusterState skipEpoch(ClusterState state) {
        return withChains(state, (shard, chain) -> chain.nextEpoch());
    }

    ClusterState prependTo(ClusterState state) {
        Segment.End end = new Segment.End(1, System.currentTimeMillis() * 1000, SEGMENT_BYTES);
        return withChains(state, (shard, chain) -> {
            Placement trio = new Placement(IntStream.rangeClosed(1, 3)
                    .mapToObj(nth -> new Placement.Holder("broker-" + (shard % TRIOS * 3 + nth), Long.MAX_VALUE))
                    .toList());
            List<Segment> all = new ArrayList<>();
            for (int number = 0; number < segments; number++) {
                all.add(new Segment(new SegmentId(shard, EPOCH, number), null, "brokers", trio, 0, true, end));
            }
            all.addAll(chain.segments());
            return new Chain(chain.epoch(), chain.copies(), all);
        });
    }

    /** Writes the files of a broker of the first trio. */
    void fill(Path folder) {
        int bytesEach = fileBytes / (shards / TRIOS);
        IntStream.range(0, segments).parallel().forEach(number -> {
            List<SegmentId> held = IntStream.iterate(0, shard -> shard < shards, shard -> shard + TRIOS)
                    .mapToObj(shard -> new SegmentId(shard, EPOCH, number))
                    .toList();
            try {
                HollowFiles files = new HollowFiles(folder);
                for (int part = 0; part < SEGMENT_BYTES / bytesEach; part++) {
                    files.add(held, part, bytesEach);
                }
            } catch (IOException failed) {
                throw new UncheckedIOException(failed);
            }
        });
    }

    private static ClusterState withChains(ClusterState old, BiFunction<Integer, Chain, Chain> change) {
        List<Shard> shards = old.shards().stream()
                .map(shard -> new Shard(
                        shard.number(),
                        shard.owner(),
                        shard.desired(),
                        shard.order(),
                        shard.target(),
                        change.apply(shard.number(), shard.chain())))
                .toList();
        return new ClusterState(
                old.version(),
                old.format(),
                old.settings(),
                old.backends(),
                old.members(),
                shards,
                old.layout(),
                old.order(),
                old.consumers(),
                old.fences(),
                old.values(),
                old.plans(),
                old.history());
    }
}
