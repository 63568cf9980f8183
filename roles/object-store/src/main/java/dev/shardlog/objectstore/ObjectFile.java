package dev.shardlog.objectstore;

import dev.shardlog.objectstore.Quorums.Range;
import dev.shardlog.objectstore.StoreMessages.Remains;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written once and holds one object or a batch of tombstones. Its methods block.
 *
 * <pre>
 * 0      4        8               12      16                               bodyAt
 * | "SLOB" | CRC32C | header length | version | header (CBOR) | the same again | the object's bytes |
 *                   '--------- covered by the CRC32C ---------'
 * </pre>
 *
 * The header has a checksum for each 32 KiB of the object, so a ranged read checks only what it touches. The second copy
 * counts only with the hash of the file's name, which has a random part, so no object's bytes can pass for it. Version 1 lacks that copy.
 */
record ObjectFile(String name, Header header, int bodyAt) {
    /** Only the file {@code store} of release 0.2.0 and before has a horizon. */
    record Header(
            List<KeyVersion> entries,
            int[] chunkChecksums,
            long horizon,
            @Nullable Integer nameHash) {}

    static final String DRAFT = ".draft";
    static final String SUFFIX = ".object";
    static final int CHUNK_BYTES = 32 << 10;
    private static final int MAGIC = 0x534C4F42;
    private static final int FIRST_VERSION = 1;
    private static final int VERSION = 2;
    private static final int MAX_SEARCH_BYTES = 4 << 20;
    private static final int PREFIX_BYTES = 16;

    /** Every other sync on the disk waits behind one of ours, about 1 ms a MiB. Smaller pieces would slow the object itself. */
    private static final int PIECE_BYTES = 2 << 20;

    /**
     * A name starts with the version of the file's first entry, and an object's goes on with its key's tag. That is all
     * that is left if the header is lost.
     */
    static String nameFor(KeyVersion first, long nonce) {
        return HexFormat.of().toHexDigits(first.version()) + "-" + (first.live() ? tag(first.key()) + "-" : "")
                + HexFormat.of().toHexDigits(nonce) + SUFFIX;
    }

    static String tag(String key) {
        return HexFormat.of().toHexDigits(key.hashCode());
    }

    /** The tag in a name. It is empty for tombstones, and for the files of release 0.2.0 and before. */
    static String tagOf(String name) {
        String[] parts = name.split("-", -1);
        return parts.length == 3 ? parts[1] : "";
    }

    /** The version that a name starts with, or -1 if it is none of ours. */
    static long versionOf(String name) {
        return name.matches("[0-7][0-9a-f]{15}-.*") ? HexFormat.fromHexDigitsToLong(name, 0, 16) : -1;
    }

    /** Durably creates or replaces a file. A crash or a full disk leaves none of it. */
    static ObjectFile write(Disk disk, String name, List<KeyVersion> entries, byte[] body) throws IOException {
        int[] checksums = new int[Math.ceilDiv(body.length, CHUNK_BYTES)];
        Arrays.setAll(checksums, chunk -> checksum(body, chunk));
        Header header = new Header(entries, checksums, 0, name.hashCode());
        byte[] encoded = Wire.encode(header);
        byte[] head = ByteBuffer.allocate(PREFIX_BYTES + encoded.length)
                .putInt(MAGIC)
                .putInt(0)
                .putInt(encoded.length)
                .putInt(VERSION)
                .put(encoded)
                .array();
        Bytes.putInt(head, 4, Bytes.crc32c(head, 8, head.length - 8));
        byte[] both = ByteBuffer.allocate(2 * head.length).put(head).put(head).array();
        try (Disk.File file = disk.open(name + DRAFT)) {
            file.write(0, ByteBuffer.wrap(both));
            int at = 0;
            do {
                int length = body.length - at < 2 * PIECE_BYTES ? body.length - at : PIECE_BYTES;
                file.write(both.length + at, ByteBuffer.wrap(body, at, length));
                file.sync();
                at += length;
            } while (at < body.length);
        } catch (Failure full) {
            disk.delete(name + DRAFT);
            throw full;
        }
        disk.rename(name + DRAFT, name);
        disk.syncFolder();
        return new ObjectFile(name, header, both.length);
    }

    static boolean hasMagic(Disk.File file) throws IOException {
        return file.hasIntAt(0, MAGIC);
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
            return parse(name, head);
        } catch (Failure unreadable) {
            return null;
        }
    }

    /** The same from the header's second copy, which starts at its own size. */
    static @Nullable ObjectFile openBySecondHeader(Disk disk, String name) throws IOException {
        byte[] bytes;
        try (Disk.File file = disk.open(name)) {
            bytes = new byte[(int) Math.min(file.size(), MAX_SEARCH_BYTES)];
            file.salvage(0, ByteBuffer.wrap(bytes));
        }
        for (int at = PREFIX_BYTES; 2 * at <= bytes.length; at++) {
            if (Bytes.getInt(bytes, at) == MAGIC && Bytes.getInt(bytes, at + 8) == at - PREFIX_BYTES) {
                ObjectFile found = parse(name, Arrays.copyOfRange(bytes, at, 2 * at));
                return found != null && Objects.equals(found.header().nameHash(), name.hashCode()) ? found : null;
            }
        }
        return null;
    }

    private static @Nullable ObjectFile parse(String name, byte[] head) throws IOException {
        if (Bytes.getInt(head, 4) != Bytes.crc32c(head, 8, head.length - 8)) {
            return null;
        }
        int version = Bytes.getInt(head, 12);
        if (version != FIRST_VERSION) {
            checkFormat(name, version, VERSION);
        }
        Header header = (Header) Wire.decode(head, PREFIX_BYTES, head.length - PREFIX_BYTES, Header.class);
        return new ObjectFile(name, header, version == FIRST_VERSION ? head.length : 2 * head.length);
    }

    static void checkFormat(String name, int found, int known) throws IOException {
        if (found != known) {
            throw new IOException(name + " has format " + found + ", which needs a later release");
        }
    }

    /** The whole chunks that hold a range of an object. */
    static Range chunksAround(KeyVersion entry, int offset, int length) {
        int from = offset / CHUNK_BYTES * CHUNK_BYTES;
        int to = Math.min(Math.max(0, entry.size()), Math.ceilDiv(offset + length, CHUNK_BYTES) * CHUNK_BYTES);
        return new Range(from, to - from);
    }

    /**
     * Whatever a file that should hold {@code entry} has in a range, unchecked. Without its header, the object is taken to
     * end where the file does.
     */
    static Remains salvage(Disk disk, String name, KeyVersion entry, Range range) throws IOException {
        ObjectFile sound = open(disk, name);
        if (sound != null && !sound.header().entries().contains(entry)) {
            sound = null;
        }
        try (Disk.File file = disk.open(name)) {
            int bodyAt = sound == null ? (int) Math.max(0, file.size() - entry.size()) : sound.bodyAt();
            byte[] bytes = new byte[range.length()];
            file.salvage((long) bodyAt + range.offset(), ByteBuffer.wrap(bytes));
            return new Remains(
                    entry,
                    bytes,
                    bodyAt,
                    sound == null ? new int[0] : sound.header().chunkChecksums(),
                    false);
        }
    }

    int bodyBytes() {
        return Math.max(0, header.entries().getFirst().size());
    }

    /** Returns null if any of these bytes is damaged or missing. */
    byte @Nullable [] read(Disk disk, int offset, int length) throws IOException {
        Range chunks = chunksAround(header.entries().getFirst(), offset, length);
        int from = chunks.offset();
        int firstChunk = from / CHUNK_BYTES;
        byte[] bytes = new byte[chunks.length()];
        ByteBuffer into = ByteBuffer.wrap(bytes);
        try (Disk.File file = disk.open(name)) {
            file.read((long) bodyAt + from, into);
        } catch (Failure unreadable) {
            return null;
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
        return open(disk, name) != null && hasEqualHeaders(disk) && read(disk, 0, bodyBytes()) != null;
    }

    private boolean hasEqualHeaders(Disk disk) throws IOException {
        byte[] both = new byte[bodyAt];
        try (Disk.File file = disk.open(name)) {
            file.salvage(0, ByteBuffer.wrap(both));
        }
        return Bytes.getInt(both, 12) == FIRST_VERSION || Arrays.equals(both, 0, bodyAt / 2, both, bodyAt / 2, bodyAt);
    }

    /** Whether a file holds no damaged copy: it has vanished, or is a whole copy of something. */
    static boolean isEmptyOrSound(Disk disk, String name) throws IOException {
        ObjectFile found = open(disk, name);
        if (found != null) {
            return found.header().entries().isEmpty() || found.isSound(disk);
        }
        try (Disk.File file = disk.open(name)) {
            return file.size() == 0;
        }
    }

    private static int checksum(byte[] bytes, int chunk) {
        int at = chunk * CHUNK_BYTES;
        return Bytes.crc32c(bytes, at, Math.min(CHUNK_BYTES, bytes.length - at));
    }
}
