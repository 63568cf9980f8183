package dev.shardlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded runs in which segments are written, cut, taken over and trimmed amid lost messages, pauses, partitions, power
 * losses and bad disks. {@code -Dseeds=5000} runs more of them, and {@code -Dseed=N} starts at that one.
 */
@Tag("slow")
class BrokerChaosTest {
    static LongStream seeds() {
        long first = Long.getLong("seed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", 25));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingConfirmedIsLostAndEveryEndedSegmentReachesThreeCopies(long seed) {
        assertThat(new Run(seed).play()).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingConfirmedIsLostWhileEveryDiskRotsAndBrokersLeave(long seed) {
        Run run = new Run(seed);
        Rot rot = new Rot(new Fleet(run.scene), run.unreliable, run.random);
        run.rots = true;
        run.everyTick = () -> {
            switch (run.random.nextInt(200)) {
                case 0 -> run.dismissForAWhile();
                case 1, 2, 3, 4 -> rot.strikeSeveral();
                default -> {}
            }
        };
        assertThat(run.play()).isPositive();
        assertThat(rot.strikes()).isPositive();
    }

    private record Fleet(Scene scene) implements Rot.Fleet {
        @Override
        public List<String> names() {
            return scene.brokers.names();
        }

        @Override
        public SimDisk disk(String name) {
            return scene.brokers.disk(name);
        }

        @Override
        public boolean isDead(SegmentId segment) {
            return scene.registry.placementOf(segment).holders().isEmpty();
        }

        @Override
        public boolean keeps(String name, SegmentId segment) {
            return scene.registry.placementOf(segment).names(name);
        }

        @Override
        public void restart(String name) {
            scene.brokers.restart(name, disk(name));
        }
    }

    @Test
    void aSeedReplays() {
        Run first = new Run(7);
        Run second = new Run(7);
        assertThat(first.play()).isEqualTo(second.play());
        assertThat(first.world.trace()).isEqualTo(second.world.trace());
    }

    private static final class Run {
        private static final int SHARDS = 3;

        final Scene scene;
        final World world;
        final RandomGenerator random;

        /** Each shard's open segment, or null while it is being taken over or has no placement. */
        final TestAppender[] open = new TestAppender[SHARDS];

        final Set<TestAppender> recovering = new HashSet<>();
        final List<TestAppender> deposed = new ArrayList<>();
        final Map<TestAppender, Long> ends = new LinkedHashMap<>();

        /** Within a run one disk may lose data, any number of times. The others only lose power. */
        final String unreliable;

        Runnable everyTick = () -> {};
        boolean rots;
        SimDisk oldDisk;
        int segments;

        Run(long seed) {
            scene = new Scene(seed, 3 + (int) (seed % 3));
            world = scene.world;
            random = world.random();
            unreliable = anyBroker();
            oldDisk = scene.brokers.emptyDisk();
            scene.wires.skipEncoding();
            scene.wires.setChaos(random.nextInt(3) * 0.02);
        }

        /** Returns how many blocks were checked. */
        long play() {
            for (int tick = 0; tick < 1000; tick++) {
                work(random.nextInt(SHARDS));
                if (random.nextInt(40) == 0) {
                    strike(anyBroker());
                }
                everyTick.run();
                reviveSometimes(20);
                scene.runMillis(random.nextInt(30));
            }
            scene.wires.setChaos(0);
            IntStream.range(0, SHARDS).filter(shard -> open[shard] != null).forEach(this::takeOver);
            scene.brokers.names().forEach(name -> scene.brokers.disk(name).losePowerAfter(-1));
            reviveSometimes(1);
            scene.runMillis(20_000);
            if (rots) {
                deposed.stream().filter(recovering::contains).forEach(this::explainWait);
            }
            scene.await("every takeover", recovering::isEmpty);
            scene.runMillis(6000);
            scene.awaitGreen();
            return check();
        }

        /**
         * A takeover rightly waits for a block of which no sound copy exists, if damage may have taken it: it cannot
         * know that the block was never confirmed. Only the writer knows, so here the writer ends the segment.
         */
        private void explainWait(TestAppender writer) {
            try {
                world.await(scene.loglet("S", writer.segment()).findTail());
            } catch (Failure wait) {
                assertThat(wait.getMessage())
                        .containsAnyOf(unreliable + " had it, and has lost it to damage", "has damage there");
                recovering.remove(writer);
                end(writer, writer.durable());
            }
        }

        private long check() {
            deposed.stream()
                    .filter(ends::containsKey)
                    .forEach(writer -> assertThat(writer.durable()).isLessThanOrEqualTo(ends.get(writer)));
            long blocks = 0;
            for (Map.Entry<TestAppender, Long> end : ends.entrySet()) {
                TestAppender writer = end.getKey();
                scene.registry
                        .placementOf(writer.segment())
                        .holders()
                        .forEach(holder -> scene.assertHolds(holder.name(), writer, end.getValue()));
                blocks += writer.sentBelow(end.getValue()).size();
            }
            ends.keySet().forEach(writer -> scene.registry.trim(writer.segment()));
            scene.await("empty disks", () -> scene.brokers.storedBytes() == 0);
            return blocks;
        }

        private void work(int shard) {
            if (!deposed.isEmpty() && random.nextInt(4) == 0) {
                deposed.getLast().appendBlocks(1);
            }
            TestAppender writer = open[shard];
            if (writer == null) {
                if (recovering.stream().noneMatch(old -> old.segment().shard() == shard)
                        && scene.place(shard).isPresent()) {
                    open[shard] = scene.open(new SegmentId(shard, 1, segments++));
                }
                return;
            }
            IntStream.rangeClosed(0, random.nextInt(3))
                    .forEach(block -> writer.append(1 + random.nextInt(3), random.nextInt(3000)));
            int choice = random.nextInt(60);
            if (choice == 0) {
                takeOver(shard);
            } else if (choice == 1 || writer.broken() != null) {
                writer.close();
                open[shard] = null;
                end(writer, writer.durable());
            } else if (choice == 2 && ends.size() > 5) {
                TestAppender trimmed = List.copyOf(ends.keySet()).get(random.nextInt(ends.size()));
                assertThat(deposed.contains(trimmed) ? trimmed.durable() : 0).isLessThanOrEqualTo(ends.remove(trimmed));
                scene.registry.trim(trimmed.segment());
            }
        }

        /** Two nodes race to recover the segment while its writer goes on, and the first tail wins. */
        private void takeOver(int shard) {
            TestAppender writer = open[shard];
            open[shard] = null;
            recovering.add(writer);
            deposed.add(writer);
            CompletableFuture<Long> tail = scene.startRecovery("S", writer.segment())
                    .applyToEither(scene.startRecovery("T", writer.segment()), first -> first);
            scene.client("S")
                    .when(
                            tail,
                            length -> {
                                if (recovering.remove(writer)) {
                                    end(writer, length);
                                }
                            },
                            failure -> assertThat(recovering).doesNotContain(writer));
        }

        private void end(TestAppender writer, long length) {
            ends.put(writer, length);
            scene.registry.end(writer.segment(), length);
        }

        private void strike(String name) {
            Brokers brokers = scene.brokers;
            Duration period = Duration.ofMillis(random.nextInt(4000));
            switch (random.nextInt(11)) {
                case 0 -> brokers.losePowerAndRestart();
                case 1 -> brokers.restart(name, brokers.disk(name));
                case 2, 3 -> brokers.disk(name).losePowerAfter(random.nextInt(20));
                case 4 -> {
                    SimNode node = brokers.node(name);
                    node.pause();
                    world.after(period, node::resume);
                }
                case 5 ->
                    world.after(
                            period,
                            scene.wires.drop(
                                    Scene.between(List.of("W", "S", "T").get(random.nextInt(3)), name))::lift);
                case 6 -> {
                    scene.registry.cutOff(name);
                    world.after(period, () -> scene.registry.reconnect(name));
                }
                case 7 -> {
                    brokers.node(name).kill();
                    scene.registry.judge(name, Liveness.DOWN);
                }
                case 8 -> {
                    SimDisk earlier = oldDisk;
                    oldDisk = brokers.disk(unreliable).copy();
                    brokers.restart(unreliable, random.nextBoolean() ? earlier : brokers.emptyDisk());
                }
                default -> flipBit(brokers.disk(unreliable));
            }
        }

        private void dismissForAWhile() {
            String name = anyBroker();
            scene.registry.dismiss(name);
            world.after(Duration.ofMillis(random.nextInt(4000)), () -> scene.registry.judge(name, Liveness.UP));
        }

        private void flipBit(SimDisk disk) {
            if (!disk.list().isEmpty()) {
                String file = disk.list().get(random.nextInt(disk.list().size()));
                int size = disk.peek(file).length;
                if (size > 0) {
                    // Headers and indexes lie at the starts of pages, and would seldom be hit otherwise.
                    int at = random.nextInt(size);
                    disk.flipBit(
                            file,
                            random.nextBoolean() ? at : Math.min(size - 1, at / 4096 * 4096 + random.nextInt(60)));
                }
            }
        }

        private void reviveSometimes(int oneIn) {
            for (String name : scene.brokers.names()) {
                if (!scene.brokers.node(name).alive() && random.nextInt(oneIn) == 0) {
                    scene.brokers.restart(name, scene.brokers.disk(name));
                }
            }
        }

        private String anyBroker() {
            return scene.brokers
                    .names()
                    .get(random.nextInt(scene.brokers.names().size()));
        }
    }
}
