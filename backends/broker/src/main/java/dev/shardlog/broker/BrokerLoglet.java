package dev.shardlog.broker;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One segment on its three brokers. */
record BrokerLoglet(BrokerPeers peers, Outbox outbox, TailRepairs repairs, SegmentId segment, Placement placement)
        implements Loglet {
    /** Before copying blocks, the third broker gets this long to say that it has them already. */
    private static final Duration THIRD_ANSWER_GRACE = Duration.ofMillis(20);

    @Override
    public Appender open(Listener listener) {
        return outbox.open(segment, placement, listener);
    }

    @Override
    public CompletableFuture<Long> findTail() {
        Poll poll = new Poll(peers, segment, placement);
        Predicate<Evidence> conclusive = evidence -> evidence.isDead() || evidence.provesTail();
        return poll.until(conclusive)
                .thenCompose(first -> first.needsRepair() && first.answers().size() < Placements.COPIES
                        ? peers.loop().sleep(THIRD_ANSWER_GRACE).thenCompose(woken -> poll.until(conclusive))
                        : completedFuture(first))
                .thenCompose(evidence -> evidence.isDead()
                        ? failedFuture(CopyReader.gone(segment))
                        : repairs.repairedTail(segment, evidence));
    }

    @Override
    public CompletableFuture<List<Block>> read(long offset, long limit, int maxBytes) {
        require(offset >= 0 && offset < limit, "a read starts below its limit");
        return peers.registry().fate(segment) instanceof Fate.Dead
                ? failedFuture(CopyReader.gone(segment))
                : peers.read(placement.holders(), new ReadBlocks(segment, offset, limit, maxBytes));
    }
}
