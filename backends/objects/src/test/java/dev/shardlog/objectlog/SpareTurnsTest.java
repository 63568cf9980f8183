package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fitness;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.ReleasedLog;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.spare.SparePacker;
import dev.shardlog.runtime.Done;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the real period and S3's latency, the bucket has every write of the log that is a minute old. */
final class SpareTurnsTest {
    private static final int SEGMENT_SECONDS = 4;

    private final World world = new World(1);
    private final FakeRegistry registry = new FakeRegistry(world);
    private final SimBucket bucket = new SimBucket(world);

    /** Each shard gets one block a second. */
    private int seconds;

    private int segmentSeconds = 3600;
    private int firstSegment;

    private record Blocks(SegmentId id) implements Loglet {
        @Override
        public Appender open(Listener listener) {
            throw new AssertionError();
        }

        @Override
        public CompletableFuture<Long> findTail() {
            throw new AssertionError();
        }

        @Override
        public CompletableFuture<List<Block>> read(long offset, long limit, int maxBytes) {
            return completedFuture(LongStream.range(offset, limit)
                    .mapToObj(at -> Block.of(id, at, 1, new byte[1]))
                    .toList());
        }
    }

    private final class Log implements ReleasedLog {
        private final int shards;
        private final long run = seconds;

        Log(int shards) {
            this.shards = shards;
        }

        @Override
        public boolean isWanted() {
            return true;
        }

        @Override
        public Optional<String> obstacle() {
            return Optional.empty();
        }

        @Override
        public long run() {
            return run;
        }

        @Override
        public List<Long> runs() {
            throw new AssertionError();
        }

        @Override
        public boolean isOnRecord(SegmentId id) {
            return true;
        }

        @Override
        public Duration elapsed() {
            return Duration.ofSeconds(seconds);
        }

        @Override
        public long nowMicros() {
            return world.nowNs() / 1000;
        }

        @Override
        public int shards() {
            return shards;
        }

        @Override
        public CompletableFuture<Parts> partsOf(int shard) {
            List<Part> parts = LongStream.rangeClosed(firstSegment, seconds / segmentSeconds)
                    .mapToObj(number -> {
                        SegmentId id = new SegmentId(shard, 1, (int) number);
                        return new Part(
                                id, Math.min(segmentSeconds, seconds - number * segmentSeconds), new Blocks(id));
                    })
                    .toList();
            return completedFuture(new Parts(parts, true));
        }

        @Override
        public CompletableFuture<Fitness> fitness() {
            return completedFuture(Fitness.SOUND);
        }

        @Override
        public List<Part> agedOf(int shard) {
            return List.of();
        }

        @Override
        public Part remainsOf(Survey.Left left) {
            throw new AssertionError();
        }

        @Override
        public Part copyOn(String backend, SegmentId id, Placement placement, long length) {
            throw new AssertionError();
        }

        @Override
        public CompletableFuture<Done> replaceBySpare(SegmentId id, long asOf) {
            throw new AssertionError();
        }
    }

    private SimNode start(int shards, Duration retention) {
        bucket.setSpeed(SimBucket.Speed.S3);
        registry.setRetention(retention);
        SimNode node = world.start("log-0");
        new ObjectLog(
                        node,
                        node.network(),
                        bucket.view(node),
                        registry.view(node),
                        registry.join(node, ""),
                        ObjectTuning.DEFAULT)
                .keepSpareOf(new Log(shards), SparePacker.PERIOD);
        return node;
    }

    private void pass(int more) {
        for (int second = 0; second < more; second++) {
            world.runFor(Duration.ofSeconds(1));
            seconds++;
        }
    }

    private long secondsMissing(int shards) {
        long[] reached = new long[shards];
        for (String key : bucket.keys(Keys.SPARES)) {
            Keys.Pack pack = Keys.parsePack(key).orElseThrow();
            int shard = pack.last().shard();
            reached[shard] = Math.max(reached[shard], (long) pack.last().number() * segmentSeconds + pack.next());
        }
        return seconds
                - Math.max(
                        (long) firstSegment * segmentSeconds,
                        Arrays.stream(reached).min().orElseThrow());
    }

    @Test
    void oneServiceKeepsUpWithTheMostShards() {
        start(4096, Duration.ofDays(2));
        for (int look = 0; look < 8; look++) {
            pass(15);
            assertThat(secondsMissing(4096)).isLessThan(60);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {61, 68, 75, 82})
    void aServiceThatRestartsMissesNoTurn(int killedAt) {
        SimNode first = start(64, Duration.ofDays(2));
        pass(killedAt);
        first.kill();
        pass(8);
        start(64, Duration.ofDays(2));
        for (int look = 0; look < 40; look++) {
            pass(1);
            assertThat(secondsMissing(64)).isLessThan(45);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 107, 114, 121})
    void aLogThatCleanupOutrunsIsCopiedOnlyOnceCleanupStops(int heldAt) {
        segmentSeconds = SEGMENT_SECONDS;
        start(16, Duration.ofSeconds(5));
        while (seconds < heldAt) {
            pass(1);
            firstSegment = Math.max(0, seconds - 5) / SEGMENT_SECONDS;
        }
        assertThat(bucket.keys(Keys.SPARES)).isEmpty();
        for (int look = 0; look < 90; look++) {
            pass(1);
            assertThat(secondsMissing(16)).isLessThan(50);
        }
    }
}
