package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Ack;
import dev.shardlog.runtime.Futures;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the loss of a writer costs the writes to its shards. Time here is virtual. */
class TakeoverTest {
    private static final Duration HOLD = Duration.ofSeconds(3);
    /** Detection, and the steps that are not held. */
    private static final Duration THE_REST = Duration.ofMillis(1300);

    private static boolean isSeal(Wires.Message message) {
        return message.request().getClass().getSimpleName().startsWith("Seal");
    }

    private static Duration longestWaitAfterAPause(String backend, Predicate<Wires.Message> held) {
        Scene scene = new Scene(16, backend);
        scene.runMillis(6000);
        scene.world.await(writeToEveryShard(scene));
        scene.world.wires().setExtraDelay(message -> !message.answer() && held.test(message) ? HOLD : Duration.ZERO);
        String old = scene.owner(0);
        scene.cluster.node(old).pause();
        long startNs = scene.world.nowNs();
        scene.world.await(writeToEveryShard(scene));
        Duration waited = Duration.ofNanos(scene.world.nowNs() - startNs);
        scene.cluster.node(old).resume();
        scene.world.wires().setExtraDelay(message -> Duration.ZERO);
        assertThat(scene.verify()).isEqualTo(32);
        return waited;
    }

    private static CompletableFuture<List<Ack>> writeToEveryShard(Scene scene) {
        return Futures.all(scene.clients.allShards().stream()
                .map(shard -> scene.call(shard).send())
                .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aTakeoverWaitsForOneHeldSeal(String backend) {
        assertThat(longestWaitAfterAPause(backend, TakeoverTest::isSeal)).isBetween(HOLD, HOLD.plus(THE_REST));
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aTakeoverWaitsForOneHeldLinkThoughOtherShardsProposedTheirsFirst(String backend) {
        assertThat(longestWaitAfterAPause(backend, message -> Nemesis.isLink(message.request())))
                .isBetween(HOLD, HOLD.plus(THE_REST));
    }
}
