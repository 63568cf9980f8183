package dev.shardlog.simulator.recovery;

import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;

/** What becomes of the bucket's copy of the brokers' log, before a test loses the brokers. */
public enum BrokersCopy {
    /** There is none, by {@code archive=off}. */
    OFF,
    /** At the default settings, the bucket refuses it. */
    REFUSED,
    /** At the default settings, it is made. */
    MADE;

    /** Returns what ends the fault, if this is one. */
    public Runnable arrange(SimCluster cluster, Runnable turnOff) {
        return switch (this) {
            case OFF -> {
                turnOff.run();
                yield () -> {};
            }
            case REFUSED ->
                cluster.bucket()
                        .refuse(call ->
                                call.verb() == SimBucket.Verb.PUT && call.key().startsWith(Keys.SPARES))::lift;
            case MADE -> () -> {};
        };
    }
}
