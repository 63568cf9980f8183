package dev.shardlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bench.verdict.Hashes;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Spells each rank as a word of its own, with a syllable for each digit, so that common words are short. Two hashed
 * letters follow, which make the text compress about as well as a real catalog's.
 */
final class Words {
    /** None begins another, so no two ranks are spelled alike. */
    private static final byte[][] SYLLABLES = Arrays.stream(
                    "an ber co di el for ga in ka lo men or pre ste tu ver".split(" ", -1))
            .map(syllable -> syllable.getBytes(UTF_8))
            .toArray(byte[][]::new);

    private static final String LETTERS = "etaoinshrdlcumwy";

    /** Of a word below the rank of 2^19, with its space. */
    static final int MOST_BYTES = 20;

    private Words() {}

    /** Generators draw millions of words a second, so they copy them from here: | length 1 | letters |. */
    private static final class Table {
        static final int WORDS = 1 << 19;
        static final int SLOT_BYTES = MOST_BYTES;
        static final byte[] SLOTS = new byte[WORDS * SLOT_BYTES];

        static {
            for (int rank = 0; rank < WORDS; rank++) {
                byte[] word = compose(new Fields(SLOT_BYTES), rank).finish();
                SLOTS[rank * SLOT_BYTES] = (byte) word.length;
                System.arraycopy(word, 0, SLOTS, rank * SLOT_BYTES + 1, word.length);
            }
        }

        private Table() {}
    }

    static Fields append(Fields fields, int rank) {
        int at = rank * Table.SLOT_BYTES;
        return rank < Table.WORDS ? fields.raw(Table.SLOTS, at + 1, Table.SLOTS[at]) : compose(fields, rank);
    }

    /** Each follows a space. The lengths are read first, so that the table's misses of the cache overlap. */
    static void appendDrawn(Fields fields, Zipf words, int count, RandomGenerator random) {
        int[] ranks = new int[count];
        for (int i = 0; i < count; i++) {
            ranks[i] = words.draw(random);
        }
        int bytes = count;
        for (int rank : ranks) {
            bytes += Table.SLOTS[rank * Table.SLOT_BYTES];
        }
        fields.reserve(bytes);
        for (int rank : ranks) {
            append(fields.raw(' '), rank);
        }
    }

    private static Fields compose(Fields fields, int rank) {
        for (int rest = rank; rest >= 0; rest = rest / SYLLABLES.length - 1) {
            fields.raw(SYLLABLES[rest % SYLLABLES.length]);
        }
        long hash = Hashes.mix(rank + 1L);
        return fields.raw(LETTERS.charAt((int) hash & 15)).raw(LETTERS.charAt((int) hash >>> 4 & 15));
    }

    static String spell(int rank) {
        return new String(append(new Fields(0), rank).finish(), UTF_8);
    }
}
