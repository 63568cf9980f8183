package dev.shardlog.objectlog;

/** A shared object or a pack that is known to have been stored. */
final class StoredObject {
    final String key;
    final long sequence;
    final int bytes;

    /** How many of its runs a catalog still needs. */
    int neededRuns;

    /** What reading it in pieces has cost since it was last read whole, in bytes. */
    long rentBytes;

    StoredObject(String key, Table table) {
        this.key = key;
        this.sequence = table.sequence();
        this.bytes = table.objectBytes();
    }
}
