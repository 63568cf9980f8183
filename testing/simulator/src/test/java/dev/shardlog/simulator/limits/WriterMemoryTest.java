package dev.shardlog.simulator.limits;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Short jobs, each with a producer of its own, fill the memory that writers have for remembering them. */
class WriterMemoryTest {
    private static final int SHARDS = 24;
    private static final long BUDGET_BYTES = 40 << 10;
    private static final List<String> WRITERS = List.of("writer-1", "writer-2", "writer-3");

    private final Scene scene =
            new Scene(1, new SimCluster.Shape(SHARDS, 1, 1, 3, 3, 1, 0, Duration.ofDays(1)), BROKERS);
    private final Map<Scene.Call, Ack> jobs = new LinkedHashMap<>();

    WriterMemoryTest() {
        scene.cluster.limitTables(BUDGET_BYTES);
        WRITERS.forEach(scene.cluster::reboot);
        scene.cluster.awaitGreen();
        runJobsUntilNoneIsTaken();
    }

    private void runJobsUntilNoneIsTaken() {
        for (int before = -1; before < jobs.size(); scene.runMillis(1500)) {
            before = jobs.size();
            for (int job = 0; job < 10 * SHARDS; job++) {
                Scene.Call call = scene.call(job % SHARDS);
                var _ = call.attempt(Duration.ofSeconds(1)).thenAccept(ack -> jobs.put(call, ack));
                scene.runMillis(5);
            }
            assertThat(jobs).as("the jobs that were taken").hasSizeLessThan(SHARDS * 48);
        }
    }

    @Test
    void aWritersTablesTakeOfThePoolThatItsGatewayHas() {
        long tableBytes = condition("writer-1").figures().get("producer_table_bytes");

        assertThat(tableBytes).isGreaterThan(BUDGET_BYTES / 4);
        assertThat(Long.MAX_VALUE - scene.cluster.heap("writer-1").freeBytes()).isGreaterThanOrEqualTo(tableBytes);
    }

    @Test
    void aWriterRefusesNewProducersAndKeepsRoomForAnothersShards() {
        assertThat(condition("writer-1").problems()).singleElement().asString().contains("refuses new producers");
        Scene.Call known = jobs.keySet().iterator().next();
        scene.new Call(known.producer, 2, 0).await();
        jobs.remove(known);
        ProducerId ofGateway = ProducerId.issue(scene.app);
        scene.new Call(ofGateway, ofGateway.issuedMicros(), 0).await();

        scene.cluster.node("writer-3").kill();

        assertEveryJobIsRemembered();
        ProducerId ofAnotherGateway = ProducerId.issue(scene.app);
        scene.new Call(ofAnotherGateway, ofAnotherGateway.issuedMicros(), 0).await();
        runJobsUntilNoneIsTaken();
        assertThat(condition("writer-1").figures().get("producer_table_bytes"))
                .as("the tables of a writer that has half of a dead one's share")
                .isLessThan(BUDGET_BYTES * 3 / 4);
    }

    @Test
    void aWriterThatReturnsMakesItsHeirsRefuseNoProducer() {
        scene.cluster.limitTables(BUDGET_BYTES * 9 / 8);
        WRITERS.forEach(scene.cluster::reboot);
        scene.cluster.awaitGreen();
        scene.cluster.node("writer-3").kill();
        scene.runMillis(3000);
        scene.call(0).await();

        scene.cluster.reboot("writer-3");
        while (scene.cluster.state().shards().stream()
                        .filter(shard -> shard.owner().equals("writer-3"))
                        .count()
                < SHARDS / 3) {
            scene.runMillis(50);
            assertThat(condition("writer-1").problems()).isEmpty();
        }
    }

    @Test
    void idempotencyKeysLeaveRoomForAnotherWritersShards() {
        for (int key = 0; key < 40 * SHARDS; key++) {
            var _ = scene.new Call(ProducerId.claiming(key), 1, key % SHARDS).attempt(Duration.ofSeconds(1));
            scene.runMillis(5);
        }

        assertThat(WRITERS).map(writer -> condition(writer).figures()).allSatisfy(figures -> {
            assertThat(figures.get("idempotency_keys")).isPositive();
            assertThat(figures.get("producer_table_bytes")).isLessThan(BUDGET_BYTES / 2);
        });
    }

    @Test
    void shardsThatDoNotFitWaitAndGoToTheNextWriterWithRoom() {
        scene.cluster.node("writer-2").kill();
        scene.cluster.node("writer-3").kill();
        scene.runMillis(10_000);
        assertThat(condition("writer-1").waitingFor()).contains("waits for memory for its producers");
        assertThat(condition("writer-1").figures().get("producer_table_bytes")).isLessThan(BUDGET_BYTES * 9 / 8);

        scene.cluster.add(Role.WRITER);

        scene.until(
                "every shard is open",
                () -> scene.cluster.state().shards().stream().allMatch(Shard::isOpen));
        assertEveryJobIsRemembered();
    }

    private void assertEveryJobIsRemembered() {
        Map<Scene.Call, CompletableFuture<Ack>> resent = new LinkedHashMap<>();
        jobs.keySet().forEach(call -> resent.put(call, call.send()));
        jobs.forEach(
                (call, ack) -> assertThat(scene.world.await(resent.get(call))).isEqualTo(ack));
    }

    private Condition condition(String writer) {
        return scene.cluster.condition(writer);
    }
}
