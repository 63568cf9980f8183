package dev.shardlog.simulator.limits;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.broker.AppendBlocks;
import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer's rounds, in simulated time. */
class BeatTest {
    private static final int SHARDS = 32;
    private static final Duration CROWDED_GAP = Duration.ofNanos(400_000);

    private final Scene scene =
            new Scene(1, new SimCluster.Shape(SHARDS, 3, 1, 1, 3, 1, 0, Duration.ofHours(1)), BROKERS);
    private final ProducerId producer = ProducerId.issue(scene.app);
    private int sequence;
    private int rounds;
    private int appends;

    BeatTest() {
        scene.runMillis(1000);
        scene.world.wires().drop(message -> {
            rounds += message.request() instanceof AppendBlocks && message.to().equals("broker-1") ? 1 : 0;
            appends += message.request() instanceof Append && message.to().equals("writer-1") ? 1 : 0;
            return false;
        });
    }

    private CompletableFuture<Append.Answers> send() {
        sequence++;
        return scene.new Call(producer, sequence, sequence % SHARDS).sendTo("writer-1");
    }

    private List<CompletableFuture<Append.Answers>> crowd(int count) {
        List<CompletableFuture<Append.Answers>> sent = new ArrayList<>();
        for (int append = 0; append < count; append++) {
            sent.add(send());
            scene.world.runFor(CROWDED_GAP);
        }
        return sent;
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -3_600_001, 3_600_001})
    void aCrowdSharesARoundInEachBeatWhereverTheClockIsSet(long stepMillis) {
        List<CompletableFuture<Append.Answers>> sent = crowd(100);
        scene.cluster.skewClock("writer-1", Duration.ofMillis(stepMillis));
        rounds = 0;
        sent.addAll(crowd(1000));

        assertThat(rounds).as("in 400 ms").isBetween(95, 105);
        sent.forEach(answer -> assertThat(scene.world.await(answer).verdict(0)).isEqualTo(Append.Verdict.LOGGED));
    }

    @Test
    void everyOtherBeatIsLeftOutWhileRoundsAreSlow() {
        setDisksDelay(Duration.ofMillis(12));
        crowd(2000);
        rounds = 0;
        crowd(1000);
        assertThat(rounds).as("in 400 ms on slow disks").isBetween(45, 55);

        setDisksDelay(Duration.ofNanos(100_000));
        crowd(2000);
        rounds = 0;
        crowd(1000);
        assertThat(rounds).as("in 400 ms on quick disks").isBetween(95, 105);
    }

    @Test
    void noBeatIsLeftOutForRoundsOfTenMilliseconds() {
        setDisksDelay(Duration.ofMillis(5));
        crowd(2000);
        rounds = 0;
        crowd(1000);
        assertThat(rounds).as("in 400 ms").isBetween(95, 105);
    }

    private void setDisksDelay(Duration most) {
        scene.cluster
                .names(Role.BROKER)
                .forEach(name -> scene.cluster.node(name).disk().setMaxDelay(most));
    }

    @Test
    void aBusyClientSendsOnceInEachBeat() {
        Producer client = new Producer(scene.app, scene.router, ProducerOptions.DEFAULT);
        List<CompletableFuture<?>> sent = new ArrayList<>();
        for (int call = 0; call < 1200; call++) {
            appends = call == 200 ? 0 : appends;
            sent.add(client.append(scene.new Call(producer, call + 1, call % SHARDS).writes));
            scene.world.runFor(CROWDED_GAP);
        }

        assertThat(appends).as("in 400 ms").isBetween(95, 105);
        sent.forEach(scene.world::await);
    }

    @Test
    void aCallerThatWaitsForEachAnswerMeetsNoBeatSoonAfterACrowd() {
        crowd(200).forEach(scene.world::await);
        for (int append = 0; append < 100; append++) {
            int before = rounds;
            CompletableFuture<Append.Answers> answer = send();
            scene.world.runFor(Duration.ofNanos(1_200_000));
            assertThat(append < 5 || rounds > before)
                    .as("append %d is with the brokers", append)
                    .isTrue();
            scene.world.await(answer);
        }
    }
}
