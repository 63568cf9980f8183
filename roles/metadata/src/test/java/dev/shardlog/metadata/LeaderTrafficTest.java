package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.backends.SpareRoom;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.cluster.feed.MetadataProtocol.ListConditions;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Futures;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leader sends to one node must not grow with the cluster, or with that node's callers. */
final class LeaderTrafficTest {
    private final Rig rig = Rig.running(1, 3);
    private final MetadataClient observer = rig.client();

    private void start(String name, Role role, long freeBytes) {
        SimNode node = rig.world.start(name);
        new Membership(
                        node,
                        rig.client(node),
                        new Member(
                                name,
                                role,
                                "a",
                                role == Role.BROKER ? "brokers" : role == Role.OBJECT_LOG ? "objects" : "",
                                node.address(),
                                "",
                                0,
                                Liveness.UP))
                .report(new Condition(
                        "", Map.of(Condition.FREE_BYTES, freeBytes, Condition.STORED_BYTES, 700L, "other", 1L)));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30})
    void lowDisksAreAllThatItTellsOfDisks(int size) {
        for (int n = 0; n < size; n++) {
            start("broker-" + n, Role.BROKER, 100);
            start("store-" + n, Role.OBJECT_STORE, n == 0 ? 90 : 100);
        }
        rig.runMillis(6000);
        assertThat(rig.world.await(observer.conditions())).hasSize(2 * size);
        assertThat(rig.world.await(observer.lowDisks()))
                .isEqualTo(Map.of(
                        "store-0", new Condition("", Map.of(Condition.FREE_BYTES, 90L, Condition.STORED_BYTES, 700L))));
    }

    @Test
    void aNodeLearnsThatAStoreIsLowWithoutAskingAboutAllNodes() {
        start("service", Role.OBJECT_LOG, 100);
        start("store", Role.OBJECT_STORE, 90);
        List<Wires.Message> asked = questionsAboutAll();
        SimNode node = rig.world.start("asker");
        SpareRoom room = new SpareRoom(node, rig.client(node), state -> true);
        rig.runMillis(25_000);
        assertThat(room.isEnough()).isFalse();
        assertThat(asked).isEmpty();
    }

    private List<Wires.Message> questionsAboutAll() {
        List<Wires.Message> asked = new ArrayList<>();
        rig.world.wires().drop(message -> {
            if (message.request() instanceof ListConditions && !message.answer()) {
                asked.add(message);
            }
            return false;
        });
        return asked;
    }

    @Test
    void manyCallersOfOneNodeShareItsQuestionsAboutAllNodes() {
        rig.runMillis(1000);
        List<Wires.Message> asked = questionsAboutAll();
        List<CompletableFuture<Map<String, Condition>>> answers = new ArrayList<>();
        for (int millis = 0; millis < 1000; millis++) {
            answers.add(observer.conditions());
            answers.add(observer.conditions());
            rig.runMillis(1);
        }
        rig.world.await(Futures.all(answers));
        assertThat(asked).hasSizeBetween(1, 12);
    }
}
