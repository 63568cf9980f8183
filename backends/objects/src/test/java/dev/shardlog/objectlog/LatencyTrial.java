package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Latency;
import dev.shardlog.testkit.SimBucket.Speed;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Four seconds of even load on 256 shards, from an idle start, with S3's latency and 0.1% errors. To run quickly it
 * moves a sixteenth of the bytes, through a store that is sixteen times as slow for each byte.
 *
 * @param worstShardP99Ms over the blocks appended in the first two seconds, as after a switch
 * @param waitsMs sorted, of the blocks appended after the first second
 * @param putsPerSecond with listings
 */
record LatencyTrial(double worstShardP99Ms, double[] waitsMs, double putsPerSecond, double bytesPerByte) {
    private static final int SCALE = 16;
    private static final int SHARDS = 256;
    private static final int WRITERS = 5;
    private static final int SECONDS = 4;
    private static final int GAP_MS = 5;
    private static final int BLOCKS = SECONDS * 1000 / GAP_MS;

    static LatencyTrial run(long seed, int count, int megabytesPerSecond, ObjectTuning tuning, double noise) {
        return run(seed, count, megabytesPerSecond, tuning, noise, false);
    }

    /** @param noise the share of each block that does not compress */
    static LatencyTrial run(
            long seed, int count, int megabytesPerSecond, ObjectTuning tuning, double noise, boolean thrifty) {
        World world = new World(seed);
        world.wires().skipEncoding();
        FakeRegistry registry = new FakeRegistry(world);
        registry.setThrifty(thrifty);
        Services services =
                new Services(world, registry, count, Tunings.withObjectBytes(tuning, tuning.objectBytes() / SCALE));
        Latency put = Speed.S3.put();
        services.bucket.setSpeed(new Speed(put, Speed.S3.get(), Speed.S3.list(), Speed.S3.extraMsPerMib() * SCALE));
        services.bucket.setErrors(0.001);
        List<Backend> writers = IntStream.range(0, WRITERS)
                .mapToObj(index -> world.start("writer-" + index))
                .map(node -> services.connect(node, registry.view(node)))
                .toList();
        world.runFor(Duration.ofSeconds(2));

        int blockBytes = megabytesPerSecond * 1000 * GAP_MS / SHARDS / SCALE;
        List<Shard> shards = IntStream.range(0, SHARDS)
                .mapToObj(shard ->
                        new Shard(world, writers.get(shard % WRITERS), shard, blockBytes, (int) (noise * blockBytes)))
                .toList();
        long before = requests(services.bucket);
        world.runFor(Duration.ofSeconds(SECONDS));
        double puts = (double) (requests(services.bucket) - before) / SECONDS;
        world.runFor(Duration.ofSeconds(2));
        assertThat(shards).allMatch(shard -> shard.confirmed == BLOCKS);
        return new LatencyTrial(
                shards.stream()
                        .mapToDouble(shard -> quantile(
                                Arrays.stream(shard.waitsMs, 0, BLOCKS / 2)
                                        .sorted()
                                        .toArray(),
                                0.99))
                        .max()
                        .orElseThrow(),
                shards.stream()
                        .flatMapToDouble(shard -> Arrays.stream(shard.waitsMs, BLOCKS / 4, BLOCKS))
                        .sorted()
                        .toArray(),
                puts,
                (double) services.bucket.putBytes()
                        / ((long) SHARDS * BLOCKS * blockBytes
                                + services.bucket.count(Verb.PUT) * (24 + 40L * SHARDS / count)));
    }

    static double quantile(double[] sorted, double fraction) {
        return sorted[(int) Math.ceil(fraction * sorted.length) - 1];
    }

    private static long requests(SimBucket bucket) {
        return bucket.count(Verb.PUT) + bucket.count(Verb.LIST);
    }

    private static final class Shard implements Loglet.Listener {
        final double[] waitsMs = new double[BLOCKS];
        private final long[] appendedNs = new long[BLOCKS];
        private final World world;
        private final SegmentId segment;
        private final Loglet.Appender appender;
        private final int blockBytes;
        private final int noiseBytes;
        private final SplittableRandom noise = new SplittableRandom(0);
        private int appended;
        int confirmed;

        Shard(World world, Backend backend, int shard, int blockBytes, int noiseBytes) {
            this.noiseBytes = noiseBytes;
            this.world = world;
            this.segment = new SegmentId(shard, 1, 0);
            this.appender =
                    backend.loglet(segment, backend.place(shard).orElseThrow()).open(this);
            this.blockBytes = blockBytes;
            world.after(Duration.ofNanos(world.random().nextLong(GAP_MS * 1_000_000L)), this::append);
        }

        private void append() {
            appendedNs[appended] = world.nowNs();
            byte[] incompressible = new byte[noiseBytes];
            noise.nextBytes(incompressible);
            appender.append(Block.frame(segment, appended++, 1, Arrays.copyOf(incompressible, blockBytes)));
            if (appended < BLOCKS) {
                world.after(Duration.ofMillis(GAP_MS), this::append);
            }
        }

        @Override
        public void durable(long tail) {
            for (; confirmed < tail; confirmed++) {
                waitsMs[confirmed] = (world.nowNs() - appendedNs[confirmed]) / 1e6;
            }
        }

        @Override
        public void broken(Failure cause) {
            throw new AssertionError(cause);
        }
    }
}
