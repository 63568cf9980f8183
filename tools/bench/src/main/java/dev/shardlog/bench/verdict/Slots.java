package dev.shardlog.bench.verdict;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where the acknowledgement of a position meets its record, whichever comes first. A page is freed once all of its
 * positions have met, so following the log live takes constant memory, and reading it back later 8 bytes a write.
 *
 * <pre>
 * slot: | content hash: 40 bits | timestamp hash: 22 bits | state: 2 bits |
 * </pre>
 */
final class Slots {
    static final int EMPTY = 0;
    static final int ACKED = 1;
    static final int READ = 2;
    static final int MET = ACKED | READ;

    private static final int PAGE_BITS = 10;
    private static final int PAGE_SLOTS = 1 << PAGE_BITS;
    private static final long STATE = 3;
    private static final long CONTENT = -1L << 24;
    /** A position this far from the others is a wrong answer, and must not exhaust the memory. */
    private static final long MOST_POSITIONS = 1L << 34;

    private static final class Page {
        final long[] slots = new long[PAGE_SLOTS];
        int met;
    }

    private final long base;
    private final Map<Integer, Page> pages = new HashMap<>();
    private final BitSet freed = new BitSet();
    /** This runs on the client's thread for every write, where a look-up is several cache misses. */
    private Page recent = new Page();

    private int recentNumber = -1;

    Slots(long base) {
        this.base = base;
    }

    static long fingerprint(long contentHash, long timestamp) {
        return content(contentHash) | (Hashes.mix(timestamp) & ~CONTENT & ~STATE);
    }

    static long content(long slot) {
        return slot & CONTENT;
    }

    static int state(long slot) {
        return (int) (slot & STATE);
    }

    static boolean matches(long slot, long fingerprint) {
        return (slot & ~STATE) == fingerprint;
    }

    /** Records one side of a position, and returns what the slot held before. */
    long offer(long position, int side, long fingerprint) {
        long index = position - base;
        int number = (int) (index >>> PAGE_BITS);
        if (index < 0 || index >= MOST_POSITIONS || (number != recentNumber && freed.get(number))) {
            return MET;
        }
        if (number != recentNumber) {
            recent = pages.computeIfAbsent(number, absent -> new Page());
            recentNumber = number;
        }
        Page page = recent;
        int at = (int) index & (PAGE_SLOTS - 1);
        long before = page.slots[at];
        page.slots[at] = state(before) == EMPTY ? fingerprint | side : before | side;
        if (state(before) == (MET ^ side) && ++page.met == PAGE_SLOTS) {
            pages.remove(number);
            freed.set(number);
        }
        return before;
    }

    /** The slots that only one side has filled, by position. */
    SortedMap<Long, Long> unmet(int most) {
        SortedMap<Long, Long> unmet = new TreeMap<>();
        new TreeMap<>(pages).forEach((number, page) -> {
            for (int at = 0; at < PAGE_SLOTS && unmet.size() < most; at++) {
                int state = state(page.slots[at]);
                if (state == ACKED || state == READ) {
                    unmet.put(base + ((long) number << PAGE_BITS) + at, page.slots[at]);
                }
            }
        });
        return unmet;
    }
}
