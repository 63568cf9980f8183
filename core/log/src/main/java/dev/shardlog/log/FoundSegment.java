package dev.shardlog.log;

/**
 * A segment that a rebuild has found on a backend, with all of its checkpoint.
 *
 * @param segment ended where the backend's copy ends
 * @param timestamp that of the last write before it
 */
record FoundSegment(Segment segment, Origin origin, long timestamp) {
    long start() {
        return segment.start();
    }

    long reach() {
        return segment.reach();
    }
}
