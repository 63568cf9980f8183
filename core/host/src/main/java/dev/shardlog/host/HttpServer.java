package dev.shardlog.host;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves HTTP/1.1 on a loop. Each connection has one request with the handler at a time, so answers are in order. */
public final class HttpServer implements AutoCloseable {
    private static final int LINE_BYTES = 16 << 10;
    private static final int HEADER_BYTES = 16 << 10;
    private static final int CHUNK_BYTES = 256 << 10;
    private static final Duration IDLE = Duration.ofMinutes(2);
    private static final double PART_OF_FILES = 0.5;

    /**
     * Since when a connection had been silent before a request: its opening, or its last answer. The request was sent no earlier.
     *
     * @param mark the {@link Handler#mark} of then
     */
    public record Silence(long sinceNs, long mark, boolean isSinceOpening) {}

    /**
     * A whole request.
     *
     * @param uri the path and the query, still percent-encoded
     * @param hungUp whether the client is known by now to have closed the connection, or its own half. Ask on the loop
     * @param connection a random number for the connection that it came on; 0 if there is none
     * @param silence null if there is no connection
     */
    public record Call(
            String method,
            String uri,
            HttpHeaders headers,
            byte[] body,
            BooleanSupplier hungUp,
            long connection,
            @Nullable Silence silence) {
        public Call(
                String method, String uri, HttpHeaders headers, byte[] body, BooleanSupplier hungUp, long connection) {
            this(method, uri, headers, body, hungUp, connection, null);
        }

        /** One from within the process. */
        public Call(String method, String uri, HttpHeaders headers, byte[] body) {
            this(method, uri, headers, body, () -> false, 0);
        }
    }

    /** A whole answer. The server adds {@code Content-Length} unless it is set, and drops the body after a HEAD. */
    public record Reply(int status, Map<String, String> headers, byte[] body) {
        public static Reply of(int status, String contentType, byte[] body) {
            return new Reply(status, Map.of("Content-Type", contentType), body);
        }
    }

    /** Called on the loop. */
    public interface Handler {
        /** The future may complete on any thread. If it fails, or this throws, the answer is a 500. */
        CompletableFuture<Reply> answer(Call call);

        /** Words a refusal of the server's own: 400 (malformed), 413 (too large), 429 (out of memory) or 500. */
        Reply refusal(int status, String reason);

        /** May answer from the headers alone, so that a stranger's body is never held. */
        default @Nullable Reply screen(HttpRequest head) {
            return null;
        }

        /** The present, in the handler's own terms, for a later request's {@link Silence}. */
        default long mark() {
            return 0;
        }

        /** Whether the call is a read that may hold its connection for long. Such reads leave room for all else. */
        default boolean mayWaitLong(Call call) {
            return false;
        }

        /** Asked only of a body that is past the usual limit. */
        default int largestBody(String uri, int usualBytes) {
            return usualBytes;
        }

        /** Whether the call changes nothing, so that its answer may be dropped for a 429. */
        default boolean onlyReads(Call call) {
            return call.method().equals("GET") || call.method().equals("HEAD");
        }
    }

    /**
     * Bounds a server's memory.
     *
     * @param bodyBytes the largest request body
     * @param heldBytes the most that bodies and the unsent answers to changes may hold. The unsent answers to reads may
     *     hold as much again, so that readers never keep out a writer
     * @param pool counts what is held, so that its other users leave room for it
     */
    public record Limits(int bodyBytes, long heldBytes, HeapPool pool) {
        public Limits(int bodyBytes, long heldBytes) {
            this(bodyBytes, heldBytes, HeapPool.unlimited());
        }

        public Limits countedIn(HeapPool shared) {
            return new Limits(bodyBytes, heldBytes, shared);
        }

        /** Holds its share of the heap, and at least two of the largest bodies. */
        public static Limits forBodiesOf(int bodyBytes) {
            return new Limits(bodyBytes, Math.max(2L * bodyBytes, HeapPlan.OF_THIS_PROCESS.httpBytes()));
        }
    }

    private final Channel listener;

    private final Set<HttpConnection> connections = new HashSet<>();
    private boolean keepsAlive = true;

    /** Serves plain HTTP. */
    public HttpServer(EventLoop loop, Address address, Limits limits, Handler handler) {
        this(loop, address, Tls.OFF, limits, handler);
    }

    /**
     * Starts to listen; port 0 takes any free one. It blocks, so it is not for the loop's thread. Throws a
     * {@link Failure} that names the port if that is taken.
     */
    public HttpServer(EventLoop loop, Address address, Tls tls, Limits limits, Handler handler) {
        this(
                loop,
                address,
                tls,
                limits,
                ConnectionLimit.within(loop, PART_OF_FILES).countedIn(limits.pool()),
                IDLE,
                handler);
    }

    HttpServer(
            EventLoop loop,
            Address address,
            Tls tls,
            Limits limits,
            ConnectionLimit seats,
            Duration idle,
            Handler handler) {
        HttpDecoderConfig decoding = new HttpDecoderConfig()
                .setMaxInitialLineLength(LINE_BYTES)
                .setMaxHeaderSize(HEADER_BYTES)
                .setMaxChunkSize(CHUNK_BYTES);
        HttpMemory requests = new HttpMemory(loop, limits);
        HttpMemory reads = new HttpMemory(loop, limits);
        Refusals refusals = new Refusals(loop);

        this.listener = Sockets.listen(loop, address, tls.listens(), tls::acceptHttp, channel -> {
            RequestDecoder decoder = new RequestDecoder(decoding);
            HttpConnection connection = new HttpConnection(
                    loop, limits, requests, reads, refusals, seats.take(channel), decoder, handler, () -> keepsAlive);
            connections.add(connection);
            channel.closeFuture().addListener(closed -> connections.remove(connection));
            return List.of(
                    new IdleStateHandler(true, 0, 0, idle.toNanos(), TimeUnit.NANOSECONDS),
                    decoder,
                    new HttpResponseEncoder(),
                    connection);
        });
    }

    public int port() {
        return Sockets.port(listener);
    }

    /** From now on each answer ends its connection, so that the client's next request may go elsewhere. Call it on the loop. */
    public void endKeepAlive() {
        keepsAlive = false;
    }

    /** Whether no request is being read or answered. Call it on the loop. */
    public boolean isIdle() {
        return connections.stream().allMatch(HttpConnection::isIdle);
    }

    /** Stops accepting. Open connections close with the loop. */
    @Override
    public void close() {
        Sockets.close(listener);
    }
}
