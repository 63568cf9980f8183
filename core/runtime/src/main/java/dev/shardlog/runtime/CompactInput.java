package dev.shardlog.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the values of a {@link CompactCodec}, which finds these methods by name. Each throws {@code INVALID} unless the bytes hold its value. */
final class CompactInput {
    /** Lists within lists may each claim all the bytes that are left. */
    private static final int MAX_RESERVED = 1024;

    private final byte[] bytes;
    private final int end;
    private int at;
    private int depth;

    CompactInput(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.at = offset;
        this.end = offset + length;
    }

    long number() {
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
        long count = number();
        if (count < 0 || count > end - at) {
            throw malformed(count + " elements do not fit");
        }
        return (int) count;
    }

    byte[] bytes() {
        int length = count();
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    String text() {
        int length = count();
        at += length;
        return new String(bytes, at - length, length, UTF_8);
    }

    boolean truth() {
        return choice(2) == 1;
    }

    int integer() {
        return Math.toIntExact(number());
    }

    float single() {
        return Float.intBitsToFloat(integer());
    }

    double real() {
        return Double.longBitsToDouble(number());
    }

    long[] numbers() {
        long[] numbers = new long[count()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = number();
        }
        return numbers;
    }

    Object constant(List<?> constants) {
        return constants.get(choice(constants.size()));
    }

    Object kind(List<MethodHandle> readers) throws Throwable {
        return within(readers.get(choice(readers.size())));
    }

    @Nullable
    Object nullable(MethodHandle reader) throws Throwable {
        return truth() ? within(reader) : null;
    }

    List<Object> list(MethodHandle elements) throws Throwable {
        int count = count();
        List<Object> list = count == 0 ? List.of() : new ArrayList<>(Math.min(count, MAX_RESERVED));
        for (; count > 0; count--) {
            list.add(within(elements));
        }
        return list;
    }

    Map<Object, Object> map(MethodHandle keys, MethodHandle values) throws Throwable {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int left = count(); left > 0; left--) {
            map.put(within(keys), within(values));
        }
        return map;
    }

    private Object within(MethodHandle reader) throws Throwable {
        if (++depth > Codecs.DEPTH) {
            throw malformed("it is nested too deeply");
        }
        Object value = (Object) reader.invokeExact(this);
        depth--;
        return value;
    }

    void requireEnd() {
        if (at != end) {
            throw malformed("it goes on after its end");
        }
    }

    static Failure malformed(String how) {
        return Failure.invalid("a malformed message: " + how);
    }
}
