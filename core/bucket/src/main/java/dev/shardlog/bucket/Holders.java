package dev.shardlog.bucket;

/** Where the bundled store always keeps a key: on three neighbours in the list of its processes. */
public final class Holders {
    public static final int COPIES = 3;

    private Holders() {}

    /** {@link String#hashCode} is specified, so it can place data. */
    public static int first(int count, String key) {
        return Math.floorMod(key.hashCode(), count);
    }

    public static boolean include(int node, int count, String key) {
        return Math.floorMod(node - first(count, key), count) < COPIES;
    }
}
