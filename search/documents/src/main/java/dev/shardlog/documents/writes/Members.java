package dev.shardlog.documents.writes;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where the members of a JSON object lie in its bytes, in order. Names are decoded only when their bytes cannot tell them apart. */
final class Members {
    private static final int MOST_TO_SCAN = 24;
    private static final int INTS = 4;

    private final byte[] bytes;

    /** For each: its name's opening quote, the end of its name, and the start and the end of its value. */
    private int[] places = new int[INTS * 12];

    private int size;
    private boolean plain = true;
    private boolean dots;
    private @Nullable Map<String, Integer> byName;

    Members(byte[] bytes) {
        this.bytes = bytes;
    }

    void add(int start, int nameEnd, int valueStart, int end) {
        int at = INTS * size++;
        if (at == places.length) {
            places = Arrays.copyOf(places, 2 * at);
        }
        places[at] = start;
        places[at + 1] = nameEnd;
        places[at + 2] = valueStart;
        places[at + 3] = end;
        for (int i = start; i < nameEnd; i++) {
            plain &= bytes[i] >= 0 && bytes[i] != '\\';
            dots |= bytes[i] == '.';
        }
    }

    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    int start(int member) {
        return places[INTS * member];
    }

    private int nameEnd(int member) {
        return places[INTS * member + 1];
    }

    int valueStart(int member) {
        return places[INTS * member + 2];
    }

    int end(int member) {
        return places[INTS * member + 3];
    }

    String name(int member) {
        return JsonSpans.nameOf(bytes, start(member), nameEnd(member));
    }

    byte[] value(int member) {
        return Arrays.copyOfRange(bytes, valueStart(member), end(member));
    }

    /** The first byte of its value. */
    byte lead(int member) {
        return bytes[valueStart(member)];
    }

    boolean isObject(int member) {
        return lead(member) == '{';
    }

    boolean isScalar(int member) {
        byte lead = lead(member);
        return lead != '{' && lead != '[' && lead != 'n';
    }

    boolean hasDottedName() {
        for (int member = 0; !plain && member < size; member++) {
            if (name(member).contains(".")) {
                return true;
            }
        }
        return plain && dots;
    }

    boolean hasValueOf(int member, Members other, int theirs) {
        return Arrays.equals(
                bytes, valueStart(member), end(member), other.bytes, other.valueStart(theirs), other.end(theirs));
    }

    /** The member with the name that one of another object's has, or -1. */
    int find(Members other, int theirs) {
        if (theirs < size && hasNameOf(theirs, other, theirs)) {
            return theirs;
        }
        if (plain && other.plain && size <= MOST_TO_SCAN) {
            for (int member = 0; member < size; member++) {
                if (hasNameOf(member, other, theirs)) {
                    return member;
                }
            }
            return -1;
        }
        return byName().getOrDefault(other.name(theirs), -1);
    }

    boolean has(String name) {
        return byName().containsKey(name);
    }

    private Map<String, Integer> byName() {
        if (byName == null) {
            byName = HashMap.newHashMap(size);
            for (int member = 0; member < size; member++) {
                byName.put(name(member), member);
            }
        }
        return byName;
    }

    private boolean hasNameOf(int member, Members other, int theirs) {
        return nameEnd(member) - start(member) == other.nameEnd(theirs) - other.start(theirs)
                && Arrays.equals(
                        bytes, start(member), nameEnd(member), other.bytes, other.start(theirs), other.nameEnd(theirs));
    }
}
