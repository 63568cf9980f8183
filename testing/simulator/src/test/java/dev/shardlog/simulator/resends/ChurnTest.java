package dev.shardlog.simulator.resends;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.Router;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Healthy producers among many more short-lived ones than a shard remembers. */
class ChurnTest {
    private final Scene scene = new Scene(1, BROKERS);

    /** Each has counted to 7, so a producer among them that has not looks like one of them. */
    private void churn(int producers) {
        for (int made = 0; made < producers; made++) {
            scene.new Call(ProducerId.issue(scene.app), 7, 0).await();
            scene.runMillis(10);
        }
    }

    private CompletableFuture<List<Ack>> append(Producer producer) {
        List<Write> writes = List.of(scene.history.newWrite(0, scene.clients.idIn(0), 0));
        return producer.append(writes).thenApply(acks -> scene.clients.record(writes, acks));
    }

    private long issueAndWrite(Producer producer) {
        List<Long> issued = new ArrayList<>();
        Wires.Rule watch = scene.world.wires().drop(message -> {
            if (message.request() instanceof Append append) {
                issued.add(Entry.split(append.entries(), 0, append.entries().length)
                        .getFirst()
                        .producer()
                        .issuedMicros());
            }
            return false;
        });
        scene.world.await(append(producer));
        watch.lift();
        return issued.getFirst();
    }

    @Test
    void aForgottenPipelineGoesOnInOrder() {
        Producer producer = new Producer(scene.app, scene.router, ProducerOptions.DEFAULT);
        long issued = issueAndWrite(producer);
        scene.new Call(new ProducerId(issued, 1), 7, 0).await();
        churn(100);
        List<CompletableFuture<List<Ack>>> appends = new ArrayList<>();
        for (int sent = 0; sent < 20; sent++) {
            appends.add(append(producer));
            scene.world.runFor(Duration.ofNanos(100_000));
        }
        assertThat(appends.stream()
                        .map(acks -> scene.world.await(acks).getFirst().position()))
                .isSorted();
        assertThat(scene.verify()).isEqualTo(122);
    }

    @Test
    void aForgottenEntryWhoseAnswerWasLostIsNotSentUnderAnotherNumber() {
        SimNode node = scene.world.start("cut-off");
        Producer producer = new Producer(node, scene.clients.router(node), ProducerOptions.DEFAULT);
        Wires.Rule answers = scene.world
                .wires()
                .drop(message -> message.answer() && message.to().equals(node.name()));
        CompletableFuture<List<Ack>> unanswered = append(producer);
        scene.runMillis(50);
        churn(100);
        answers.lift();
        assertThatThrownBy(() -> scene.world.await(unanswered))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.GONE));
    }

    /** One writer, whose shards share the keys from 1 to {@code keys}. */
    private static Scene withKeys(int shards, int keys) {
        Scene keyed = new Scene(1, new SimCluster.Shape(shards, 3, 1, 1, 3, 2), BROKERS);
        List<CompletableFuture<Ack>> sent = new ArrayList<>();
        for (int key = 1; key <= keys; key++) {
            sent.add(keyed.new Call(ProducerId.claiming(key), 1, key % shards).send());
            if (sent.size() == 200 || key == keys) {
                sent.forEach(keyed.world::await);
                sent.clear();
            }
        }
        return keyed;
    }

    @Test
    void shardsWithLargeCheckpointsSwitchInTurnAndWriteMeanwhile() {
        Scene four = withKeys(4, 1200);
        four.runMillis(5000);
        SimBucket.Rule slow = four.cluster.bucket().hold(call -> call.verb() == SimBucket.Verb.PUT);
        Supplier<List<Integer>> waiting = () -> IntStream.range(0, 4)
                .filter(shard -> four.open(shard).backend().equals(BROKERS))
                .boxed()
                .toList();
        four.order(OBJECTS);
        four.until("the first has moved", () -> waiting.get().size() < 4);
        four.runMillis(300);
        assertThat(waiting.get())
                .hasSize(3)
                .allSatisfy(shard -> four.call(shard).await());
        slow.lift();
        four.awaitSettled(OBJECTS);
        assertThat(four.verify()).isEqualTo(1203);
    }

    /** A simulated shard remembers 4,096 keys, and a writer 6,000. */
    @Test
    void aWriterThatIsFullOfKeysRefusesOnlyNewOnes() {
        Scene two = withKeys(2, 5999);
        Scene.Call first = two.new Call(ProducerId.claiming(0), 1, 0);
        Ack ack = first.await();
        two.runMillis(100);
        assertThatThrownBy(two.new Call(ProducerId.claiming(-1), 1, 0)::await)
                .hasMessageContaining("limit of idempotency keys");
        assertThat(first.await()).isEqualTo(ack);
        two.call(0).await();
        two.runMillis(311_000);
        two.new Call(ProducerId.claiming(-1), 1, 0).await();
    }

    @Test
    void aClientWhoseClockIsWrongDatesItsProducersByTheCluster() {
        SimNode node = scene.world.start("wrong");
        node.skewClock(Duration.ofDays(5000));
        Router router = scene.clients.router(node);
        scene.runMillis(100);
        assertThat(issueAndWrite(new Producer(node, router, ProducerOptions.DEFAULT)))
                .isBetween(scene.app.wallMicros() - 1_000_000, scene.app.wallMicros());
    }
}
