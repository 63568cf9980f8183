package dev.shardlog.runtime;

/** This node as the rest of the cluster knows it. */
public interface Presence {
    String name();

    /** Names this run of the node. It is drawn at random on each start, and is never 0. */
    long incarnation();

    /** Draws a new incarnation and announces it, as a restart would. */
    void renew();

    /** Sets what the following heartbeats say. */
    void report(Condition condition);
}
