package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Backends that fill up before any segment has ended. */
@Tag("slow")
class FullOfOpenSegmentsTest {
    private static final int SHARDS = 64;

    /** Too little to end a segment. */
    private static final int WRITE_BYTES = 24 << 10;

    private static Scene onlyOn(String backend, int shards, int writers, int indexers) {
        Scene scene =
                new Scene(1, new SimCluster.Shape(shards, 3, 1, writers, 3, 1, indexers, Duration.ofDays(2)), backend);
        scene.world.await(
                scene.clients.commit(new OrderCommand.Exclude(backend.equals(BROKERS) ? OBJECTS : BROKERS, true)));
        scene.allowCleanup();
        return scene;
    }

    private static void writeToEachShard(Scene scene) {
        for (int shard = 0; shard < scene.history.shards(); shard++) {
            List<Write> writes = List.of(scene.history.newWrite(shard, scene.clients.idIn(shard), WRITE_BYTES));
            scene.clients.record(
                    writes,
                    scene.world.await(scene.router.appendNumbered(
                            ProducerId.issue(scene.app), 1, writes, Duration.ofSeconds(2))));
        }
    }

    @Test
    void aShorterRetentionFreesBrokersThatAreFullOfOpenSegments() {
        Scene scene = onlyOn(BROKERS, SHARDS, 1, 0);
        writeToEachShard(scene);
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).disk().setCapacity(2 << 20));
        scene.runMillis(2000);
        assertThat(scene.cluster.state().shards())
                .allMatch(shard -> shard.chain().segments().size() == 1);
        assertThat(scene.cluster.condition("broker-1").figures()).containsEntry("free_bytes", 0L);

        scene.world.await(scene.clients.commit(new SettingsCommand.Configure(null, 1000L)));
        scene.runMillis(15_000);
        var write = scene.call(0).attempt(Duration.ofSeconds(10));
        scene.runMillis(10_000);
        assertThat(write).as("a write, once all has expired").isCompleted();
    }

    private static void assertAShorterRetentionFreesAll(Scene scene) {
        scene.world.await(scene.clients.commit(new SettingsCommand.Configure(null, 1000L)));
        scene.runMillis(45_000);
        assertThat(scene.cluster.state().shards().stream()
                        .filter(shard -> shard.chain().head() == 0)
                        .count())
                .as("shards that are not cleaned up")
                .isZero();
    }

    @Test
    void aShorterRetentionFreesFullBrokersAfterAFallbackToADeadBucket() {
        Scene scene = onlyOn(BROKERS, SHARDS, 1, 0);
        writeToEachShard(scene);
        scene.cluster.bucket().refuse(call -> true);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, false)));
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).disk().setCapacity(2 << 20));
        scene.runMillis(2000);
        scene.clients.allShards().forEach(shard -> {
            var _ = scene.call(shard).attempt(Duration.ofSeconds(1));
        });
        scene.until("a fallback", () -> scene.open(0).backend().equals(OBJECTS));

        assertAShorterRetentionFreesAll(scene);
        scene.call(0).await();
    }

    private static Scene atItsQuotaBut(int bytes) {
        Scene scene = onlyOn(OBJECTS, 8, 1, 0);
        writeToEachShard(scene);
        scene.runMillis(60_000);
        scene.cluster.bucket().setQuota(scene.cluster.bucket().storedBytes() + bytes);
        return scene;
    }

    @Test
    void aBucketWithAQuotaNeedsOnlyALittleRoom() {
        assertAShorterRetentionFreesAll(atItsQuotaBut(WRITE_BYTES / 2));
    }

    /** The archive's own cleanup makes the room. */
    @Test
    void aBucketExactlyAtItsQuotaIsCleanedUp() {
        assertAShorterRetentionFreesAll(atItsQuotaBut(0));
    }

    @Test
    @KnownBug(id = "hang-4", failsWith = "shards that are not cleaned up")
    void aBucketFarOverItsQuotaIsCleanedUp() {
        Scene scene = atItsQuotaBut(0);
        scene.cluster.bucket().setQuota(0);
        assertAShorterRetentionFreesAll(scene);
    }

    @Test
    void writesGoOnInTheRoomThatCleanupFreesOnDisksThatAnotherProgramHasFilled() {
        Scene scene = onlyOn(BROKERS, SHARDS, 1, 0);
        writeToEachShard(scene);
        scene.runMillis(10_000);
        for (String broker : scene.cluster.names(Role.BROKER)) {
            var disk = scene.cluster.node(broker).disk();
            disk.setCapacity(disk.usedBytes() - (512 << 10));
            scene.cluster.reboot(broker);
        }
        assertAShorterRetentionFreesAll(scene);
        scene.cluster.names(Role.BROKER, Role.WRITER).forEach(scene.cluster::reboot);
        scene.clients
                .allShards()
                .forEach(shard ->
                        assertThat(scene.call(shard).await().position()).isOne());
    }

    @Test
    void aShorterRetentionFreesDisksThatAnotherProgramHasFilled() {
        Scene scene = onlyOn(BROKERS, SHARDS, 1, 0);
        writeToEachShard(scene);
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).disk().setCapacity(0));
        assertAShorterRetentionFreesAll(scene);
    }

    @Test
    @KnownBug(id = "hang-4", failsWith = "shards that are not cleaned up")
    void aShorterRetentionFreesAStoreThatHasNoRoomForItsNextSnapshot() {
        Scene scene = onlyOn(OBJECTS, 1, 1, 1);
        SimBucket.Rule notYet = scene.cluster.bucket().refuse(call -> call.key().contains(SnapshotPointers.PREFIX));
        Http http = new Http(scene.cluster, "shopper");
        byte[] noise = new byte[4 << 10];
        for (int write = 0; write < 30; write++) {
            scene.world.random().nextBytes(noise);
            http.await(
                    "PUT /shop/_doc/" + write % 20,
                    "{\"code\":\"" + HexFormat.of().formatHex(noise) + "\"}");
        }
        scene.runMillis(60_000);
        scene.cluster.bucket().setCapacity(scene.cluster.bucket().storedBytes() * 11 / 10);
        notYet.lift();
        assertAShorterRetentionFreesAll(scene);
    }

    enum Meanwhile {
        NOTHING,
        A_WRITER_DIES,
        THE_WRITERS_RESTART,
        THE_SERVERS_RESTART
    }

    /** Writes wait in every shard, and a resend of the first ones must find its receipt after all is cleaned up. */
    @ParameterizedTest
    @MethodSource("cases")
    void aShorterRetentionFreesAFullBackendUnderWritesThatWait(String backend, Meanwhile meanwhile) {
        Scene scene = onlyOn(backend, SHARDS, 2, 0);
        Scene.Call first = scene.call(0);
        Ack firstAck = first.await();
        writeToEachShard(scene);
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).disk().setCapacity(2 << 20));
        scene.cluster.bucket().setCapacity(SHARDS * WRITE_BYTES / 2);
        scene.runMillis(2000);
        List<Scene.Call> waiting =
                IntStream.range(0, SHARDS).mapToObj(scene::call).toList();
        var refused = waiting.stream()
                .map(call -> call.attempt(Duration.ofSeconds(1)))
                .toList();
        scene.runMillis(15_000);
        assertThat(refused).allMatch(CompletableFuture::isCompletedExceptionally);
        switch (meanwhile) {
            case NOTHING -> {}
            case A_WRITER_DIES -> scene.cluster.node(scene.owner(0)).kill();
            case THE_WRITERS_RESTART -> scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);
            case THE_SERVERS_RESTART ->
                scene.cluster.names(Role.BROKER, Role.OBJECT_LOG).forEach(scene.cluster::reboot);
        }
        scene.runMillis(15_000);

        scene.world.await(scene.clients.commit(new SettingsCommand.Configure(null, 1000L)));
        scene.until(
                "cleanup of every shard",
                () -> scene.cluster.state().shards().stream()
                        .allMatch(shard -> shard.chain().head() > 0));
        scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);
        waiting.forEach(Scene.Call::await);
        assertThat(first.await()).isEqualTo(firstAck);
        assertThat(scene.verify()).isEqualTo(2 * SHARDS + 1);
    }

    static Stream<Arguments> cases() {
        return Stream.of(BROKERS, OBJECTS)
                .flatMap(backend -> Stream.of(Meanwhile.values()).map(each -> Arguments.of(backend, each)));
    }
}
