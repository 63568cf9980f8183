package dev.shardlog.simulator.limits;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Rounds of notes overlap, and each releases only what its own witnesses have synced. */
class WitnessRoundsTest {
    private static final int SHARDS = 6;

    private final Scene scene =
            new Scene(1, new SimCluster.Shape(SHARDS, 3, 1, 1, 3, 1, 0, Duration.ofHours(1)), BROKERS);

    WitnessRoundsTest() {
        scene.runMillis(1000);
    }

    @Test
    void aLaterRoundNeitherWaitsForAnEarlierOneNorReleasesItsWrites() {
        boolean[] isFirst = {true};
        Wires.Rule late = scene.world.wires().hold(message -> isFirst[0] && message.request() instanceof Witness.Note);
        CompletableFuture<?> first = scene.call(0).send();
        scene.runMillis(8);
        assertThat(late.hits()).isEqualTo(3);
        isFirst[0] = false;

        CompletableFuture<?> second = scene.call(1).send();
        scene.runMillis(10);
        assertThat(second).isCompleted();
        assertThat(first).isNotDone();

        late.lift();
        scene.world.await(first);
    }

    @Test
    void slowWitnessesOweTwoRoundsAtMost() {
        int[] notes = {0};
        scene.world.wires().drop(message -> {
            notes[0] +=
                    message.request() instanceof Witness.Note && message.to().equals("metadata-1") ? 1 : 0;
            return false;
        });
        Wires.Rule slow = scene.world.wires().hold(message -> message.request() instanceof Witness.Note);
        List<CompletableFuture<?>> sent = new ArrayList<>();
        for (int shard = 0; shard < SHARDS; shard++) {
            sent.add(scene.call(shard).send());
            scene.runMillis(10);
        }
        assertThat(notes[0]).isEqualTo(2);
        assertThat(sent).noneMatch(CompletableFuture::isDone);

        slow.lift();
        sent.forEach(scene.world::await);
    }
}
