package dev.shardlog.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Reads the values of a {@link CompactCodec}, whose {@link RecordForms} call the public methods. Each throws {@code INVALID} unless the bytes hold its value. */
public final class CompactInput {
    private final byte[] bytes;
    private final int end;
    private final int attachedEnd;
    private int at;
    private int attachedAt;
    private int depth;

    CompactInput(byte[] bytes, int offset, int length, int attachedBytes) {
        this.bytes = bytes;
        this.at = offset;
        this.end = offset + length;
        this.attachedAt = end;
        this.attachedEnd = end + attachedBytes;
    }

    public long number() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value >>> 1 ^ -(value & 1);
            }
        }
        throw malformed("a number has no end");
    }

    /** One of so many choices, from 0. */
    int choice(int choices) {
        long choice = number();
        if (choice < 0 || choice >= choices) {
            throw malformed("it has choice " + choice + " of " + choices);
        }
        return (int) choice;
    }

    /** How many elements follow. Each takes a byte at least, so a short message cannot ask for much memory. */
    int count() {
        return fitting(number());
    }

    private int fitting(long count) {
        if (count < 0 || count > end - at) {
            throw malformed(count + " elements do not fit");
        }
        return (int) count;
    }

    byte[] bytes() {
        long given = number();
        if (given < 0 && given >= attachedAt - attachedEnd) {
            int from = attachedAt;
            attachedAt -= (int) given;
            return Arrays.copyOfRange(bytes, from, attachedAt);
        }
        int length = fitting(given);
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    String text() {
        int length = count();
        at += length;
        return new String(bytes, at - length, length, UTF_8);
    }

    public boolean truth() {
        return choice(2) == 1;
    }

    public int integer() {
        return Math.toIntExact(number());
    }

    public float single() {
        return Float.intBitsToFloat(integer());
    }

    public double real() {
        return Double.longBitsToDouble(number());
    }

    long[] numbers() {
        long[] numbers = new long[count()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = number();
        }
        return numbers;
    }

    Object within(CompactForm form) {
        if (++depth > Codecs.DEPTH) {
            throw malformed("it is nested too deeply");
        }
        Object value = form.read(this);
        depth--;
        return value;
    }

    void requireEnd() {
        if (at != end || attachedAt != attachedEnd) {
            throw malformed("it goes on after its end");
        }
    }

    static Failure malformed(String how) {
        return Failure.invalid("a malformed message: " + how);
    }
}
