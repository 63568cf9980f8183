package dev.shardlog.metadata;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The bytes of a member's one file.
 *
 * <pre>
 * file    | magic 4 | version 4 | CRC32C of those 4 | frame | frame | ...
 * frame   | length 4 | CRC32C of the length 4 | CRC32C of the body 4 | body: CBOR of some changes |
 * </pre>
 *
 * The first frame holds a whole image, and is durable before the file has its name. Each later frame is one flush, so a
 * power loss can tear only the last, and the frames before any bad one are a state that the member once had.
 */
final class StoreFormat {
    private static final int MAGIC = 0x534c4d44; // "SLMD"
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 12;

    private record Body(List<Change> changes) {}

    /**
     * What a file holds, up to its first bad frame.
     *
     * @param damaged whether more is wrong than a torn last frame
     */
    record Contents(Image image, boolean damaged) {}

    private StoreFormat() {}

    static byte[] file(Image image) {
        byte[] frame = frame(List.of(
                new Change.Term(image.term()),
                new Change.Install(image.snapshot()),
                new Change.Append(image.entries())));
        ByteBuffer file =
                ByteBuffer.allocate(HEADER_BYTES + frame.length).putInt(MAGIC).putInt(VERSION);
        return file.putInt(Bytes.crc32c(file.array(), 0, 8)).put(frame).array();
    }

    static byte[] frame(List<Change> changes) {
        byte[] body = Wire.encode(new Body(changes));
        ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length).putInt(body.length);
        return frame.putInt(Bytes.crc32c(frame.array(), 0, 4))
                .putInt(Bytes.crc32c(body, 0, body.length))
                .put(body)
                .array();
    }

    /** Throws an {@code INVALID} failure for a sound file that this version cannot read, which must not be replaced. */
    static Contents read(byte[] file) {
        if (file.length < HEADER_BYTES || Bytes.getInt(file, 8) != Bytes.crc32c(file, 0, 8)) {
            return new Contents(Image.EMPTY, true);
        }
        if (Bytes.getInt(file, 0) != MAGIC || Bytes.getInt(file, 4) != VERSION) {
            throw Failure.invalid("the metadata file is not of format version " + VERSION);
        }
        ImageBuilder image = new ImageBuilder(Image.EMPTY);
        int at = HEADER_BYTES;
        while (isFrame(file, at)) {
            int length = Bytes.getInt(file, at);
            ((Body) Wire.decode(file, at + HEADER_BYTES, length, Body.class))
                    .changes()
                    .forEach(image::apply);
            at += HEADER_BYTES + length;
        }
        boolean damaged = at == HEADER_BYTES || IntStream.range(at, file.length).anyMatch(next -> isFrame(file, next));
        return new Contents(image.image(), damaged);
    }

    private static boolean isFrame(byte[] file, int at) {
        if (file.length - at < HEADER_BYTES) {
            return false;
        }
        int length = Bytes.getInt(file, at);
        return length > 0
                && length <= file.length - at - HEADER_BYTES
                && Bytes.getInt(file, at + 4) == Bytes.crc32c(file, at, 4)
                && Bytes.getInt(file, at + 8) == Bytes.crc32c(file, at + HEADER_BYTES, length);
    }
}
