package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.objectlog.ObjectBackend;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A simulated writer holds 64 KiB of writes that are not yet durable. */
class StuckShardsTest {
    private static final int LARGE_BYTES = 100 << 10;

    @ParameterizedTest
    @ValueSource(ints = {1, 15})
    void shardsOnADeadBackendStarveNoOther(int healthy) {
        Scene scene = new Scene(1, new SimCluster.Shape(healthy + 1, 3, 1, 1, 3, 1, 0, Duration.ofDays(1)), BROKERS);
        List<Integer> stuck = IntStream.range(0, healthy).boxed().toList();
        scene.world.await(scene.clients.order(OBJECTS, stuck));
        scene.until(
                "they are on objects",
                () -> stuck.stream().allMatch(shard -> scene.shard(shard).settledOn(OBJECTS)));
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        scene.call(healthy).await();
        scene.cluster.node("object-log-1").kill();
        var refused = stuck.stream().map(shard -> writeLarge(scene, shard)).toList();
        scene.runMillis(3000);
        assertThat(refused).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(scene.cluster.condition("writer-1").figures().get("unreleased_bytes"))
                .isLessThan(3L * LARGE_BYTES);

        var small = scene.call(healthy).send();
        scene.runMillis(20_000);
        assertThat(small).as("a small write to a healthy shard").isCompleted();
        var large = writeLarge(scene, healthy);
        scene.runMillis(3000);
        assertThat(large).as("a large one").isCompleted();
    }

    /** Without the metadata, they cannot leave the dead services. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void shardsOnDeadServicesStarveNoOtherOfTheSameBackend(int dead) {
        assertOthersTakeLargeWrites(
                dead, (scene, service) -> scene.cluster.node(service).kill());
    }

    private static void assertOthersTakeLargeWrites(int dead, BiConsumer<Scene, String> fault) {
        Scene scene = withUploaders(dead + 1);
        Map<Boolean, List<Integer>> onDead = scene.clients.allShards().stream()
                .collect(Collectors.partitioningBy(
                        shard -> !scene.open(shard).placement().names("object-log-" + (dead + 1))));
        onDead.values().forEach(shards -> assertThat(shards).hasSizeGreaterThan(1));
        scene.clients.allShards().forEach(shard -> scene.call(shard).await());
        scene.cluster.node("metadata-1").kill();
        IntStream.rangeClosed(1, dead).forEach(service -> fault.accept(scene, "object-log-" + service));
        var refused =
                onDead.get(true).stream().map(shard -> writeLarge(scene, shard)).toList();
        scene.runMillis(3000);
        assertThat(refused).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(scene.cluster.condition("writer-1").figures().get("unreleased_bytes"))
                .isLessThan((Math.min(dead, 3) + 2L) * LARGE_BYTES);

        var large = writeLarge(scene, onDead.get(false).getFirst());
        scene.runMillis(3000);
        assertThat(large).as("a large write to a healthy shard").isCompleted();
    }

    @Test
    void shardsOnThreeServicesThatAnswerAndStoreNothingStarveNoOther() {
        assertOthersTakeLargeWrites(
                3,
                (scene, service) ->
                        scene.cluster.bucket().hold(call -> call.node().equals(service)));
    }

    @Test
    void aDeadBucketTakesNoLoanForEachOfItsServices() {
        assertFewLoans(call -> true);
    }

    @Test
    @KnownBug(id = "hang-864", failsWith = "what the writer holds")
    void norDoesOneThatLosesOnlyLargeObjects() {
        assertFewLoans(call -> call.bytes() > LARGE_BYTES);
    }

    private static void assertFewLoans(Predicate<SimBucket.Call> lost) {
        Scene scene = withUploaders(8);
        scene.cluster.node("metadata-1").kill();
        scene.cluster.bucket().hold(lost);
        for (int round = 0; round < 4; round++) {
            scene.clients.allShards().forEach(shard -> scene.app.detach(writeLarge(scene, shard)));
            scene.runMillis(3000);
        }
        assertThat(scene.cluster.condition("writer-1").figures().get("unreleased_bytes"))
                .as("what the writer holds")
                .isBetween(4L * LARGE_BYTES, 5L * LARGE_BYTES);
    }

    @Test
    @KnownBug(id = "hang-864", failsWith = "is overloaded")
    void shardsOnServicesThatLoseOnlyLargeObjectsStarveNoOther() {
        Scene scene = withUploaders(8);
        int healthy = 7;
        String sound = scene.open(healthy).placement().holders().getFirst().name();
        List<Integer> stuck = scene.clients.allShards().stream()
                .filter(shard -> !scene.open(shard).placement().names(sound))
                .toList();
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(BROKERS, true)));
        scene.cluster
                .bucket()
                .hold(call -> call.bytes() > LARGE_BYTES && !call.node().equals(sound));
        for (int round = 0; round < 14; round++) {
            stuck.forEach(shard -> scene.app.detach(writeLarge(scene, shard)));
            scene.runMillis(3000);
            var large = writeLarge(scene, healthy);
            scene.runMillis(3000);
            assertThat(scene.open(healthy).placement().names(sound)).isTrue();
            assertThat(large).as("a large write to a healthy shard").isCompleted();
        }
    }

    /** As after an overload, no service stands by. */
    private static Scene withUploaders(int services) {
        Scene scene = new Scene(1, new SimCluster.Shape(16, 1, 1, 1, 3, services, 0, Duration.ofDays(1)), OBJECTS);
        ((ObjectBackend) scene.cluster.process("writer-1").backends().apply(OBJECTS)).callInStandbys();
        scene.runMillis(6000);
        return scene;
    }

    private static CompletableFuture<?> writeLarge(Scene scene, int shard) {
        List<Write> large = List.of(scene.history.newWrite(0, scene.clients.idIn(shard), LARGE_BYTES));
        return scene.router.appendNumbered(ProducerId.issue(scene.app), 1, large, Duration.ofSeconds(2));
    }
}
