package dev.shardlog.loglet;

import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds where a block that fails its checksum ends. A payload can hold any bytes, so a step that ends inside it may meet
 * what only looks like a block. The size in a damaged header therefore proves nothing, and the checksum has to.
 */
public final class DamagedBlock {
    private static final int CRC32C_POLYNOMIAL = 0x82F63B78;

    /** Each flaw that is considered fits the checksum by luck once in 2^32, so all together do once in a thousand. */
    private static final long MAX_FLAWS = 1 << 22;

    private DamagedBlock() {}

    /** The size that the header at {@code at} claims, and each that one damaged byte could have turned into it. */
    public static IntStream possibleSizes(byte[] array, int at, int room) {
        int claimed = Bytes.getInt(array, at + Block.SIZE_AT);
        return IntStream.range(0, Integer.BYTES << Byte.SIZE)
                .map(change -> claimed ^ ((change & 0xff) << (Byte.SIZE * (change >> Byte.SIZE))))
                .distinct()
                .filter(size -> size >= Block.HEADER_BYTES && size <= Math.min(room, Block.MAX_BYTES));
    }

    public static int claimedSpan(byte[] array, int at) {
        return Bytes.getInt(array, at + Block.SPAN_AT);
    }

    /**
     * Whether the bytes at {@code at} are a block of this size and span. They are if the checksum holds once the header is
     * mended so. If the header has that size already, one other damaged byte may explain the checksum; in a large block, one bit.
     */
    public static boolean has(byte[] array, int at, int size, int span) {
        byte[] mended = Arrays.copyOfRange(array, at, at + size);
        Bytes.putInt(mended, Block.SIZE_AT, size);
        Bytes.putInt(mended, Block.SPAN_AT, span);
        int syndrome = Bytes.getInt(mended, 0) ^ Bytes.crc32c(mended, Bytes.CRC_BYTES, size - Bytes.CRC_BYTES);
        return syndrome == 0 || (size == Bytes.getInt(array, at + Block.SIZE_AT) && isOneFlaw(syndrome, size));
    }

    /** Runs the checksum's register backwards. Where one byte was changed, it then holds just that change. */
    private static boolean isOneFlaw(int syndrome, int size) {
        if (syndrome >>> (Integer.numberOfTrailingZeros(syndrome) & -Byte.SIZE) >>> Byte.SIZE == 0) {
            return true; // The flaw is in the stored checksum.
        }
        if ((long) size * Byte.SIZE > MAX_FLAWS) {
            return false;
        }
        int mostBits = (long) size << Byte.SIZE > MAX_FLAWS ? 1 : Byte.SIZE;
        int register = syndrome;
        for (int left = size - Bytes.CRC_BYTES; left > 0; left--) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                register = register < 0 ? (register ^ CRC32C_POLYNOMIAL) << 1 | 1 : register << 1;
            }
            if (register >>> Byte.SIZE == 0 && Integer.bitCount(register) <= mostBits) {
                return true;
            }
        }
        return false;
    }
}
