package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Bytes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Tells a file's own blocks from bytes that only look like blocks. A {@link FileScan} searches through payloads, where a
 * user could have put a well-formed block of any shard. So on disk two words of each block's header are XORed with the
 * file's random id, which no user knows.
 *
 * <pre>
 * 0                      4      8                                   12
 * | crc ^ id's high half | size | version and shard ^ id's low half | the rest, as in {@link Block}
 * </pre>
 */
final class BlockMask {
    /** Files of format 1 hold blocks as they are. */
    static final long NONE = 0;

    private static final int SIZE_AT = 4;
    private static final int SECOND_WORD_AT = 8;
    private static final int MASKED_BYTES = 12;

    /** Version 1, and a shard below 65,536. */
    private static final int FIRST_THREE_BYTES = 0x010000;

    private BlockMask() {}

    /** Writes joined blocks, and leaves the array as it is. */
    static void put(PageWriter out, byte[] joined, long mask) throws IOException {
        byte[] head = new byte[MASKED_BYTES];
        for (int at = 0; at < joined.length; ) {
            int size = Bytes.getInt(joined, at + SIZE_AT);
            System.arraycopy(joined, at, head, 0, MASKED_BYTES);
            flip(head, 0, mask);
            out.put(head);
            out.put(joined, at + MASKED_BYTES, at + size);
            at += size;
        }
    }

    /** As {@link Block#parse}. It takes the mask off in the array, so call it once for each place. */
    static @Nullable Block parse(byte[] stored, int at, long mask) {
        if (stored.length - at < Block.HEADER_BYTES) {
            return null;
        }
        flip(stored, at, mask);
        return Block.parse(stored, at, stored.length);
    }

    /**
     * The size that the header at {@code at} claims, or 0 if those bytes cannot begin a block of at most {@code room}
     * bytes. It is a cheap test for a search: only {@link #parse} checks the checksum.
     */
    static int claimedSize(byte[] stored, int at, long mask, int room) {
        if (markAt(stored, at) != mark(mask)) {
            return 0;
        }
        int size = Bytes.getInt(stored, at + SIZE_AT);
        return size >= Block.HEADER_BYTES && size <= Math.min(room, Block.MAX_BYTES) ? size : 0;
    }

    /** The three bytes that all blocks with this mask share. */
    static int mark(long mask) {
        return ((int) mask >>> Byte.SIZE) ^ FIRST_THREE_BYTES;
    }

    static int markAt(byte[] stored, int at) {
        return Bytes.getInt(stored, at + SECOND_WORD_AT) >>> Byte.SIZE;
    }

    private static void flip(byte[] bytes, int at, long mask) {
        Bytes.putInt(bytes, at, Bytes.getInt(bytes, at) ^ (int) (mask >>> Integer.SIZE));
        Bytes.putInt(bytes, at + SECOND_WORD_AT, Bytes.getInt(bytes, at + SECOND_WORD_AT) ^ (int) mask);
    }
}
