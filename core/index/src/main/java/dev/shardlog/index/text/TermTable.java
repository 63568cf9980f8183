package dev.shardlog.index.text;

import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.StringSorter;

/**
 * Numbers one field's terms in the order that they first come. A term of up to eight bytes, as most words are, lies in
 * its slot, so finding it touches one cache line where Lucene's {@code BytesRefHash} touches three.
 *
 * <pre>
 * slot: | the bytes, or a hash of a longer term: 64 | length: 32 | number + 1, or 0 if the slot is free: 32 |
 * </pre>
 */
final class TermTable {
    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private long[] slots = new long[8];
    private byte[] text = new byte[0];
    private int[] starts = new int[2];
    private int size;

    int numberOf(byte[] bytes, int offset, int length) {
        long print = printOf(bytes, offset, length);
        for (int slot = firstSlot(print); ; slot = nextSlot(slot)) {
            long entry = slots[slot + 1];
            if (entry == 0) {
                return insert(slot, print, bytes, offset, length);
            }
            int number = (int) entry - 1;
            if (slots[slot] == print
                    && FieldWords.high(entry) == length
                    && (length <= Long.BYTES
                            || Arrays.equals(
                                    text, starts[number], starts[number + 1], bytes, offset, offset + length))) {
                return number;
            }
        }
    }

    private static long printOf(byte[] bytes, int offset, int length) {
        if (length > Long.BYTES) {
            return StringHelper.murmurhash3_x86_32(bytes, offset, length, StringHelper.GOOD_FAST_HASH_SEED);
        }
        if (length > 0 && offset + Long.BYTES <= bytes.length) {
            return Bytes.getLong(bytes, offset) >>> (Byte.SIZE * (Long.BYTES - length));
        }
        long print = 0;
        for (int i = 0; i < length; i++) {
            print = (print << Byte.SIZE) | (bytes[offset + i] & 0xff);
        }
        return print;
    }

    /** The seed differs from run to run, so no fixed set of words collides. */
    private int firstSlot(long print) {
        long mixed = (print + StringHelper.GOOD_FAST_HASH_SEED) * GOLDEN_RATIO;
        return FieldWords.high((mixed ^ (mixed >>> Integer.SIZE)) * GOLDEN_RATIO) & (slots.length - 2);
    }

    private int nextSlot(int slot) {
        return (slot + 2) & (slots.length - 1);
    }

    private int insert(int slot, long print, byte[] bytes, int offset, int length) {
        int start = starts[size];
        text = ArrayUtil.grow(text, start + length);
        System.arraycopy(bytes, offset, text, start, length);
        size++;
        starts = ArrayUtil.grow(starts, size + 1);
        starts[size] = start + length;
        slots[slot] = print;
        slots[slot + 1] = FieldWords.pair(length, size);
        if (size * 4 > slots.length) {
            doubleSlots();
        }
        return size - 1;
    }

    private void doubleSlots() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (int from = 0; from < old.length; from += 2) {
            if (old[from + 1] != 0) {
                int to = firstSlot(old[from]);
                while (slots[to + 1] != 0) {
                    to = nextSlot(to);
                }
                slots[to] = old[from];
                slots[to + 1] = old[from + 1];
            }
        }
    }

    BytesRef term(int number, BytesRef into) {
        into.bytes = text;
        into.offset = starts[number];
        into.length = starts[number + 1] - starts[number];
        return into;
    }

    /** The numbers, in the order of their terms. */
    int[] sorted() {
        int[] numbers = new int[size];
        Arrays.setAll(numbers, number -> number);
        new StringSorter(BytesRefComparator.NATURAL) {
            @Override
            protected void get(BytesRefBuilder spare, BytesRef result, int place) {
                term(numbers[place], result);
            }

            @Override
            protected void swap(int one, int other) {
                int number = numbers[one];
                numbers[one] = numbers[other];
                numbers[other] = number;
            }
        }.sort(0, size);
        return numbers;
    }
}
