package dev.shardlog.simulator.documents;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.SealSegment;
import dev.shardlog.broker.SealShard;
import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.OrderCeiling;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.ClusterClock.ReadClock;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Address;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A write with a new field is sent after another has been acknowledged, in another shard or partition. */
@Tag("slow")
class FieldOrderTest {
    private static final int SHARDS = 4;
    private static final int PAIRS = 24;

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(SHARDS, 3, 1, 2, 3, 1, 4, Duration.ofDays(1)), BROKERS);
    private final Http http = new Http(cluster, "admin");
    private Producer producer;
    private int ids;

    @BeforeEach
    void twoPartitions() {
        cluster.awaitGreen();
        http.await("PUT /_log/settings", "{\"partitions\":\"2\"}");
        world.runUntil(
                Duration.ofMinutes(2),
                "two partitions",
                () -> partitions().size() == 2 && !cluster.state().layout().isChanging());
        cluster.awaitGreen();
        http.await("PUT /shop", "");
        SimNode app = world.start("app");
        producer = new Producer(app, new Clients(cluster).router(app), ProducerOptions.DEFAULT);
    }

    @Test
    void theEarlierWriteChoosesTheType() {
        sendPairs();
        assertEarlierTypes();
    }

    @Test
    void alsoWhileTheIndexersArePaused() {
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @Test
    void alsoWhenAWritersClockIsALittleWrong() {
        cluster.skewClock("writer-1", Duration.ofMillis(600));
        world.runFor(Duration.ofSeconds(5));
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @Test
    void alsoAfterEveryClockHasBeenSetBack() {
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        world.runFor(Duration.ofSeconds(5));
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @Test
    void alsoAfterATakeoverWhileTheTimestampsAreAheadOfTheDate() {
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        world.runFor(Duration.ofSeconds(5));
        cluster.node("writer-1").kill();
        cluster.reboot("writer-1");
        world.runFor(Duration.ofSeconds(5));
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @Test
    void alsoWhenOneWriterLearnsLaterThatTheClocksWereSetBack() {
        cluster.node("writer-1").pause();
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        world.runFor(Duration.ofMillis(500));
        cluster.node("writer-1").resume();
        world.runFor(Duration.ofSeconds(5));
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @Test
    void alsoBeforeTheWritersHaveHeardFromEachOtherOfTheStep() {
        cluster.node("writer-1").pause();
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        world.runFor(Duration.ofMillis(500));
        cluster.node("writer-1").resume();
        world.runFor(Duration.ofMillis(500));
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @Test
    void alsoAfterAllNodesHaveRestartedWhileTheTimestampsAreAheadOfTheDate() {
        http.await("PUT /other", "");
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        world.runFor(Duration.ofSeconds(5));
        send(Write.upsert("other", "d", "{}"));
        cluster.names().forEach(name -> cluster.node(name).kill());
        cluster.names().forEach(cluster::reboot);
        world.runFor(Duration.ofSeconds(20));
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void alsoWhileTheClocksAreBeingSet(int hours) {
        whilePaused(
                cluster.names(Role.INDEXER),
                () -> sendPairs(pair -> {
                    world.runFor(Duration.ofMillis(100));
                    if (pair == PAIRS / 4) {
                        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(hours)));
                    }
                }));
        assertEarlierTypes();
    }

    @Test
    void alsoAtOnceAfterAllNodesHaveStartedWithAnEarlierDate() {
        http.await("PUT /other", "");
        world.runFor(Duration.ofSeconds(5));
        send(Write.upsert("other", "d", "{}"));
        cluster.names().forEach(name -> cluster.node(name).kill());
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        cluster.names().forEach(cluster::reboot);
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void alsoBeforeAnyWriterHasReadTheEarlierWritesShardSinceSuchAStart(int earlierStarts) {
        for (int start = 0; start < earlierStarts; start++) {
            cluster.names().forEach(name -> cluster.node(name).kill());
            cluster.names().forEach(cluster::reboot);
            cluster.awaitGreen();
        }
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).kill());
        send(Write.upsert("shop", idIn(0), "{}"));
        world.runFor(Duration.ofSeconds(60));
        send(Write.upsert("shop", idIn(0), sized(0, "\"XL\"")));
        cluster.names().forEach(name -> cluster.node(name).kill());
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        Wires.Rule unread = keepUnsealed(0);
        cluster.names().forEach(cluster::reboot);
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        send(Write.upsert("shop", idIn(1), sized(0, "42")));
        unread.lift();
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).resume());
        cluster.awaitGreen();
        assertThat(count()).as("the documents").isEqualTo(3);
    }

    @Test
    void theCeilingMovesOnBeforeTheOrderReachesIt() {
        OrderCeiling first = OrderCeiling.of(cluster.state());
        ReadClock jump = new ReadClock(first.ceilingMicros() - 60_000_000);
        Address writer = cluster.state().members().get("writer-1").address();
        world.await(world.start("reader").network().call(writer, jump, Duration.ofSeconds(1)));
        world.runFor(Duration.ofSeconds(1));

        OrderCeiling next = OrderCeiling.of(cluster.state());
        assertThat(next.startMicros()).isEqualTo(first.startMicros());
        assertThat(next.isNear(first.ceilingMicros())).isFalse();
    }

    @Test
    void writersThatRestartGoOnFromWhatOtherNodesRemember() {
        OrderCeiling first = OrderCeiling.of(cluster.state());
        cluster.names(Role.WRITER).forEach(name -> cluster.node(name).kill());
        cluster.names(Role.WRITER).forEach(cluster::reboot);
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
        assertThat(OrderCeiling.of(cluster.state())).isEqualTo(first);
    }

    @Test
    void alsoIfEveryNodeThatRemembersTheOrderIsCutOffFromThoseThatRestart() {
        String kept = cluster.state().shard(0).owner();
        int other = cluster.state().shards().stream()
                .filter(shard -> !shard.owner().equals(kept))
                .findFirst()
                .orElseThrow()
                .number();
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).kill());
        send(Write.upsert("shop", idIn(0), "{}"));
        Wires.Rule unread = keepUnsealed(0);
        List<String> others = cluster.names(Role.METADATA, Role.WRITER, Role.INDEXER, Role.COORDINATOR).stream()
                .filter(name -> !name.equals(kept))
                .toList();
        Wires.Rule cut = world.wires()
                .drop(message -> message.request() instanceof ReadClock
                        ? others.contains(message.from()) != others.contains(message.to())
                        : List.of(message.from(), message.to()).contains(kept)
                                && message.request().getClass().getEnclosingClass() == MetadataProtocol.class);
        others.forEach(name -> cluster.node(name).kill());
        others.forEach(cluster::reboot);
        whilePaused(cluster.names(Role.INDEXER), () -> {
            send(Write.upsert("shop", idIn(other), sized(0, "\"XL\"")));
            send(Write.upsert("shop", idIn(0), sized(0, "42")));
            unread.lift();
            cut.lift();
        });
        cluster.awaitGreen();
        assertThat(count()).as("the documents").isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"its shard is sealed", "it answers", "it is declared lost"})
    void writersThatRestartWaitForOneThatMayStillLogUntil(String end) {
        String kept = cluster.state().shard(0).owner();
        int other = cluster.state().shards().stream()
                .filter(shard -> !shard.owner().equals(kept))
                .findFirst()
                .orElseThrow()
                .number();
        String restarted = cluster.state().shard(other).owner();
        send(Write.upsert("shop", idIn(0), "{}"));
        Wires.Rule unread = keepUnsealed(0);
        List<String> others = cluster.names(Role.METADATA, Role.WRITER, Role.INDEXER, Role.COORDINATOR).stream()
                .filter(name -> !name.equals(kept))
                .toList();
        Wires.Rule cut = world.wires()
                .drop(message -> message.request() instanceof ReadClock
                        ? others.contains(message.from()) != others.contains(message.to())
                        : List.of(message.from(), message.to()).contains(kept)
                                && (others.contains(message.from()) || others.contains(message.to())));
        others.forEach(name -> cluster.node(name).kill());
        others.forEach(cluster::reboot);

        CompletableFuture<?> sent = producer.append(List.of(Write.upsert("shop", idIn(other), "{}")));
        world.runFor(Duration.ofSeconds(15));
        assertThat(sent).as("a write by a new time").isNotDone();
        assertThat(cluster.condition(restarted).waitingFor())
                .contains(kept + " to answer or be declared lost, or for the seals of shards [0]");

        switch (end) {
            case "its shard is sealed" -> unread.lift();
            case "it answers" -> cut.lift();
            default -> {
                cluster.node(kept).kill();
                long run = cluster.state().members().get(kept).incarnation();
                world.await(
                        cluster.attach("admin-2").metadata().commit(new MemberCommand.Judge(kept, run, Liveness.LOST)));
            }
        }
        world.runUntil(Duration.ofSeconds(10), "the write", sent::isDone);
        assertThat(sent).isCompleted();
    }

    @Test
    void alsoAfterTheNodesHaveRestartedInTurnWhileTheTimestampsAreAheadOfTheDate() {
        cluster.names().forEach(name -> cluster.skewClock(name, Duration.ofHours(-1)));
        for (String name : cluster.names()) {
            world.runFor(Duration.ofSeconds(5));
            cluster.node(name).kill();
            cluster.reboot(name);
        }
        world.runFor(Duration.ofSeconds(20));
        whilePaused(cluster.names(Role.INDEXER), this::sendPairs);
        assertEarlierTypes();
    }

    @Test
    void patchesThatCrossBetweenPartitionsDoNotWaitForEachOther() {
        List<String> known = IntStream.range(0, SHARDS).mapToObj(this::idIn).toList();
        known.forEach(id -> send(Write.upsert("shop", id, "{}")));
        whilePaused(cluster.names(Role.INDEXER), () -> {
            for (int n = 0; n < PAIRS; n++) {
                send(Write.set("shop", known.get(n % SHARDS), sized(n, "\"XL\"")));
                send(Write.set("shop", known.get(laterShard(n)), sized(n, "42")));
            }
        });
        assertThat(count()).isEqualTo(SHARDS);
        IntStream.range(0, PAIRS).forEach(n -> assertThat(typeOf("size" + n)).isEqualTo("text"));
    }

    @Test
    void anEarlierWriteThatIsRejectedChoosesNothing() {
        whilePaused(partitions().getFirst().replicas(), () -> {
            send(Write.set("shop", idIn(shardOf(0)), sized(0, "\"XL\"")));
            send(Write.upsert("shop", idIn(shardOf(1)), sized(0, "42")));
        });
        assertThat(count()).isOne();
        assertThat(typeOf("size0")).isEqualTo("long");
    }

    @Test
    void aPartitionThatIsAwayHoldsUpNoWriteThatAgreesWithItsOwn() {
        List<String> away = partitions().getFirst().replicas();
        assertThat(partitions().getLast().replicas()).doesNotContainAnyElementsOf(away);
        whilePaused(away, () -> {
            send(Write.upsert("shop", idIn(shardOf(0)), "{\"size0\":\"XL\",\"colour\":\"red\"}"));
            send(Write.upsert("shop", idIn(shardOf(1)), sized(0, "42")));
            String behind = idIn(shardOf(1));
            send(Write.upsert("shop", behind, "{}"));
            String agrees = idIn(partitions().getLast().shards().getLast());
            send(Write.upsert("shop", agrees, "{\"colour\":\"blue\",\"brand\":\"x\"}"));
            world.runFor(Duration.ofSeconds(7));
            assertThat(read("/shop/_doc/" + agrees).at("/found").asBoolean()).isTrue();
            assertThat(read("/shop/_doc/" + behind).at("/found").asBoolean()).isTrue();
            assertThat(typeOf("size0")).isEmpty();
            assertThat(cluster.condition(partitions().getLast().replicas().getFirst())
                            .problems())
                    .anyMatch(problem -> problem.contains("earlier write at position"));
        });
        assertThat(count()).isEqualTo(4);
        assertThat(typeOf("size0")).isEqualTo("text");
    }

    @Test
    void theLastFieldOfAnIndexGoesToTheEarlierWrite() {
        String all = IntStream.range(1, Mapping.MAX_FIELDS)
                .mapToObj(n -> "\"f" + n + "\":{\"type\":\"long\"}")
                .collect(Collectors.joining(","));
        http.await("PUT /shop/_mapping", "{\"properties\":{" + all + "}}");
        whilePaused(partitions().getFirst().replicas(), () -> {
            send(Write.upsert("shop", idIn(shardOf(0)), sized(0, "1")));
            send(Write.upsert("shop", idIn(shardOf(1)), sized(1, "1")));
        });
        assertThat(count()).isOne();
        assertThat(typeOf("size0")).isEqualTo("long");
    }

    /** Text takes a number too, and a number its digits, so no write is rejected if the earlier one chooses. */
    private void sendPairs() {
        sendPairs(pair -> {});
    }

    private void sendPairs(IntConsumer beforeEach) {
        for (int n = 0; n < PAIRS; n++) {
            beforeEach.accept(n);
            send(Write.upsert("shop", idIn(n % SHARDS), sized(n, n % 5 == 0 ? "7" : "\"XL\"")));
            send(Write.upsert("shop", idIn(laterShard(n)), sized(n, n % 5 == 0 ? "\"42\"" : "42")));
        }
    }

    private void assertEarlierTypes() {
        assertThat(count()).as("the documents").isEqualTo(2 * PAIRS);
        IntStream.range(0, PAIRS).forEach(n -> assertThat(typeOf("size" + n)).isEqualTo(n % 5 == 0 ? "long" : "text"));
    }

    private Wires.Rule keepUnsealed(int shard) {
        return world.wires()
                .drop(message -> (message.request() instanceof SealShard seal && seal.shard() == shard)
                        || (message.request() instanceof SealSegment one
                                && one.segment().shard() == shard));
    }

    private void whilePaused(List<String> indexers, Runnable writes) {
        indexers.forEach(name -> cluster.node(name).pause());
        writes.run();
        world.runFor(Duration.ofSeconds(2));
        indexers.forEach(name -> cluster.node(name).resume());
    }

    private static int laterShard(int pair) {
        return (pair + 1 + pair / SHARDS % (SHARDS - 1)) % SHARDS;
    }

    private static String sized(int n, String value) {
        return "{\"size" + n + "\":" + value + "}";
    }

    private List<Partition> partitions() {
        return cluster.state().layout().partitions();
    }

    private int shardOf(int partition) {
        return partitions().get(partition).shards().getFirst();
    }

    private String idIn(int shard) {
        do {
            ids++;
        } while (Write.shardOf("shop", "d" + ids, SHARDS) != shard);
        return "d" + ids;
    }

    private void send(Write write) {
        world.await(producer.append(List.of(write)));
    }

    private int count() {
        http.await("POST /shop/_refresh", "");
        return http.await("GET /shop/_count", "").at("/count").asInt();
    }

    /** From a gateway that is never paused. */
    private JsonNode read(String path) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo("writer-1", "GET " + path, "", null, answer::complete);
        assertThat(world.await(answer).status()).isEqualTo(200);
        return answer.join().json();
    }

    private String typeOf(String field) {
        JsonNode type = read("/shop/_mapping").at("/shop/mappings/properties/" + field + "/type");
        return type.asString("");
    }
}
