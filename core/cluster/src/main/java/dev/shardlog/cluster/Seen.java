package dev.shardlog.cluster;

/** A point in one history of the metadata: a committed version, and the id of the {@linkplain Eras era} that made it. */
public record Seen(long version, long era) {
    public static final Seen NOTHING = new Seen(0, 0);
}
