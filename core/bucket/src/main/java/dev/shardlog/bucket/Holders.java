package dev.shardlog.bucket;

/** Where the bundled store keeps a key: on three neighbours in the list of its processes. */
public final class Holders {
    public static final int COPIES = 3;

    private Holders() {}

    /** {@link String#hashCode} is specified, so it can place data. */
    public static boolean include(int node, int count, String key) {
        return Math.floorMod(node - Math.floorMod(key.hashCode(), count), count) < COPIES;
    }
}
