package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.names.AliasScene.SHOP;
import static dev.shardlog.simulator.names.AliasScene.creating;
import static dev.shardlog.simulator.names.AliasScene.pointing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.Producer;
import dev.shardlog.client.Router;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.names.AliasScene;
import dev.shardlog.testkit.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An entry that no shard can take harms no other, and a refusal says truly whether anything is logged. */
class UnsoundEntriesTest {
    private static final String LONG_NAME = "x".repeat(255);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static Failure.Kind kindOfFailure(World world, CompletableFuture<?> call) {
        world.runUntil(PATIENCE.multipliedBy(2), "an answer", call::isDone);
        return Failure.of(call.exceptionNow()).kind();
    }

    private static List<Write> outgrowing(AliasScene scene) {
        List<Write> writes = new ArrayList<>(scene.writes(SHOP, 30));
        writes.addAll(Collections.nCopies(99_000, Write.delete(SHOP, "visits")));
        return writes;
    }

    @Test
    void aRequestThatItsAliasMakesTooLargeLogsNothingAndFailsAlone() {
        AliasScene scene = new AliasScene(1);
        scene.change(creating(LONG_NAME).andThen(pointing(LONG_NAME)));
        Router gateway = scene.gateway("gateway");
        scene.world.await(gateway.appendNumbered(ProducerId.issue(scene.app), 1, scene.writes(SHOP, 1), PATIENCE));

        var bystander = gateway.appendNumbered(ProducerId.issue(scene.app), 1, scene.writes("orders", 30), PATIENCE);
        var large = gateway.appendNumbered(ProducerId.issue(scene.app), 1, outgrowing(scene), PATIENCE);

        assertThat(kindOfFailure(scene.world, large)).isEqualTo(Failure.Kind.TOO_LARGE);
        assertThat(scene.world.await(bystander)).hasSize(30);
        assertThat(scene.readLog()).hasSize(31);
    }

    /** The producer learns of the alias from its first call's refusal, and knows it at the second. */
    @Test
    void aJavaProducerOutlivesACallThatItsAliasMakesTooLarge() {
        AliasScene scene = new AliasScene(1);
        scene.change(creating(LONG_NAME).andThen(pointing(LONG_NAME)));
        Producer producer = scene.producer("java");

        for (int call = 0; call < 2; call++) {
            assertThat(kindOfFailure(scene.world, producer.append(outgrowing(scene))))
                    .isEqualTo(Failure.Kind.TOO_LARGE);
        }
        scene.world.await(producer.append(scene.writes(SHOP, 5)));
        assertThat(scene.readLog()).hasSize(5);
    }

    @Test
    void aWriteInTheWrongShardIsRefusedAndTheRestOfItsMessageIsLogged() {
        Scene scene = new Scene(2, BROKERS);
        Scene.Call sound = scene.call(0);
        ByteBuffer message = ByteBuffer.allocate(1000);
        for (Scene.Call call : List.of(scene.call(1), sound)) {
            Entry entry = Entry.of(0, call.writes);
            entry.number(call.producer, 1, 0);
            entry.copyTo(message);
        }
        byte[] entries = new byte[message.flip().remaining()];
        message.get(entries);
        List<Append.Answers> parts = new ArrayList<>();

        var call =
                scene.app.network().call(World.addressOf(scene.owner(0)), new Append(entries, 0), PATIENCE, parts::add);

        assertThatThrownBy(() -> scene.world.await(call)).hasMessageContaining("belongs to shard 1, not 0");
        scene.runMillis(100);
        assertThat(parts).singleElement().satisfies(answers -> {
            assertThat(answers.entry(0)).isEqualTo(1);
            assertThat(answers.verdict(0)).isEqualTo(Append.Verdict.LOGGED);
        });
        assertThat(sound.await().position()).isZero();
        assertThat(scene.verify()).isEqualTo(1);
    }

    @Test
    void aRequestThatOneShardLogsAndAnotherRefusesIsNotCalledInvalid() {
        AliasScene scene = new AliasScene(1);
        Router gateway = scene.gateway("gateway");
        long aheadMicros =
                ProducerId.issue(scene.app).issuedMicros() + Duration.ofDays(1).toNanos() / 1000;
        List<Write> filler = scene.writes(SHOP, 1);
        IntStream.range(0, 2048)
                .mapToObj(n -> gateway.appendNumbered(new ProducerId(aheadMicros, n), 1, filler, PATIENCE))
                .toList()
                .forEach(call -> scene.world.runUntil(PATIENCE, "an answer", call::isDone));

        var inTheFullShard = gateway.appendNumbered(new ProducerId(aheadMicros, -1), 1, filler, PATIENCE);
        var inEveryShard = gateway.appendNumbered(new ProducerId(aheadMicros, -2), 1, scene.writes(SHOP, 60), PATIENCE);

        assertThat(kindOfFailure(scene.world, inTheFullShard)).isEqualTo(Failure.Kind.INVALID);
        assertThat(kindOfFailure(scene.world, inEveryShard)).isEqualTo(Failure.Kind.RETRYABLE);
    }
}
