package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Failure.Kind;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketNetworkTest {
    private static final Duration PATIENT = Duration.ofSeconds(50);
    private static final Credentials NODE = Credentials.node("cluster", "secret", "token");
    private static final Handshake.Response CLIENT_HELLO = new Handshake.Response(
            Handshake.PROTOCOL, false, new byte[0], "token".getBytes(UTF_8), Zone.UNNAMED, Levels.OWN, false);
    private static final Address ANY_PORT = new Address("127.0.0.1", 0);

    @WireName("test.echo")
    record Echo(byte[] bytes) implements Request<byte[]>, Request.FromClient {
        @Override
        public boolean writesTo(Predicate<String> indexes) {
            return indexes.test("echoes");
        }
    }

    @WireName("test.put")
    record Put(String index) implements Request<String>, Request.FromClient {
        @Override
        public boolean writesTo(Predicate<String> indexes) {
            return indexes.test(index);
        }

        @Override
        public Put barred() {
            return new Put("nowhere");
        }
    }

    @WireName("test.list")
    record ListNames() implements Request<String>, Request.FromClient, Request.NamesIndexes<String> {
        @Override
        public String shownTo(Principal limited, String answer) {
            return limited.mayUse(answer) ? answer : "";
        }
    }

    @WireName("test.privileged")
    record Privileged(int number) implements Request<Integer>, Request.FromClient {
        @Override
        public void refuseWhatOnlyNodesMay() {
            throw new Failure(Kind.DENIED, "for nodes only");
        }
    }

    @WireName("test.count")
    record Count(int to) implements Request<Integer> {}

    @WireName("test.named")
    record Named(String name, @Nullable String nickname, List<String> tags) implements Request<Done> {}

    interface Other {
        @WireName("test.other-count")
        record Count(int to) implements Request<Integer> {}
    }

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final List<EventLoop> loops = new ArrayList<>();
    private final End server = new End(NODE);
    private final End caller = new End(NODE);
    private final Address address = server.network.listen(ANY_PORT);

    private final class End {
        final EventLoop loop = new EventLoop("test", fatal::add);
        final SocketNetwork network;

        End(Credentials credentials) {
            loops.add(loop);
            network = new SocketNetwork(loop, credentials);
            network.serve(Echo.class, echo -> completedFuture(echo.bytes()));
            network.serve(Named.class, named -> Done.now());
        }

        <R> CompletableFuture<R> call(Address to, Request<R> request) {
            return loop.call(() -> network.call(to, request, PATIENT));
        }

        /** Blocks the loop, as a paused process would be, until the result is completed. */
        CompletableFuture<Done> pause() {
            CompletableFuture<Done> resumed = new CompletableFuture<>();
            CompletableFuture<Done> paused = new CompletableFuture<>();
            loop.execute(() -> {
                paused.complete(Done.DONE);
                resumed.join();
            });
            paused.join();
            return resumed;
        }
    }

    @AfterEach
    void noNodeStopped() {
        loops.forEach(EventLoop::close);
        assertThat(fatal).isEmpty();
    }

    private static @Nullable Kind outcome(CompletableFuture<?> call) {
        return call.handle((answer, error) ->
                        error == null ? null : Failure.of(error).kind())
                .join();
    }

    @Test
    void messagesOfAnySizeArriveWhole() {
        Random random = new Random(1);
        List<byte[]> sent = IntStream.of(0, 1, 500, 513, 70_000, 9_000_000, 3, 1_000_000)
                .mapToObj(byte[]::new)
                .toList();
        sent.forEach(random::nextBytes);
        List<byte[]> echoed = Futures.all(sent.stream()
                        .map(bytes -> caller.call(address, new Echo(bytes)))
                        .toList())
                .join();
        assertThat(Arrays.deepEquals(echoed.toArray(), sent.toArray())).isTrue();
    }

    @Test
    void earlyPartsComeBeforeTheAnswerAndNeverAfter() {
        server.network.serveInParts(Count.class, (count, parts) -> {
            IntStream.range(0, count.to()).forEach(parts::accept);
            server.loop.execute(() -> parts.accept(-1));
            return completedFuture(count.to());
        });
        List<Integer> parts = new CopyOnWriteArrayList<>();
        assertThat(caller.loop
                        .call(() -> caller.network.call(address, new Count(3), PATIENT, parts::add))
                        .join())
                .isEqualTo(3);
        caller.call(address, new Echo(new byte[1])).join();
        assertThat(parts).containsExactly(0, 1, 2);
    }

    @Test
    void requestsWithEqualSimpleNamesAreToldApart() {
        server.network.serve(Count.class, count -> {
            throw Failure.conflict("no");
        });
        assertThat(outcome(caller.call(address, new Count(1)))).isEqualTo(Kind.CONFLICT);
        assertThat(outcome(caller.call(address, new Other.Count(1)))).isEqualTo(Kind.RETRYABLE);
    }

    @Test
    void aNullIsInvalidUnlessTheRecordAllowsIt() {
        assertThat(outcome(caller.call(address, new Named(null, "a", List.of()))))
                .isEqualTo(Kind.INVALID);
        assertThat(outcome(caller.call(address, new Named("a", "a", Arrays.asList("a", null)))))
                .isEqualTo(Kind.INVALID);
        assertThat(outcome(caller.call(address, new Named("a", null, List.of()))))
                .isNull();
    }

    @Test
    void aShortTimeoutFiresWhileALongerCallWaits() {
        CompletableFuture<Integer> held = new CompletableFuture<>();
        server.network.serve(Count.class, count -> held);
        CompletableFuture<Integer> patient = caller.call(address, new Count(1));
        assertThat(outcome(caller.loop.call(() -> caller.network.call(address, new Count(2), Duration.ofMillis(20)))))
                .isEqualTo(Kind.UNKNOWN);
        server.loop.execute(() -> held.complete(7));
        assertThat(patient.join()).isEqualTo(7);
    }

    @Test
    void theTokenAllowsOnlyClientsRequests() {
        End client = new End(Credentials.client("token"));
        assertThat(outcome(client.call(address, new Echo(new byte[1])))).isNull();
        assertThat(outcome(client.call(address, new Named("a", null, List.of()))))
                .isEqualTo(Kind.DENIED);
        assertThat(outcome(new End(Credentials.client("wrong")).call(address, new Echo(new byte[1]))))
                .isEqualTo(Kind.DENIED);
    }

    @Test
    void anotherClusterAtAWritersAddressDoesNotEndAClient() {
        End client = new End(Credentials.client("token"));
        Echo echo = new Echo(new byte[1]);
        assertThat(outcome(client.call(address, echo))).isNull();
        for (String itsToken : List.of("token", "other")) {
            Address stranger = new End(Credentials.node("other", "secret", itsToken)).network.listen(ANY_PORT);
            assertThat(outcome(client.call(stranger, echo))).isEqualTo(Kind.UNKNOWN);
        }
    }

    @Test
    void aClientWritesOnlyWithTheRightAndUntilItsTokenIsRevoked() {
        server.loop.execute(() ->
                server.network.admitOnly(token -> new Principal(token, List.of(Principal.Right.labelled(token)))));
        Echo echo = new Echo(new byte[1]);
        assertThatThrownBy(new End(Credentials.client("read")).call(address, echo)::join)
                .hasMessageContaining("lacks the right 'write'");
        End client = new End(Credentials.client("write"));
        assertThat(outcome(client.call(address, echo))).isNull();

        server.network.serve(Echo.class, held -> {
            server.network.admitOnly(token -> {
                throw new Failure(Kind.DENIED, "revoked");
            });
            return new CompletableFuture<>();
        });
        assertThatThrownBy(client.call(address, echo)::join).hasMessageContaining("the connection closed");
        assertThat(outcome(client.call(address, echo))).isEqualTo(Kind.DENIED);
    }

    @Test
    void aLimitedClientWritesOnlyToItsIndexes() {
        server.loop.execute(() -> server.network.admitOnly(
                token -> new Principal("shop", List.of(Principal.Right.WRITE), List.of(token), null)));
        Echo echo = new Echo(new byte[1]);
        assertThat(outcome(new End(Credentials.client("echo*")).call(address, echo)))
                .isNull();
        assertThatThrownBy(new End(Credentials.client("echo")).call(address, echo)::join)
                .hasMessageContaining("is limited to the indexes [echo]");

        server.network.serve(ListNames.class, list -> completedFuture("echoes"));
        assertThat(new End(Credentials.client("echo*"))
                        .call(address, new ListNames())
                        .join())
                .isEqualTo("echoes");
        assertThat(new End(Credentials.client("other"))
                        .call(address, new ListNames())
                        .join())
                .isEmpty();
    }

    @Test
    void aRequestBeyondATokensLimitsIsServedOnlyAsBarred() {
        server.loop.call(() -> {
            server.network.admitOnly(
                    token -> new Principal("shop", List.of(Principal.Right.WRITE), List.of(token), null));
            server.network.serve(Put.class, put -> completedFuture(put.index()));
            return Done.DONE;
        });
        End shop = new End(Credentials.client("own"));
        assertThat(shop.call(address, new Put("own")).join()).isEqualTo("own");
        assertThat(shop.call(address, new Put("other")).join()).isEqualTo("nowhere");
    }

    @Test
    void whatOnlyNodesMayAskIsRefusedEvenWithTheClustersToken() {
        server.loop.call(() -> {
            server.network.serve(Privileged.class, asked -> CompletableFuture.completedFuture(asked.number()));
            return Done.DONE;
        });
        assertThatThrownBy(new End(Credentials.client("token")).call(address, new Privileged(7))::join)
                .hasMessageContaining("for nodes only");
        assertThat(new End(Credentials.node("cluster", "secret", "token"))
                        .call(address, new Privileged(7))
                        .join())
                .isEqualTo(7);
    }

    @Test
    void aNodeNeedsTheSecretAndTheClusterId() {
        Echo echo = new Echo(new byte[1]);
        assertThatThrownBy(new End(Credentials.node("cluster", "wrong", "token")).call(address, echo)::join)
                .hasMessageContaining("secret is wrong");
        assertThatThrownBy(new End(Credentials.node("other", "secret", "token")).call(address, echo)::join)
                .hasMessageContaining("another cluster");
    }

    @Test
    void aClientThatSendsNoProtocolIsRefusedByName() throws IOException {
        ByteBuf hello = Frames.encode(
                Frames.HANDSHAKE, 0, Map.of("node", false, "nonce", new byte[0], "proof", "token".getBytes(UTF_8)));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("DENIED", "shardlog 0.2.0");
        } finally {
            hello.release();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1, true, 0.3.0",
        "1, false, 0.3.0",
        "2, true, 0.4.0",
        "2, false, 0.4.0",
        "3, true, 0.5.0",
        "3, false, 0.5.0",
        "4, true, 0.6.0",
        "4, false, 0.6.0"
    })
    void aNodeOrClientOfAnEarlierProtocolIsRefusedByName(int protocol, boolean isNode, String release)
            throws IOException {
        try (Socket old = greet(
                address,
                new Handshake.Response(protocol, isNode, new byte[16], new byte[32], Zone.UNNAMED, null, false))) {
            assertThat(new String(old.getInputStream().readAllBytes(), UTF_8))
                    .contains("DENIED", "shardlog " + release);
        }
        assertThatThrownBy(() -> new Handshake(NODE, Levels.OWN)
                        .respond(new Handshake.Challenge(protocol, "cluster", new byte[16], Zone.UNNAMED, null), false))
                .hasMessageContaining("shardlog " + release);
    }

    private static Socket greet(Address to, Handshake.Response response) throws IOException {
        ByteBuf hello = Frames.encode(Frames.HANDSHAKE, 0, response);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), to.port());
        socket.getOutputStream().write(ByteBufUtil.getBytes(hello));
        hello.release();
        return socket;
    }

    @Test
    void halfSentFramesAreBoundedAndCrowdOutNoNode() throws IOException {
        int frameBytes = 1 << 20;
        Address small = server.network.listen(ANY_PORT, new ConnectionLimit(() -> 1000, 3 * frameBytes / 2, () -> 0));
        byte[] half = ByteBuffer.allocate(frameBytes).putInt(frameBytes).array();
        try (Socket first = greet(small, CLIENT_HELLO);
                Socket second = greet(small, CLIENT_HELLO)) {
            assertThat(Closings.oneIsClosedAfter(half, first, second)).isTrue();
            assertThat(caller.call(small, new Echo(new byte[4 * frameBytes])).join())
                    .hasSize(4 * frameBytes);
        }
    }

    @Test
    void aMalformedFrameClosesOnlyItsConnection() throws IOException {
        byte[] tooLong = {0, 1, 0, 0};
        byte[] otherVersion = {0, 0, 0, 11, 9, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0};
        byte[] requestFirst = {0, 0, 0, 11, 1, 2, 0, 0, 0, 0, 0, 0, 0, 1, 0};
        byte[] noBody = {0, 0, 0, 11, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0};
        for (byte[] malformed : List.of(tooLong, otherVersion, requestFirst, noBody)) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
                socket.getOutputStream().write(malformed);
                assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(200);
            }
        }
        assertThat(outcome(caller.call(address, new Echo(new byte[1])))).isNull();
    }

    @Test
    void callsFailWhileThePeerIsDownAndSucceedWhenItIsBack() {
        caller.call(address, new Echo(new byte[1])).join();
        server.loop.close();
        assertThat(outcome(caller.call(address, new Echo(new byte[1])))).isEqualTo(Kind.UNKNOWN);
        assertThat(outcome(caller.call(address, new Echo(new byte[1])))).isEqualTo(Kind.UNKNOWN);
        new End(NODE).network.listen(address);
        assertThat(outcome(caller.call(address, new Echo(new byte[1])))).isNull();
    }

    @Test
    void aPausedPeerGetsABoundedQueueAndDoesNotHoldUpOthers() {
        Address healthy = new End(NODE).network.listen(ANY_PORT);
        server.network.serve(Echo.class, echo -> completedFuture(new byte[0]));
        CompletableFuture<Done> resume = server.pause();
        Echo large = new Echo(new byte[1 << 20]);
        List<CompletableFuture<byte[]>> calls = IntStream.range(0, 2 * (Backlog.PEER_BYTES >> 20))
                .mapToObj(i -> caller.call(address, large))
                .toList();
        assertThat(outcome(calls.getLast())).isEqualTo(Kind.OVERLOADED);
        assertThat(outcome(caller.call(healthy, large))).isNull();
        CompletableFuture<byte[]> small = caller.call(address, new Echo(new byte[1]));
        resume.complete(Done.DONE);
        assertThat(outcome(calls.getFirst())).isNull();
        assertThat(outcome(small)).isNull();
        assertThat(outcome(caller.call(address, large))).isNull();
    }

    @Test
    void answersToAPausedCallerAreBounded() {
        int count = 3 * (Backlog.PEER_BYTES >> 20);
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        server.network.serve(Echo.class, echo -> answer);
        List<CompletableFuture<byte[]>> calls = IntStream.range(0, count)
                .mapToObj(i -> caller.call(address, new Echo(new byte[1])))
                .toList();
        caller.call(address, new Named("after all", null, List.of())).join();
        CompletableFuture<Done> resume = caller.pause();
        server.loop.call(() -> answer.complete(new byte[1 << 20]));
        resume.complete(Done.DONE);
        assertThat(calls.stream().map(SocketNetworkTest::outcome))
                .containsOnly(null, Kind.UNKNOWN)
                .filteredOn(kind -> kind == null)
                .hasSizeBetween(1, count / 2);
    }

    @Test
    void aPortInUseIsNamed() {
        assertThatThrownBy(() -> caller.network.listen(address)).hasMessageContaining("port " + address.port());
    }
}
