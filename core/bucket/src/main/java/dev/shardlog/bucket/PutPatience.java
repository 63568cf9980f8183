package dev.shardlog.bucket;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * How long a put may take. Buffers hide how far its bytes have got, so a narrow link looks like a put that hangs. When a large
 * one runs out of time while the store answers other calls, the next gets over twice as long. Quick ones take that back.
 */
public final class PutPatience {
    private static final int LARGE_BYTES = 256 << 10;

    /** About 16 KB a second. */
    private static final double MOST_NS_PER_BYTE = 60_000;

    private static final int SLACK_FACTOR = 4;

    private final Loop loop;
    private final Duration least;
    private double nsPerByte;
    private long answers;

    public PutPatience(Loop loop, Duration least) {
        this.loop = loop;
        this.least = least;
    }

    /** Notes that the store has answered a call of any kind. */
    public void answered() {
        answers++;
    }

    /** Runs a put, which must give up after the time that it is given, and complete on the loop. */
    public <T> CompletableFuture<T> run(int bytes, Function<Duration, CompletableFuture<T>> put) {
        if (bytes < LARGE_BYTES) {
            return put.apply(least);
        }
        long startNs = loop.nowNs();
        long answersBefore = answers;
        Duration allowed = least.plusNanos((long) (nsPerByte * bytes));
        return put.apply(allowed).whenComplete((done, error) -> {
            double tookNsPerByte = (double) (loop.nowNs() - startNs) / bytes;
            if (error == null) {
                nsPerByte = Math.min(nsPerByte, SLACK_FACTOR * tookNsPerByte);
            } else if (loop.hasElapsed(startNs, allowed) && answers > answersBefore) {
                nsPerByte = Math.clamp(2 * tookNsPerByte, nsPerByte, MOST_NS_PER_BYTE);
            }
        });
    }
}
