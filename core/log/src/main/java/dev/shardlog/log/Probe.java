package dev.shardlog.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tries a backend as a shard would use it, on a segment that is never linked and so is cleaned up like any orphan. */
public final class Probe implements Loglet.Listener {
    private static final int PAYLOAD_BYTES = 64;

    /** No chain can have it, so it is dead from the start. */
    private static final SegmentId DEAD = Chain.copyId(0, -1);

    private final CompletableFuture<Done> durable = new CompletableFuture<>();

    private Probe() {}

    /**
     * Appends and reads back, within {@code limit}, and returns how long the append took. It waits for no seal: a cut
     * needs none, so slow seals must not keep shards off a backend.
     */
    public static CompletableFuture<Duration> run(Loop loop, Backend backend, SegmentId spare, Duration limit) {
        Optional<Placement> placement = backend.place(spare.shard());
        if (placement.isEmpty()) {
            return failedFuture(Failure.retryable("too few of its servers are usable"));
        }
        return run(loop, backend.loglet(spare, placement.get()), spare, limit);
    }

    /** The same, on the servers of a loglet that the caller has placed. */
    public static CompletableFuture<Duration> run(Loop loop, Loglet loglet, SegmentId spare, Duration limit) {
        byte[] payload = new byte[PAYLOAD_BYTES];
        loop.random().nextBytes(payload);
        Probe probe = new Probe();
        Loglet.Appender appender = loglet.open(probe);
        long startNs = loop.awakeNs();
        appender.append(Block.of(spare, 0, 1, payload));
        CompletableFuture<Duration> tried = probe.durable.thenCompose(done -> {
            Duration appendTook = Duration.ofNanos(loop.awakeNs() - startNs);
            return loglet.read(0, 1, PAYLOAD_BYTES).thenApply(blocks -> {
                if (blocks.isEmpty() || !blocks.getFirst().payload().equals(ByteBuffer.wrap(payload))) {
                    throw Failure.unknown("it returned other bytes than it was given");
                }
                return appendTook;
            });
        });
        return loop.within(limit, "a trial append and read", tried).whenComplete((took, failure) -> appender.close());
    }

    /** For a writer that has no segment to spare. The servers' refusal of a dead one shows that appends reach them. */
    public static CompletableFuture<Duration> runDry(Loop loop, Backend backend, Duration limit) {
        return run(loop, backend, DEAD, limit)
                .thenApply(took -> Duration.ZERO)
                .exceptionallyCompose(error -> Failure.of(error).kind() == Failure.Kind.SEALED
                        ? completedFuture(Duration.ZERO)
                        : failedFuture(error));
    }

    @Override
    public void durable(long tail) {
        durable.complete(Done.DONE);
    }

    @Override
    public void broken(Failure cause) {
        durable.completeExceptionally(cause);
    }
}
