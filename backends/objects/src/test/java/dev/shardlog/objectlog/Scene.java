package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Call;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Services, a node that writes, and another that seals and reads. */
final class Scene {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    final World world;
    final FakeRegistry registry;
    final Services services;
    final SimBucket bucket;
    final Backend writer;
    final SimNode otherNode;
    final Backend other;

    private final Map<SegmentId, Placement> placements = new HashMap<>();

    Scene(int serviceCount, ObjectTuning tuning) {
        this(1, serviceCount, tuning);
    }

    Scene(long seed, int serviceCount, ObjectTuning tuning) {
        world = new World(seed);
        registry = new FakeRegistry(world);
        services = new Services(world, registry, serviceCount, tuning);
        bucket = services.bucket;
        SimNode writerNode = world.start("writer");
        writer = services.connect(writerNode, registry.view(writerNode));
        otherNode = world.start("other");
        other = services.connect(otherNode, registry.view(otherNode));
    }

    /** Makes the services write windows, as they do by default. */
    Scene withLongRetention() {
        registry.setRetention(Duration.ofDays(2));
        return this;
    }

    static boolean isUpload(Call call) {
        return call.verb() == Verb.PUT && call.key().contains("/o-");
    }

    /** Leaves each object as the only record of what it holds. */
    void refuseDirectories() {
        bucket.refuse(call -> call.verb() == Verb.PUT && call.key().contains("/d-"));
    }

    TestAppender open(int shard) {
        return open(new SegmentId(shard, 1, 0));
    }

    TestAppender open(SegmentId id) {
        TestAppender appender = openUnlinked(id);
        link(appender);
        return appender;
    }

    TestAppender openUnlinked(SegmentId id) {
        until("a placement", () -> writer.place(id.shard()).isPresent());
        Placement placement = writer.place(id.shard()).orElseThrow();
        placements.put(id, placement);
        return new TestAppender(id, writer.loglet(id, placement));
    }

    void link(TestAppender appender) {
        registry.link(appender.segment(), requireNonNull(placements.get(appender.segment())));
    }

    /** An appender to the first segment of a shard, which must not break. */
    Loglet.Appender openBare(int shard) {
        return writer.loglet(new SegmentId(shard, 1, 0), writer.place(shard).orElseThrow())
                .open(new Loglet.Listener() {
                    @Override
                    public void durable(long tail) {}

                    @Override
                    public void broken(Failure cause) {
                        throw new AssertionError(cause);
                    }
                });
    }

    /** Stores one block of each appender in each of so many objects. */
    void write(int objects, int payloadBytes, List<TestAppender> appenders) {
        for (int object = 0; object < objects; object++) {
            appenders.forEach(appender -> appender.append(1, payloadBytes));
            until("confirmation", () -> appenders.stream().allMatch(TestAppender::allDurable));
        }
    }

    void write(int objects, TestAppender... appenders) {
        write(objects, 100, List.of(appenders));
    }

    void end(TestAppender appender) {
        appender.close();
        registry.end(appender.segment(), appender.durable());
    }

    Placement.Holder holder(TestAppender appender) {
        return requireNonNull(placements.get(appender.segment())).holders().getFirst();
    }

    String placed(int shard) {
        return writer.place(shard).orElseThrow().holders().getFirst().name();
    }

    Loglet loglet(TestAppender appender) {
        return other.loglet(appender.segment(), requireNonNull(placements.get(appender.segment())));
    }

    long sealAndFindTail(TestAppender appender) {
        return world.await(persist(loglet(appender)::findTail));
    }

    <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        return otherNode.retry(Duration.ofMillis(100), () -> true, attempt);
    }

    /** Reads a range, and fails the test unless it is what was sent. */
    CompletableFuture<Done> verify(TestAppender appender, long from, long limit, int maxBytes) {
        if (from >= limit) {
            return Done.now();
        }
        return persist(() -> loglet(appender).read(from, limit, maxBytes)).thenCompose(blocks -> {
            long next = blocks.getLast().nextOffset();
            List<Block> sent = appender.sentBelow(Math.min(next, limit)).stream()
                    .filter(block -> block.nextOffset() > from)
                    .toList();
            assertThat(Arrays.equals(Block.join(blocks), Block.join(sent)))
                    .as("what is read is what was sent")
                    .isTrue();
            return verify(appender, next, limit, maxBytes);
        });
    }

    void assertHolds(TestAppender appender, long limit) {
        world.await(verify(appender, 0, limit, 1 << 20));
    }

    List<String> shared() {
        return bucket.keys(Keys.LOG).stream()
                .filter(key -> Keys.parseSequence(key).isPresent())
                .toList();
    }

    List<String> windows() {
        return bucket.keys(Keys.LOG).stream()
                .filter(key -> Keys.parseWindow(key).isPresent())
                .toList();
    }

    Table table(String key) {
        return Table.parse(requireNonNull(bucket.objects().get(key)), 0);
    }

    /** For running one part of a service by itself. */
    ServiceContext contextOnOtherNode() {
        Presence nobody = new FakeRegistry(world).join(otherNode, "zone");
        return new ServiceContext(otherNode, bucket.view(otherNode), registry.view(otherNode), nobody, Tunings.SMALL);
    }

    boolean isClean() {
        return bucket.keys(Keys.LOG).isEmpty() && bucket.keys(Keys.PACKS).isEmpty();
    }

    void until(String what, BooleanSupplier condition) {
        world.runUntil(PATIENCE, what, condition);
    }

    void pass(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    long millisFor(Runnable action) {
        long startNs = world.nowNs();
        action.run();
        return (world.nowNs() - startNs) / 1_000_000;
    }

    long requestsFor(Verb verb, Runnable action) {
        long before = bucket.count(verb);
        action.run();
        return bucket.count(verb) - before;
    }
}
