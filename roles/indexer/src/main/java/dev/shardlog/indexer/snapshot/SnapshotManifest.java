package dev.shardlog.indexer.snapshot;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a snapshot's files are. An upload joins its new files into one stream and cuts that into packs of equal size,
 * so it takes few requests. A file that fills a pack has a stream to itself. Files that an earlier upload holds stay where they are.
 *
 * <pre>
 * | "SLSM": 4 | format: 4 | CRC32C of the rest: 4 | this record, in CBOR |
 * </pre>
 *
 * A later format adds its distance from the first to the checksum, so that a damaged number does not pass for one.
 *
 * @param key where it was stored; null if 0.3.0 or earlier wrote it
 */
public record SnapshotManifest(List<Entry> files, @Nullable String key) {
    private static final int MAGIC = 0x534c534d;
    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = 12;
    private static final String ALONE = "_";

    /** A file that starts {@code offset} bytes into the stream of an upload. */
    public record Entry(IndexFiles.Identity file, String upload, int packBytes, long offset) {
        /** Whether its packs hold nothing else, so that they go when it does. */
        public boolean isAlone() {
            return upload.contains(ALONE);
        }

        /** The key of the pack with this byte of the file. */
        public String packAt(long at) {
            return packKey(upload, (offset + at) / packBytes);
        }
    }

    /** Some files, which are stored under no key. */
    public SnapshotManifest(List<Entry> files) {
        this(files, null);
    }

    /** The name of the stream that an upload's file with this number has to itself. */
    public static String streamOf(String upload, int number) {
        return upload + ALONE + number;
    }

    /** Without the files that share their packs. */
    public SnapshotManifest filesAlone() {
        return new SnapshotManifest(files.stream().filter(Entry::isAlone).toList());
    }

    public static String packKey(String upload, long number) {
        return upload + "/" + number;
    }

    public static String keyOf(String upload) {
        return upload + "/manifest";
    }

    /** One that names no key is known by its files: each upload holds at least its own checkpoint. */
    boolean belongsAt(String place) {
        return key != null
                ? key.equals(place)
                : files.stream().anyMatch(entry -> keyOf(entry.upload()).equals(place));
    }

    public Set<String> packKeys() {
        Set<String> keys = new HashSet<>();
        for (Entry entry : files) {
            for (long at = 0; at < entry.file().length(); at += entry.packBytes()) {
                keys.add(entry.packAt(at));
            }
            keys.add(entry.packAt(entry.file().length() - 1));
        }
        return keys;
    }

    public byte[] encode() {
        byte[] body = Wire.encode(this);
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(MAGIC)
                .putInt(FORMAT)
                .putInt(Bytes.crc32c(body, 0, body.length))
                .put(body)
                .array();
    }

    public static SnapshotManifest decode(byte[] bytes) {
        int length = bytes.length - HEADER_BYTES;
        if (length < 0
                || Bytes.getInt(bytes, 0) != MAGIC
                || Bytes.getInt(bytes, 8)
                        != Bytes.crc32c(bytes, HEADER_BYTES, length) + Bytes.getInt(bytes, 4) - FORMAT) {
            throw Snapshot.unusable("a snapshot's manifest is damaged");
        }
        if (Bytes.getInt(bytes, 4) != FORMAT) {
            throw Failure.invalid("a snapshot has format " + Bytes.getInt(bytes, 4) + "; this version reads " + FORMAT);
        }
        return (SnapshotManifest) Wire.decode(bytes, HEADER_BYTES, length, SnapshotManifest.class);
    }
}
