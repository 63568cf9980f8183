package dev.shardlog.metadata;

import dev.shardlog.cluster.Release;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a member's one file.
 *
 * <pre>
 * file    | magic 4 | version 4 | CRC32C of those 4 | mark | mark | frame | frame | ...
 * mark    | durable length 8 | term 4 | last entry's term 4 | last entry's index 8 | CRC32C of those 4 |
 * frame   | length 4 | CRC32C of the length and the frame's offset 4 | CRC32C of the body 4 | body: CBOR of changes |
 * </pre>
 *
 * The first frames hold a whole image, and are durable before the file has its name. Each later frame is one flush, so a
 * power loss can tear only the last. After each flush, the older mark is overwritten to say how much is durable now. A
 * bad frame below a mark is therefore damage, and never taken for the end of the log.
 */
final class StoreFormat {
    static final int HEADER_BYTES = 12;

    private static final int MAGIC = 0x534c4d44; // "SLMD"
    private static final int VERSION = 2;
    private static final int MARK_BYTES = 28;
    static final int FIRST_FRAME_AT = HEADER_BYTES + 2 * MARK_BYTES;

    /** What the file held when it was {@code length} bytes long, and durable. */
    record Mark(long length, int term, Image.Tip tip) {
        static long offsetOf(int slot) {
            return HEADER_BYTES + (long) slot * MARK_BYTES;
        }

        byte[] encode() {
            ByteBuffer out = ByteBuffer.allocate(MARK_BYTES).putLong(length).putInt(term);
            out.putInt(tip.term()).putLong(tip.index());
            return out.putInt(Bytes.crc32c(out.array(), 0, out.position())).array();
        }

        static Optional<Mark> decode(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            Mark mark = new Mark(in.getLong(), in.getInt(), new Image.Tip(in.getInt(), in.getLong()));
            return Optional.of(mark).filter(read -> Arrays.equals(read.encode(), bytes));
        }
    }

    /**
     * What a file holds, up to its first bad frame.
     *
     * @param damaged whether more is wrong than a torn last frame
     * @param whole what a damaged file would hold if it were sound, where that is known
     */
    record Contents(Image image, boolean damaged, @Nullable Mark whole) {
        Contents(Image image, boolean damaged) {
            this(image, damaged, null);
        }
    }

    private StoreFormat() {}

    static boolean hasMagic(Disk.File file) throws IOException {
        return file.hasIntAt(0, MAGIC);
    }

    /** Fills an empty file, and does not sync it. */
    static void write(Disk.File file, Image image) throws IOException {
        long size = FIRST_FRAME_AT;
        for (Supplier<byte[]> piece : ImagePieces.of(image)) {
            size = append(file, size, piece.get());
        }
        byte[] mark = new Mark(size, image.term(), image.tip()).encode();
        file.write(
                0,
                ByteBuffer.allocate(FIRST_FRAME_AT)
                        .put(header(VERSION))
                        .put(mark)
                        .put(mark)
                        .flip());
    }

    /** Writes a frame at the end of a file of this size, and returns the new size. */
    static long append(Disk.File file, long size, byte[] body) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(body.length)
                .putInt(placeCrc(body.length, size))
                .putInt(Bytes.crc32c(body, 0, body.length))
                .put(body);
        file.write(size, frame.flip());
        return size + frame.capacity();
    }

    /** Throws an {@code INVALID} failure for a sound file that this version cannot read, which must not be replaced. */
    static Contents read(SectorReader file, Release release) throws IOException {
        byte[] header = file.read(0, HEADER_BYTES);
        if (Arrays.equals(header, header(CommandLog.VERSION))) {
            return CommandLog.read(file);
        }
        if (Bytes.getInt(header, 8) != Bytes.crc32c(header, 0, 8)) {
            return new Contents(Image.EMPTY, true);
        }
        if (!Arrays.equals(header, header(VERSION))) {
            throw Failure.invalid("the metadata file is not of format version " + VERSION + " or earlier");
        }
        Mark mark = newestMark(file).orElse(null);
        ImageBuilder image = new ImageBuilder(Image.EMPTY, release);
        long end;
        try {
            end = walk(file, file.size(), body -> ImagePieces.decode(body).forEach(image::apply));
        } catch (Failure failure) {
            if (!failure.isTransient()) {
                throw failure;
            }
            end = 0; // The snapshot was wrong before it was written.
        }
        if (mark != null && end >= mark.length() && (end == file.size() || !file.metUnreadable())) {
            return new Contents(image.image(), false);
        }
        return new Contents(image.image(), true, mark != null && mark.length() == file.size() ? mark : null);
    }

    /** Whether the first {@code size} bytes of a file that is in use would read back. */
    static boolean isSound(SectorReader file, long size) throws IOException {
        return Arrays.equals(file.read(0, HEADER_BYTES), header(VERSION))
                && newestMark(file).isPresent()
                && walk(file, Math.min(size, file.size()), body -> {}) == size;
    }

    static byte[] header(int version) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(version);
        return header.putInt(Bytes.crc32c(header.array(), 0, 8)).array();
    }

    private static Optional<Mark> newestMark(SectorReader file) throws IOException {
        return Stream.of(file.read(Mark.offsetOf(0), MARK_BYTES), file.read(Mark.offsetOf(1), MARK_BYTES))
                .flatMap(bytes -> Mark.decode(bytes).stream())
                .max(Comparator.comparingLong(Mark::length));
    }

    /** Returns where the sound frames end. */
    private static long walk(SectorReader file, long limit, Consumer<byte[]> bodies) throws IOException {
        long at = FIRST_FRAME_AT;
        while (at < limit) {
            byte[] header = file.read(at, HEADER_BYTES);
            int length = Bytes.getInt(header, 0);
            if (length <= 0 || length > limit - at - HEADER_BYTES || Bytes.getInt(header, 4) != placeCrc(length, at)) {
                break;
            }
            byte[] body = file.read(at + HEADER_BYTES, length);
            if (Bytes.getInt(header, 8) != Bytes.crc32c(body, 0, length)) {
                break;
            }
            bodies.accept(body);
            at += HEADER_BYTES + length;
        }
        return at;
    }

    /** A frame that has landed in the wrong place fails this. */
    private static int placeCrc(int length, long offset) {
        byte[] place = ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(length)
                .putLong(offset)
                .array();
        return Bytes.crc32c(place, 0, place.length);
    }
}
