package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.host.HttpServer.Call;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Address;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest implements HttpServer.Handler {
    private static final int BODY_LIMIT = 1000;
    /** More than a socket's buffers take. */
    private static final int LARGE_BYTES = 32 << 20;

    private static final String LAST = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop("test", fatal::add);
    private final CompletableFuture<Call> heldCall = new CompletableFuture<>();
    private final Semaphore heldCalls = new Semaphore(0);
    private volatile long stalledNs;
    private long marks;
    private final CompletableFuture<Reply> heldReply = new CompletableFuture<>();
    private final HttpServer server =
            new HttpServer(loop, new Address("127.0.0.1", 0), new HttpServer.Limits(BODY_LIMIT, 1500), this);

    @Override
    public CompletableFuture<Reply> answer(Call call) {
        Reply echo = refusal(200, call.uri() + ":" + call.body().length);
        return switch (call.uri()) {
            case "/slow" -> loop.sleep(Duration.ofMillis(30)).thenApply(done -> echo);
            case "/large" -> completedFuture(Reply.of(200, "text/plain", new byte[LARGE_BYTES]));
            case "/caught-up" -> completedFuture(refusal(200, Boolean.toString(loop.caughtUpNs() - stalledNs > 0)));
            case "/silence" -> {
                HttpServer.Silence silence = requireNonNull(call.silence());
                yield completedFuture(refusal(200, silence.isSinceOpening() + " " + silence.mark()));
            }
            case "/broken" -> throw new IllegalStateException("a bug");
            case "/held" -> {
                heldCall.complete(call);
                loop.execute(heldCalls::release);
                yield heldReply;
            }
            default -> completedFuture(echo);
        };
    }

    @Override
    public Reply refusal(int status, String reason) {
        return Reply.of(status, "text/plain", ("<" + reason + ">").getBytes(UTF_8));
    }

    @Override
    public long mark() {
        return ++marks;
    }

    @Override
    public Reply screen(HttpRequest head) {
        return head.uri().equals("/private") ? refusal(401, "no") : null;
    }

    @AfterEach
    void theNodeDidNotStop() {
        loop.close();
        assertThat(fatal).isEmpty();
    }

    private static String post(String path, int bytes) {
        return "POST " + path + " HTTP/1.1\r\nContent-Length: " + bytes + "\r\n\r\n" + "x".repeat(bytes);
    }

    private static String chunked(int chunks, int bytes) {
        return "POST /chunked HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                + (Integer.toHexString(bytes) + "\r\n" + "x".repeat(bytes) + "\r\n").repeat(chunks) + "0\r\n\r\n";
    }

    private Socket send(String requests) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
        socket.getOutputStream().write(requests.getBytes(UTF_8));
        return socket;
    }

    /** The statuses and the bodies that come until the server closes. */
    private static List<String> answers(Socket socket) throws IOException {
        try (socket) {
            return Pattern.compile("(?<=HTTP/1.1 )[0-9]+|<[^>]*>")
                    .matcher(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .results()
                    .map(found -> found.group())
                    .toList();
        }
    }

    @Test
    void aRequestHasTheMarkOfItsConnectionsOpeningOrLastAnswer() throws IOException {
        assertThat(answers(send("GET /silence HTTP/1.1\r\n\r\n".repeat(2) + LAST)))
                .containsExactly("200", "<true 1>", "200", "<false 2>", "200", "</last:0>");
    }

    @Test
    void aLoopHasNotCaughtUpWhileConnectionsOfItsStallAreQueued() throws IOException {
        Semaphore stalled = new Semaphore(0);
        Semaphore wake = new Semaphore(0);
        loop.execute(() -> {
            stalled.release();
            wake.acquireUninterruptibly();
        });
        stalled.acquireUninterruptibly();
        stalledNs = loop.nowNs();
        String ask = "GET /caught-up HTTP/1.1\r\nConnection: close\r\n\r\n";
        List<Socket> queued = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            queued.add(send(ask));
        }
        wake.release();

        List<String> said = new ArrayList<>();
        for (Socket socket : queued) {
            said.add(answers(socket).getLast());
        }
        assertThat(said).containsOnly("<false>");
        assertThat(answers(send(ask))).endsWith("<true>");
    }

    @Test
    void otherWorkDoesNotWaitBehindACrowdOfRefusals() throws IOException {
        List<Socket> crowd = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            crowd.add(send("GET /held HTTP/1.1\r\nConnection: close\r\n\r\n"));
        }
        heldCalls.acquireUninterruptibly(crowd.size());
        CompletableFuture<Boolean> allWereSent = new CompletableFuture<>();
        loop.execute(() -> {
            heldReply.complete(refusal(429, "busy"));
            loop.execute(() -> loop.execute(() -> allWereSent.complete(server.isIdle())));
        });
        assertThat(allWereSent.join()).isFalse();
        for (Socket socket : crowd) {
            assertThat(answers(socket)).containsExactly("429", "<busy>");
        }
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        assertThat(answers(send(post("/slow", 3) + post("/private", 9) + chunked(3, 100) + LAST)))
                .containsExactly("200", "</slow:3>", "401", "<no>", "200", "</chunked:300>", "200", "</last:0>");
    }

    @Test
    void aServerThatStopsAnswersWhatItHasTakenAndThenEndsTheConnection() throws IOException {
        Socket client = send(post("/held", 1));
        heldCall.join();
        loop.execute(server::endKeepAlive);
        server.close();
        assertThat(loop.call(server::isIdle)).isFalse();

        heldReply.complete(refusal(200, "late"));

        assertThat(answers(client)).containsExactly("200", "<late>");
        assertThat(loop.call(server::isIdle)).isTrue();
    }

    @Test
    void aLargeBodyIsRefusedAndTheConnectionGoesOn() throws IOException {
        String tooLarge = "<the request's body is larger than 1000 bytes>";
        assertThat(answers(send(post("/a", 3_000_000) + chunked(30, 100) + post("/b", BODY_LIMIT) + LAST)))
                .containsExactly("413", tooLarge, "413", tooLarge, "200", "</b:1000>", "200", "</last:0>");
    }

    private Socket connectTo(HttpServer other) throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), other.port());
    }

    private HttpServer serverWith(ConnectionLimit seats) {
        return serverWith(seats, Duration.ofMinutes(2));
    }

    private HttpServer serverWith(ConnectionLimit seats, Duration idle) {
        return new HttpServer(
                loop, new Address("127.0.0.1", 0), Tls.OFF, new HttpServer.Limits(BODY_LIMIT, 1500), seats, idle, this);
    }

    @Test
    void aReaderThatKeepsReadingIsNotIdleAndOneThatStopsIs() throws IOException, InterruptedException {
        HttpServer brief = serverWith(new ConnectionLimit(() -> 10, Long.MAX_VALUE, () -> 0), Duration.ofSeconds(2));
        try (Socket steady = connectTo(brief);
                Socket silent = connectTo(brief)) {
            steady.getOutputStream().write("GET /large HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
            long read = 0;
            for (int piece = 0; piece < 250; piece++) {
                read += steady.getInputStream().readNBytes(64 << 10).length;
                Thread.sleep(20);
            }
            assertThat(read + steady.getInputStream().readAllBytes().length).isGreaterThan(LARGE_BYTES);
            assertThat(silent.getInputStream().read()).isEqualTo(-1);
        }
        try (Socket stopped = connectTo(brief)) {
            stopped.getOutputStream().write("GET /large HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            assertThat(stopped.getInputStream().read()).isPositive();
            while (!loop.call(brief::isIdle)) {
                Thread.sleep(50);
            }
            assertThat(stopped.getInputStream().readAllBytes().length).isLessThan(LARGE_BYTES);
        }
    }

    @Test
    void unfinishedHeadersAreBounded() throws IOException {
        HttpServer small = serverWith(new ConnectionLimit(() -> 1000, 2 << 20, () -> 0));
        byte[] headers = ("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(5000)).getBytes(UTF_8);
        try (Socket first = connectTo(small);
                Socket second = connectTo(small)) {
            assertThat(Closings.oneIsClosedAfter(headers, first, second)).isTrue();
        }
    }

    @Test
    void requestsThatWaitBehindAnAnswerAreBounded() throws IOException {
        HttpServer small = serverWith(new ConnectionLimit(() -> 1000, 400 << 10, () -> 0));
        byte[] requests = (post("/held", 0) + "GET / HTTP/1.1\r\n\r\n".repeat(50)).getBytes(UTF_8);
        try (Socket first = connectTo(small);
                Socket second = connectTo(small)) {
            assertThat(Closings.oneIsClosedAfter(requests, first, second)).isTrue();
        }
    }

    @Test
    void aDeepPipelineWaitsItsTurn() throws IOException {
        assertThat(answers(send(post("/slow", 0) + post("/a", 0).repeat(500) + LAST)))
                .hasSize(2 * 502);
    }

    @Test
    void strangersMakeRoomAndARequestInProgressKeepsItsConnection() throws IOException {
        HttpServer small = serverWith(new ConnectionLimit(() -> 2, Long.MAX_VALUE, () -> 0));
        Socket busy = connectTo(small);
        busy.getOutputStream().write((post("/held", 0) + LAST).getBytes(UTF_8));
        heldCall.join();
        try (Socket stranger = connectTo(small)) {
            Socket newcomer = connectTo(small);
            assertThat(stranger.getInputStream().read()).isEqualTo(-1);
            newcomer.getOutputStream().write(LAST.getBytes(UTF_8));
            assertThat(answers(newcomer)).startsWith("200");
        }
        heldReply.complete(refusal(200, "released"));
        assertThat(answers(busy)).startsWith("200", "<released>");
    }

    @Override
    public boolean mayWaitLong(Call call) {
        return call.uri().equals("/held");
    }

    @Test
    void readsThatWaitLeaveRoomForOtherRequests() throws IOException {
        HttpServer small = serverWith(new ConnectionLimit(() -> 4, Long.MAX_VALUE, () -> 0));
        byte[] held = "GET /held HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(UTF_8);
        List<Socket> readers = new ArrayList<>();
        for (int reader = 0; reader < 4; reader++) {
            readers.add(connectTo(small));
            readers.getLast().getOutputStream().write(held);
            if (reader < 3) {
                heldCalls.acquireUninterruptibly();
            }
        }

        assertThat(answers(readers.removeLast())).startsWith("429");
        Socket writer = connectTo(small);
        writer.getOutputStream().write((post("/a", 1) + LAST).getBytes(UTF_8));
        assertThat(answers(writer)).startsWith("200");
        heldReply.complete(refusal(200, "released"));
        for (Socket reader : readers) {
            assertThat(answers(reader)).startsWith("200");
        }
    }

    @Test
    void heldBodiesAreBounded() throws IOException {
        Socket holder = send(post("/held", BODY_LIMIT) + LAST);
        heldCall.join();
        assertThat(answers(send(post("/a", BODY_LIMIT) + LAST))).startsWith("429");
        heldReply.complete(refusal(200, "released"));
        assertThat(answers(holder)).startsWith("200", "<released>");
        assertThat(answers(send(post("/a", BODY_LIMIT) + LAST))).startsWith("200");
    }

    @Test
    void aStalledReaderKeepsOutNoSmallAnswerAndLosesItsRoom() throws Exception {
        String large = "GET /large HTTP/1.1\r\nConnection: close\r\n\r\n";
        try (Socket stalled = send(large)) {
            assertThat(stalled.getInputStream().read()).isEqualTo('H');
            assertThat(answers(send(post("/write", BODY_LIMIT) + LAST)))
                    .containsExactly("200", "</write:1000>", "200", "</last:0>");
            while (answers(send(large)).getFirst().equals("429")) {
                Thread.sleep(100);
            }
            assertThat(stalled.getInputStream().readAllBytes().length).isLessThan(LARGE_BYTES);
        }
    }

    @Test
    void aStalledSenderIsRefusedOnceItsRoomIsNeeded() throws Exception {
        String whole = post("/stalled", BODY_LIMIT);
        try (Socket stalled = send(whole.substring(0, whole.length() - 1))) {
            while (stalled.getInputStream().available() == 0) {
                Thread.sleep(100);
                answers(send(post("/a", BODY_LIMIT) + LAST));
            }
            assertThat(answers(send(post("/a", BODY_LIMIT) + LAST))).startsWith("200");
            stalled.getOutputStream().write(("x" + LAST).getBytes(UTF_8));
            assertThat(answers(stalled)).startsWith("429").endsWith("200", "</last:0>");
        }
    }

    @Test
    void aClientThatHasClosedItsHalfGetsEveryAnswer() throws IOException {
        Socket socket = send(post("/slow", 1) + post("/slow", 2));
        socket.shutdownOutput();
        assertThat(answers(socket)).containsExactly("200", "</slow:1>", "200", "</slow:2>");
    }

    @Test
    void aBodyThatEndsEarlyIsNotHandled() throws IOException {
        for (String whole : List.of(post("/cut", 100), chunked(2, 50))) {
            Socket socket = send(whole.substring(0, whole.length() - 5));
            socket.shutdownOutput();
            assertThat(answers(socket)).doesNotContain("200");
        }
    }

    @Test
    void headHasNoBodyAndContinueIsSent() throws IOException {
        String expecting = "PUT /e HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx";
        assertThat(answers(send("HEAD /h HTTP/1.1\r\n\r\n" + expecting + LAST)))
                .containsExactly("200", "100", "200", "</e:1>", "200", "</last:0>");
    }

    @Test
    void malformedRequestsAndBrokenHandlersCostOneAnswer() throws IOException {
        assertThat(answers(send("POST / HTTP/1.1\r\nContent-Length: many\r\n\r\n")))
                .startsWith("400");
        assertThat(answers(send(post("/broken", 0) + LAST))).startsWith("500").endsWith("</last:0>");
    }
}
