package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.List;

/**
 * The body of a data file. A frame is one group commit. It starts on a fresh page, so a torn write never touches what
 * was synced before it.
 *
 * <pre>
 * 0     4         12         16       20
 * | crc | file id | position | length | blocks ... | zeros to the end of the page
 * </pre>
 *
 * The CRC-32C covers the header; each block has its own. A file gets a new random id when it is recycled, so neither
 * a frame from its earlier life nor a user's payload can pass for a frame.
 */
final class FileFrames {
    static final int FIRST_AT = PageWriter.PAGE_BYTES;
    static final int HEADER_BYTES = 20;

    private static final int FILE_AT = 4;
    private static final int POSITION_AT = 12;
    private static final int LENGTH_AT = 16;

    private FileFrames() {}

    /** Writes a frame of joined blocks, without syncing, and returns the position of the next. */
    static int write(PageWriter out, Disk.File file, long id, int position, List<byte[]> parts) throws IOException {
        byte[] header = new byte[HEADER_BYTES];
        Bytes.putLong(header, FILE_AT, id);
        Bytes.putInt(header, POSITION_AT, position);
        Bytes.putInt(
                header, LENGTH_AT, parts.stream().mapToInt(part -> part.length).sum());
        Bytes.stamp(header);
        out.start(file, position);
        out.put(header);
        for (byte[] part : parts) {
            out.put(part);
        }
        return out.finish();
    }

    /** The length of the blocks of the file's frame at a position, or -1 if no sound header of one lies there. */
    static int lengthAt(PageReader in, Disk.File file, long id, int position, int limit) throws IOException {
        byte[] header = in.read(file, position, HEADER_BYTES, limit);
        return Bytes.isIntact(header)
                        && Bytes.getLong(header, FILE_AT) == id
                        && Bytes.getInt(header, POSITION_AT) == position
                ? Bytes.getInt(header, LENGTH_AT)
                : -1;
    }

    /** The position that follows the frame at a position, or -1 if any part of that frame is damaged. */
    static int check(PageReader in, Disk.File file, long id, int position, int limit) throws IOException {
        int bodyAt = position + HEADER_BYTES;
        int length = lengthAt(in, file, id, position, limit);
        if (length < 0 || length > limit - bodyAt) {
            return -1;
        }
        try {
            Block.split(in.read(file, bodyAt, length, limit));
            return PageWriter.roundUp(bodyAt + length);
        } catch (Failure damaged) {
            return -1;
        }
    }
}
