package dev.shardlog.index.segment;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.Counter;

/** A list of longs in pages, since the collector makes large arrays dear. A short list is small. */
final class Longs {
    private static final int PAGE_SHIFT = 13;
    private static final int PAGE = 1 << PAGE_SHIFT;

    private final Counter memory;
    private long[][] pages = {new long[0]};
    private int capacity;
    private int size;

    Longs(Counter memory) {
        this.memory = memory;
    }

    int size() {
        return size;
    }

    long get(int index) {
        return pages[index >>> PAGE_SHIFT][index & (PAGE - 1)];
    }

    void set(int index, long value) {
        pages[index >>> PAGE_SHIFT][index & (PAGE - 1)] = value;
    }

    void add(long value) {
        growTo(size + 1);
        set(size - 1, value);
    }

    /** Appends zeros. */
    void growTo(int wanted) {
        while (capacity < wanted) {
            addRoom();
        }
        size = wanted;
    }

    private void addRoom() {
        int more = Math.clamp(capacity, 4, PAGE);
        if (capacity < PAGE) {
            pages[0] = Arrays.copyOf(pages[0], capacity + more);
        } else {
            pages = ArrayUtil.grow(pages, capacity / PAGE + 1);
            pages[capacity / PAGE] = new long[PAGE];
        }
        capacity += more;
        memory.addAndGet((long) more * Long.BYTES);
    }
}
