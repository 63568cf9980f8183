package dev.shardlog.objectlog.cleanup;

import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;

/**
 * Spaces compaction's requests while the service uploads. They share its link with the objects that writes wait for, and a whole
 * round at once would fill that link for a large part of a second.
 */
final class PackingPace {
    /** Each byte is got, put and read back. */
    private static final int TRIPS = 3;

    /** Bytes are packed this many times as fast as they come, so that a backlog shrinks. */
    private static final int SPEED_UP = 2;

    private static final int LEAST_OBJECTS_PER_S = 8;

    private final Loop loop;
    private final double leastBytesPerS;
    private final DoubleSupplier uploadedBytesPerS;
    private long freeAtNs;

    PackingPace(Loop loop, ObjectTuning tuning, DoubleSupplier uploadedBytesPerS) {
        this.loop = loop;
        this.leastBytesPerS = (double) LEAST_OBJECTS_PER_S * tuning.objectBytes();
        this.uploadedBytesPerS = uploadedBytesPerS;
        this.freeAtNs = loop.nowNs();
    }

    /** Completes when so many bytes may be got. */
    CompletableFuture<Done> toGet(long bytes) {
        return turn(bytes);
    }

    /** Completes when so many bytes may be put and read back. */
    CompletableFuture<Done> toPut(long bytes) {
        return turn((TRIPS - 1) * bytes);
    }

    private CompletableFuture<Done> turn(long bytes) {
        double load = uploadedBytesPerS.getAsDouble();
        if (load < 1) {
            return Done.now();
        }
        long waitNs = Math.max(0, freeAtNs - loop.nowNs());
        freeAtNs = loop.nowNs()
                + waitNs
                + (long) (1e9 * (double) bytes / Math.max(leastBytesPerS, TRIPS * SPEED_UP * load));
        return waitNs == 0 ? Done.now() : loop.sleep(Duration.ofNanos(waitNs));
    }
}
