package dev.shardlog.cluster;

import dev.shardlog.runtime.Bytes;

/**
 * The kinds of small file that nodes keep. Each begins with the CRC-32C of the rest, under a mask of its kind. So one that has
 * swapped names is damaged to its new reader, and passes neither for another kind nor for a role's file, whose checksum is plain.
 */
public enum FileKind {
    WITNESSED(0x5749544e), // "WITN"
    SEEN_VERSION(0x53564552), // "SVER"
    SEEN_ENDS(0x53454e44), // "SEND"
    MEMBERS(0x4d454d42); // "MEMB"

    private final int mask;

    FileKind(int mask) {
        this.mask = mask;
    }

    /** Sets a record's first {@link Bytes#CRC_BYTES}, and returns the record. */
    public byte[] stamp(byte[] record) {
        Bytes.putInt(record, 0, checkOf(record, record.length));
        return record;
    }

    /** Whether the first {@code size} bytes are a sound record of this kind. */
    public boolean isIntact(byte[] bytes, int size) {
        return Bytes.getInt(bytes, 0) == checkOf(bytes, size);
    }

    private int checkOf(byte[] bytes, int size) {
        return Bytes.crc32c(bytes, Bytes.CRC_BYTES, size - Bytes.CRC_BYTES) ^ mask;
    }
}
