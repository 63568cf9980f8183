package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.EndingNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The only writer misses a deletion, which gets 503. Its caller then fills the index anew. */
class UnheardDeletionTest {
    private static final String WRITER = "writer-1";
    private static final int WRITES = 12;

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 1, 3, 1, 2, Duration.ofDays(1)), BROKERS);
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

    private void deleteInVain() {
        askInVain("DELETE /shop", "");
    }

    private void askInVain(String route, String body) {
        CompletableFuture<Http.Answer> deleted = new CompletableFuture<>();
        http.sendTo("indexer-1", route, body, null, deleted::complete);
        world.runFor(Duration.ofSeconds(12));
        assertThat(world.await(deleted).isOk()).isFalse();
        assertThat(Names.isClearing(cluster.state(), "shop")).isTrue();
    }

    private void assertKept(CompletableFuture<List<Ack>> acks) {
        world.await(acks);
        world.runFor(Duration.ofSeconds(15));
        world.await(producer.append(List.of(Write.upsert("shop", "last", "{}"))));
        http.await("POST /shop/_refresh", "");
        assertThat(http.await("GET /shop/_count", "").path("count").intValue())
                .as("the writes that were sent after the deletion's answer")
                .isEqualTo(WRITES + 1);
    }

    @Test
    void aWriterThatWakesCatchesUpBeforeItLogs() {
        cluster.node(WRITER).pause();
        world.wires().drop(message -> message.request() instanceof EndingNames);
        Wires.Rule news = world.wires()
                .hold(message -> message.to().equals(WRITER) && message.from().startsWith("metadata"));
        deleteInVain();
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofMillis(50));
        cluster.node(WRITER).resume();
        world.runFor(Duration.ofMillis(300));
        news.lift();

        assertKept(acks);
    }

    @Test
    void butNotForLongWhileTheMetadataIsDown() {
        cluster.node(WRITER).pause();
        cluster.names(Role.METADATA).forEach(name -> cluster.node(name).kill());
        world.runFor(Duration.ofSeconds(10));
        cluster.node(WRITER).resume();

        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(3));
        assertThat(acks).isCompleted();
    }

    @Test
    void oneThatIsCutOffFromTheMetadataHoldsOnlyThatName() {
        Wires.Rule cut = cutWriterFrom("metadata");
        deleteInVain();
        CompletableFuture<List<Ack>> others = write("other");
        CompletableFuture<List<Ack>> acks = others.thenCompose(done -> write("shop"));
        world.runFor(Duration.ofSeconds(3));
        assertThat(others).isCompleted();
        cut.lift();

        assertKept(acks);
    }

    @Test
    void soItDoesWhenASwapDeletesTheIndex() {
        http.await("PUT /next", "");
        Wires.Rule cut = cutWriterFrom("metadata");
        askInVain("POST /_aliases", """
                {"actions":[{"add":{"index":"next","alias":"shop"}},{"remove_index":{"index":"shop"}}]}""");
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(3));
        cut.lift();

        assertKept(acks);
    }

    @Test
    @KnownBug(id = "loss-2", failsWith = "sent after the deletion's answer")
    void norIsAnythingLostIfNoGatewayReachesItEither() {
        Wires.Rule cut = cutWriterFrom("metadata", "indexer");
        deleteInVain();
        CompletableFuture<List<Ack>> acks = write("shop");
        world.runFor(Duration.ofSeconds(3));
        cut.lift();

        assertKept(acks);
    }
}
