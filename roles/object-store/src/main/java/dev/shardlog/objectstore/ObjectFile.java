package dev.shardlog.objectstore;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written once and holds one object, or a batch of tombstones, or the node's horizon. Its methods block.
 *
 * <pre>
 * 0      4        8               12      16               bodyAt
 * | "SLOB" | CRC32C | header length | version | header (CBOR) | the object's bytes |
 *                   '--------- covered by the CRC32C ---------'
 * </pre>
 *
 * The header has a checksum for each 32 KiB of the object, so a ranged read checks only what it touches.
 */
record ObjectFile(String name, Header header, int bodyAt) {
    record Header(List<KeyVersion> entries, int[] chunkChecksums, long horizon) {}

    static final String DRAFT = ".draft";
    private static final int MAGIC = 0x534C4F42;
    private static final int VERSION = 1;
    private static final int PREFIX_BYTES = 16;
    private static final int CHUNK_BYTES = 32 << 10;

    /** Durably creates or replaces a file. A crash or a full disk leaves none of it. */
    static ObjectFile write(Disk disk, String name, List<KeyVersion> entries, long horizon, byte[] body)
            throws IOException {
        int[] checksums = new int[Math.ceilDiv(body.length, CHUNK_BYTES)];
        Arrays.setAll(checksums, chunk -> checksum(body, chunk));
        Header header = new Header(entries, checksums, horizon);
        byte[] encoded = Wire.encode(header);
        byte[] head = ByteBuffer.allocate(PREFIX_BYTES + encoded.length)
                .putInt(MAGIC)
                .putInt(0)
                .putInt(encoded.length)
                .putInt(VERSION)
                .put(encoded)
                .array();
        Bytes.putInt(head, 4, Bytes.crc32c(head, 8, head.length - 8));
        try (Disk.File file = disk.open(name + DRAFT)) {
            file.write(0, ByteBuffer.wrap(head));
            file.write(head.length, ByteBuffer.wrap(body));
            file.sync();
        } catch (Failure full) {
            disk.delete(name + DRAFT);
            throw full;
        }
        disk.rename(name + DRAFT, name);
        disk.syncFolder();
        return new ObjectFile(name, header, head.length);
    }

    /** Reads a file's header. Returns null if it is damaged. */
    static @Nullable ObjectFile open(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            byte[] prefix = new byte[PREFIX_BYTES];
            file.read(0, ByteBuffer.wrap(prefix));
            int length = Bytes.getInt(prefix, 8);
            if (Bytes.getInt(prefix, 0) != MAGIC || length < 0 || length > file.size() - PREFIX_BYTES) {
                return null;
            }
            byte[] head = new byte[PREFIX_BYTES + length];
            file.read(0, ByteBuffer.wrap(head));
            if (Bytes.getInt(head, 4) != Bytes.crc32c(head, 8, head.length - 8)) {
                return null;
            }
            if (Bytes.getInt(head, 12) != VERSION) {
                throw new IOException(name + " has format " + Bytes.getInt(head, 12) + ", which needs a later release");
            }
            return new ObjectFile(name, (Header) Wire.decode(head, PREFIX_BYTES, length, Header.class), head.length);
        }
    }

    int bodyBytes() {
        return Math.max(0, header.entries().getFirst().size());
    }

    /** Returns null if any of these bytes is damaged or missing. */
    byte @Nullable [] read(Disk disk, int offset, int length) throws IOException {
        int firstChunk = offset / CHUNK_BYTES;
        int from = firstChunk * CHUNK_BYTES;
        byte[] bytes = new byte[Math.min(bodyBytes(), Math.ceilDiv(offset + length, CHUNK_BYTES) * CHUNK_BYTES) - from];
        ByteBuffer into = ByteBuffer.wrap(bytes);
        try (Disk.File file = disk.open(name)) {
            file.read((long) bodyAt + from, into);
        }
        if (into.hasRemaining()) {
            return null;
        }
        for (int chunk = 0; chunk * CHUNK_BYTES < bytes.length; chunk++) {
            if (checksum(bytes, chunk) != header.chunkChecksums()[firstChunk + chunk]) {
                return null;
            }
        }
        return bytes.length == length ? bytes : Arrays.copyOfRange(bytes, offset - from, offset - from + length);
    }

    boolean isSound(Disk disk) throws IOException {
        return open(disk, name) != null && read(disk, 0, bodyBytes()) != null;
    }

    private static int checksum(byte[] bytes, int chunk) {
        int at = chunk * CHUNK_BYTES;
        return Bytes.crc32c(bytes, at, Math.min(CHUNK_BYTES, bytes.length - at));
    }
}
