package dev.shardlog.indexer.apply;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * The budget for the sources in all of a node's {@link RecentOutcomes}, since one request's may all be in one partition. The
 * oldest go first. It lives on the loop.
 */
public final class RecentSources {
    private static final Duration TIME_TO_ASK = Duration.ofMillis(100);

    private record Held(long bytes, long sinceNs, Runnable forget) {}

    private final Loop loop;
    private final long maxBytes;
    private final ArrayDeque<Held> oldestFirst = new ArrayDeque<>();
    private long bytes;

    public RecentSources(Loop loop, long maxBytes) {
        this.loop = loop;
        this.maxBytes = maxBytes;
    }

    public long bytes() {
        return bytes;
    }

    /** Whether the next round would push out sources whose question may still be on its way. */
    public boolean isOutrunning() {
        return bytes > maxBytes && !loop.hasElapsed(oldestFirst.getFirst().sinceNs(), TIME_TO_ASK);
    }

    void makeRoom() {
        keepAtMost(maxBytes);
    }

    public void keepAtMost(long mostBytes) {
        while (!oldestFirst.isEmpty()
                && (bytes > mostBytes || loop.hasElapsed(oldestFirst.getFirst().sinceNs(), RecentOutcomes.KEPT))) {
            Held oldest = oldestFirst.removeFirst();
            bytes -= oldest.bytes();
            oldest.forget().run();
        }
    }

    void add(long more, Runnable forget) {
        bytes += more;
        oldestFirst.addLast(new Held(more, loop.nowNs(), forget));
    }
}
