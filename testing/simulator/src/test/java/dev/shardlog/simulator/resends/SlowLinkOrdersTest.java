package dev.shardlog.simulator.resends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.feed.MetadataProtocol.CommitCommand;
import dev.shardlog.documents.mapping.Holds;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that state no version, at a node whose link to the metadata is slow. A request is written as {@code METHOD PATH BODY}. */
final class SlowLinkOrdersTest {
    /** Deletions wait for every writer, so the node that is slow is none. */
    private static final String SLOW = "indexer-2";

    private static final String OTHER = "writer-1";

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(2, 3, 1, 2, 3, 1, 2, Duration.ofHours(1)), "brokers");
    private final Http http = new Http(cluster, "shopper");

    SlowLinkOrdersTest() {
        cluster.awaitGreen();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            0   | DELETE /_log/consumers/store | DELETE /_log/consumers/store; PUT /_log/consumers/store
            0   | PUT /_log/consumers/other | PUT /_log/consumers/other; DELETE /_log/consumers/other
            0   | PUT /_log/settings {'retention':'5s'} | PUT /_log/settings {'retention':'5s'}; PUT /_log/settings {'retention':'7d'}
            0   | PUT /green | PUT /green; DELETE /green
            150 | PUT /_log/settings {'retention':'5s'} | PUT /_log/settings {'retention':'7d'}
            150 | DELETE /_log/consumers/store | PUT /_log/consumers/store
            150 | DELETE /blue | PUT /blue/_mapping {'properties':{'a':{'type':'long'}}}
            150 | DELETE /green | PUT /green
            150 | PUT /blue/_alias/shop | DELETE /blue/_alias/shop
            150 | PUT /blue/_alias/shop | DELETE /bl*/_alias/shop
            150 | PUT /blue/_alias/shop | DELETE /*/_alias/sh*
            150 | PUT /blue/_alias/shop | DELETE /blue/_alias/sh*
            150 | PUT /blue/_alias/shop | DELETE /blue; PUT /blue
            150 | POST /_aliases {'actions':[{'remove':{'index':'*','alias':'shop'}},{'add':{'index':'blue','alias':'shop'}}]} | DELETE /blue; PUT /blue
            150 | PUT /blue/_settings {'refresh_interval':'-1'} | PUT /blue/_settings {'refresh_interval':'2s'}
            """)
    void anOrderThatTheLinkDelaysUndoesNothing(int delayMillis, String order, String later) {
        expectOk(OTHER, "PUT /blue");
        expectOk(OTHER, "PUT /_log/consumers/store");
        Wires.Rule link = holdOrders();
        CompletableFuture<Http.Answer> late = send(SLOW, order);
        world.runUntil(Duration.ofSeconds(1), "the commit to be sent", () -> link.hits() > 0);
        world.runFor(Duration.ofMillis(delayMillis));
        for (String request : later.split("; ", -1)) {
            assertThat(world.await(send(OTHER, request)).status()).as(request).isIn(200, 404);
        }
        link.lift();

        assertThat(world.await(late).json().at("/error/type").asString("")).isEqualTo(Failure.OVERTAKEN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            200 | PUT /blue/_alias/shop
            200 | POST /_aliases {'actions':[{'add':{'index':'blue','alias':'shop'}}]}
            200 | POST /_aliases {'actions':[{'remove':{'index':'*','alias':'shop'}},{'add':{'index':'blue','alias':'shop'}}]}
            503 | POST /_aliases {'actions':[{'remove_index':{'index':'blue'}}]}
            503 | DELETE /blue
            """)
    void aRefusedCreationOvertakesDeletionsButNoAlias(int status, String order) {
        expectOk(OTHER, "PUT /blue");
        Wires.Rule link = holdOrders();
        CompletableFuture<Http.Answer> late = send(SLOW, order);
        world.runUntil(Duration.ofSeconds(1), "the commit to be sent", () -> link.hits() > 0);
        world.runFor(Duration.ofMillis(150));
        assertThat(world.await(send(OTHER, "PUT /blue")).status()).isEqualTo(400);
        link.lift();

        assertThat(world.await(late).status()).isEqualTo(status);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PUT /blue/_alias/shop",
                "POST /_aliases {'actions':[{'remove':{'index':'*','alias':'shop'}},{'add':{'index':'blue','alias':'shop'}}]}"
            })
    void anAliasSucceedsIfItsCopyLandsBeforeItHoldsTheNames(String order) {
        expectOk(OTHER, "PUT /blue");
        Wires.Rule link = world.wires()
                .hold(message -> message.from().equals(SLOW) && message.request() instanceof CommitCommand);
        CompletableFuture<Http.Answer> second = send(SLOW, order);
        world.runUntil(Duration.ofSeconds(1), "the hold to be sent", () -> link.hits() > 0);
        expectOk(OTHER, order);
        link.lift();

        assertThat(world.await(second).status()).isEqualTo(200);
        world.runFor(Duration.ofMillis(200));
        assertThat(Holds.all(cluster.state())).isEmpty();
    }

    @ParameterizedTest(name = "it stalls: {0}")
    @ValueSource(booleans = {true, false})
    void anOrderFollowsAnAnsweredOneThroughANodeThatIsBehind(boolean stalls) {
        if (stalls) {
            cluster.node(SLOW).pause();
            world.after(Duration.ofMillis(300), cluster.node(SLOW)::resume);
        } else {
            Wires.Rule feed = world.wires()
                    .hold(message -> message.to().equals(SLOW) && message.from().startsWith("metadata"));
            world.after(Duration.ofMillis(300), feed::lift);
        }
        expectOk(OTHER, "PUT /blue");
        expectOk(SLOW, "DELETE /blue");
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 3000})
    void anOrderFollowsARefusedOneThroughANodeThatHasStalled(int stallMillis) {
        expectOk(SLOW, "PUT /blue");
        cluster.node(SLOW).pause();
        world.runFor(Duration.ofMillis(stallMillis));
        cluster.node(SLOW).resume();

        assertThat(world.await(send(SLOW, "PUT /blue")).status()).isEqualTo(400);
        expectOk(SLOW, "DELETE /blue");
    }

    /** Each client has its own number for {@code #}. Where there is none, they are instances of one program that start together. */
    @Test
    void ordersThatUndoNothingAllLandSideBySide() {
        List<String> nodes = cluster.names(Role.WRITER, Role.INDEXER);
        for (String request : List.of(
                "PUT /_index_template/logs {'index_patterns':'logs-*'}",
                "PUT /_template/logs {'index_patterns':'old-*'}",
                "PUT /_template/t# {'index_patterns':'t#-*'}",
                "PUT /_log/consumers/store",
                "PUT /a#-1 {'aliases':{'a#':{},'all':{}}}",
                "PUT /a#-2",
                "PUT /a0-2/_mapping {'properties':{'a':{'type':'long'}}}",
                "PUT /a0-2/_settings {'refresh_interval':'5s'}",
                "PUT /a0-2/_alias/first",
                "PUT /a#-2/_settings {'refresh_interval':'2s'}",
                "PUT /a#-2/_alias/all",
                "POST /_aliases {'actions':[{'remove':{'index':'*','alias':'a#'}},{'add':{'index':'a#-2','alias':'a#'}}]}",
                "POST /_aliases {'actions':[{'remove_index':{'index':'a#-1'}}]}",
                "PUT /a#-3",
                "POST /_aliases {'actions':[{'remove':{'index':'a#-*','alias':'a#'}},{'add':{'index':'a#-2','alias':'a#'}},{'remove_index':{'index':'a#-3'}}]}",
                "DELETE /a#-2/_alias/*",
                "DELETE /a#-2")) {
            Wires.Rule busy = world.wires().hold(message -> message.request() instanceof CommitCommand);
            world.after(Duration.ofMillis(150), busy::lift);
            List<Http.Answer> answers = world.await(Futures.all(IntStream.range(0, 8)
                    .mapToObj(client -> send(nodes.get(client % nodes.size()), request.replace("#", "" + client)))
                    .toList()));

            assertThat(answers).as(request).allMatch(Http.Answer::isOk);
        }
    }

    private Wires.Rule holdOrders() {
        return world.wires()
                .hold(message -> message.from().equals(SLOW)
                        && message.request() instanceof CommitCommand commit
                        && commit.command() instanceof Command.Ordered);
    }

    private void expectOk(String node, String request) {
        assertThat(world.await(send(node, request)).status()).as(request).isEqualTo(200);
    }

    private CompletableFuture<Http.Answer> send(String node, String request) {
        String[] words = (request.replace('\'', '"') + " ").split(" ", 3);
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(node, words[0] + " " + words[1], words[2].strip(), null, answer::complete);
        return answer;
    }
}
