package dev.shardlog.writer.cuts;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets cleanup free a backend that is full. No trim passes a shard's newest checkpoint, and a full backend refuses the roll that
 * would store another. So such a shard {@linkplain ShardLog#cutToReserve cuts to the backend's reserve} instead, a few at a time.
 */
final class ReserveCuts {
    private static final int AT_ONCE = 8;
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final Loop loop;

    /** The shards whose cut is under way, or has just failed. */
    private final Set<Integer> busy = new HashSet<>();

    private int underWay;
    private @Nullable Boolean triesLast;

    ReserveCuts(Loop loop) {
        this.loop = loop;
    }

    /** Whether the shard's newest checkpoint holds cleanup back from writes that a roll would have ended by now. */
    static boolean isDue(ShardLog log, Chain chain, boolean isDueToRoll) {
        if (log.tail() > log.segment().start()) {
            return isDueToRoll;
        }
        return log.unconfirmedOpening() != null
                && chain.segments().reversed().stream()
                        .filter(Segment::checkpointed)
                        .findFirst()
                        .filter(newest -> newest.start() < log.tail())
                        .isPresent();
    }

    /**
     * Drawn once for all the cuts of a round, so that they share a broker's commits. Each commit takes a whole page of the reserve.
     */
    boolean triesLastBackend() {
        if (triesLast == null) {
            triesLast = loop.random().nextBoolean();
        }
        return triesLast;
    }

    void endRound() {
        triesLast = null;
    }

    void start(ShardLog log, Destination at) {
        if (underWay < AT_ONCE && busy.add(log.shard())) {
            underWay++;
            loop.after(log.cutToReserve(at), () -> {
                underWay--;
                loop.schedule(RETRY_PAUSE, () -> busy.remove(log.shard()));
            });
        }
    }
}
