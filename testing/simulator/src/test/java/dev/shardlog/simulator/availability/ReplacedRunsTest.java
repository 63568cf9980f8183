package dev.shardlog.simulator.availability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.RestartNotice;
import dev.shardlog.cluster.Role;
import dev.shardlog.gateway.Gateway;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every writer and indexer is cut off from the metadata, and started anew at its address while the old process runs on. */
final class ReplacedRunsTest {
    private final Scene scene =
            new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), SimCluster.OBJECTS);
    private final SimCluster cluster = scene.cluster;
    private final Http http = new Http(cluster, "shopper");
    private final List<String> servers = cluster.names(Role.WRITER, Role.INDEXER);
    private final SimNode old = cluster.node("writer-1");
    private final Gateway oldGateway = cluster.gateway("writer-1");

    ReplacedRunsTest() {
        http.await("PUT /rows/_doc/a?refresh=true", "{\"n\":1}");
        scene.runMillis(2000);
    }

    /** The old runs keep the bucket, and the other nodes that are named. */
    @ParameterizedTest(name = "cut off with {0}, which are started anew too: {1}")
    @CsvSource({
        "none, false, brokers",
        "broker-1, true, brokers",
        "broker-.*, false, objects",
        "broker-.*|object-log-.*, true, objects"
    })
    void oldRunsServeNothingStale(String others, boolean anew, String backend) {
        scene.switchTo(backend);
        List<String> cutOff = cluster.names().stream()
                .filter(name -> servers.contains(name) || name.matches(others))
                .toList();
        scene.world.strand(cutOff.stream().map(cluster::node).toList());
        assertThat(askOld("GET /rows/_doc/a").isOk())
                .as("reads go on beside most brokers")
                .isEqualTo(cutOff.contains("broker-2"));

        startAnew(anew ? cutOff : servers);
        assertNothingStale();
    }

    @Test
    void newRunsWaitWhileNothingThatTheOldOnesAskCanHearOfThem() {
        scene.world.strand(cluster.names(Role.WRITER, Role.INDEXER, Role.BROKER).stream()
                .map(cluster::node)
                .toList());
        SimBucket.Rule noPuts = cluster.bucket().refuse(call -> call.verb() == SimBucket.Verb.PUT);
        startAnew(servers);

        assertThat(servers)
                .noneMatch(name -> cluster.state().members().get(name).up());

        noPuts.lift();
        scene.runMillis(30_000);
        assertNothingStale();
    }

    @Test
    void readsGoOnWithoutTheMetadataABrokerAndTheService() {
        List.of("metadata-1", "metadata-2", "metadata-3", "broker-1", "object-log-1")
                .forEach(name -> cluster.node(name).kill());
        scene.runMillis(5000);

        assertThat(askOld("GET /rows/_doc/a").isOk()).isTrue();
        assertThat(askOld("GET /rows/_search").isOk()).isTrue();
    }

    @Test
    void allRestartWithoutTheBucket() {
        cluster.bucket().refuse(call -> true);
        servers.forEach(cluster::reboot);
        scene.runMillis(5000);

        assertThat(servers).allMatch(name -> cluster.state().members().get(name).up());
    }

    @Test
    void aNamesakeThatGivesNoticeAndNeverJoinsEndsNoReads() {
        Member listed = cluster.state().members().get("indexer-2");
        scene.world.await(
                cluster.process("coordinator-1").metadata().commit(RestartNotice.of(cluster.state(), listed)));
        scene.runMillis(10_000);
        cluster.awaitGreen();
        cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());

        assertThat(askOld("GET /rows/_doc/a").isOk()).isTrue();
    }

    private void startAnew(List<String> names) {
        names.forEach(name -> cluster.start(name, cluster.backUp(name)));
        scene.runMillis(30_000);
    }

    private void assertNothingStale() {
        http.await("PUT /rows/_doc/a?refresh=true", "{\"n\":3}");
        for (String route : List.of("GET /rows/_doc/a", "GET /rows/_search")) {
            Http.Answer got = askOld(route);
            if (!got.isTransient()) {
                got.require(got.isOk(), "a read is answered, or refused for now");
                assertThat(got.json().findPath("n").asInt())
                        .as("%s from an old run", route)
                        .isEqualTo(3);
            }
        }
    }

    private Http.Answer askOld(String route) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.deliver(old, oldGateway, route, "", Map.of(), answer::complete);
        return scene.world.await(answer);
    }
}
