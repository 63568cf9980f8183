package dev.shardlog.simulator.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.OrderlyStop;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SteadyReads;
import dev.shardlog.simulator.SteadyWrites;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All roles roll at once, as after an upgrade of the chart. Each goes on to its next node as soon as the last is ready. */
@Tag("slow")
final class RolloutTest {
    private static final class Rollout {
        private final Scene scene;
        private final SimCluster cluster;

        Rollout(Scene scene) {
            this.scene = scene;
            this.cluster = scene.cluster;
        }

        CompletableFuture<Done> roll(List<String> names) {
            CompletableFuture<Done> rolled = Done.now();
            for (String name : names) {
                rolled = rolled.thenCompose(ready -> handOver(name))
                        .thenComposeAsync(
                                moved -> {
                                    assertThat(moved).as(name).isTrue();
                                    return replace(name);
                                },
                                scene.app)
                        .thenCompose(started -> ready(name));
            }
            return rolled;
        }

        private CompletableFuture<Boolean> handOver(String name) {
            SimCluster.Running process = cluster.process(name);
            return switch (cluster.roleOf(name)) {
                case METADATA -> cluster.member(name).resign();
                case COORDINATOR -> completedFuture(true);
                default -> OrderlyStop.handOver(process.node(), process.metadata(), name);
            };
        }

        private CompletableFuture<Done> replace(String name) {
            long run = cluster.state().members().get(name).incarnation();
            cluster.node(name).kill();
            return scene.app
                    .sleep(Duration.ofMillis(scene.app.random().nextInt(1000, 4000)))
                    .thenRun(() -> cluster.reboot(name))
                    .thenCompose(started -> until(() -> {
                        Member seen = cluster.process(name)
                                .metadata()
                                .state()
                                .members()
                                .get(name);
                        return seen != null && seen.incarnation() != run;
                    }));
        }

        private CompletableFuture<Done> ready(String name) {
            return List.of(Role.WRITER, Role.COORDINATOR).contains(cluster.roleOf(name))
                    ? Done.now()
                    : until(() -> cluster.condition(name).ready());
        }

        private CompletableFuture<Done> until(BooleanSupplier condition) {
            return condition.getAsBoolean()
                    ? Done.now()
                    : scene.app.sleep(Duration.ofMillis(100)).thenCompose(woken -> until(condition));
        }
    }

    @ParameterizedTest
    @CsvSource({"1, brokers", "6, objects"})
    void noRequestFailsOrWaitsASecond(long seed, String backend) {
        Scene scene = new Scene(seed, new SimCluster.Shape(4, 3, 2, 2, 3, 2, 2, Duration.ofDays(1)), backend);
        scene.runMillis(6000);
        SteadyWrites writes = new SteadyWrites(scene.cluster, scene.clients, Duration.ofMillis(100));
        SteadyReads reads = new SteadyReads(scene.cluster);
        reads.startThrough(name -> scene.cluster.node(name).alive()
                && !scene.cluster.state().isHandingOver(name)
                && scene.cluster.roleOf(name) == Role.WRITER);
        Rollout rollout = new Rollout(scene);

        scene.world.await(Futures.all(Stream.of(Role.values())
                .map(role -> rollout.roll(scene.cluster.names(role)))
                .toList()));

        writes.finish();
        assertThat(writes.longestWait(scene.clients.allShards())).isLessThan(Duration.ofSeconds(1));
        assertThat(reads.finish()).isLessThan(Duration.ofSeconds(1));
    }
}
