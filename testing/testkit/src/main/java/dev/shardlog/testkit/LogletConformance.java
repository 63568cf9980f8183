package dev.shardlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@link Loglet} contract as tests. Every backend runs them, by saying how to start it. */
public abstract class LogletConformance {
    /** A backend's servers, running in a simulated world. */
    public interface Servers {
        /** A node's handle on them. */
        Backend connect(SimNode node, Registry registry);

        /** Cuts the power of every server at once, and starts them again. */
        void losePowerAndRestart();

        /** What they keep on disk or in a bucket. */
        long storedBytes();
    }

    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final SegmentId SEGMENT = new SegmentId(3, 1, 0);

    /** Starts servers that have joined the registry. */
    protected abstract Servers start(World world, FakeRegistry registry);

    /** The servers, a node that writes, and another that seals and reads. */
    private final class Scene {
        final World world;
        final FakeRegistry registry;
        final Servers servers;
        final Backend writer;
        final SimNode otherNode;
        final Backend other;

        Scene(long seed) {
            world = new World(seed);
            registry = new FakeRegistry(world);
            servers = start(world, registry);
            SimNode writerNode = world.start("writer");
            writer = servers.connect(writerNode, registry.view(writerNode));
            otherNode = world.start("other");
            other = servers.connect(otherNode, registry.view(otherNode));
        }

        Placement link(SegmentId id) {
            world.runUntil(
                    PATIENCE, "a placement", () -> writer.place(id.shard()).isPresent());
            Placement placement = writer.place(id.shard()).orElseThrow();
            registry.link(id, placement);
            return placement;
        }

        TestAppender open(SegmentId id) {
            return new TestAppender(id, writer.loglet(id, link(id)));
        }

        TestAppender written(int blocks) {
            TestAppender appender = open(SEGMENT);
            appender.appendBlocks(blocks);
            confirm(appender);
            return appender;
        }

        void confirm(TestAppender appender) {
            world.runUntil(PATIENCE, "confirmation", appender::allDurable);
        }

        Loglet loglet(SegmentId id) {
            return other.loglet(id, registry.placementOf(id));
        }

        <T> T persist(Supplier<CompletableFuture<T>> attempt) {
            return world.await(otherNode.retry(Duration.ofMillis(100), () -> true, attempt));
        }

        long sealAndFindTail(SegmentId id) {
            return persist(loglet(id)::findTail);
        }

        List<Block> read(SegmentId id, long offset, long limit, int maxBytes) {
            return persist(() -> loglet(id).read(offset, limit, maxBytes));
        }

        void assertHolds(TestAppender appender, long limit) {
            List<Block> blocks = new ArrayList<>();
            for (long at = 0; at < limit; at = blocks.getLast().nextOffset()) {
                blocks.addAll(read(appender.segment(), at, limit, 1 << 16));
            }
            assertThat(Block.join(blocks)).isEqualTo(Block.join(appender.sentBelow(limit)));
        }
    }

    @Test
    protected void confirmedBlocksAreReadBackFromAnotherNode() {
        Scene scene = new Scene(1);
        TestAppender appender = scene.written(50);
        scene.assertHolds(appender, 50);
        assertThat(appender.broken()).isNull();
    }

    @Test
    protected void placementIsStableWhileServersAre() {
        Scene scene = new Scene(2);
        Placement first = scene.link(SEGMENT);
        scene.world.runFor(Duration.ofSeconds(20));
        assertThat(scene.writer.place(SEGMENT.shard())).contains(first);
    }

    @Test
    protected void aReadStartsAtTheCoveringBlockAndKeepsToItsLimits() {
        Scene scene = new Scene(3);
        TestAppender appender = scene.open(SEGMENT);
        IntStream.range(0, 200).forEach(block -> appender.append(10, 1000));
        scene.confirm(appender);

        assertThat(scene.read(SEGMENT, 25, 30, 1 << 20))
                .extracting(Block::offset)
                .containsExactly(20L);
        assertThat(scene.read(SEGMENT, 25, 41, 1 << 20))
                .extracting(Block::offset)
                .startsWith(20L)
                .doesNotContain(50L);
        assertThat(scene.read(SEGMENT, 1999, 2000, 1)).extracting(Block::offset).containsExactly(1990L);
        assertThat(scene.read(SEGMENT, 0, 2000, 5000)).hasSizeBetween(1, 10);
    }

    @Test
    protected void segmentsDoNotMix() {
        Scene scene = new Scene(4);
        List<TestAppender> appenders = IntStream.range(0, 24)
                .mapToObj(index -> scene.open(new SegmentId(index % 6, 1 + index / 12, index / 6)))
                .toList();
        for (int round = 0; round < 20; round++) {
            appenders.forEach(
                    appender -> appender.append(1 + scene.world.random().nextInt(3), 100));
            scene.world.runFor(Duration.ofMillis(3));
        }
        appenders.forEach(scene::confirm);
        appenders.forEach(appender -> scene.assertHolds(appender, appender.next()));
    }

    @Test
    protected void emptyAndLargestBlocksAreKept() {
        Scene scene = new Scene(5);
        TestAppender appender = scene.open(SEGMENT);
        appender.append(1, 0);
        appender.append(1, Block.MAX_BYTES - Block.HEADER_BYTES);
        appender.append(1, 1);
        scene.confirm(appender);
        scene.assertHolds(appender, 3);
    }

    @Test
    @Tag("trap-38")
    protected void offsetsCrossThirtyOneAndThirtyTwoBits() {
        Scene scene = new Scene(6);
        TestAppender appender = scene.open(SEGMENT);
        IntStream.range(0, 4).forEach(block -> appender.append(Integer.MAX_VALUE, 10));
        appender.appendBlocks(3);
        scene.confirm(appender);

        assertThat(scene.sealAndFindTail(SEGMENT)).isEqualTo(4L * Integer.MAX_VALUE + 3);
        assertThat(scene.read(SEGMENT, 1L << 32, appender.next(), 1).getFirst().offset())
                .isEqualTo(2L * Integer.MAX_VALUE);
        scene.assertHolds(appender, appender.next());
    }

    @Test
    protected void aSealBreaksTheAppenderAndCanBeRepeated() {
        Scene scene = new Scene(7);
        TestAppender appender = scene.written(5);
        assertThat(scene.sealAndFindTail(SEGMENT)).isEqualTo(5);
        assertThat(scene.sealAndFindTail(SEGMENT)).isEqualTo(5);

        appender.appendBlocks(1);
        scene.world.runUntil(PATIENCE, "the appender breaks", () -> appender.broken() != null);
        assertThat(appender.durable()).isEqualTo(5);
    }

    @Test
    @Tag("trap-8")
    protected void aSealMayComeBeforeTheFirstAppend() {
        Scene scene = new Scene(8);
        Placement placement = scene.link(SEGMENT);
        assertThat(scene.sealAndFindTail(SEGMENT)).isZero();

        TestAppender appender = new TestAppender(SEGMENT, scene.writer.loglet(SEGMENT, placement));
        appender.appendBlocks(1);
        scene.world.runUntil(PATIENCE, "the appender breaks", () -> appender.broken() != null);
        assertThat(appender.durable()).isZero();
    }

    @Test
    protected void aClosedAppenderIsSilent() {
        Scene scene = new Scene(9);
        TestAppender appender = scene.written(5);
        appender.appendBlocks(5);
        appender.close();
        scene.world.runFor(Duration.ofSeconds(5));

        long tail = scene.sealAndFindTail(SEGMENT);
        assertThat(tail).isBetween(5L, 10L);
        scene.assertHolds(appender, tail);
    }

    @Test
    @Tag("trap-39")
    protected void confirmedBlocksAndSealsSurvivePowerLossEverywhere() {
        Scene scene = new Scene(10);
        TestAppender sealed = scene.open(new SegmentId(4, 1, 0));
        TestAppender appender = scene.written(30);
        assertThat(scene.sealAndFindTail(sealed.segment())).isZero();
        appender.appendBlocks(1);
        scene.confirm(appender);
        scene.servers.losePowerAndRestart();

        sealed.appendBlocks(1);
        scene.world.runUntil(PATIENCE, "the appender breaks", () -> sealed.broken() != null);
        assertThat(sealed.durable()).isZero();
        assertThat(scene.sealAndFindTail(SEGMENT)).isEqualTo(31);
        scene.assertHolds(appender, 31);
    }

    @Test
    @Tag("trap-9")
    protected void aDeadSegmentIsFreedAndConfirmsNothingMore() {
        Scene scene = new Scene(11);
        TestAppender appender = scene.open(SEGMENT);
        IntStream.range(0, 100).forEach(block -> appender.append(1, 20_000));
        scene.confirm(appender);
        Loglet loglet = scene.loglet(SEGMENT);
        assertThat(scene.servers.storedBytes()).isGreaterThan(2_000_000);

        scene.registry.cutOff("writer");
        scene.registry.trim(SEGMENT);
        scene.world.runUntil(PATIENCE, "the space is freed", () -> scene.servers.storedBytes() < 100_000);
        appender.appendBlocks(1);
        scene.world.runUntil(PATIENCE, "the appender breaks", () -> appender.broken() != null);

        assertThat(appender.durable()).isEqualTo(100);
        assertThatThrownBy(() -> scene.persist(() -> loglet.read(0, 100, 1000)))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.GONE));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    @Tag("trap-2")
    protected void aTailFoundAmidAppendsAndLostMessagesCoversAllThatIsEverConfirmed(long seed) {
        Scene scene = new Scene(seed);
        TestAppender appender = scene.written(1);
        scene.world.wires().setChaos(seed % 3 * 0.05);
        for (int tick = 0; tick < 1000; tick++) {
            scene.world.after(Duration.ofMillis(tick), () -> appender.appendBlocks(appender.broken() == null ? 1 : 0));
        }
        scene.world.runFor(Duration.ofMillis(scene.world.random().nextInt(600)));

        long tail = scene.sealAndFindTail(SEGMENT);
        scene.world.runFor(Duration.ofSeconds(10));
        assertThat(appender.durable()).isLessThanOrEqualTo(tail);
        scene.registry.end(SEGMENT, tail);
        scene.assertHolds(appender, tail);
    }
}
