package dev.shardlog.objectlog.format;

/** A shared object, a window or a pack that is known to have been stored. */
public final class StoredObject {
    public final String key;
    public final long sequence;
    public final int bytes;
    private final boolean window;

    /** How many of its runs a catalog still has. */
    public int neededRuns;

    /** What reading it in pieces has cost since it was last read whole, in bytes. */
    public long rentBytes;

    /** Whether this service has seen it listed, and read it back whole. */
    public boolean verified;

    /** Whether the store was last seen to lack it. It may come back, so it is never taken for garbage. */
    public boolean missing;

    public StoredObject(String key, Table table) {
        this.key = key;
        this.sequence = table.sequence();
        this.bytes = table.objectBytes();
        this.window = Keys.parseWindow(key).isPresent();
    }

    public boolean isWindow() {
        return window;
    }
}
