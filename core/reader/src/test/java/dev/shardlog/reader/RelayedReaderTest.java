package dev.shardlog.reader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.log.Batch;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.reader.RelayedReader.Route;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four nodes follow eight shards, each of which gets a batch of three writes every 5 ms. Times are simulated. */
class RelayedReaderTest {
    private static final int SHARDS = 8;
    private static final int SPAN = 3;
    private static final Duration GAP = Duration.ofMillis(5);
    private static final Duration POLL = Duration.ofMillis(10);

    private World world = new World(1);
    private final List<Long> writtenNs = new ArrayList<>();
    private final List<Follower> followers = new ArrayList<>();

    private final class Follower implements TailSource {
        final SimNode node;
        final RelayedReader reader;
        final long[] next = new long[SHARDS];
        long batchesFromWriters;
        long worstDelayNs;
        boolean cutFromWriters;
        boolean reading = true;
        /** It polls writers that were deposed and do not know it. */
        boolean stale;

        Follower(int number) {
            node = world.start("node-" + number);
            reader = new RelayedReader(
                    node,
                    node.network(),
                    this,
                    shard -> shard % 4 == number
                            ? new Route.Shared()
                            : new Route.Via(World.addressOf("node-" + shard % 4)));
            IntStream.range(0, SHARDS).forEach(shard -> node.execute(() -> follow(shard)));
        }

        void follow(int shard) {
            if (!reading) {
                return;
            }
            node.when(
                    reader.read(shard, next[shard], 1 << 16),
                    page -> {
                        for (Batch batch : page.batches()) {
                            assertThat(batch.position())
                                    .isEqualTo(next[shard])
                                    .isEqualTo(batch.block().offset());
                            assertThat(batch.block().segment().shard()).isEqualTo(shard);
                            next[shard] = batch.next();
                            worstDelayNs = Math.max(
                                    worstDelayNs, world.nowNs() - writtenNs.get((int) batch.position() / SPAN));
                        }
                        follow(shard);
                    },
                    failure -> follow(shard));
        }

        @Override
        public CompletableFuture<Page> read(int shard, long from, int maxBytes, Duration wait) {
            if (cutFromWriters) {
                return node.sleep(Duration.ofSeconds(1)).thenApply(woken -> {
                    throw Failure.retryable("no writer");
                });
            }
            return node.sleep(POLL.minusNanos(world.nowNs() % POLL.toNanos())).thenApply(woken -> {
                List<Batch> batches = IntStream.range((int) from / SPAN, writtenNs.size())
                        .limit(stale ? 0 : maxBytes / 150)
                        .mapToObj(number -> batch(shard, (long) number * SPAN))
                        .toList();
                batchesFromWriters += batches.size();
                return new Page(from, batches, null);
            });
        }

        @Override
        public void hurry(int shard) {}
    }

    private static Batch batch(int shard, long position) {
        return new Batch(position, Block.of(new SegmentId(shard, 1, 1), position, SPAN, new byte[100]));
    }

    private void write() {
        writtenNs.add(world.nowNs());
        world.after(GAP, this::write);
    }

    private void start() {
        IntStream.range(0, 4).forEach(number -> followers.add(new Follower(number)));
        write();
        world.runFor(Duration.ofSeconds(1));
        followers.forEach(follower -> follower.worstDelayNs = 0);
    }

    private void assertFresh(List<Follower> those, int millis) {
        for (Follower follower : those) {
            assertThat(Duration.ofNanos(follower.worstDelayNs)).isBetween(GAP, Duration.ofMillis(millis));
            for (long next : follower.next) {
                assertThat(writtenNs.size() - next / SPAN).isLessThan(millis / GAP.toMillis());
            }
        }
    }

    private long batchesFromWriters() {
        return followers.stream().mapToLong(one -> one.batchesFromWriters).sum();
    }

    @Test
    void writersSendEachBatchOnce() {
        start();
        world.runFor(Duration.ofSeconds(3));

        assertThat(batchesFromWriters()).isBetween(SHARDS * (writtenNs.size() - 5L), (long) SHARDS * writtenNs.size());
        assertFresh(followers, 25);
    }

    @Test
    void aRelayThatReadsNothingForItselfStillServes() {
        start();
        followers.getFirst().reading = false;
        world.runFor(Duration.ofSeconds(3));

        assertThat(batchesFromWriters()).isLessThanOrEqualTo((long) SHARDS * writtenNs.size());
        assertFresh(followers.subList(1, 4), 25);
    }

    @Test
    void aFrozenRelayIsPassedByAndUsedAgainLater() {
        start();
        followers.getFirst().node.pause();
        world.runFor(Duration.ofSeconds(5));
        assertFresh(followers.subList(1, 4), 160);

        followers.getFirst().node.resume();
        world.runFor(Duration.ofSeconds(10));
        long before = batchesFromWriters();
        world.runFor(Duration.ofSeconds(1));
        assertThat(batchesFromWriters() - before).isLessThan(SHARDS * 210);
    }

    @Test
    void aRelayThatIsCutOffFromTheWritersSaysSo() {
        start();
        followers.getFirst().cutFromWriters = true;
        world.runFor(Duration.ofSeconds(6));

        assertFresh(followers.subList(1, 4), 300);
    }

    @Test
    void anAwaitedWriteDoesNotWaitForAFrozenRelay() {
        start();
        followers.getFirst().node.pause();
        world.runFor(Duration.ofMillis(20));
        Follower follower = followers.getLast();
        long tail = (long) SPAN * writtenNs.size();
        follower.node.execute(() -> follower.reader.hurry(0));
        world.runFor(POLL.plusMillis(1));

        assertThat(follower.next[0]).isGreaterThanOrEqualTo(tail);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedOrMisplacedSliceIsNotUsed(boolean misplaced) {
        start();
        followers.getFirst().node.network().serve(RelayFetch.class, fetch -> {
            Fetch.Cursor cursor = fetch.cursors().getFirst();
            long first = cursor.from() + (misplaced ? SPAN : 0);
            byte[] blocks = Block.join(List.of(batch(cursor.shard(), first).block()));
            blocks[50] ^= (byte) (misplaced ? 0 : 1);
            return completedFuture(new RelayFetch.News(List.of(new RelayFetch.Slice(0, first, blocks)), List.of()));
        });
        world.runFor(Duration.ofSeconds(3));

        assertFresh(followers, 40);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lostAndLateMessagesSkipNothing(long seed) {
        world = new World(seed);
        world.wires().setChaos(0.05);
        start();
        for (int round = 0; round < 500; round++) {
            Follower follower = followers.get(world.random().nextInt(4));
            follower.node.execute(() -> follower.reader.hurry(world.random().nextInt(SHARDS)));
            world.runFor(POLL);
        }

        assertFresh(followers, 300);
    }

    @Test
    void aRelayThatWronglyHearsOfNoWritesHoldsNobodyBackForLong() {
        start();
        followers.getFirst().stale = true;
        world.runFor(Duration.ofSeconds(20));

        assertFresh(followers.subList(1, 4), 5500);
    }
}
