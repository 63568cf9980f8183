package dev.shardlog.index.aggregations;

import java.util.ArrayList;
import java.util.List;

/**
 * Where each facet's codes lie in a row of {@link TermRows}. A row is a few <b>words</b> of up to eight bytes, and a word has
 * <b>slots</b>, each for one code. Three facets might have these:
 *
 * <pre>
 * | brand 18 bits | category 12 | tag 11 | tag 11 | tag 11 | 1 |  | tag 11 | tag 11 | tag 11 | tag 11 | tag 11 | 1 |
 * </pre>
 */
final class RowLayout {
    record Slot(int facet, int shift, int mask) {}

    /** @param offset in bytes, from the start of the row */
    record Word(int offset, int bytes, Slot[] slots) {}

    final Word[] words;
    final int rowBytes;

    private final int[] slots;
    private final int[] bits;

    /** For each facet, how many slots it gets, and how many bits each of those. */
    RowLayout(int[] slots, int[] bits) {
        this.slots = slots;
        this.bits = bits;
        List<Word> all = new ArrayList<>();
        List<Slot> inWord = new ArrayList<>();
        int offset = 0;
        int used = 0;
        for (int facet = 0; facet < slots.length; facet++) {
            for (int slot = 0; slot < slots[facet]; slot++) {
                if (used + bits[facet] > Long.SIZE) {
                    offset = endWord(all, offset, used, inWord);
                    used = 0;
                }
                inWord.add(new Slot(facet, used, (1 << bits[facet]) - 1));
                used += bits[facet];
            }
        }
        int bytes = used == 0 ? 0 : endWord(all, offset, used, inWord);
        this.words = all.toArray(Word[]::new);
        // Rows of such a size never lie across two lines of memory.
        int aligned = Integer.highestOneBit(bytes) << 1;
        this.rowBytes = aligned - bytes <= aligned / 8 ? aligned : bytes;
    }

    private static int endWord(List<Word> words, int offset, int bits, List<Slot> slots) {
        int bytes = Math.ceilDiv(bits, Byte.SIZE);
        words.add(new Word(offset, bytes, slots.toArray(Slot[]::new)));
        slots.clear();
        return offset + bytes;
    }

    /** It is 0 for a facet that has to be counted by its values. */
    int slotsOf(int facet) {
        return slots[facet];
    }

    boolean fits(int facet, long code) {
        return code >>> bits[facet] == 0;
    }
}
