package dev.shardlog.cluster;

/**
 * One line of the history of who ordered what.
 *
 * @param atMicros by the cluster's time
 * @param order the switch order that it concerns; 0 for none
 */
public record HistoryEvent(long atMicros, String by, long order, String what) {
    /** How many the metadata keeps. */
    public static final int KEPT = 200;
}
