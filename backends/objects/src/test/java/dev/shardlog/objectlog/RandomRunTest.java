package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.testkit.SimBucket.Speed;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends, cuts, takeovers, reads and trims under random faults, late listings and damage. {@code -Dseeds=N} runs more. */
@Tag("slow")
class RandomRunTest {
    private static final int SHARDS = 5;
    private static final int SERVICES = 3;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsConfirmedIsKeptUntilItIsTrimmedAndThenFreed(long seed) {
        new Run(seed).run();
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, -2, -3, -4, -5, -6, -7, -8, -9, -10, -11, -12})
    void alsoWhenTheBlocksCompress(long seed) {
        Run run = new Run(seed);
        run.compresses = true;
        run.run();
    }

    @Test
    void aSeedReplays() {
        assertThat(new Run(7).run()).isEqualTo(new Run(7).run());
    }

    private record Ended(TestAppender appender, long length) {}

    private static final class Run {
        private final Scene scene;
        private final RandomGenerator random;
        private final Map<Integer, TestAppender> open = new TreeMap<>();
        private final Set<Integer> takingOver = new TreeSet<>();
        private final List<Ended> ended = new ArrayList<>();
        private final List<Ended> recovered = new ArrayList<>();
        private final Set<SegmentId> trimmed = new TreeSet<>();
        private final Spoiler spoiler;
        private final int spoilEvery;
        private int segments;
        private boolean compresses;

        Run(long seed) {
            scene = new Scene(seed, SERVICES, Tunings.SMALL);
            random = scene.world.random();
            scene.world.wires().skipEncoding();
            scene.world.wires().setChaos(random.nextInt(3) * 0.02);
            scene.bucket.setSpeed(random.nextBoolean() ? Speed.S3 : Speed.LOCAL);
            scene.bucket.setChaos(random.nextInt(3) * 0.02);
            scene.bucket.setErrors(random.nextInt(3) * 0.03);
            scene.bucket.setPageSize(random.nextBoolean() ? 20 : 1000);
            scene.bucket.setEmptyPages(random.nextInt(3) * 0.3);
            spoiler = new Spoiler(scene);
            spoilEvery = random.nextBoolean() ? 15 : 300;
            lagListings();
            if (seed % 3 != 0) {
                scene.withLongRetention();
            }
        }

        long run() {
            for (int step = 0; step < 1500; step++) {
                act(random.nextInt(SHARDS));
                if (random.nextInt(100) == 0) {
                    injectFault(Services.name(random.nextInt(SERVICES)), Duration.ofMillis(random.nextInt(6000)));
                }
                if (random.nextInt(spoilEvery) == 0) {
                    spoiler.spoilOne(Duration.ofMillis(random.nextInt(6000)));
                }
                if (random.nextInt(500) == 0) {
                    lagListings();
                }
                scene.pass(random.nextInt(30));
            }
            scene.world.wires().setChaos(0);
            scene.bucket.setChaos(0);
            scene.bucket.setErrors(0);
            scene.pass(7000);
            scene.until("takeovers finish", takingOver::isEmpty);
            scene.until(
                    "appends settle",
                    () -> open.values().stream().allMatch(each -> each.allDurable() || each.broken() != null));
            List.copyOf(open.keySet()).forEach(this::takeOver);
            scene.until("takeovers finish", takingOver::isEmpty);
            scene.bucket.setListingLag(Duration.ZERO, Duration.ZERO);
            scene.bucket.setLaggingSite(0, Duration.ZERO);
            check();
            return scene.world.trace();
        }

        private void lagListings() {
            Duration most = Duration.ofSeconds(random.nextBoolean() ? 0 : random.nextInt(20));
            scene.bucket.setListingLag(random.nextBoolean() ? most : Duration.ZERO, most);
            scene.bucket.setLaggingSite(random.nextInt(3) * 0.25, most);
        }

        private void check() {
            assertThat(ended.stream().mapToLong(Ended::length).sum())
                    .as("progress")
                    .isPositive();
            ended.forEach(each -> scene.assertHolds(each.appender(), each.length()));
            scene.until(
                    "everything is packed", () -> scene.bucket.keys(Keys.LOG).isEmpty());
            ended.forEach(each -> scene.assertHolds(each.appender(), each.length()));
            recovered.forEach(each -> assertThat(each.appender().durable()).isLessThanOrEqualTo(each.length()));
            ended.forEach(each -> trim(each.appender().segment()));
            scene.pass(20_000);
            scene.until("everything is deleted", scene::isClean);
        }

        private void act(int shard) {
            TestAppender appender = open.get(shard);
            if (appender == null) {
                if (scene.writer.place(shard).isPresent()) {
                    open.put(shard, scene.open(new SegmentId(shard, 1, segments++)));
                }
                return;
            }
            int dice = random.nextInt(100);
            if (dice < 2) {
                takeOver(shard);
            } else if (!takingOver.contains(shard) && (dice < 4 || appender.broken() != null)) {
                scene.end(appender);
                ended.add(new Ended(appender, appender.durable()));
                open.remove(shard);
            } else if (dice < 7) {
                // A shard's segments die in order.
                ended.stream()
                        .filter(each -> each.appender().segment().shard() == shard)
                        .findFirst()
                        .ifPresent(oldest -> {
                            trim(oldest.appender().segment());
                            ended.remove(oldest);
                        });
            } else if (dice < 12) {
                read(appender, appender.durable());
            } else if (dice < 17 && !ended.isEmpty()) {
                Ended old = ended.get(random.nextInt(ended.size()));
                read(old.appender(), old.length());
            } else if (compresses) {
                byte[] payload = new byte[random.nextInt(1 << random.nextInt(14))];
                Arrays.fill(payload, (byte) random.nextInt());
                appender.append(1 + random.nextInt(3), payload);
            } else {
                appender.append(1 + random.nextInt(3), random.nextInt(1 << random.nextInt(12)));
            }
        }

        private void trim(SegmentId segment) {
            trimmed.add(segment);
            scene.registry.trim(segment);
        }

        private void read(TestAppender appender, long limit) {
            scene.otherNode.when(
                    scene.verify(appender, random.nextLong(limit + 1), limit, 1 << random.nextInt(16)),
                    done -> {},
                    failure -> assertThat(trimmed).as(failure.getMessage()).contains(appender.segment()));
        }

        /** The old appender goes on as if nothing had happened, and the end is recorded only after a while. */
        private void takeOver(int shard) {
            TestAppender appender = requireNonNull(open.get(shard));
            if (!takingOver.add(shard)) {
                return;
            }
            Loglet loglet = scene.loglet(appender);
            CompletableFuture<Long> found = scene.persist(loglet::findTail)
                    .thenCompose(tail -> scene.otherNode
                            .sleep(Duration.ofMillis(random.nextInt(1000)))
                            .thenApply(done -> tail));
            scene.otherNode.when(
                    found,
                    tail -> {
                        scene.registry.end(appender.segment(), tail);
                        ended.add(new Ended(appender, tail));
                        recovered.add(ended.getLast());
                        open.remove(shard);
                        takingOver.remove(shard);
                    },
                    failure -> {
                        throw new AssertionError(failure);
                    });
        }

        private void injectFault(String name, Duration period) {
            World world = scene.world;
            SimNode node = scene.services.node(name);
            switch (random.nextInt(8)) {
                case 0 -> scene.services.restart(name);
                case 1 -> {
                    scene.services.kill(name);
                    world.after(period, () -> scene.services.restart(name));
                }
                case 2 -> {
                    node.pause();
                    world.after(period, node::resume);
                }
                case 3 ->
                    world.after(
                            period,
                            world.wires()
                                    .drop(message -> !message.from().equals("writer")
                                            && message.to().equals(name))::lift);
                case 4 -> {
                    scene.registry.cutOff(name);
                    world.after(period, () -> scene.registry.reconnect(name));
                }
                case 5 ->
                    world.after(period, scene.bucket.hold(call -> call.node().equals(name))::lift);
                case 6 -> world.after(period, scene.bucket.holdReplies(call -> random.nextBoolean())::lift);
                default -> {
                    scene.registry.judge(name, Registry.Liveness.DOWN);
                    world.after(period, () -> scene.registry.judge(name, Registry.Liveness.UP));
                }
            }
        }
    }
}
