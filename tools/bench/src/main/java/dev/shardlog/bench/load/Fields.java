package dev.shardlog.bench.load;

import dev.shardlog.protocol.Limits;
import java.util.Arrays;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Writes a flat JSON object straight to bytes, which is what lets one thread make a million documents a second. */
final class Fields {
    private static final int NOISE_BYTES = 4 * Limits.DOCUMENT_BYTES;
    private static final int HEADROOM_BYTES = 256;
    /** Random text that does not compress within a batch. Each filler is a slice of it. */
    private static final byte[] NOISE = noise();

    private final int targetBytes;
    private byte[] bytes;
    private int size;

    Fields(int targetBytes) {
        this.targetBytes = targetBytes;
        this.bytes = new byte[targetBytes];
    }

    /** Appends ASCII as it is. */
    Fields raw(byte[] text) {
        return raw(text, 0, text.length);
    }

    Fields raw(byte[] text, int from, int length) {
        reserve(length);
        System.arraycopy(text, from, bytes, size, length);
        size += length;
        return this;
    }

    Fields raw(char character) {
        reserve(1);
        bytes[size++] = (byte) character;
        return this;
    }

    Fields number(int value) {
        if (value < 0) {
            return raw('-').number(-value);
        }
        return (value >= 10 ? number(value / 10) : this).raw((char) ('0' + value % 10));
    }

    Fields price(int cents) {
        return number(cents / 100).raw('.').twoDigits(cents % 100);
    }

    Fields twoDigits(int value) {
        return number(value / 10).number(value % 10);
    }

    int size() {
        return size;
    }

    /** Fills the string that has been opened, so that the object reaches its size, and closes both. */
    byte[] fill(RandomGenerator random) {
        int length = Math.max(0, targetBytes - size - 2);
        System.arraycopy(NOISE, random.nextInt(NOISE_BYTES - length), bytes, size, length);
        size += length;
        return raw('"').raw('}').finish();
    }

    /** Closes an object that may hold only numbers, with spaces to reach its size. */
    byte[] pad() {
        while (size < targetBytes - 1) {
            raw(' ');
        }
        return raw('}').finish();
    }

    void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, size + more + HEADROOM_BYTES);
        }
    }

    byte[] finish() {
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    private static byte[] noise() {
        byte[] random = new byte[NOISE_BYTES / 4 * 3];
        new SplittableRandom(0).nextBytes(random);
        return Base64.getEncoder().encode(random);
    }
}
