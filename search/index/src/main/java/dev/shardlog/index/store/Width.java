package dev.shardlog.index.store;

/**
 * Lucene fields: those that some documents have, or that there is room for.
 *
 * @param inBatch about the most that the documents themselves have
 * @param inMappings all that their indexes may come to have
 */
public record Width(long inBatch, long inMappings) {
    public static final Width NONE = new Width(0, 0);

    public Width plus(Width other) {
        return new Width(inBatch + other.inBatch, inMappings + other.inMappings);
    }

    public Width minus(Width other) {
        return new Width(inBatch - other.inBatch, inMappings - other.inMappings);
    }

    /** Either measure will do. */
    public boolean fits(Width room) {
        return inBatch <= room.inBatch || inMappings <= room.inMappings;
    }
}
