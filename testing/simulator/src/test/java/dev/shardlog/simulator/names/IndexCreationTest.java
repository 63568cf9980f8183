package dev.shardlog.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.Role;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer commits an index before its first write, so the metadata says which indexes exist without the indexers. */
class IndexCreationTest {
    private static final String GATEWAY = "writer-1";
    private static final Duration MOMENT = Duration.ofMillis(100);

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), SimCluster.BROKERS);
    private final Http http;
    private final Clients clients;
    private final Producer producer;

    IndexCreationTest() {
        cluster.awaitGreen();
        http = new Http(cluster, "admin");
        clients = new Clients(cluster);
        producer = producer("app");
        awaitComplete();
    }

    private Producer producer(String name) {
        SimNode app = world.start(name);
        return new Producer(app, clients.router(app), ProducerOptions.DEFAULT);
    }

    private CompletableFuture<Http.Answer> send(String gateway, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.sendTo(gateway, route, body, null, answer::complete);
        return answer;
    }

    private void awaitComplete() {
        world.runUntil(
                Duration.ofSeconds(30),
                "the metadata to have every index",
                () -> Creations.areComplete(cluster.state()));
    }

    private CompletableFuture<List<Ack>> write(String index) {
        return producer.append(List.of(Write.upsert(index, "a", "{}")));
    }

    private int status(String route) {
        return world.await(send(GATEWAY, route, "")).status();
    }

    @Test
    void namesAreReadAndChangedWhileNoIndexerRuns() {
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(write("logs-1"));
        world.await(write("logs-2"));

        assertThat(status("GET /logs-1")).isEqualTo(200);
        assertThat(status("PUT /logs-1")).isEqualTo(400);
        assertThat(status("PUT /logs-1/_alias/logs-2")).isEqualTo(400);
        assertThat(status("DELETE /logs-3")).isEqualTo(404);
        assertThat(status("PUT /logs-*/_alias/all")).isEqualTo(200);
        assertThat(Names.indexes(cluster.state(), "all")).containsExactly("logs-1", "logs-2");
    }

    @Test
    void aResendDoesNotBringItsDeletedIndexBack() {
        SimNode feed = world.start("feed");
        Router router = clients.router(feed);
        world.runFor(MOMENT);
        ProducerId id = ProducerId.issue(feed);
        Supplier<List<Ack>> append = () -> world.await(
                router.appendNumbered(id, 1, List.of(Write.upsert("sale", "a", "{}")), Duration.ofSeconds(2)));
        List<Ack> acks = append.get();
        assertThat(status("DELETE /sale")).isEqualTo(200);

        assertThat(append.get()).isEqualTo(acks);
        world.await(router.appendNumbered(
                ProducerId.issue(feed), 1, List.of(Write.upsert("other", "a", "{}")), Duration.ofSeconds(2)));
        assertThat(append.get()).as("with the latest aliases").isEqualTo(acks);
        world.runFor(MOMENT);
        assertThat(status("GET /sale")).isEqualTo(404);
    }

    @Test
    void onlyAFirstWriteWaitsForTheMetadata() {
        world.await(write("known"));
        world.runFor(MOMENT);
        Wires.Rule outage = world.wires().drop(message -> message.to().startsWith("metadata"));

        CompletableFuture<List<Ack>> first = write("sale");
        world.await(producer("other").append(List.of(Write.upsert("known", "b", "{}"))));
        world.runFor(Duration.ofSeconds(1));
        assertThat(first).isNotDone();
        outage.lift();
        world.await(first);
    }

    @Test
    void anIndexIsNotDeniedWhileAWriteThatFoundNoRoomMayStillCreateIt() {
        world.await(producer.append(IntStream.range(0, Capacity.MAX_INDEXES)
                .mapToObj(n -> Write.upsert("index-" + n, "a", "{}"))
                .toList()));
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).pause());
        world.await(write("sale"));
        assertThat(status("DELETE /index-0,index-1")).isEqualTo(200);

        CompletableFuture<Http.Answer> read = send(GATEWAY, "GET /sale", "");
        world.runFor(Duration.ofSeconds(2));
        assertThat(read).isNotDone();
        cluster.names(Role.INDEXER).forEach(name -> cluster.node(name).resume());
        awaitComplete();
        assertThat(world.await(read).status()).isEqualTo(status("GET /sale"));
    }
}
