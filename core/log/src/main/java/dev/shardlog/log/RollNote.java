package dev.shardlog.log;

import dev.shardlog.loglet.SegmentId;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The extension of each batch that is sent during a roll. It names the next segment, so a takeover that finds it at the end of the
 * old one finishes the roll. A released write of such a batch therefore lies in the next segment, whether or not the link commits.
 *
 * <pre>
 * | tag:1 | number:4 | start:8 | opening blocks:4 |          release 0.5.0 wrote only the early tag
 * </pre>
 */
record RollNote(int number, long start, int blocks) {
    /** The positions before the next segment were not all durable yet. */
    private static final byte EARLY = 2;

    private static final byte LATE = 3;
    private static final int BYTES = 17;

    static RollNote of(Segment next) {
        return new RollNote(next.id().number(), next.start(), next.openingLength());
    }

    static byte[] encode(Segment next, boolean isEarly) {
        return of(next).encode(isEarly);
    }

    byte[] encode(boolean isEarly) {
        return ByteBuffer.allocate(BYTES)
                .put(isEarly ? EARLY : LATE)
                .putInt(number)
                .putLong(start)
                .putInt(blocks)
                .array();
    }

    static boolean isEarly(Batch batch) {
        byte[] extension = batch.extension();
        return extension.length > 0 && extension[0] == EARLY;
    }

    static @Nullable RollNote in(Batch batch) {
        return decode(batch.extension());
    }

    static @Nullable RollNote decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        byte tag = in.remaining() == BYTES ? in.get() : 0;
        return tag == EARLY || tag == LATE ? new RollNote(in.getInt(), in.getLong(), in.getInt()) : null;
    }

    /** The segment that follows the one in which this note was found. Null if the batch was only carried into that one. */
    @Nullable
    Segment after(Segment old) {
        SegmentId id = new SegmentId(old.id().shard(), old.id().epoch(), number);
        return number > old.id().number()
                ? Segment.open(id, old.backend(), old.placement(), start).openingWith(blocks)
                : null;
    }
}
