package dev.shardlog.broker.store;

import dev.shardlog.runtime.Bytes;

/** Guards a record whose first four bytes are the CRC-32C of the rest. */
final class Checksums {
    static final int BYTES = 4;

    private Checksums() {}

    static byte[] stamp(byte[] record) {
        Bytes.putInt(record, 0, Bytes.crc32c(record, BYTES, record.length - BYTES));
        return record;
    }

    static boolean holds(byte[] record) {
        return Bytes.getInt(record, 0) == Bytes.crc32c(record, BYTES, record.length - BYTES);
    }
}
