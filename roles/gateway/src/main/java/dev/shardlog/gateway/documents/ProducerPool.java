package dev.shardlog.gateway.documents;

import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * Numbers the requests of clients that do not number their own. Each request in flight borrows a producer, so a shard
 * remembers no more producers than if every client had its own.
 *
 * <p>A sequence is the time of its request. It therefore lies above that of every producer that a shard has forgotten,
 * however many come and go, and no shard takes a pooled producer for expired.
 */
public final class ProducerPool {
    static final int MAX_BORROWED = 2048;

    /** Shards forget a producer that sends them nothing for a day. */
    private static final Duration RETIRE_AFTER = Duration.ofHours(12);

    private static final long SLACK_MICROS = TimeUnit.SECONDS.toMicros(1);

    public record Turn(ProducerId producer, long sequence, long issuedNs) {}

    private final Loop loop;
    private final LongSupplier clock;
    private final UnaryOperator<ProducerId> marker;
    private final ArrayDeque<Turn> idle = new ArrayDeque<>();
    private int borrowed;

    public ProducerPool(Loop loop, LongSupplier clock) {
        this(loop, clock, UnaryOperator.identity());
    }

    /** @param marker changes each new id */
    public ProducerPool(Loop loop, LongSupplier clock, UnaryOperator<ProducerId> marker) {
        this.marker = marker;
        this.clock = clock;
        this.loop = loop;
    }

    public Turn borrow() {
        if (borrowed == MAX_BORROWED) {
            throw new Failure(Failure.Kind.OVERLOADED, "the node is logging " + MAX_BORROWED + " requests");
        }
        borrowed++;
        long nowMicros = clock.getAsLong();
        Turn last = idle.pollLast();
        return last == null || loop.hasElapsed(last.issuedNs(), RETIRE_AFTER) || isMisdated(last, nowMicros)
                ? new Turn(marker.apply(ProducerId.issue(loop, nowMicros)), nowMicros, loop.nowNs())
                : new Turn(last.producer(), Math.max(last.sequence() + 1, nowMicros), last.issuedNs());
    }

    /** It was last used by a clock that has since been set back, as is a node's own until it has read the others'. */
    private static boolean isMisdated(Turn turn, long nowMicros) {
        return turn.sequence() > nowMicros + SLACK_MICROS;
    }

    /** @param expired whether some shard had forgotten the producer, as it then has others of its age */
    public void giveBack(Turn turn, boolean expired) {
        borrowed--;
        if (expired) {
            idle.clear();
        } else {
            idle.addLast(turn);
        }
    }
}
