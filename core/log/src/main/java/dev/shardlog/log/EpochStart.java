package dev.shardlog.log;

/** The owner of this epoch has written at this position first, so what earlier owners stored from there on is not in the log. */
public record EpochStart(int epoch, long position) {
    public static final EpochStart UNKNOWN = new EpochStart(0, 0);
}
