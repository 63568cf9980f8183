package dev.shardlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bench.verdict.Hashes;
import java.util.Arrays;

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

    private Words() {}

    static Fields append(Fields fields, int rank) {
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
