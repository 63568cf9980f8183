package dev.shardlog.simulator.names;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Holds;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.PatientCall;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only writer misses a deletion, which gets 503. Its caller then fills the index anew, and none of that may vanish. */
class UnheardDeletionTest {
    private static final String WRITER = "writer-1";
    private static final int WRITES = 12;
    private static final String REFUSED = "nothing was deleted";
    private static final String STORED = "the change is stored";
    private static final String SWAP = """
            {"actions":[{"add":{"index":"next","alias":"shop"}},{"remove_index":{"index":"shop"}}]}""";
    private static final String RETIRE = """
            {"actions":[{"add":{"index":"next","alias":"live"}},{"remove_index":{"index":"shop"}}]}""";

    private final World world = new World(1);

    /** Two object logs are a quorum of witnesses for a writer that is cut off from all others. */
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 1, 3, 2, 2, Duration.ofDays(1)), BROKERS);

    private final Http http;
    private final Producer producer;

    UnheardDeletionTest() {
        cluster.awaitGreen();
        http = new Http(cluster, "admin");
        SimNode app = world.start("app");
        producer = new Producer(app, new Clients(cluster).router(app), ProducerOptions.DEFAULT);
        http.await("PUT /shop/_doc/old", "{}");
        world.await(write("other"));
    }

    private CompletableFuture<List<Ack>> write(String index) {
        return producer.append(IntStream.range(0, WRITES)
                .mapToObj(id -> Write.upsert(index, "new-" + id, "{}"))
                .toList());
    }

    private Wires.Rule cutWriterFrom(String... others) {
        return world.wires()
                .drop(message -> Stream.of(others)
                        .anyMatch(other ->
                                (message.to().equals(WRITER) && message.from().startsWith(other))
                                        || (message.from().equals(WRITER)
                                                && message.to().startsWith(other))));
    }

    private CompletableFuture<Http.Answer> ask(String route, String body) {
        return PatientCall.to(cluster, "indexer-1", route, body);
    }

    private void assertFails(CompletableFuture<Http.Answer> answer, String reason) {
        assertThat(world.await(answer).status()).isEqualTo(503);
        assertThat(answer.join().json().at("/error/reason").asString()).contains(reason);
    }

    private Wires.Rule holdWarning(boolean answer) {
        Wires.Rule held = world.wires()
                .hold(message -> message.request() instanceof HoldNames hold
                        && !hold.names().isEmpty()
                        && message.answer() == answer);
        world.runUntil(Duration.ofSeconds(1), "the warning", () -> held.hits() > 0);
        return held;
    }

    /** The document from before is there if, and only if, the answer said that nothing was deleted. */
    private void assertKept(CompletableFuture<List<Ack>> acks, CompletableFuture<Http.Answer> deletion) {
        world.await(acks);
        world.runFor(Duration.ofSeconds(15));
        world.await(producer.append(List.of(Write.upsert("shop", "last", "{}"))));
        http.await("POST /shop/_refresh", "");
        assertThat(http.await("GET /shop/_count", "").path("count").intValue())
                .as("the writes that were sent after the deletion's answer")
                .isEqualTo(WRITES + 1 + (deletion.join().json().toString().contains(REFUSED) ? 1 : 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsDeletedWhileNobodyReachesAWriter(boolean bySwap) {
        http.await("PUT /next", "");
        Wires.Rule cut = cutWriterFrom("metadata", "indexer", "coordinator");
        CompletableFuture<Http.Answer> deletion = bySwap ? ask("POST /_aliases", SWAP) : ask("DELETE /shop", "");
        world.await(deletion);
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(3));
        assertThat(acks).isCompleted();
        cut.lift();

        assertKept(acks, deletion);
        assertFails(deletion, REFUSED);
        http.await("DELETE /shop", "");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterWritesAreKeptIfOnlyADetourReachesTheWriter(boolean bySwap) {
        http.await("PUT /next", "");
        Wires.Rule cut = cutWriterFrom("metadata", "indexer");
        CompletableFuture<Http.Answer> deletion = bySwap ? ask("POST /_aliases", SWAP) : ask("DELETE /shop", "");
        assertFails(deletion, STORED);
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(3));
        cut.lift();

        assertKept(acks, deletion);
    }

    @Test
    void nothingIsDeletedWhileAWriterIsPaused() {
        cluster.node(WRITER).pause();
        Wires.Rule news = world.wires()
                .hold(message -> message.to().equals(WRITER) && message.from().startsWith("metadata"));
        CompletableFuture<Http.Answer> deletion = ask("DELETE /shop", "");
        assertFails(deletion, REFUSED);
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofMillis(50));
        cluster.node(WRITER).resume();
        world.runFor(Duration.ofMillis(300));
        news.lift();

        assertKept(acks, deletion);
    }

    @Test
    void aWriterThatWakesTakesWritesWhileTheMetadataIsDown() {
        cluster.node(WRITER).pause();
        cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());
        world.runFor(Duration.ofSeconds(10));
        cluster.node(WRITER).resume();

        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(3));
        assertThat(acks).isCompleted();
    }

    @Test
    void nothingIsDeletedIfAWriterIsLostJustBeforeItHoldsTheName() {
        Wires.Rule deaf = cutWriterFrom("metadata");
        CompletableFuture<Http.Answer> deletion = ask("DELETE /shop", "");
        holdWarning(false);
        Wires.Rule cut = cutWriterFrom("indexer", "coordinator");
        assertFails(deletion, REFUSED);
        CompletableFuture<List<Ack>> acks = write("shop");
        world.await(acks);
        deaf.lift();
        cut.lift();

        assertKept(acks, deletion);
    }

    @Test
    void laterWritesAreKeptIfAWriterIsLostJustAfterItHoldsTheName() {
        Wires.Rule deaf = cutWriterFrom("metadata");
        CompletableFuture<Http.Answer> deletion = ask("DELETE /shop", "");
        holdWarning(true).lift();
        world.runUntil(Duration.ofSeconds(1), "the deletion", () -> Names.isClearing(cluster.state(), "shop"));
        Wires.Rule cut = cutWriterFrom("indexer", "coordinator");
        assertFails(deletion, STORED);
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(3));
        deaf.lift();
        cut.lift();

        assertKept(acks, deletion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterThatIsCutOffFromTheMetadataHoldsOnlyTheDeletedName(boolean bySwap) {
        http.await("PUT /next", "");
        Wires.Rule cut = cutWriterFrom("metadata");
        CompletableFuture<Http.Answer> deletion = bySwap ? ask("POST /_aliases", SWAP) : ask("DELETE /shop", "");
        assertFails(deletion, STORED);
        CompletableFuture<List<Ack>> others = write("other");
        CompletableFuture<List<Ack>> acks = others.thenCompose(done -> write("shop"));
        world.runFor(Duration.ofSeconds(3));
        assertThat(others).isCompleted();
        cut.lift();

        assertKept(acks, deletion);
    }

    @Test
    void aDeletionIsStoredAndFinishedLaterIfOnlyTheBackendsAreDown() {
        Wires.Rule cut = cutWriterFrom("broker", "object");
        CompletableFuture<Http.Answer> deletion = ask("DELETE /shop", "");
        assertFails(deletion, STORED);
        CompletableFuture<List<Ack>> acks = write("shop");
        cut.lift();

        assertKept(acks, deletion);
    }

    @Test
    void aDeletionThatAnotherOvertakesHalfWayLeavesTheNextIndex() {
        CompletableFuture<Http.Answer> slow = ask("DELETE /shop", "");
        Wires.Rule held = world.wires()
                .hold(message ->
                        message.request() instanceof HoldNames && message.from().equals("indexer-1"));
        world.runUntil(Duration.ofSeconds(1), "the first step", () -> held.hits() > 0);
        assertThat(world.await(PatientCall.to(cluster, WRITER, "DELETE /shop", ""))
                        .status())
                .isEqualTo(200);
        CompletableFuture<List<Ack>> acks = write("shop");
        world.await(acks);
        http.await("POST /shop/_refresh", "");
        held.lift();

        assertKept(acks, slow);
        assertFails(slow, "another request has deleted");
    }

    @Test
    void aRefillIsKeptIfTheSwapsNodeStallsOnceItIsStoredAndTheResendGets404() {
        http.await("PUT /next", "");
        CompletableFuture<Http.Answer> stalled = ask("POST /_aliases", RETIRE);
        world.runUntil(Duration.ofSeconds(1), "the deletion", () -> Names.isClearing(cluster.state(), "shop"));
        cluster.node("indexer-1").pause();
        world.runFor(Duration.ofMillis(500));
        assertThat(world.await(PatientCall.to(cluster, WRITER, "POST /_aliases", RETIRE))
                        .status())
                .isEqualTo(404);
        CompletableFuture<List<Ack>> acks = write("shop");
        world.await(acks);
        assertThat(stalled).isNotDone();
        cluster.node("indexer-1").resume();
        world.await(stalled);

        assertKept(acks, stalled);
    }

    @Test
    void theHoldOfANodeThatHasGoneDoesNotHoldUpTheNextIndex() {
        SimCluster.Running gone = cluster.attach("gone");
        world.runFor(Duration.ofSeconds(1));
        world.await(gone.metadata().commit(Holds.hold(Holds.key(1, "gone"), Set.of("shop"))));
        http.await("DELETE /shop", "");
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(1));

        assertThat(acks).isCompleted();
    }
}
