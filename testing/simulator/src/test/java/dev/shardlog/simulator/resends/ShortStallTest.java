package dev.shardlog.simulator.resends;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.host.HttpServer;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimRoles;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders that state no version, at a node that stalls for under 2 s. A request is written as {@code METHOD PATH BODY}. */
final class ShortStallTest {
    /** Deletions wait for every writer, so the node that stalls is none. */
    private static final String SLOW = "indexer-2";

    private static final String OTHER = "writer-1";

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(2, 3, 1, 2, 3, 1, 2, Duration.ofHours(1)), "brokers");

    ShortStallTest() {
        cluster.awaitGreen();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1500 | false | DELETE /blue | PUT /blue
            1500 | true  | DELETE /blue | PUT /blue
            1500 | false | POST /_aliases {'actions':[{'remove_index':{'index':'blue'}}]} | PUT /blue
            150  | false | DELETE /_log/consumers/store | PUT /_log/consumers/store
            600  | true  | PUT /_log/settings {'retention':'5s'} | PUT /_log/settings {'retention':'7d'}
            """)
    void aCopyThatMeetsAShortStallUndoesNothing(int stallMillis, boolean readBefore, String order, String later) {
        for (String request : List.of("PUT /blue", "PUT /_log/consumers/store", order)) {
            assertThat(world.await(send(OTHER, request))).isEqualTo(200);
        }
        world.runFor(Duration.ofSeconds(1));
        Optional<CompletableFuture<Integer>> read = readBefore ? Optional.of(send(SLOW, order)) : Optional.empty();
        world.runFor(Duration.ofNanos(500_000));
        cluster.node(SLOW).pause();
        CompletableFuture<Integer> answered = send(OTHER, later);
        world.runFor(Duration.ofMillis(stallMillis));
        assertTheLaterOrderHolds();
        // An answer waits a second at most for a node that has stalled.
        if (stallMillis > 1000) {
            assertThat(answered).isCompletedWithValue(200);
        }

        cluster.node(SLOW).resume();

        assertThat(world.await(read.orElseGet(() -> send(SLOW, order)))).isEqualTo(503);
        assertThat(world.await(answered)).isEqualTo(200);
        assertThat(world.await(send(OTHER, "GET /blue"))).isEqualTo(200);
        assertTheLaterOrderHolds();
    }

    private void assertTheLaterOrderHolds() {
        assertThat(cluster.state().values()).containsKey(Mappings.INDEXES + "blue");
        assertThat(cluster.state().consumers()).containsKey("store");
        assertThat(cluster.state().settings().retentionMillis()).isGreaterThan(5_000);
    }

    @Test
    void aShortStallRefusesNoOrderThatFollowsAnotherThroughTheSameNode() {
        cluster.node(SLOW).pause();
        world.runFor(Duration.ofMillis(150));
        cluster.node(SLOW).resume();

        assertThat(world.await(send(SLOW, "PUT /blue"))).isEqualTo(200);
        assertThat(world.await(send(SLOW, "DELETE /blue"))).isEqualTo(200);
    }

    /** Returns the status. */
    private CompletableFuture<Integer> send(String node, String request) {
        String[] words = (request.replace('\'', '"') + " ").split(" ", 3);
        HttpServer.Call call = new HttpServer.Call(
                words[0],
                words[1],
                new DefaultHttpHeaders().set("Authorization", "Bearer " + SimRoles.TOKEN),
                words[2].strip().getBytes(UTF_8),
                () -> false,
                0);
        CompletableFuture<HttpServer.Reply> reply = new CompletableFuture<>();
        SimNode server = cluster.node(node);
        server.execute(() -> server.when(cluster.gateway(node).answer(call), reply::complete, server::fail));
        return reply.thenApply(HttpServer.Reply::status);
    }
}
