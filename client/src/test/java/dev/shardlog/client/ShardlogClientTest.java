package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Address;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No future that a caller holds stays open for ever. */
class ShardlogClientTest {
    private static final List<Write> WRITES = List.of(Write.upsert("things", "a", "{}"));

    /** Its only shard has no writer. */
    private static final class Gateway implements HttpServer.Handler {
        @Override
        public CompletableFuture<Reply> answer(HttpServer.Call call) {
            Routes routes = new Routes(1, List.of(), new int[] {-1}, new int[1]);
            return completedFuture(Reply.of(200, "application/json", ApiJson.encode(routes)));
        }

        @Override
        public Reply refusal(int status, String reason) {
            throw new AssertionError(reason);
        }
    }

    @Test
    void closingFailsCallsThatAreOpenAndThoseThatComeLater() {
        try (EventLoop loop = new EventLoop("gateway", fatal -> {})) {
            HttpServer server = new HttpServer(
                    loop, new Address("127.0.0.1", 0), HttpServer.Limits.forBodiesOf(1024), new Gateway());
            ShardlogClient client =
                    ShardlogClient.connect(List.of(URI.create("http://127.0.0.1:" + server.port())), "token");
            CompletableFuture<List<Ack>> open =
                    client.newProducer(ProducerOptions.DEFAULT).append(WRITES);
            client.close();

            assertThat(open).isCompletedExceptionally();
            assertThat(client.newProducer(ProducerOptions.DEFAULT).append(WRITES))
                    .isCompletedExceptionally();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListenerThatThrowsStopsNothing(boolean error) {
        World world = new World(1);
        SimNode app = world.start("app");
        SimNode writer = world.start("writer");
        writer.network().serve(Append.class, append -> {
            long[] fields = new long[Append.Answers.FIELDS];
            Append.Answers.put(fields, 0, 0, Append.Verdict.LOGGED, 7, 9);
            return completedFuture(new Append.Answers(fields));
        });
        Router router =
                new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[1], new int[1]));

        CompletableFuture<List<Ack>> acks = new Producer(app, router, ProducerOptions.DEFAULT)
                .append(WRITES, (write, ack) -> {
                    if (error) {
                        throw new AssertionError("a check of the caller's");
                    }
                    throw new IllegalStateException("a bug of the caller's");
                });
        assertThat(world.await(acks)).containsExactly(new Ack(0, 7, 9));
    }
}
