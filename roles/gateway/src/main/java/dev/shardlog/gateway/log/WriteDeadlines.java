package dev.shardlog.gateway.log;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.OptionalLong;

/** When a write stops waiting for the log, so that it is acknowledged or refused within 2 s of its arrival. */
public final class WriteDeadlines {
    /** It leaves time for the answer to be made and to travel. */
    private static final Duration PATIENCE = Duration.ofMillis(1800);

    /** A node that has just started runs code for the first time, on cores that it shares with its compilers. */
    private static final Duration PATIENCE_WHILE_COLD = Duration.ofSeconds(1);

    /** Counted from the first write, and only while the loop runs, so it lasts longer on a node that is short of CPU. */
    private static final Duration COLD_FOR = Duration.ofSeconds(10);

    private final Loop loop;
    private OptionalLong firstAwakeNs = OptionalLong.empty();

    public WriteDeadlines(Loop loop) {
        this.loop = loop;
    }

    /** Call it on the loop. */
    public long after(long arrivedNs) {
        if (firstAwakeNs.isEmpty()) {
            firstAwakeNs = OptionalLong.of(loop.awakeNs());
        }
        return arrivedNs
                + (loop.hasBeenAwake(firstAwakeNs.getAsLong(), COLD_FOR) ? PATIENCE : PATIENCE_WHILE_COLD).toNanos();
    }
}
