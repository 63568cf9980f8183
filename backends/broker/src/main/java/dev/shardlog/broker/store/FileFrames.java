package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.function.ObjIntConsumer;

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
    private static final int BLOCK_SIZE_AT = 4;

    /**
     * What lay at a position.
     *
     * @param next where the following frame may start
     * @param found whether a frame starts here
     * @param whole whether it does, and all of its blocks are undamaged
     */
    record Scanned(int next, boolean found, boolean whole) {}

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

    /** Hands over each undamaged block of the frame at a position, with where the block lies. */
    static Scanned scan(PageReader in, Disk.File file, long id, int position, int limit, ObjIntConsumer<Block> blocks)
            throws IOException {
        byte[] header = in.read(file, position, HEADER_BYTES, limit);
        if (!Bytes.isIntact(header)
                || Bytes.getLong(header, FILE_AT) != id
                || Bytes.getInt(header, POSITION_AT) != position) {
            return new Scanned(position + PageWriter.PAGE_BYTES, false, false);
        }
        int bodyAt = position + HEADER_BYTES;
        int length = Bytes.getInt(header, LENGTH_AT);
        byte[] body = in.read(file, bodyAt, Math.clamp(limit - bodyAt, 0, length), limit);
        int goodBytes = 0;
        for (int at = 0; body.length - at >= Block.HEADER_BYTES; ) {
            Block block = Block.parse(body, at, body.length);
            if (block != null) {
                blocks.accept(block, bodyAt + at);
                goodBytes += block.size();
            }
            // Most damage spares the size, and then the blocks that follow are saved.
            int size = Bytes.getInt(body, at + BLOCK_SIZE_AT);
            at = size >= Block.HEADER_BYTES && size <= body.length - at ? at + size : body.length;
        }
        return new Scanned(PageWriter.roundUp(bodyAt + body.length), true, goodBytes == length);
    }
}
