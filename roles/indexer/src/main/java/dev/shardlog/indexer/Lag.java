package dev.shardlog.indexer;

import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures how old a replica's searches are: it notes the shards' tails, and times how long they take to become
 * searchable. A replica that cannot learn a tail counts as lagging, since it may be cut off.
 */
final class Lag {
    private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);
    private static final Duration TOLERATED = Duration.ofSeconds(3);

    private final Loop loop;
    private final LogSource log;
    private final List<Integer> shards;
    private final Map<Integer, Long> tails = new HashMap<>();
    private long probedNs;
    private boolean probing = true;
    private boolean asking;
    private boolean caughtUp;

    /** How long the last probe took. The log has gone on meanwhile, so the replica may well be as far behind as that. */
    private long lastMillis;

    /** Whether it has come close to the tail since it opened. */
    private boolean settled;

    private long updatedNs;

    /** Whether the node has stood still since the tails that it last reached were asked for. */
    private boolean woken;

    Lag(Loop loop, LogSource log, List<Integer> shards) {
        this.loop = loop;
        this.log = log;
        this.shards = shards;
        this.probedNs = loop.nowNs();
        this.updatedNs = probedNs;
    }

    void update(long[] searchable) {
        if (loop.hasElapsed(updatedNs, TOLERATED)) {
            woken = true;
            probe();
        }
        updatedNs = loop.nowNs();
        if (probing && tails.size() == shards.size()) {
            long[] wanted = shards.stream().mapToLong(tails::get).toArray();
            probing = !Positions.reach(searchable, wanted);
            if (!probing) {
                caughtUp = true;
                woken = false;
                lastMillis = TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - probedNs);
                settled |= lastMillis <= TOLERATED.toMillis() / 2;
            }
        }
        if (!probing && loop.hasElapsed(probedNs, PROBE_PERIOD)) {
            probe();
        }
        if (!asking && tails.size() < shards.size()) {
            asking = true;
            long forProbeNs = probedNs;
            loop.when(
                    log.tails(shards.stream()
                            .filter(shard -> !tails.containsKey(shard))
                            .toList()),
                    found -> {
                        asking = false;
                        if (probedNs == forProbeNs) {
                            tails.putAll(found);
                        }
                    },
                    failure -> asking = false);
        }
    }

    private void probe() {
        probing = true;
        probedNs = loop.nowNs();
        tails.clear();
    }

    /** Whether the node has been paused for long, and some write that was acknowledged meanwhile may not be searchable yet. */
    boolean hasSlept() {
        return woken || loop.hasElapsed(updatedNs, TOLERATED);
    }

    /** Whether every write that was acknowledged before the replica opened is searchable. */
    boolean hasCaughtUp() {
        return caughtUp;
    }

    boolean isLagging() {
        return !settled || hasSlept() || Math.max(lastMillis, millis()) > TOLERATED.toMillis();
    }

    /** Whether it is well on the way to lagging, for want of writes that it knows of. */
    boolean isBehind() {
        return tails.size() == shards.size() && millis() > TOLERATED.toMillis() / 2;
    }

    /** Whether it is lagging, or was well on the way to that when last measured. */
    boolean isSlow() {
        return isLagging() || isBehind() || lastMillis > TOLERATED.toMillis() / 2;
    }

    long millis() {
        return probing ? TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - probedNs) : 0;
    }
}
