package dev.shardlog.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Offload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Inflates requests and deflates answers, off the loop. The server cannot see what inflating adds, so that is bounded here. */
public final class Gzip {
    /** Smaller answers fit in a few packets anyway. */
    private static final int LEAST_BYTES = 4096;

    private static final Pattern ACCEPTED = Pattern.compile("(?i)(^|,)\\s*gzip\\s*(,|$|;\\s*q=(1|0\\.0*[1-9]))");

    private final Offload offload;
    private final HttpServer.Limits limits;
    private long heldBytes;

    public Gzip(Offload offload, HttpServer.Limits limits) {
        this.offload = offload;
        this.limits = limits;
    }

    /** Answers the request as if it had come uncompressed. */
    CompletableFuture<Reply> inflated(HttpServer.Call request, Function<byte[], CompletableFuture<Reply>> answer) {
        String encoding = request.headers().get("Content-Encoding", "identity");
        if (request.body().length == 0 || encoding.equalsIgnoreCase("identity")) {
            return answer.apply(request.body());
        }
        if (!encoding.equalsIgnoreCase("gzip")) {
            throw Failure.invalid("Content-Encoding '" + encoding + "' is not supported; use gzip");
        }
        return offload.run(() -> inflate(request.body())).thenCompose(body -> {
            if (heldBytes + body.length > limits.heldBytes()) {
                throw new Failure(Failure.Kind.OVERLOADED, "the node holds too many requests; send it again later");
            }
            heldBytes += body.length;
            return completedFuture(body).thenCompose(answer).whenComplete((reply, error) -> heldBytes -= body.length);
        });
    }

    private byte[] inflate(byte[] compressed) {
        // The JDK's reader takes a body that is cut inside a later member's header for a whole one.
        try (InputStream in = GzipCompressorInputStream.builder()
                .setByteArray(compressed)
                .setDecompressConcatenated(true)
                .get()) {
            byte[] body = in.readNBytes(limits.bodyBytes() + 1);
            if (body.length > limits.bodyBytes()) {
                throw new Failure(
                        Failure.Kind.TOO_LARGE,
                        "the request's body inflates to more than " + limits.bodyBytes() + " bytes");
            }
            return body;
        } catch (IOException malformed) {
            throw Failure.invalid("the body is not whole gzip: " + malformed.getMessage());
        }
    }

    public CompletableFuture<Reply> deflated(HttpServer.Call request, Reply reply) {
        return reply.body().length < LEAST_BYTES
                        || !ACCEPTED.matcher(request.headers().get("Accept-Encoding", ""))
                                .find()
                ? completedFuture(reply)
                : offload.run(() -> Replies.withHeader(
                        new Reply(reply.status(), reply.headers(), deflate(reply.body())), "Content-Encoding", "gzip"));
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
