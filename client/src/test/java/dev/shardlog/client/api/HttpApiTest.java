package dev.shardlog.client.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import java.lang.reflect.Method;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class HttpApiTest {
    private static final Reply GREEN =
            Reply.of(200, "application/json", ApiJson.encode(new Health(Health.Color.GREEN, List.of())));

    /** A server that answers every request alike, or hangs while it has no answer. */
    private final class Node implements HttpServer.Handler {
        final AtomicInteger requests = new AtomicInteger();
        final HttpServer server;
        volatile Reply answer;
        volatile boolean answersProbes;
        volatile CompletableFuture<Reply> late = new CompletableFuture<>();
        volatile Runnable onRequest = () -> {};

        Node(Reply answer) {
            this.answer = answer;
            this.server = new HttpServer(loop, new Address("127.0.0.1", 0), HttpServer.Limits.forBodiesOf(1024), this);
        }

        @Override
        public CompletableFuture<Reply> answer(HttpServer.Call call) {
            if (call.uri().startsWith("/_cluster/version")) {
                return completedFuture(Reply.of(
                        200, "application/json", ApiJson.encode(new MetadataVersion(versions.incrementAndGet()))));
            }
            if (!call.method().equals("GET")) {
                changes.add(call.method() + " " + call.uri() + " as of "
                        + call.headers().get(MetadataVersion.HEADER));
            }
            requests.addAndGet(call.uri().equals("/") || call.uri().equals("/_log/routes") ? 0 : 1);
            onRequest.run();
            if (answersProbes && call.uri().equals("/")) {
                return completedFuture(GREEN);
            }
            return answer == null ? late : completedFuture(answer);
        }

        @Override
        public Reply refusal(int status, String reason) {
            throw new AssertionError(reason);
        }
    }

    private final AtomicInteger versions = new AtomicInteger();
    private final List<String> changes = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoop loop = new EventLoop("nodes", fatal -> {});

    private static HttpApi api(Node... nodes) {
        return new HttpApi(
                Stream.of(nodes)
                        .map(node -> URI.create("http://127.0.0.1:" + node.server.port()))
                        .toList(),
                "token");
    }

    private static Reply refusing(Failure failure) {
        ApiError error = ApiError.of(failure);
        return Reply.of(error.status(), "application/json", ApiJson.encode(error));
    }

    private static void assertFails(CompletableFuture<?> call, Failure.Kind kind, String message) {
        assertThatThrownBy(() -> HttpApi.await(call))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(kind));
    }

    @Test
    void usesTheClustersOtherNodesOnlyWhileItsOwnFail() {
        Node own = new Node(GREEN);
        Node other = new Node(GREEN);
        try (HttpApi api = api(own)) {
            CompletableFuture<Void> tried = new CompletableFuture<>();
            other.onRequest = () -> tried.complete(null);
            api.fallBackOn(
                    List.of("", "https://127.0.0.1:" + own.server.port(), "http://127.0.0.1:" + other.server.port()));
            tried.join();
            for (int i = 0; i < 20; i++) {
                api.health().join();
            }
            assertThat(other.requests).hasValue(0);

            own.answer = null;
            for (int i = 0; i < 20; i++) {
                assertThat(api.health().join().status()).isEqualTo(Health.Color.GREEN);
            }
            assertThat(own.requests).hasValue(21);

            own.answer = GREEN;
            while (own.requests.get() == 21) {
                api.health().join();
            }
        }
    }

    @Test
    void leavesBalancersThatReachNoNode() {
        Reply empty = Reply.of(503, "text/html", "no server is available".getBytes(UTF_8));
        assertReachesASpare(new Node(empty), new Node(empty), new Node(empty), new Node(empty));
    }

    @Test
    void leavesNodesThatAreAllCutOff() {
        Reply cutOff = refusing(Failure.retryable("the metadata does not answer"));
        assertReachesASpare(new Node(cutOff), new Node(cutOff), new Node(cutOff), new Node(cutOff));
    }

    private void assertReachesASpare(Node... own) {
        Node other = new Node(GREEN);
        try (HttpApi api = api(own)) {
            api.fallBackOn(List.of("http://127.0.0.1:" + other.server.port()));
            // The spare is used once its trial has been answered.
            for (int tries = 0; other.requests.get() == 0 && tries < 1000; tries++) {
                api.health().exceptionally(early -> null).join();
                loop.sleep(Duration.ofMillis(10)).join();
            }
            for (int i = 0; i < 20; i++) {
                assertThat(api.search("shop", "{}").join()).isNotNull();
                assertThat(api.health().join().status()).isEqualTo(Health.Color.GREEN);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "400|<html>Bad request</html>",
                "404|''",
                "404|{\"message\":\"no route\"}",
                "409|busy",
                "410|gone",
                "302|moved"
            })
    void aProxysRefusalSaysNothingAboutADocument(int status, String body) {
        try (HttpApi api = api(new Node(Reply.of(status, "text/html", body.getBytes(UTF_8))))) {
            assertFails(api.get("shop", "kettle"), Failure.Kind.INTERNAL, "not the cluster");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/_search/scroll", "/_search/scroll/abc?scroll=1m", "/shop/_search?size=1&scroll=1m"})
    void aScrollsRequestIsSentOnce(String path) {
        Reply unknown = refusing(Failure.unknown("no answer in time"));
        Node one = new Node(unknown);
        Node two = new Node(unknown);
        try (HttpApi api = api(one, two)) {
            assertFails(api.call("GET", path, ""), Failure.Kind.UNKNOWN, "no answer in time");
            assertThat(one.requests.get() + two.requests.get()).isOne();
        }
    }

    @Test
    void staysWithAStalledNodeIfNoOtherHasEverAnswered() {
        Node own = new Node(null);
        Node unreachable = new Node(null);
        try (HttpApi api = api(own)) {
            api.fallBackOn(List.of("http://127.0.0.1:" + unreachable.server.port()));
            loop.schedule(Duration.ofSeconds(2), () -> own.late.complete(GREEN));
            assertThat(api.health().join().status()).isEqualTo(Health.Color.GREEN);
            assertThat(unreachable.requests).hasValue(0);
        }
    }

    /** Behind a tunnel or a mapped port, a writer's address can be that of quite another server. */
    @Test
    void doesNotTakeAStrangersNotFoundForTheClustersAnswer() {
        Node own = new Node(null);
        Node stranger = new Node(Reply.of(404, "text/plain", new byte[0]));
        try (HttpApi api = api(own)) {
            api.fallBackOn(List.of("http://127.0.0.1:" + stranger.server.port()));
            loop.sleep(Duration.ofMillis(500)).join();
            own.onRequest = () -> loop.schedule(Duration.ofMillis(500), () -> own.late.complete(GREEN));
            assertThat(api.search("shop", "{}").join()).isNotNull();
            assertThat(stranger.requests).hasValue(0);
        }
    }

    @Test
    void leavesAHungNodeAndReturnsWhenItAnswersAgain() {
        Node hung = new Node(null);
        try (HttpApi api = api(hung, new Node(GREEN))) {
            for (int i = 0; i < 20; i++) {
                assertThat(api.health().join().status()).isEqualTo(Health.Color.GREEN);
            }
            assertThat(hung.requests).hasValue(1);

            hung.answer = GREEN;
            while (hung.requests.get() == 1) {
                api.health().join();
            }
        }
    }

    @Test
    void aSearchGoesToAnotherNodeWhileItsOwnIsStalledAndTheFirstAnswerCounts() {
        Node one = new Node(null);
        Node other = new Node(null);
        // Either may be the client's own. Only that one answers, and only once the second has been asked.
        one.onRequest = () -> wakeIfAsked(other, one);
        other.onRequest = () -> wakeIfAsked(one, other);
        try (HttpApi api = api(one, other)) {
            assertThat(api.search("things", "{}").join().path("status").asString())
                    .isEqualTo("green");
            assertThat(one.requests).hasValue(1);
            assertThat(other.requests).hasValue(1);
        }
    }

    private static void wakeIfAsked(Node first, Node second) {
        if (first.requests.get() > 0 && second.requests.get() > 0 && !second.late.isDone()) {
            first.late.complete(GREEN);
        }
    }

    @Test
    void searchesLeaveANodeThatAnswersItsProbesAndNothingElse() {
        Node one = new Node(GREEN);
        Node two = new Node(GREEN);
        try (HttpApi api = api(one, two)) {
            for (int i = 0; i < 200; i++) {
                api.search("things", "{}").join();
            }
            Node slow = one.requests.get() > two.requests.get() ? one : two;
            slow.requests.set(0);
            slow.answersProbes = true;
            slow.answer = null;
            for (int i = 0; i < 20; i++) {
                assertThat(api.search("things", "{}").join().path("status").asString())
                        .isEqualTo("green");
            }

            assertThat(slow.requests.get()).isLessThan(8);
        }
    }

    @Test
    void anotherNodesAnswerThatADocumentIsMissingEndsAStalledGet() {
        Node one = new Node(GREEN);
        Node two = new Node(GREEN);
        try (HttpApi api = api(one, two)) {
            for (int i = 0; i < 200; i++) {
                api.get("things", "a").join();
            }
            Node slow = one.requests.get() > two.requests.get() ? one : two;
            Node other = slow.equals(one) ? two : one;
            slow.answersProbes = true;
            slow.answer = null;
            other.answer = refusing(new Failure(Failure.Kind.NOT_FOUND, "no such document"));
            for (int i = 0; i < 2; i++) {
                // The slow node's request times out after 30 s.
                assertThat(api.get("things", "a"))
                        .succeedsWithin(Duration.ofSeconds(25))
                        .isEqualTo(Optional.empty());
            }
        }
    }

    @Test
    void searchesThatEveryNodeRefusesAreSeldomRepeated() {
        Reply refusal = refusing(new Failure(Failure.Kind.OVERLOADED, "no time"));
        Node[] nodes = {new Node(refusal), new Node(refusal), new Node(refusal)};
        try (HttpApi api = api(nodes)) {
            for (int i = 0; i < 1000; i++) {
                assertFails(api.search("things", "{}"), Failure.Kind.OVERLOADED, "no time");
            }
        }
        assertThat(Stream.of(nodes).mapToInt(node -> node.requests.get()).sum()).isLessThan(1500);
    }

    @ParameterizedTest
    @CsvSource({"no time for more, true", "no memory left, false"})
    void onlyAnExcessOfSearchesIsRefusedInTheClient(String reason, boolean refuses) {
        Node node = new Node(refusing(new Failure(Failure.Kind.OVERLOADED, reason)));
        try (HttpApi api = api(node)) {
            assertFails(api.search("things", "{}"), Failure.Kind.OVERLOADED, reason);
            node.answer = null;
            List<CompletableFuture<?>> calls = searches(api, 50);
            List<CompletableFuture<?>> others =
                    List.of(api.get("things", "1"), api.health(), api.call("GET", "/_cat/indices", ""));

            assertThat(calls.getLast().isCompletedExceptionally()).isEqualTo(refuses);
            node.late.complete(GREEN);
            others.forEach(other -> assertThat(other.join()).isNotNull());
            assertThat(calls.getFirst().join()).isNotNull();
        }
    }

    @Test
    void searchesThatStoodInLineAreNotSentOnceTheClusterRefuses() throws InterruptedException {
        Node node = new Node(null);
        try (HttpApi api = api(node)) {
            List<CompletableFuture<?>> calls = searches(api, 5000);
            Thread.sleep(150);
            node.answer = refusing(new Failure(Failure.Kind.OVERLOADED, "no time for more"));
            node.late.complete(node.answer);
            while (!calls.getLast().isDone()) {
                var _ = api.search("things", "{}");
                Thread.sleep(1);
            }
            assertFails(calls.getLast(), Failure.Kind.OVERLOADED, "");
            assertThat(node.requests).hasValueLessThan(5000);
        }
    }

    @Test
    void searchesThatOneNodeRefusesAllGoToAnother() {
        Reply refusal = refusing(new Failure(Failure.Kind.OVERLOADED, "no memory"));
        // Reads prefer a node that is no indexer, so they keep coming back to the one that refuses.
        Reply ofIndexer = new Reply(200, Map.of(HttpApi.AVOID_HEADER, HttpApi.INDEXER), GREEN.body());
        try (HttpApi api = api(new Node(refusal), new Node(ofIndexer))) {
            for (int i = 0; i < 1000; i++) {
                assertThat(api.search("things", "{}").join().path("status").asString())
                        .isEqualTo("green");
            }
        }
    }

    @Test
    void readsKeepToAWriterAndLeaveTheIndexers() throws InterruptedException {
        Reply ofIndexer = new Reply(200, Map.of(HttpApi.AVOID_HEADER, HttpApi.INDEXER), GREEN.body());
        Node[] nodes = {new Node(ofIndexer), new Node(ofIndexer), new Node(ofIndexer), new Node(GREEN)};
        try (HttpApi api = api(nodes)) {
            for (int i = 0; i < 100; i++) {
                api.search("things", "{}").join();
                Thread.sleep(2); // Below the rate at which reads spill.
            }
        }
        // On a busy machine, a few reads may be hedged.
        assertThat(nodes[3].requests.get()).isGreaterThan(50);
    }

    @Test
    void aConsumerAtTheTailLeavesTheIndexersToo() {
        Reply gone = refusing(new Failure(Failure.Kind.GONE, "cleaned up"));
        Reply ofIndexer = new Reply(410, Map.of(HttpApi.AVOID_HEADER, HttpApi.INDEXER), gone.body());
        Node[] nodes = {new Node(ofIndexer), new Node(ofIndexer), new Node(ofIndexer), new Node(gone)};
        try (HttpApi api = api(nodes)) {
            for (int i = 0; i < 100; i++) {
                assertFails(api.read(0, 0, 1, Duration.ZERO), Failure.Kind.GONE, "cleaned up");
            }
        }
        assertThat(nodes[3].requests.get()).isGreaterThan(50);
    }

    @Test
    void aConsumerAtTheTailKeepsToOneWriter() {
        Reply gone = refusing(new Failure(Failure.Kind.GONE, "cleaned up"));
        Node[] nodes = Stream.generate(() -> new Node(gone)).limit(4).toArray(Node[]::new);
        try (HttpApi api = api(nodes)) {
            for (int i = 0; i < 100; i++) {
                assertFails(api.read(0, 0, 1, Duration.ZERO), Failure.Kind.GONE, "cleaned up");
            }
        }
        assertThat(nodes).anyMatch(node -> node.requests.get() > 50);
    }

    @Test
    void doesNotRepeatAnArbitraryRequestThatMayHaveArrived() {
        Node other = new Node(GREEN);
        try (HttpApi api = api(new Node(null), other)) {
            assertFails(api.call("POST", "/things/_doc", "{}"), Failure.Kind.UNKNOWN, "does not answer");
            assertThat(other.requests).hasValue(0);
        }
    }

    @Test
    void asksAnotherNodeOnlyAfterAPassingRefusalAndOnlyAFew() {
        Node[] nodes = Stream.generate(() -> new Node(refusing(Failure.retryable("not now"))))
                .limit(5)
                .toArray(Node[]::new);
        try (HttpApi api = api(nodes)) {
            assertFails(api.health(), Failure.Kind.RETRYABLE, "not now");
            assertThat(Stream.of(nodes)
                            .mapToInt(node -> node.requests.getAndSet(0))
                            .sum())
                    .isEqualTo(3);

            Stream.of(nodes).forEach(node -> node.answer = refusing(Failure.conflict("too late")));
            assertFails(api.orderSwitch("objects", null, 0), Failure.Kind.CONFLICT, "too late");
            assertThat(Stream.of(nodes).mapToInt(node -> node.requests.get()).sum())
                    .isEqualTo(1);
        }
    }

    @Test
    void aTakenNameKeepsItsLabel() {
        String label = "resource_already_exists_exception";
        try (HttpApi api = api(new Node(refusing(Failure.invalid("taken").as(label))))) {
            assertThatThrownBy(() -> HttpApi.await(api.call("PUT", "/things", "{}")))
                    .isInstanceOfSatisfying(
                            Failure.class,
                            failure -> assertThat(failure.label()).isEqualTo(label));
        }
    }

    @Test
    void anAnswerThatIsNotTheApisIsAFailure() {
        Node proxy = new Node(Reply.of(502, "text/html", "<html>".getBytes(UTF_8)));
        try (HttpApi api = api(proxy)) {
            assertFails(api.health(), Failure.Kind.UNKNOWN, "HTTP status 502");
            proxy.answer = Reply.of(200, "text/html", "<html>".getBytes(UTF_8));
            assertFails(api.health(), Failure.Kind.UNKNOWN, "not a Health");
        }
    }

    @Test
    void everyOrderStatesAVersion() throws ReflectiveOperationException {
        Map<Class<?>, Object> samples = Map.of(
                String.class,
                "x",
                long.class,
                1L,
                int.class,
                1,
                boolean.class,
                true,
                List.class,
                List.of(),
                Map.class,
                Map.of(),
                Duration.class,
                Duration.ZERO,
                SwitchOrder.class,
                new SwitchOrder("x", null, null, null, false),
                BackendList.DrainOrder.class,
                new BackendList.DrainOrder("x", 1));
        try (HttpApi api = api(new Node(refusing(Failure.conflict("no"))))) {
            for (Method method : HttpApi.class.getMethods()) {
                if (method.getReturnType() == CompletableFuture.class
                        && !method.getName().equals("call")) {
                    Object[] arguments = Stream.of(method.getParameterTypes())
                            .map(samples::get)
                            .toArray();
                    // The answer to a HEAD has no body.
                    String message = method.getName().equals("holdExportPage") ? "HTTP status 409" : "no";
                    assertFails((CompletableFuture<?>) method.invoke(api, arguments), Failure.Kind.CONFLICT, message);
                }
            }
            assertFails(api.call("DELETE", "/things", ""), Failure.Kind.CONFLICT, "no");
        }
        assertThat(changes)
                .filteredOn(change -> change.endsWith("null"))
                .containsExactlyInAnyOrder(
                        "POST /_log/switch?dry_run as of null",
                        "POST /_log/_rejections as of null",
                        "POST /x/_export as of null",
                        "POST /x/_export?deletions=true as of null",
                        "HEAD /_log/exports/x?page=1 as of null",
                        "POST /x/_refresh as of null",
                        "POST /x/_search as of null",
                        "POST /x/_count as of null");
        assertThat(changes).contains("DELETE /things as of " + versions);
    }

    private static Reply overtaken() {
        return refusing(Failure.retryable("another order came first").as(Failure.OVERTAKEN));
    }

    @Test
    void anOrderThatIsOvertakenIsGivenAnew() {
        Node node = new Node(overtaken());
        node.onRequest = () -> node.answer = changes.size() == 1 ? overtaken() : GREEN;
        try (HttpApi api = api(node)) {
            api.revokeToken("feed").join();
        }
        assertThat(changes).containsExactly("DELETE /_tokens/feed as of 1", "DELETE /_tokens/feed as of 2");
    }

    @Test
    void anOrderKeepsItsVersionOnceItMayHaveLanded() {
        Node[] nodes = {new Node(GREEN), new Node(GREEN)};
        for (Node node : nodes) {
            node.onRequest =
                    () -> node.answer = changes.size() == 1 ? refusing(Failure.unknown("no answer")) : overtaken();
        }
        try (HttpApi api = api(nodes)) {
            assertFails(api.revokeToken("feed"), Failure.Kind.UNKNOWN, "may have taken effect");
        }
        // On busy cores the version itself may have been read twice.
        assertThat(changes.getFirst()).matches("DELETE /_tokens/feed as of [12]");
        assertThat(changes).containsExactly(changes.getFirst(), changes.getFirst());
    }

    @Test
    void aPasswordInAUrlIsInNoError() {
        Node node = new Node(GREEN);
        URI url = URI.create("http://anyone:hunter2@127.0.0.1:" + node.server.port());
        node.answer = null;
        try (HttpApi api = new HttpApi(List.of(url, url), "token")) {
            assertFails(api.call("POST", "/things/_doc", "{}"), Failure.Kind.UNKNOWN, "http://127.0.0.1");
        }
    }

    /** Each request has a connection of its own, and a client with little CPU cannot finish so many handshakes in time. */
    @Test
    void aStallDoesNotOpenAConnectionForEveryCall() throws InterruptedException {
        int bound = 256;
        Node stalled = new Node(null);
        CountDownLatch beyond = new CountDownLatch(bound + 1);
        stalled.onRequest = beyond::countDown;
        try (HttpApi api = api(stalled)) {
            for (int call = 0; call < bound + 44; call++) {
                var _ = api.search("things", "{}");
            }
            assertThat(beyond.await(20, TimeUnit.SECONDS))
                    .as("whether the requests that one stalled node holds pass %d", bound)
                    .isFalse();
        }
    }

    private static List<CompletableFuture<?>> searches(HttpApi api, int count) {
        return Stream.<CompletableFuture<?>>generate(() -> api.search("things", "{}"))
                .limit(count)
                .toList();
    }

    @Test
    void slowRequestsToANodeThatAnswersHoldUpNoOthers() {
        Node slow = new Node(null);
        slow.answersProbes = true;
        slow.onRequest = () -> {
            if (slow.requests.get() == 100) {
                slow.late.complete(GREEN);
            }
        };
        try (HttpApi api = api(slow)) {
            assertThat(searches(api, 100))
                    .allSatisfy(search -> assertThat(search.join()).isNotNull());
        }
    }

    @Test
    void closingFailsTheCallsThatWaitForTheirTurn() {
        List<CompletableFuture<?>> calls;
        try (HttpApi api = api(new Node(null))) {
            calls = searches(api, 5000);
        }
        calls.forEach(call -> assertThatThrownBy(() -> HttpApi.await(call))
                .isInstanceOf(Failure.class)
                .hasMessageNotContaining("before this one"));
    }
}
