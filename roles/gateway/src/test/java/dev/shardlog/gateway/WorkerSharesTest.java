package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.gateway.http.Arrival;
import dev.shardlog.gateway.http.Gzip;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Worker;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** One token's work and the worst bodies hold up no other token. A worker's task ends only when the test says so. */
class WorkerSharesTest {
    private final World world = new World(1);
    private final SimNode node = world.start("gateway");
    private final List<Runnable> running = new ArrayList<>();
    private final List<String> done = new ArrayList<>();
    private final Offload offload = new Offload((Loop) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Loop.class},
            (proxy, method, arguments) ->
                    method.getReturnType() == Worker.class ? heldWorker() : method.invoke(node, arguments)));
    private final HeapPool pool = new HeapPool(1L << 30);
    private final RouteTable routes = new RouteTable(new Gzip(Gateway.LIMITS.countedIn(pool)));

    WorkerSharesTest() {
        RouteTable.Endpoint echo = call -> CompletableFuture.completedFuture(Replies.json(200, call.body()));
        routes.add(Permission.METRICS, "GET /metrics", echo);
        routes.addWithBody(Permission.READ, "POST /{index}/_search", echo);
        routes.addWithBody(Permission.WRITE, "POST /{index}/_append", echo);
    }

    @Test
    void anInflatedBodyTakesOfThePoolUntilItIsAnswered() throws IOException {
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        routes.addWithBody(Permission.WRITE, "POST /_bulk", call -> answer);
        long free = pool.freeBytes();

        var _ = send("a", "POST /_bulk", gzip(" ".repeat(1 << 20), 1));
        finish(0);
        assertThat(free - pool.freeBytes()).isGreaterThanOrEqualTo(1 << 20);

        answer.complete(Replies.json(200, new byte[0]));
        assertThat(pool.freeBytes()).isEqualTo(free);
    }

    @Test
    void aFloodOfBodiesHoldsUpNeitherAnotherTokenNorItsOwnWrites() throws IOException {
        byte[] body = gzip("{}", 1);
        List<CompletableFuture<Reply>> flood = IntStream.range(0, 50)
                .mapToObj(n -> send("a", "GET /metrics", body))
                .toList();
        CompletableFuture<Reply> other = send("b", "POST /shop/_search", body);
        CompletableFuture<Reply> write = send("a", "POST /shop/_append", body);
        finish(running.size() - 1);
        finish(running.size() - 1);

        assertThat(other).isCompleted();
        assertThat(write).isCompleted();
        assertThat(flood).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void workThatWaitsIsRefusedAtItsDeadlineAndNeverRuns() throws IOException {
        byte[] body = gzip("{}", 1);
        for (int n = 0; n < 4; n++) {
            var _ = send("a", "POST /shop/_append", body);
        }
        var _ = send("a", "GET /metrics", body);
        CompletableFuture<Reply> write = send("a", "POST /shop/_append", body);
        CompletableFuture<Reply> read = send("a", "GET /metrics", body);
        CompletableFuture<Boolean> answerOfChange = note(offload.of("a/changes"), "answer");

        world.runFor(Duration.ofMillis(1800));
        assertRefused(write, Failure.Kind.RETRYABLE, "share");
        assertThat(read).isNotDone();
        world.runFor(Duration.ofSeconds(1));
        assertRefused(read, Failure.Kind.OVERLOADED, "share");
        assertThat(finishAll()).isEqualTo(6);
        assertThat(answerOfChange).isCompleted();
    }

    @Test
    void whenEveryWorkerIsTakenANewTokenGoesBeforeTheQueuesOfOthers() {
        for (int n = 0; n < 60; n++) {
            var _ = note(offload.of("heavy-" + n % 6), "heavy");
        }
        var _ = note(offload.of("light"), "light");
        finishAll();

        assertThat(done.indexOf("light")).isBetween(0, 12);
    }

    @Test
    void aRequestThatHasBegunGoesBeforeLaterOnesOfItsToken() {
        Offload early = offload.of("a");
        world.runFor(Duration.ofMillis(1));
        for (int n = 0; n < 20; n++) {
            var _ = note(offload.of("a"), "later");
        }
        var _ = note(early, "early");
        finishAll();

        assertThat(done.indexOf("early")).isEqualTo(4);
    }

    @Test
    void gzipMembersAndWhatARouteCannotTakeAreRefusedByName() throws IOException {
        CompletableFuture<Reply> most = send("a", "POST /shop/_append", gzip("x", 16_384));
        CompletableFuture<Reply> more = send("a", "POST /shop/_append", gzip("", 16_385));
        CompletableFuture<Reply> unwanted = send("a", "GET /metrics", gzip(" ".repeat(1 << 20), 1));
        finishAll();

        assertThat(most.join().body()).hasSize(16_384);
        assertRefused(more, Failure.Kind.TOO_LARGE, "16384 gzip members");
        assertRefused(unwanted, Failure.Kind.TOO_LARGE, "inflates to more than 262144");
    }

    @Test
    void theWorstFilterPathIsRefusedForAReadAndLeftOutForAWrite() throws IOException {
        String level = "{\"a\":1,\"b\":2,\"c\":3}";
        String answer = "{\"hits\":[" + (level + ",").repeat(20_000) + level + "]}";
        String worst = "?filter_path=" + "**.x,".repeat(200);
        CompletableFuture<Reply> read = send("a", "POST /shop/_search" + worst, gzip(answer, 1));
        CompletableFuture<Reply> write = send("a", "POST /shop/_append" + worst, gzip(answer, 1));
        CompletableFuture<Reply> deep =
                send("a", "POST /shop/_search?filter_path=" + "**.".repeat(340) + "b", gzip(answer, 1));
        finishAll();

        assertRefused(read, Failure.Kind.INVALID, "'filter_path'");
        assertThat(write.join().body()).hasSize(answer.length());
        assertThat(new String(deep.join().body(), UTF_8)).isEqualTo(answer.replace(level, "{\"b\":2}"));
    }

    private Worker heldWorker() {
        return new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                CompletableFuture<T> result = new CompletableFuture<>();
                running.add(() -> Worker.perform(node, task, result));
                return result;
            }
        };
    }

    private CompletableFuture<Boolean> note(Offload share, String what) {
        return share.run(() -> done.add(what));
    }

    private void finish(int place) {
        running.remove(place).run();
        world.runFor(Duration.ofMillis(1));
    }

    private int finishAll() {
        int count = 0;
        for (; !running.isEmpty(); count++) {
            finish(0);
        }
        return count;
    }

    private CompletableFuture<Reply> send(String token, String request, byte[] gzipped) {
        String[] words = request.split(" ", 2);
        return routes.match(
                        new HttpServer.Call(
                                words[0], words[1], new DefaultHttpHeaders().add("Content-Encoding", "gzip"), gzipped),
                        new Principal(token, List.of(Principal.Right.values())),
                        new Arrival(node.nowNs(), node.nowNs(), 0, false, () -> 0, () -> false, () -> true),
                        offload)
                .answer()
                .get();
    }

    private static byte[] gzip(String text, int members) throws IOException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (int member = 0; member < members; member++) {
            try (OutputStream out = new GZIPOutputStream(body)) {
                out.write(text.getBytes(UTF_8));
            }
        }
        return body.toByteArray();
    }

    private static void assertRefused(CompletableFuture<?> answer, Failure.Kind kind, String reason) {
        assertThat(answer).isCompletedExceptionally();
        assertThatThrownBy(answer::join)
                .cause()
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(kind));
    }
}
