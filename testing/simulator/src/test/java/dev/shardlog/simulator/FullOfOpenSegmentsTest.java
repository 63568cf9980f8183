package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Backends that fill up before any segment has ended. */
class FullOfOpenSegmentsTest {
    private static final int SHARDS = 64;

    /** Too little to end a segment. */
    private static final int WRITE_BYTES = 24 << 10;

    @Test
    void aShorterRetentionFreesThem() {
        Scene scene = new Scene(1, new SimCluster.Shape(SHARDS, 3, 1, 1, 3, 1, 0, Duration.ofDays(2)), BROKERS);
        scene.world.await(scene.clients.commit(new OrderCommand.Exclude(OBJECTS, true)));
        scene.allowCleanup();
        for (int shard = 0; shard < SHARDS; shard++) {
            List<Write> writes = List.of(scene.history.newWrite(shard, scene.clients.idIn(shard), WRITE_BYTES));
            scene.clients.record(
                    writes,
                    scene.world.await(scene.router.appendNumbered(
                            ProducerId.issue(scene.app), 1, writes, Duration.ofSeconds(2))));
        }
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

    enum Meanwhile {
        NOTHING,
        A_WRITER_DIES,
        THE_WRITERS_RESTART,
        THE_SERVERS_RESTART
    }

    /** Writes wait in every shard, and a resend of the first ones must find its receipt after all is cleaned up. */
    @ParameterizedTest
    @MethodSource("cases")
    void soItDoesUnderWritesThatWait(String backend, Meanwhile meanwhile) {
        Scene scene = new Scene(1, new SimCluster.Shape(SHARDS, 3, 1, 2, 3, 1, 0, Duration.ofDays(2)), backend);
        scene.world.await(
                scene.clients.commit(new OrderCommand.Exclude(backend.equals(BROKERS) ? OBJECTS : BROKERS, true)));
        scene.allowCleanup();
        Scene.Call first = scene.call(0);
        Ack firstAck = first.await();
        for (int shard = 0; shard < SHARDS; shard++) {
            List<Write> writes = List.of(scene.history.newWrite(shard, scene.clients.idIn(shard), WRITE_BYTES));
            scene.clients.record(
                    writes,
                    scene.world.await(scene.router.appendNumbered(
                            ProducerId.issue(scene.app), 1, writes, Duration.ofSeconds(2))));
        }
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
