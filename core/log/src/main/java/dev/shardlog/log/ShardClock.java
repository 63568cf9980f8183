package dev.shardlog.log;

import dev.shardlog.runtime.Loop;

/**
 * The time of one shard's timestamps, which never falls. It is the cluster's time, unless the last timestamp lies ahead
 * of that. Then it runs at half speed until the cluster's time has caught up. Were it to stand still instead, nothing
 * that ages by timestamps would expire meanwhile, and a shard that an earlier release dated a year ahead would fill up.
 */
final class ShardClock {
    private static final int NANOS_FOR_A_SLOW_MICRO = 2000;

    private final Loop loop;
    private final ShardLog.Owner owner;
    private long lastMicros;
    private long lastNs;

    ShardClock(Loop loop, ShardLog.Owner owner, long lastMicros) {
        this.loop = loop;
        this.owner = owner;
        this.lastMicros = lastMicros;
        this.lastNs = loop.nowNs();
    }

    Now now() {
        long cluster = owner.nowMicros();
        long slowMicros = (loop.nowNs() - lastNs) / NANOS_FOR_A_SLOW_MICRO;
        lastNs += slowMicros * NANOS_FOR_A_SLOW_MICRO;
        lastMicros = Math.max(cluster, lastMicros + slowMicros);
        return new Now(cluster, lastMicros, owner.unsteppedMicrosAgo(KeyTable.KEPT));
    }
}
