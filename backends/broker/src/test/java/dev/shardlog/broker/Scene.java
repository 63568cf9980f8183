package dev.shardlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.StoredBlocks;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Brokers, a writer W, and two nodes S and T that seal and read. */
final class Scene {
    static final SegmentId SEGMENT = new SegmentId(0, 1, 0);
    static final Duration PATIENCE = Duration.ofMinutes(1);

    record Place(String file, int at) {}

    final World world;
    final Wires wires;
    final FakeRegistry registry;
    final Brokers brokers;

    private final Map<String, SimNode> clients = new TreeMap<>();
    private final Map<String, Backend> backends = new TreeMap<>();

    Scene(long seed, int brokerCount) {
        this(seed, brokerCount, BrokerTuning.SMALL);
    }

    Scene(long seed, int brokerCount, BrokerTuning tuning) {
        world = new World(seed);
        wires = world.wires();
        registry = new FakeRegistry(world);
        brokers = new Brokers(world, registry, brokerCount, tuning);
        for (String name : List.of("W", "S", "T")) {
            SimNode node = world.start(name);
            clients.put(name, node);
            backends.put(name, brokers.connect(node, registry.view(node)));
        }
        awaitGreen();
    }

    Scene() {
        this(1, 3);
    }

    /** Matches the requests of one type from a node to any of the brokers whose letters are given. */
    static Predicate<Wires.Message> sent(Class<?> type, String from, String brokers) {
        return message ->
                type.isInstance(message.request()) && message.from().equals(from) && brokers.contains(message.to());
    }

    static Predicate<Wires.Message> between(String node, String brokers) {
        return message -> (message.from().equals(node) && brokers.contains(message.to()))
                || (message.to().equals(node) && brokers.contains(message.from()));
    }

    SimNode client(String name) {
        return clients.get(name);
    }

    Optional<Placement> place(int shard) {
        return backends.get("W").place(shard);
    }

    /** The brokers that W's next segment of a shard would be written to. */
    List<String> writtenTo(int shard) {
        return place(shard).stream()
                .flatMap(placement -> placement.holders().stream())
                .filter(holder -> holder.incarnation() != Placements.ABSENT)
                .map(Holder::name)
                .toList();
    }

    TestAppender open(SegmentId id) {
        registry.link(id, place(id.shard()).orElseThrow());
        return new TestAppender(id, loglet("W", id));
    }

    /** Opens a segment and brings some blocks to every broker that can be reached. */
    TestAppender written(SegmentId id, int blocks, int payloadBytes) {
        TestAppender appender = open(id);
        IntStream.range(0, blocks).forEach(block -> appender.append(1, payloadBytes));
        await("confirmation", appender::allDurable);
        runMillis(20);
        return appender;
    }

    TestAppender written(int blocks) {
        return written(SEGMENT, blocks, 40);
    }

    /** Appends one block whose copies for the brokers named are held back on the wire. */
    Wires.Rule appendExceptTo(TestAppender appender, String missed) {
        Wires.Rule rule = wires.hold(sent(AppendBlocks.class, "W", missed));
        appender.appendBlocks(1);
        runMillis(20);
        assertThat(rule.hits()).isEqualTo(missed.length());
        return rule;
    }

    Loglet loglet(String node, SegmentId id) {
        return backends.get(node).loglet(id, registry.placementOf(id));
    }

    <T> CompletableFuture<T> persist(String node, Supplier<CompletableFuture<T>> attempt) {
        return client(node).retry(Duration.ofMillis(100), () -> true, attempt);
    }

    CompletableFuture<Long> startRecovery(String node, SegmentId id) {
        return persist(node, loglet(node, id)::findTail);
    }

    long recover(String node) {
        return world.await(startRecovery(node, SEGMENT));
    }

    /** What one broker holds. Asking seals the segment there. */
    SealSegment.Holding holding(String broker, SegmentId id) {
        return world.await(persist(
                "T",
                () -> client("T")
                        .network()
                        .call(World.addressOf(broker), new SealSegment(broker, id), Duration.ofSeconds(1))));
    }

    void assertReadable(TestAppender appender, long limit) {
        Loglet loglet = loglet("T", appender.segment());
        assertGives(appender, limit, at -> loglet.read(at, limit, 1 << 20));
    }

    /** Checks one broker's own copy, byte for byte. */
    void assertHolds(String broker, TestAppender appender, long limit) {
        assertGives(
                appender,
                limit,
                at -> client("T")
                        .network()
                        .call(
                                World.addressOf(broker),
                                new ReadBlocks(appender.segment(), at, limit, 1 << 20),
                                Duration.ofSeconds(1))
                        .thenApply(answer -> Block.split(answer.blocks())));
    }

    /** Flips a bit in the payload of a block, wherever a broker's files hold it. */
    void damage(String broker, Block block) {
        placesOf(broker, block)
                .forEach(place -> brokers.disk(broker).flipBit(place.file(), place.at() + block.size() - 1));
    }

    /** Wherever a broker's files hold a block, which is at least once. */
    List<Place> placesOf(String broker, Block block) {
        byte[] wanted = Block.join(List.of(block));
        List<Place> places = new ArrayList<>();
        for (String name : brokers.disk(broker).list()) {
            StoredBlocks.in(name, brokers.disk(broker).peek(name)).forEach((at, stored) -> {
                if (Arrays.equals(Block.join(List.of(stored)), wanted)) {
                    places.add(new Place(name, at));
                }
            });
        }
        assertThat(places).isNotEmpty();
        return places;
    }

    long figure(String broker, String name) {
        return registry.condition(broker).figures().get(name);
    }

    void awaitGreen() {
        await("every broker is ready", brokers::allReady);
    }

    void await(String what, BooleanSupplier condition) {
        world.runUntil(PATIENCE, what, condition);
    }

    void runMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    private void assertGives(TestAppender appender, long limit, Function<Long, CompletableFuture<List<Block>>> read) {
        List<Block> blocks = new ArrayList<>();
        for (long at = 0; at < limit; at = blocks.getLast().nextOffset()) {
            long from = at;
            blocks.addAll(world.await(persist("T", () -> read.apply(from))));
        }
        assertThat(Block.join(blocks)).isEqualTo(Block.join(appender.sentBelow(limit)));
    }
}
