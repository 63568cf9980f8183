package dev.shardlog.simulator.resends;

import static dev.shardlog.simulator.names.AliasScene.SHOP;
import static dev.shardlog.simulator.names.AliasScene.creating;
import static dev.shardlog.simulator.names.AliasScene.deleting;
import static dev.shardlog.simulator.names.AliasScene.pointing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.Appended;
import dev.shardlog.client.NamedProducer;
import dev.shardlog.client.Numbered;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ProducerProgress;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.ProducerRegistry;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.names.AliasScene;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed takes its name, learns how far its earlier run got, and goes on. */
class NamedProducersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final AliasScene scene = new AliasScene(1);
    private final World world = scene.world;
    private final Router gateway = scene.clients.router(scene.app);
    private final SimCluster.Running operator = scene.cluster.attach("registrar");
    private final ProducerRegistry registry = new ProducerRegistry(operator.node(), operator.metadata());

    private ProducerEpoch take() {
        return world.await(scene.persist(() -> registry.take("feed")));
    }

    private long deadlineNs() {
        return scene.app.nowNs() + PATIENCE.toNanos();
    }

    private ProducerProgress progress(ProducerEpoch holder) {
        return world.await(scene.persist(() -> gateway.progress(holder, deadlineNs())));
    }

    private CompletableFuture<List<Ack>> send(ProducerEpoch holder, long sequence, List<Write> writes) {
        return gateway.append(Numbered.named(holder, sequence, writes, deadlineNs()))
                .thenApply(Appended::all);
    }

    private List<Ack> append(ProducerEpoch holder, long sequence, List<Write> writes) {
        return world.await(scene.persist(() -> send(holder, sequence, writes)));
    }

    /** The appends to one writer are lost. */
    private void appendInPart(ProducerEpoch holder, long sequence, List<Write> writes) {
        String writer = scene.cluster.state().shard(0).owner();
        Wires.Rule lost =
                world.wires().drop(message -> message.to().equals(writer) && message.request() instanceof Append);
        assertThatThrownBy(() -> world.await(send(holder, sequence, writes))).isInstanceOf(Failure.class);
        lost.lift();
    }

    private void restartWriters() {
        for (String writer : scene.cluster.names(Role.WRITER)) {
            scene.cluster.reboot(writer);
            scene.cluster.awaitGreen();
        }
    }

    @Test
    void aCallWithANullLeavesTheProducerFreeForTheNext() {
        ProducerEpoch holder = take();
        NamedProducer feed = new NamedProducer(scene.app, gateway, ProducerOptions.DEFAULT, holder, progress(holder));

        for (Write odd : Arrays.asList(null, Write.delete("stock", null))) {
            assertThatThrownBy(() -> feed.append(1, Arrays.asList(odd)).join()).isInstanceOf(RuntimeException.class);
        }

        assertThat(world.await(feed.append(1, scene.writes("stock", 3)))).hasSize(3);
    }

    @Test
    void aNewHolderLearnsTheLastSequenceAndFencesTheOld() {
        ProducerEpoch first = take();
        assertThat(progress(first)).isEqualTo(new ProducerProgress(0, null));
        append(first, 40, scene.writes("stock", 40));

        ProducerEpoch second = take();

        assertThat(progress(second)).isEqualTo(new ProducerProgress(40, null));
        assertThatThrownBy(() -> append(first, 41, scene.writes("stock", 1))).hasMessageContaining("fenced");
        assertThat(scene.readLog()).hasSize(40);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEntryThatWasOnItsWayIsRefusedOnceItsHolderIsFenced(boolean successorWrites) {
        ProducerEpoch first = take();
        append(first, 1, scene.writes("stock", 40));
        world.wires()
                .setExtraDelay(message -> Duration.ofMillis(
                        message.request() instanceof Append && message.to().startsWith("writer") ? 1500 : 0));
        CompletableFuture<List<Ack>> late = send(first, 2, scene.writes("stock", 40));
        world.runFor(Duration.ofMillis(50));

        ProducerEpoch second = take();
        assertThat(progress(second)).isEqualTo(new ProducerProgress(1, null));
        world.wires().setExtraDelay(message -> Duration.ZERO);
        int reused =
                successorWrites ? append(second, 2, scene.writes("stock", 40)).size() : 0;

        assertThatThrownBy(() -> world.await(late)).hasMessageContaining("fenced");
        assertThat(scene.readLog()).hasSize(40 + reused);
    }

    @Test
    void aRequestThatIsLoggedInPartIsPendingThoughItHidesTheOneBefore() {
        ProducerEpoch first = take();
        String cutOff = scene.cluster.state().shard(0).owner();
        append(
                first,
                7,
                scene.writes("stock", 40).stream()
                        .filter(write -> !scene.cluster
                                .state()
                                .shard(write.shard(6))
                                .owner()
                                .equals(cutOff))
                        .limit(1)
                        .toList());
        List<Write> writes = scene.writes("stock", 60);
        appendInPart(first, 19, writes);
        restartWriters();
        restartWriters();

        ProducerEpoch second = take();

        assertThat(progress(second)).isEqualTo(new ProducerProgress(7, 19L));
        assertThatThrownBy(() -> world.await(send(second, 20, writes)))
                .hasMessageContaining("19 is in the log only in part");
        assertThatThrownBy(() -> append(second, 19, writes.subList(0, 59))).hasMessageContaining("other content");
        append(second, 19, writes);
        assertThat(progress(second)).isEqualTo(new ProducerProgress(19, null));
        assertThat(scene.readLog()).hasSize(61);
    }

    @Test
    void otherContentUnderAUsedSequenceIsRefusedInAnyShard() {
        ProducerEpoch holder = take();
        List<Write> first = scene.writes("stock", 1);
        List<Ack> acks = append(holder, 5, first);

        for (Write other : scene.writes("stock", 12)) {
            assertThatThrownBy(() -> append(holder, 5, List.of(other))).hasMessageContaining("other content");
            assertThatThrownBy(() -> append(holder, 4, List.of(other))).hasMessageContaining("later sequence");
        }
        assertThat(append(holder, 5, first)).isEqualTo(acks);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPendingRequestIsCompletedAcrossASwap(boolean deletes) {
        scene.change(creating("v0").andThen(pointing("v0")));
        List<Write> writes = scene.writes(SHOP, 60);
        appendInPart(take(), 60, writes);
        scene.change(creating("v1")
                .andThen(
                        deletes
                                ? deleting("v0").andThen(change -> change.addAlias(SHOP, new Names.Target("v1", null)))
                                : pointing("v1")));
        ProducerEpoch second = take();
        assertThat(progress(second)).isEqualTo(new ProducerProgress(0, 60L));

        append(second, 60, writes);
        restartWriters();

        ProducerEpoch third = take();
        assertThat(progress(third)).isEqualTo(new ProducerProgress(60, null));
        append(third, 61, scene.writes(SHOP, 1));
        Map<String, AliasScene.Place> log = scene.readLog();
        assertThat(writes.stream().map(write -> log.get(write.id()).index()).distinct())
                .containsExactlyInAnyOrderElementsOf(deletes ? List.of("v0", "v1") : List.of("v0"));
    }

    @Test
    void aDeletedNameStartsAnew() {
        ProducerEpoch first = take();
        append(first, 9, scene.writes("stock", 20));

        world.await(registry.free("feed", world.await(registry.retire("feed"))));
        ProducerEpoch second = take();

        assertThat(second.id()).isGreaterThan(first.id());
        assertThat(progress(second)).isEqualTo(new ProducerProgress(0, null));
        assertThatThrownBy(() -> append(first, 10, scene.writes("stock", 1))).hasMessageContaining("fenced");
    }
}
