package dev.shardlog.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.reader.LogReader;
import dev.shardlog.reader.Page;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.NetworkPartition;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that does not hear the metadata gives a right answer or a refusal. */
class StaleAnswersTest {
    private static Page read(Scene scene, LogReader reader, long from) {
        return scene.world.await(reader.read(0, from, 1 << 16, Duration.ofMillis(100), true));
    }

    @Test
    void aDeposedWriterDoesNotSayThatTheLogEndsWhereItLeftIt() {
        Scene scene = new Scene(2, "brokers");
        scene.call(0).await();
        scene.runMillis(6000);
        String old = scene.owner(0);
        LogReader reader = Clients.readerOn(scene.cluster.process(old));
        assertThat(read(scene, reader, 1).isEmpty()).isTrue();
        scene.cluster.node(old).pause();
        Wires.Rule cut = scene.world
                .wires()
                .drop(message -> message.to().equals(old) && !message.from().equals(old));
        scene.awaitTakeover(0, old);
        long position = scene.call(0).await().position();
        scene.cluster.node(old).resume();

        assertThatThrownBy(() -> read(scene, reader, position))
                .isInstanceOfSatisfying(
                        Failure.class, it -> assertThat(it.isTransient()).isTrue());

        cut.lift();
        scene.runMillis(5000);
        assertThat(read(scene, reader, position).next()).isEqualTo(position + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeposedWriterDoesNotSayThatARequestConflictsWithOneThatItNeverReleased(boolean isKey) {
        Scene scene = new Scene(1, "brokers");
        scene.runMillis(6000);
        String old = scene.owner(0);
        ProducerId producer = isKey ? ProducerId.claiming(7) : ProducerId.issue(scene.app);
        NetworkPartition.of(List.of(old), scene.cluster.names(), true).impose(scene.cluster);
        Scene.Call unlogged = scene.new Call(producer, 1, 0);
        var _ = unlogged.sendTo(old);
        scene.awaitTakeover(0, old);
        Scene.Call logged = scene.new Call(producer, 1, 0);
        logged.await();

        assertThat(scene.world.await(logged.sendTo(old)).verdict(0)).isEqualTo(Verdict.OUT_OF_ORDER);
        assertThat(scene.world.await(unlogged.sendTo(scene.owner(0))).verdict(0))
                .isEqualTo(Verdict.CONFLICT);
    }

    @Test
    void aNodeThatIsBehindDoesNotReadAnIndexWhoseNameAnAliasHasTaken() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 2, Duration.ofDays(1)), "brokers");
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /shop/_doc/a", "{\"price\":1}");
        http.await("PUT /next", "");
        scene.runMillis(1000);
        String writer = scene.owner(0);
        String swapper = writer.equals("writer-1") ? "writer-2" : "writer-1";
        // The swap logs its drop only once it has fenced the writer, so the old index stays readable meanwhile.
        scene.world
                .wires()
                .hold(message -> Names.isAlias(scene.cluster.state(), "shop")
                        && message.from().equals(swapper)
                        && message.to().equals(writer));
        Wires.Rule stall = scene.world.wires().hold(message -> message.to().equals("indexer-2"));
        String swap = "{'actions':[{'add':{'index':'next','alias':'shop'}},{'remove_index':{'index':'shop'}}]}";
        http.sendTo(swapper, "POST /_aliases", swap.replace('\'', '"'), null, answer -> {});
        scene.world.runUntil(Duration.ofSeconds(5), "the swap", () -> Names.isAlias(scene.cluster.state(), "shop"));
        scene.runMillis(50);
        CompletableFuture<Http.Answer> put = new CompletableFuture<>();
        http.sendTo(writer, "PUT /shop/_doc/a", "{\"price\":2}", null, put::complete);
        assertThat(scene.world.await(put).json().path("_index").asString()).isEqualTo("next");

        CompletableFuture<Http.Answer> get = new CompletableFuture<>();
        http.sendTo("indexer-2", "GET /shop/_doc/a", "", null, get::complete);
        scene.runMillis(5);
        stall.lift();

        assertThat(scene.world.await(get).json().at("/_source/price").asInt()).isEqualTo(2);
    }

    @ParameterizedTest(name = "the writers run: {0}")
    @ValueSource(booleans = {true, false})
    void anIndexerThatIsCutOffFromTheWritersStopsAnswering(boolean writersRun) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 2, Duration.ofDays(1)), "brokers");
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /shop/_doc/a?refresh=true", "{}");
        scene.runMillis(2000);
        scene.cluster.node("indexer-2").kill();
        Wires.Rule cut = scene.world
                .wires()
                .drop(message -> message.from().equals("indexer-1")
                        && Stream.of("writer", "coordinator", "broker").anyMatch(message.to()::startsWith));
        if (writersRun) {
            scene.call(0).await();
        } else {
            List.of("writer-1", "writer-2")
                    .forEach(name -> scene.cluster.node(name).kill());
        }
        scene.runMillis(12_000);

        // This client gives up just before the gateway does.
        assertThat(count(scene, http).status()).isIn(writersRun ? List.of(Http.TIMED_OUT, 503) : List.of(200));

        cut.lift();
        assertThat(count(scene, http).status()).isEqualTo(200);
    }

    private static Http.Answer count(Scene scene, Http http) {
        CompletableFuture<Http.Answer> count = new CompletableFuture<>();
        http.sendTo("indexer-1", "GET /shop/_count", "", null, count::complete);
        return scene.world.await(count);
    }

    @Test
    void aWriteWhoseRefreshIsNotStoredIsNoSuccess() {
        Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 2, 2, Duration.ofDays(1)), "brokers");
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /shop/_doc/a?refresh=true", "{}");
        scene.runMillis(1000);
        scene.world.wires().drop(message -> message.to().startsWith("metadata"));

        CompletableFuture<Http.Answer> put = new CompletableFuture<>();
        http.send("PUT /shop/_doc/b?refresh=true", "{}", put::complete);
        Http.Answer answer = scene.world.await(put);
        assertThat(answer.status()).isEqualTo(500);
        assertThat(answer.json().at("/error/reason").asString()).contains("is applied", "refresh");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"PUT /_tokens/heir|{\"rights\":[\"operate\"]}", "DELETE /shop|''"})
    void aNodeThatHasMissedARevocationTakesNoOrderOfThatToken(String route, String body) {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 1, Duration.ofDays(1)), "brokers");
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /shop", "");
        String token = http.await("PUT /_tokens/ann", "{\"rights\":[\"operate\"]}")
                .get("token")
                .asString();
        scene.runMillis(500);
        Wires.Rule stall = scene.world.wires().hold(message -> message.to().equals("indexer-1"));
        CompletableFuture<Http.Answer> revoked = new CompletableFuture<>();
        http.sendTo("writer-1", "DELETE /_tokens/ann", "", null, revoked::complete);
        assertThat(scene.world.await(revoked).status()).isEqualTo(200);

        CompletableFuture<Http.Answer> order = new CompletableFuture<>();
        http.deliver("indexer-1", route, body, Map.of("Authorization", "Bearer " + token), order::complete);
        scene.runMillis(200);
        stall.lift();

        assertThat(scene.world.await(order).status()).isEqualTo(401);
        assertThat(scene.cluster.state().history().getLast().what()).isEqualTo("revoked the token ann");
    }
}
