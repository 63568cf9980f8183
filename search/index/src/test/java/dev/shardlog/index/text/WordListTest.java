package dev.shardlog.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.postings.PlacedTerms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WordListTest {
    private static final byte[] EDGE_BYTES = {0, 1, 7, 8, 127, -128, -1};

    @ParameterizedTest
    @CsvSource({"1, 1", "64, 9", "65, 9", "3000, 16", "100, 40000", "100000, 1", "200000, 3", "200000, 24"})
    void wordsOfAnyBytesComeOutInOrderWithTheirPlacesAsTheyCame(int count, int lengths) {
        Random random = new Random(count);
        WordList words = new WordList();
        Map<BytesRef, List<Long>> expected = new TreeMap<>();
        for (long place = 0; place < count; place++) {
            BytesRef word = word(random, random.nextInt(lengths));
            words.add(word.bytes, word.offset, word.length, place);
            expected.computeIfAbsent(word, first -> new ArrayList<>()).add(place);
        }

        PlacedTerms.Sorted sorted = words.sorted();

        List<Map.Entry<BytesRef, List<Long>>> found = new ArrayList<>();
        for (int rank = 0; rank < sorted.size(); rank++) {
            int start = sorted.textStarts()[rank];
            found.add(Map.entry(
                    new BytesRef(sorted.text(), start, sorted.textStarts()[rank + 1] - start),
                    Arrays.stream(sorted.places(), sorted.placeStarts()[rank], sorted.placeStarts()[rank + 1])
                            .boxed()
                            .toList()));
        }
        assertThat(found).isEqualTo(List.copyOf(expected.entrySet()));
    }

    /** Mostly zeros, so that long prefixes are shared, and padding looks like content. */
    private static BytesRef word(Random random, int length) {
        byte[] bytes = new byte[1 + length + random.nextInt(9)];
        for (int left = random.nextInt(4); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
        }
        return new BytesRef(bytes, 1, length);
    }
}
