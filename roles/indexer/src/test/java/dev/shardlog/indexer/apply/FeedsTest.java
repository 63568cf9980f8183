package dev.shardlog.indexer.apply;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.log.Lag;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every write of every shard is a block of its own, far larger than a page. */
class FeedsTest implements LogSource {
    private static final int SHARDS = 64;
    private static final int BLOCK_BYTES = 1 << 20;
    private static final long BUFFER_BYTES = 4 << 20;
    private static final Duration TICK = Duration.ofMillis(200);

    private final World world = new World(1);
    private final SimNode node = world.start("indexer");
    private final long[] applied = new long[SHARDS];
    private final Feeds feeds =
            new Feeds(node, this, IntStream.range(0, SHARDS).boxed().toList(), BUFFER_BYTES, () -> {}, node::fail);
    private boolean silent;

    @Override
    public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
        return node.sleep(Duration.ofMillis(silent ? 1000 : 1)).thenApply(done -> {
            if (silent) {
                throw Failure.unknown("no writer answers");
            }
            return new Slice(from + 1, List::of, BLOCK_BYTES, 0);
        });
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
        return completedFuture(shards.stream().collect(Collectors.toMap(shard -> shard, shard -> 1000L)));
    }

    private void applyRounds(long @Nullable [] until) {
        for (int round = 0; round < 10 * SHARDS; round++) {
            world.runFor(Duration.ofMillis(5));
            List<Applier.Work> works = feeds.work(applied, until);
            assertThat((long) works.size() * BLOCK_BYTES).isLessThanOrEqualTo(BUFFER_BYTES);
            works.forEach(work -> feeds.read(work.slot(), ++applied[work.slot()]));
        }
    }

    @Test
    void aBusyReplicaWhoseBlocksWaitForTheirTurnIsNotCutOff() {
        Lag lag = new Lag(node, this, IntStream.range(0, SHARDS).boxed().toList());
        IntStream.range(0, SHARDS).forEach(slot -> feeds.read(slot, 0));

        watchFor(Duration.ofSeconds(30), lag);
        assertThat(lag.isCutOff()).as("while nothing can be applied").isFalse();

        silent = true;
        applyRounds(null);
        watchFor(Duration.ofSeconds(12), lag);
        assertThat(lag.isCutOff()).as("once the log is silent").isTrue();
    }

    private void watchFor(Duration time, Lag lag) {
        for (long tick = 0; tick < time.dividedBy(TICK); tick++) {
            world.runFor(TICK);
            lag.watch(applied, feeds::awaitsLog, shard -> true);
            lag.update(applied);
        }
    }

    @Test
    void largeBlocksTakeTurnsAndOneThatMustWaitGivesUpItsRoom() {
        IntStream.range(0, SHARDS).forEach(slot -> feeds.read(slot, 0));
        long[] until = IntStream.range(0, SHARDS).mapToLong(slot -> slot % 3).toArray();

        applyRounds(until);
        assertThat(applied).isEqualTo(until);

        applyRounds(null);
        assertThat(Arrays.stream(applied)).allMatch(position -> position > 3);
    }
}
