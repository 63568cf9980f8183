package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a data file. A frame is one group commit. It starts on a fresh page, so a torn write never touches what
 * was synced before it.
 *
 * <pre>
 * 0     4         12         16       20
 * | crc | file id | position | length | blocks ... | zeros to the end of the page
 * </pre>
 *
 * The CRC-32C covers the header; each block has its own, and a {@link BlockMask}. A file gets a new random id when it
 * is recycled, so nothing from its earlier life or in a user's payload can pass for a frame or a block.
 */
final class FileFrames {
    static final int FIRST_AT = PageWriter.PAGE_BYTES;
    static final int HEADER_BYTES = 20;

    private static final int FILE_AT = 4;
    private static final int POSITION_AT = 12;
    private static final int LENGTH_AT = 16;

    record Header(long fileId, int length) {}

    private FileFrames() {}

    /** Writes a frame of joined blocks, without syncing, and returns the position of the next. */
    static int write(PageWriter out, Disk.File file, long id, int position, List<byte[]> parts) throws IOException {
        out.start(file, position);
        out.put(header(
                id, position, parts.stream().mapToInt(part -> part.length).sum()));
        for (byte[] part : parts) {
            BlockMask.put(out, part, id);
        }
        return out.finish();
    }

    private static byte[] header(long id, int position, int length) {
        byte[] header = new byte[HEADER_BYTES];
        Bytes.putLong(header, FILE_AT, id);
        Bytes.putInt(header, POSITION_AT, position);
        Bytes.putInt(header, LENGTH_AT, length);
        return Bytes.stamp(header);
    }

    /** Whether what is left of a damaged header vouches for this length: by its checksum, or by all of its other fields. */
    static boolean hadLength(PageReader in, Disk.File file, long id, int position, int length) throws IOException {
        byte[] found = in.read(file, position, HEADER_BYTES, 0);
        byte[] sound = header(id, position, length);
        return Arrays.equals(found, 0, FILE_AT, sound, 0, FILE_AT)
                || Arrays.equals(found, FILE_AT, HEADER_BYTES, sound, FILE_AT, HEADER_BYTES);
    }

    /** The length of the blocks of the file's frame at a position, or -1 if no sound header of one lies there. */
    private static int lengthAt(PageReader in, Disk.File file, long id, int position, int limit) throws IOException {
        Header header = headerAt(in, file, position, limit);
        return header != null && header.fileId() == id ? header.length() : -1;
    }

    /** The sound header that was written for this position, of whichever file; or null. */
    static @Nullable Header headerAt(PageReader in, Disk.File file, int position, int limit) throws IOException {
        byte[] header = in.read(file, position, HEADER_BYTES, limit);
        return Bytes.isIntact(header) && Bytes.getInt(header, POSITION_AT) == position
                ? new Header(Bytes.getLong(header, FILE_AT), Bytes.getInt(header, LENGTH_AT))
                : null;
    }

    /** The position that follows the frame at a position, or -1 if any part of that frame is damaged. */
    static int check(PageReader in, Disk.File file, long id, long mask, int position, int limit) throws IOException {
        int bodyAt = position + HEADER_BYTES;
        int length = lengthAt(in, file, id, position, limit);
        if (length < 0 || length > limit - bodyAt) {
            return -1;
        }
        byte[] body = in.read(file, bodyAt, length, limit);
        for (int at = 0; at < length; ) {
            Block block = BlockMask.parse(body, at, mask);
            if (block == null) {
                return -1;
            }
            at += block.size();
        }
        return PageWriter.roundUp(bodyAt + length);
    }
}
