package dev.shardlog.objectstore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Impose;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.StageTime;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Counts clients' requests, and makes them as slow and unreliable as an {@link Impose} says. */
final class Imposer {
    enum Operation {
        PUT,
        GET,
        LIST,
        DELETE;

        String figure() {
            return "object_" + name().toLowerCase(Locale.ROOT) + "s";
        }
    }

    /** The 99th percentile of the standard normal distribution. */
    private static final double Z_99 = 2.3263;

    /** How long a PUT that is to time out hangs, which bounds the memory that such PUTs hold. */
    private static final Duration HANG = Duration.ofSeconds(5);

    private static final long MAX_LATE_BYTES = 128 << 20;

    private final Loop loop;
    private final long[] counts = new long[Operation.values().length];
    private final StageTime puts = new StageTime("store_put");
    private Impose imposed;
    private long lateBytes;

    Imposer(Loop loop, Impose imposed) {
        this.loop = loop;
        this.imposed = imposed;
    }

    CompletableFuture<Done> set(Impose other) {
        imposed = other;
        return Done.now();
    }

    /** What puts took, without the latency that is imposed. */
    StageTime puts() {
        return puts;
    }

    @SuppressWarnings("EnumOrdinal")
    long count(Operation operation) {
        return counts[operation.ordinal()];
    }

    @SuppressWarnings("EnumOrdinal")
    CompletableFuture<Reply> run(Operation operation, int requestBytes, Supplier<CompletableFuture<Reply>> work) {
        counts[operation.ordinal()]++;
        long startNs = loop.nowNs();
        return attempt(operation, requestBytes, work).thenCompose(reply -> {
            if (operation == Operation.PUT) {
                puts.add(loop.nowNs() - startNs);
            }
            long leftNs = drawLatencyNs(operation, requestBytes + reply.body().length) - (loop.nowNs() - startNs);
            return leftNs <= 0
                    ? completedFuture(reply)
                    : loop.sleep(Duration.ofNanos(leftNs)).thenApply(woken -> reply);
        });
    }

    private CompletableFuture<Reply> attempt(Operation operation, int bytes, Supplier<CompletableFuture<Reply>> work) {
        Impose.Trouble trouble = imposed.trouble();
        double dice = loop.random().nextDouble() - trouble.errorFraction();
        if (dice < 0) {
            return completedFuture(new Refusal(500, "InternalError", "an imposed error").reply());
        }
        dice -= trouble.throttledFraction();
        if (dice < 0) {
            return completedFuture(new Refusal(503, "SlowDown", "imposed throttling").reply());
        }
        if (operation != Operation.PUT || dice >= trouble.lostReplyFraction() + trouble.lateFraction()) {
            return work.get();
        }
        if (dice < trouble.lostReplyFraction()) {
            loop.detach(work.get());
        } else if (lateBytes + bytes <= MAX_LATE_BYTES) { // Past the bound it never lands, which S3 also allows.
            lateBytes += bytes;
            loop.schedule(Duration.ofNanos((long) (trouble.lateSeconds() * 1e9)), () -> {
                lateBytes -= bytes;
                loop.detach(work.get());
            });
        }
        return loop.sleep(HANG).thenApply(woken -> new Refusal(500, "InternalError", "an imposed timeout").reply());
    }

    long drawLatencyNs(Operation operation, int bytes) {
        Impose.Latency latency = switch (operation) {
            case PUT, DELETE -> imposed.put();
            case GET -> imposed.get();
            case LIST -> imposed.list();
        };
        double millis = imposed.extraMsPerMib() * bytes / (1 << 20);
        if (latency.p50Ms() > 0) {
            double sigma = Math.log(latency.p99Ms() / latency.p50Ms()) / Z_99;
            millis += latency.p50Ms() * Math.exp(sigma * loop.random().nextGaussian());
        }
        return (long) (millis * imposed.trouble().latencyTimes() * 1e6);
    }
}
