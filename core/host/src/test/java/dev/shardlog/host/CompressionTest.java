package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompressionTest {
    private static final Credentials NODE = Credentials.node("cluster", "secret", "token");
    private static final byte[] TEXT = "a steel kettle, ".repeat(5000).getBytes(UTF_8);

    @WireName("test.log")
    record Log(byte[] bytes) implements Request<byte[]>, Request.FromClient, Request.CarriesLog {}

    @WireName("test.secret")
    record Secret(byte[] bytes) implements Request<byte[]> {}

    @WireName("test.query")
    record Query(byte[] bytes) implements Request<byte[]>, Request.ServesQuery {}

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop("test", fatal::add);
    private final Credentials listener = NODE.in("a");
    private final Address address = listen();
    private final Random random = new Random(1);

    private Address listen() {
        SocketNetwork network = new SocketNetwork(loop, listener);
        network.serve(Log.class, log -> completedFuture(log.bytes()));
        network.serve(Secret.class, secret -> completedFuture(secret.bytes()));
        network.serve(Query.class, query -> completedFuture(query.bytes()));
        return network.listen(new Address("127.0.0.1", 0));
    }

    @AfterEach
    void noNodeStopped() {
        loop.close();
        assertThat(fatal).isEmpty();
    }

    private CompletableFuture<byte[]> call(SocketNetwork from, Request<byte[]> request) {
        return loop.call(() -> from.call(address, request, Duration.ofSeconds(90)));
    }

    /** The share of the plain bytes that crossed zones in one call on a new connection; NaN if none did. */
    private double shareSent(Credentials caller, Request<byte[]> request) {
        Zone zone = listener.zone();
        long crossed = zone.crossedBytes();
        long plain = zone.plainBytes();
        assertThat(call(new SocketNetwork(loop, caller), request).join()).isEqualTo(TEXT);
        return (double) (zone.crossedBytes() - crossed) / (double) (zone.plainBytes() - plain);
    }

    @Test
    void onlyTheLogIsCompressedAndOnlyBetweenNamedZones() {
        assertThat(shareSent(NODE.in("b"), new Log(TEXT))).isBetween(1.0 / Compression.MOST_RATIO, 0.07);
        assertThat(listener.zone().plainBytes()).isBetween(2L * TEXT.length, 2L * TEXT.length + 200);
        assertThat(shareSent(Credentials.client("token").in("b"), new Log(TEXT)))
                .isBetween(0.5, 0.55);
        assertThat(shareSent(NODE.in("b"), new Secret(TEXT))).isEqualTo(1);
        assertThat(shareSent(NODE.in("a"), new Log(TEXT))).isNaN();
        assertThat(shareSent(Credentials.client("token"), new Log(TEXT))).isNaN();
    }

    @Test
    void queriesBetweenZonesAreCountedApart() {
        shareSent(NODE.in("b"), new Query(TEXT));
        long crossed = listener.zone().crossedBytes();
        shareSent(NODE.in("a"), new Query(TEXT));
        shareSent(NODE.in("b"), new Log(TEXT));

        assertThat(listener.zone().queryBytes()).isEqualTo(crossed).isGreaterThan(2L * TEXT.length);
    }

    @Test
    void nothingIsCompressedOnceItIsTurnedOff() {
        Credentials far = NODE.in("b");
        far.zone().compress(false, false);
        listener.zone().compress(false, false);
        assertThat(shareSent(far, new Log(TEXT))).isEqualTo(1);
        assertThat(shareSent(Credentials.client("token").in("b"), new Log(TEXT)))
                .isEqualTo(1);
    }

    @Test
    void clientsMayCompressWhileNodesDoNot() {
        listener.zone().compress(false, true);
        assertThat(shareSent(Credentials.client("token").in("b"), new Log(TEXT)))
                .isBetween(0.4, 0.6);
    }

    @Test
    void clientsBeyondTheLimitOfStreamsSendPlainFrames() {
        for (int client = 0; client < ClientConnections.MOST_STREAMS; client++) {
            call(new SocketNetwork(loop, Credentials.client("token").in("b")), new Log(new byte[1]))
                    .join();
        }
        assertThat(shareSent(Credentials.client("token").in("b"), new Log(TEXT)))
                .isEqualTo(1);
        assertThat(shareSent(NODE.in("b"), new Log(TEXT))).isLessThan(0.07);
    }

    @Test
    void plainAndCompressedMessagesOfAnySizeArriveWhole() {
        SocketNetwork far = new SocketNetwork(loop, NODE.in("b"));
        List<byte[]> sent = IntStream.range(0, 300)
                .mapToObj(i -> bytes(random.nextInt(1 << random.nextInt(22)), 1 << random.nextInt(9)))
                .toList();
        List<byte[]> echoed = new ArrayList<>();
        for (int from = 0; from < sent.size(); from += 10) {
            echoed.addAll(Futures.all(sent.subList(from, from + 10).stream()
                            .map(bytes -> call(far, bytes.length % 4 == 0 ? new Secret(bytes) : new Log(bytes)))
                            .toList())
                    .join());
        }
        assertThat(Arrays.deepEquals(echoed.toArray(), sent.toArray())).isTrue();
        assertThat(listener.zone().crossedBytes()).isLessThan(listener.zone().plainBytes());
    }

    @Test
    void framesAtTheEdgesOfBlocksFitTheirBoundAndLaterOnesReferToEarlierOnes() {
        try (Compression sender = new Compression(bytes -> true);
                Compression receiver = new Compression(bytes -> true)) {
            for (int edge : List.of(128 << 10, 400, 256 << 10, Compression.MOST_PLAIN_BYTES - 40)) {
                for (int size = edge - 40; size < edge + 10; size++) {
                    byte[] noise = bytes(size, 256);
                    byte[] frame = deflate(sender, noise);
                    assertThat(Arrays.equals(
                                    (byte[]) receiver.inflate(frame, frame.length)
                                            .body(byte[].class),
                                    noise))
                            .isTrue();
                }
            }
            byte[] noise = bytes(20_000, 256);
            assertThat(deflate(sender, noise).length).isGreaterThan(20_000);
            assertThat(deflate(sender, noise).length).isLessThan(2000);
        }
    }

    @Test
    void aFrameIsRefusedUnlessItHoldsWhatItClaimsWithinTheLimits() {
        byte[] plain = new byte[1600];
        plain[0] = Frames.VERSION;
        byte[] zstd = Zstd.compress(plain);
        assertThat(inflate(1600, zstd, 100).length()).isEqualTo(1600);
        assertThatThrownBy(() -> inflate(1600, zstd, 99)).hasMessageContaining("claims to hold");
        assertThatThrownBy(() -> inflate(-1, zstd, 100)).hasMessageContaining("claims to hold");
        assertThatThrownBy(() -> inflate(Compression.MOST_PLAIN_BYTES + 1, zstd, 1 << 20))
                .hasMessageContaining("claims to hold");
        assertThatThrownBy(() -> inflate(1599, zstd, 200)).hasMessageContaining("does not hold");
        assertThatThrownBy(() -> inflate(1601, zstd, 200)).hasMessageContaining("does not hold");
        assertThatThrownBy(() -> inflate(1600, bytes(50, 256), 200))
                .isInstanceOf(Failure.class)
                .hasMessageContaining("malformed");
        byte[] wideWindow = Zstd.compress(new byte[8 << 20]);
        assertThatThrownBy(() -> inflate(1600, wideWindow, 2000)).hasMessageContaining("too much memory");
    }

    @Test
    void aLoopCompressesNoMoreThanItsBudget() {
        AtomicLong nowNs = new AtomicLong();
        CompressionBudget budget = new CompressionBudget(listener.zone(), nowNs::get);
        long spent = 0;
        for (int milli = 0; milli < 10_000; milli++) {
            nowNs.addAndGet(1_000_000);
            spent += budget.spend(500_000) ? 500_000 : 0;
        }
        assertThat(spent)
                .isBetween(
                        10 * CompressionBudget.BYTES_PER_S,
                        10 * CompressionBudget.BYTES_PER_S + CompressionBudget.BURST_BYTES);
    }

    private byte[] bytes(int size, int values) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        for (int i = 0; i < size; i++) {
            bytes[i] &= (byte) (values - 1);
        }
        return bytes;
    }

    private static byte[] deflate(Compression sender, byte[] body) {
        ByteBuf frame = sender.deflate(Frames.encode(Frames.ANSWER, 1, body));
        byte[] bytes = ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES));
        frame.release();
        return bytes;
    }

    private static Frames.Frame inflate(int claimed, byte[] zstd, int length) {
        ByteBuffer frame = ByteBuffer.allocate(length).put(Frames.VERSION).put(Frames.COMPRESSED);
        frame.putInt(claimed).putInt(zstd.length).put(zstd);
        try (Compression receiver = new Compression(bytes -> true)) {
            return receiver.inflate(frame.array(), length);
        }
    }
}
