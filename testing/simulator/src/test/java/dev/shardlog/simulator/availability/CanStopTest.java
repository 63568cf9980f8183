package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.status.AskCondition;
import dev.shardlog.runtime.Condition;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Tag("slow")
class CanStopTest {
    private static final int SHARDS = 4;

    private Scene scene;
    private Http http;

    private void start(long seed, int members, String backend) {
        scene = new Scene(seed, new SimCluster.Shape(SHARDS, members, 1, 2, 4, 2, 2, Duration.ofHours(1)), backend);
        http = new Http(scene.cluster, "asker");
        http.await("PUT /shop/_doc/first", "{}");
    }

    private JsonNode verdict(String node) {
        return http.await("GET /_cluster/nodes/" + node + "/_can_stop", "");
    }

    private boolean canStop(String node) {
        return verdict(node).get("can_stop").booleanValue();
    }

    /** Nodes are killed for good, each as soon as the answer is yes, until it is no for all that are left. */
    @ParameterizedTest
    @CsvSource({"1, 3, brokers", "2, 5, brokers", "3, 3, objects", "4, 5, objects"})
    void theClusterServesAfterEveryYes(long seed, int members, String backend) {
        start(seed, members, backend);
        List<String> left = new ArrayList<>(scene.cluster.names());
        assertThat(left).allMatch(this::canStop);
        Collections.shuffle(left, new Random(seed));
        int written = 1;
        for (int round = 0; round < 2; round++) {
            for (String node : List.copyOf(left)) {
                if (canStop(node)) {
                    scene.cluster.node(node).kill();
                    left.remove(node);
                }
            }
            for (int n = 0; n < 4 * SHARDS; n++) {
                http.await("PUT /shop/_doc/" + written++ + "?refresh=true", "{\"field_" + written + "\": 1}");
            }
            assertThat(http.await("GET /shop/_count", "").get("count").intValue())
                    .isEqualTo(written);
        }
        assertThat(left).filteredOn(node -> node.startsWith("metadata")).hasSize(members / 2 + 1);
        assertThat(left).filteredOn(node -> node.startsWith("writer")).hasSize(1);
        assertThat(left).filteredOn(node -> node.startsWith("indexer")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "metadata-1, metadata-2, the metadata store needs 2 of",
        "indexer-1, indexer-2, partition 0 needs 1 of",
        "writer-1, writer-2, taking over its shards needs 1 of",
        "object-log-1, object-log-2, backend 'objects' needs 1 of"
    })
    void aNodeThatHasJustDiedDoesNotCountUntilItIsBack(String dead, String asked, String reason) {
        start(1, 3, OBJECTS);
        scene.cluster.node(dead).kill();
        JsonNode verdict = verdict(asked);
        assertThat(verdict.get("reasons").toString()).contains(reason, "cannot count on " + dead);
        assertThat(verdict.get("away").toString()).contains(dead);

        scene.cluster.reboot(dead);
        scene.runMillis(3000);
        scene.cluster.awaitGreen();
        assertThat(verdict(asked).get("reasons").toString()).isEqualTo("[]");
    }

    @Test
    void aDeadSpareIsNoVoter() {
        start(1, 3, BROKERS);
        String spare = scene.cluster.add(Role.METADATA);
        scene.cluster.awaitGreen();
        scene.cluster.node(spare).kill();
        assertThat(verdict("metadata-1").get("reasons")).isEmpty();

        scene.cluster.node("metadata-1").kill();
        scene.runMillis(3000);
        assertThat(canStop("metadata-2")).isFalse();
    }

    @Test
    void aMemberStaysWhileTheOthersDoNotReachEachOther() {
        start(1, 3, BROKERS);
        String leader = scene.cluster.leader();
        List<String> others = scene.cluster.names(Role.METADATA).stream()
                .filter(name -> !name.equals(leader))
                .toList();
        scene.world
                .wires()
                .drop(message -> List.of(message.from(), message.to()).containsAll(others));

        assertThat(verdict(leader).get("reasons").toString()).contains("the metadata store needs 2 of");
        assertThat(canStop(others.getFirst())).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {BROKERS, OBJECTS})
    void aWriterStaysWhileTheOtherDoesNotReachTheBackend(String backend) {
        start(1, 3, backend);
        scene.world
                .wires()
                .drop(message -> message.from().equals("writer-2")
                        && (message.to().startsWith("broker") || message.to().startsWith("object-log")));
        scene.until(
                "writer-1 has every shard",
                () -> scene.cluster.state().shards().stream()
                        .allMatch(shard -> shard.owner().equals("writer-1") && shard.isOpen()));

        JsonNode verdict = verdict("writer-1");
        assertThat(verdict.get("reasons").toString()).contains("taking over its shards", "cannot count on writer-2");
        assertThat(verdict.get("away").toString()).contains("writer-2");
    }

    @ParameterizedTest
    @CsvSource({
        "metadata-1, disk_hung, metadata-2, the metadata store needs 2 of",
        "indexer-1, disk_hung, indexer-2, partition 0 needs 1 of",
        "writer-1, certificate_ended, writer-2, taking over its shards needs 1 of",
        "object-log-1, bucket_unreadable, object-log-2, backend 'objects' needs 1 of",
        "object-log-1, bucket_unfit, object-log-2, backend 'objects' needs 1 of"
    })
    void aNodeThatRunsAndCannotWorkDoesNotCount(String faulty, String figure, String asked, String reason) {
        start(1, 3, OBJECTS);
        Condition said = scene.cluster.condition(faulty).with(Map.of(figure, 1L), List.of());
        scene.cluster.node(faulty).network().serve(AskCondition.class, question -> completedFuture(said));

        assertThat(verdict(asked).get("reasons").toString()).contains(reason, "cannot count on " + faulty);
        assertThat(canStop(faulty)).isTrue();
    }

    @Test
    void aBrokerStaysWhileItIsOneOfTheLastTwoOfAnOpenSegment() {
        start(1, 3, BROKERS);
        List<String> holders = scene.open(0).placement().holders().stream()
                .map(holder -> holder.name())
                .toList();
        scene.world.wires().refuseCallsToTheDead();
        scene.cluster.node(holders.get(0)).kill();

        assertThat(verdict(holders.get(1)).get("reasons").toString()).contains("too few brokers would be left");
    }
}
