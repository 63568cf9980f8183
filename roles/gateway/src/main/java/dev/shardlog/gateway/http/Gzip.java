package dev.shardlog.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Offload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/** Inflates requests and deflates answers, off the loop. The server cannot see what inflating adds, so that is bounded here. */
public final class Gzip {
    /** Smaller answers fit in a few packets anyway. */
    private static final int LEAST_BYTES = 4096;

    /** One for each KiB of the largest body. Clients send one, or one for each chunk; an empty one costs as much as many KiB. */
    private static final int MOST_MEMBERS = 16_384;

    /** A body is inflated in pieces, which are then joined. */
    private static final int COPIES = 2;

    /** However full the process's pool is, it takes one part in this many of its limit. */
    private static final int PART_KEPT = 64;

    private static final Pattern ACCEPTED = Pattern.compile("(?i)(^|,)\\s*gzip\\s*(,|$|;\\s*q=(1|0\\.0*[1-9]))");

    private final HttpServer.Limits limits;
    private final HeapPool.Share inPool;
    private long heldBytes;

    public Gzip(HttpServer.Limits limits) {
        this.limits = limits;
        this.inPool = limits.pool().shareOfRequests(0);
    }

    /** What one body holds. It is counted as it is inflated, on a worker. */
    private final class Room {
        private long bytes;

        void add(long more) {
            synchronized (Gzip.this) {
                long all = heldBytes + more;
                if (all > limits.heldBytes()
                        || (all > limits.heldBytes() / PART_KEPT
                                && !limits.pool().mayOverdraw(COPIES * more))) {
                    throw new Failure(Failure.Kind.OVERLOADED, "the node holds too many requests; send it again later");
                }
                count(more);
            }
        }

        void release() {
            synchronized (Gzip.this) {
                count(-bytes);
            }
        }

        private void count(long more) {
            bytes += more;
            heldBytes += more;
            inPool.hold(COPIES * heldBytes);
        }
    }

    /** Answers the request as if it had come uncompressed. Its route takes at most {@code mostBytes}. */
    CompletableFuture<Reply> inflated(
            HttpServer.Call request,
            Offload offload,
            int mostBytes,
            Function<byte[], CompletableFuture<Reply>> answer) {
        String encoding = request.headers().get("Content-Encoding", "identity");
        if (request.body().length == 0 || encoding.equalsIgnoreCase("identity")) {
            return answer.apply(request.body());
        }
        if (!encoding.equalsIgnoreCase("gzip")) {
            throw Failure.invalid("Content-Encoding '" + encoding + "' is not supported; use gzip");
        }
        Room room = new Room();
        return offload.run(() -> inflate(request.body(), Math.min(mostBytes, limits.bodyBytes()), room))
                .thenCompose(answer)
                .whenComplete((reply, error) -> room.release());
    }

    private static byte[] inflate(byte[] compressed, int mostBytes, Room room) {
        AtomicInteger members = new AtomicInteger();
        // The JDK's reader takes a body that is cut inside a later member's header for a whole one.
        try (InputStream in = GzipCompressorInputStream.builder()
                        .setByteArray(compressed)
                        .setDecompressConcatenated(true)
                        .setOnMemberStart(member -> {
                            if (members.incrementAndGet() > MOST_MEMBERS) {
                                throw new Failure(
                                        Failure.Kind.TOO_LARGE,
                                        "the body has over " + MOST_MEMBERS + " gzip members, which is the limit");
                            }
                        })
                        .get();
                InputStream counted = BoundedInputStream.builder()
                        .setInputStream(in)
                        .setAfterRead(read -> room.add(Math.max(0, read)))
                        .get()) {
            byte[] body = counted.readNBytes(mostBytes + 1);
            if (body.length > mostBytes) {
                throw new Failure(
                        Failure.Kind.TOO_LARGE, "the request's body inflates to more than " + mostBytes + " bytes");
            }
            return body;
        } catch (IOException malformed) {
            throw Failure.invalid("the body is not whole gzip: " + malformed.getMessage());
        }
    }

    public CompletableFuture<Reply> deflated(HttpServer.Call request, Offload offload, Reply reply) {
        return reply.body().length < LEAST_BYTES
                        || !ACCEPTED.matcher(request.headers().get("Accept-Encoding", ""))
                                .find()
                ? completedFuture(reply)
                : Replies.reshaped(
                        offload,
                        Long.MAX_VALUE,
                        reply,
                        plain -> Replies.withHeader(
                                new Reply(plain.status(), plain.headers(), deflate(plain.body())),
                                "Content-Encoding",
                                "gzip"));
    }

    private static byte[] deflate(byte[] body) {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream(body.length / 4);
        try (OutputStream out = new FastGzip(compressed)) {
            out.write(body);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return compressed.toByteArray();
    }

    private static final class FastGzip extends GZIPOutputStream {
        FastGzip(OutputStream out) throws IOException {
            super(out, 1 << 14);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
