package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.feed.MetadataProtocol.AskSeen;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.recovery.ClusterRecoveryTest;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gets and searches while the metadata has no majority, or a node does not reach it. */
@Tag("slow")
class ReadsWithoutMetadataTest {
    private static final String SWAP = """
            {"actions":[{"remove":{"index":"old","alias":"shop"}},{"add":{"index":"new","alias":"shop"}}]}""";

    private final Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), BROKERS);
    private final SimCluster cluster = scene.cluster;
    private final Http http = new Http(cluster, "shopper");

    ReadsWithoutMetadataTest() {
        http.await("PUT /old/_doc/a?refresh=true", "{\"n\":1}");
        http.await("PUT /new/_doc/a?refresh=true", "{\"n\":2}");
        http.await("PUT /old/_alias/shop", "");
        scene.runMillis(2000);
    }

    private Http.Answer ask(String node, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(node, route, body, null, answer::complete);
        return scene.world.await(answer);
    }

    private int searchAt(String node) {
        Http.Answer answer = ask(node, "GET /shop/_search", "");
        answer.require(answer.isOk(), "a search is answered");
        return answer.json().at("/hits/hits/0/_source/n").asInt();
    }

    /** As the command does. */
    private void declareLost(String gateway, String name) {
        for (String route : List.of("GET /_cluster/version", "POST /_cluster/nodes/" + name + "/_declare_lost")) {
            Http.Answer answer = ask(gateway, route, "");
            answer.require(answer.isOk(), "a node that has not joined takes a declaration");
        }
    }

    private void moveServers() {
        servers().forEach(name -> cluster.move(name, World.addressOf("elsewhere-" + name)));
    }

    private void killMetadata() {
        cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());
    }

    private List<String> servers() {
        return cluster.names(Role.WRITER, Role.INDEXER);
    }

    @ParameterizedTest(name = "one member is down while another restarts: {0}")
    @ValueSource(booleans = {true, false})
    void everyNodeGoesOnAnsweringAndShowsNewWrites(boolean restart) {
        if (restart) {
            cluster.node("metadata-1").kill();
            cluster.reboot("metadata-2");
        } else {
            killMetadata();
        }
        for (int n = 10; n < 25; n++) {
            assertThat(ask("writer-1", "PUT /old/_doc/a", "{\"n\":" + n + "}").isOk())
                    .isTrue();
            long startNs = scene.world.nowNs();
            for (String node : servers()) {
                assertThat(ask(node, "GET /shop/_doc/a", "")
                                .json()
                                .at("/_source/n")
                                .asInt())
                        .isEqualTo(n);
            }
            assertThat(Duration.ofNanos(scene.world.nowNs() - startNs)).isLessThan(Duration.ofSeconds(2));
            scene.runMillis(1500);
            for (String node : servers()) {
                assertThat(searchAt(node)).isEqualTo(n);
            }
        }
        assertThat(ask("indexer-1", "GET /shop/_count?max_staleness=3s", "").isOk())
                .isTrue();
        assertThat(ask("indexer-1", "GET /_cluster/health", "").json().toString())
                .contains("yellow", "the metadata store does not answer");
    }

    @ParameterizedTest(name = "the others still reach the metadata: {0}")
    @ValueSource(booleans = {true, false})
    void aNodeThatMissedASwapTakesItFromItsPeers(boolean othersReachIt) {
        NetworkPartition.of(List.of("indexer-2"), cluster.names(Role.METADATA), true)
                .impose(cluster);
        Wires.Rule deaf = scene.world.wires().isolate("indexer-2");
        assertThat(ask("writer-1", "POST /_aliases", SWAP).isOk()).isTrue();
        if (!othersReachIt) {
            killMetadata();
            scene.runMillis(3000);
        }
        deaf.lift();

        assertThat(searchAt("indexer-2")).isEqualTo(2);
    }

    @ParameterizedTest(name = "it has restarted: {0}")
    @ValueSource(booleans = {true, false})
    void withANodeAwayOnlySearchesThatAllowAnOldAnswerGoOn(boolean restarted) {
        killMetadata();
        cluster.node("indexer-2").kill();
        if (restarted) {
            cluster.reboot("indexer-2");
        }
        assertThat(ask("writer-1", "GET /shop/_count?max_staleness=1m", "").isOk())
                .isTrue();
        scene.runMillis(15_000);

        assertThat(ask("writer-1", "GET /shop/_count?max_staleness=1m", "").isOk())
                .isTrue();
        assertThat(ask("writer-1", "GET /shop/_count?max_staleness=10s", "").isTransient())
                .isTrue();
        assertThat(ask("writer-1", "GET /shop/_count", "").isTransient()).isTrue();
        assertThat(ask("writer-1", "GET /shop/_doc/a", "").isTransient()).isTrue();
        assertThat(ask("writer-1", "GET /_cluster/health", "").json().toString())
                .contains("red", "max_staleness");
    }

    /** The old nodes go on answering each other, so they would never learn of what the new one did. */
    @Test
    void aWriterThatIsAddedWhileAllOthersAreCutOffWaitsUntilTheyAreDeclaredLost() {
        List<String> old = servers();
        scene.world
                .wires()
                .drop(message -> old.contains(message.from()) != old.contains(message.to())
                        && !(message.from() + message.to()).contains("broker"));
        String added = cluster.add(Role.WRITER);
        scene.runMillis(8000);

        assertThat(searchAt("indexer-1")).isEqualTo(1);
        assertThat(cluster.state().shards()).noneMatch(shard -> shard.owner().equals(added));
        assertThat(ask(added, "PUT /other", "").isOk()).isFalse();
        assertThat(ask(added, "GET /_cluster/health", "").json().toString()).contains(added + " is new");

        old.forEach(name -> cluster.node(name).kill());
        old.forEach(name -> declareLost(added, name));
        scene.until(
                "it has every shard",
                () -> cluster.state().shards().stream()
                        .allMatch(shard -> shard.owner().equals(added)));
    }

    @Test
    void aNodeThatWasAddedIsAskedToo() {
        String added = cluster.add(Role.INDEXER);
        cluster.awaitGreen();
        killMetadata();
        assertThat(searchAt(added)).isEqualTo(1);

        scene.world
                .wires()
                .drop(message ->
                        message.request() instanceof AskSeen && message.to().equals(added));
        assertThat(ask("writer-1", "GET /shop/_count", "").isTransient()).isTrue();
    }

    /** The cluster cannot tell this from namesakes of nodes that still run, cut off together. */
    @Test
    void whenAllMoveAtOnceNoneJoinsUntilTheLastIsDeclaredLost() {
        servers().forEach(name -> cluster.node(name).kill());
        moveServers();
        servers().forEach(cluster::reboot);
        scene.runMillis(15_000);

        assertThat(servers())
                .noneMatch(name -> cluster.state().members().get(name).up());
        assertThat(ask("writer-1", "PUT /old/_doc/a?refresh=true", "{}").isOk()).isFalse();

        assertThat(ServingNodes.sponsors(cluster.state())).hasSize(1);
        String last = ServingNodes.sponsors(cluster.state()).getFirst().name();
        assertThat(ask("writer-1", "GET /_cluster/health", "").json().toString())
                .contains("'declare-lost' of " + last);
        declareLost("writer-1", last);
        cluster.awaitGreen();
        assertThat(searchAt("indexer-1")).isEqualTo(1);
    }

    @Test
    void afterARecoveryAllMayMoveAtOnce() {
        StoppedCluster stopped = ClusterRecoveryTest.losing(scene, Role.METADATA);
        stopped.recover(ClusterRecoveryTest.NO_LOSS);
        moveServers();
        ClusterRecoveryTest.start(scene, stopped);

        assertThat(searchAt("indexer-1")).isEqualTo(1);
    }
}
