package dev.shardlog.objectlog;

/** A shared object, a window or a pack that is known to have been stored. */
final class StoredObject {
    final String key;
    final long sequence;
    final int bytes;
    private final boolean window;

    /** How many of its runs a catalog still has. */
    int neededRuns;

    /** What reading it in pieces has cost since it was last read whole, in bytes. */
    long rentBytes;

    /** Whether this service has seen it listed, and read it back whole. */
    boolean verified;

    /** Whether the store was last seen to lack it. It may come back, so it is never taken for garbage. */
    boolean missing;

    StoredObject(String key, Table table) {
        this.key = key;
        this.sequence = table.sequence();
        this.bytes = table.objectBytes();
        this.window = Keys.parseWindow(key).isPresent();
    }

    boolean isWindow() {
        return window;
    }
}
