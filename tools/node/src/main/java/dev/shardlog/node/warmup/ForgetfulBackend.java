package dev.shardlog.node.warmup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Confirms every block and keeps none. Its one writer never changes, and readers are served from that one's memory. */
record ForgetfulBackend(Loop loop) implements Backend, Loglet {
    @Override
    public Optional<Placement> place(int shard) {
        return Optional.of(new Placement(List.of()));
    }

    @Override
    public Loglet loglet(SegmentId segment, Placement placement) {
        return this;
    }

    @Override
    public Appender open(Listener listener) {
        return new Appender() {
            @Override
            public void append(Block block) {
                loop.execute(() -> listener.durable(block.nextOffset()));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public CompletableFuture<Long> findTail() {
        return nothingKept();
    }

    @Override
    public CompletableFuture<List<Block>> read(long offset, long limit, int maxBytes) {
        return nothingKept();
    }

    private static <T> CompletableFuture<T> nothingKept() {
        return failedFuture(Failure.retryable("the warm-up keeps no log"));
    }
}
