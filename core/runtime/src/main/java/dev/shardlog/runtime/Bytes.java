package dev.shardlog.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** Big-endian fields and checksums in byte arrays, for the layouts on the hot path. */
public final class Bytes {
    public static final int CRC_BYTES = Integer.BYTES;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Bytes() {}

    public static int getInt(byte[] bytes, int at) {
        return (int) INTS.get(bytes, at);
    }

    public static long getLong(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    public static void putInt(byte[] bytes, int at, int value) {
        INTS.set(bytes, at, value);
    }

    public static void putLong(byte[] bytes, int at, long value) {
        LONGS.set(bytes, at, value);
    }

    public static int crc32c(byte[] bytes, int at, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, at, length);
        return (int) crc.getValue();
    }

    /** Sets a record's first {@link #CRC_BYTES} to the CRC-32C of the rest, and returns the record. */
    public static byte[] stamp(byte[] record) {
        putInt(record, 0, crc32c(record, CRC_BYTES, record.length - CRC_BYTES));
        return record;
    }

    /** Whether the record of {@code size} bytes at {@code at} is still as it was {@linkplain #stamp stamped}. */
    public static boolean isIntact(byte[] bytes, int at, int size) {
        return getInt(bytes, at) == crc32c(bytes, at + CRC_BYTES, size - CRC_BYTES);
    }

    public static boolean isIntact(byte[] record) {
        return isIntact(record, 0, record.length);
    }

    public static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException absent) {
            throw new IllegalStateException("every JDK has SHA-256", absent);
        }
    }
}
