package dev.shardlog.query.model;

import dev.shardlog.runtime.Utf8Order;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What scoring must know about a whole index, for one search. Each indexer counts its live documents, and the sums go
 * back to all of them. Fields have their names in Lucene, so indexes stay apart.
 *
 * @param frequencies how many documents have a term, by field and term
 * @param spellings the nearest terms to each fuzzy word, by a name that indexers agree on
 */
public record Statistics(
        Map<String, Size> sizes, Map<String, Map<String, Long>> frequencies, Map<String, List<Spelling>> spellings) {
    /** How many documents have a field, and how many words they have in it. */
    public record Size(long documents, long words) {
        public Size plus(Size other) {
            return new Size(documents + other.documents, words + other.words);
        }
    }

    /**
     * All indexers rank spellings alike. So one that is among the nearest in the whole index is among the nearest
     * wherever it occurs, and its frequency is complete.
     */
    public record Spelling(String term, float likeness) implements Comparable<Spelling> {
        @Override
        public int compareTo(Spelling other) {
            int nearer = Float.compare(other.likeness, likeness);
            return nearer != 0 ? nearer : Utf8Order.compare(term, other.term);
        }
    }

    public static Statistics empty() {
        return new Statistics(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    }

    public static Statistics sum(List<Statistics> parts) {
        Statistics sum = empty();
        for (Statistics part : parts) {
            part.sizes.forEach((field, size) -> sum.sizes.merge(field, size, Size::plus));
            part.frequencies.forEach((field, terms) -> terms.forEach((term, documents) -> sum.frequencies
                    .computeIfAbsent(field, name -> new TreeMap<>())
                    .merge(term, documents, Long::sum)));
            part.spellings.forEach((word, near) -> sum.spellings.merge(
                    word,
                    near,
                    (one, other) -> Stream.concat(one.stream(), other.stream())
                            .distinct()
                            .sorted()
                            .toList()));
        }
        return sum;
    }

    /** About what one term's figure takes on the heap. */
    public static long bytesOf(String term) {
        return 128 + 2L * term.length();
    }

    public long bytes() {
        return Stream.of(
                        sizes.keySet().stream(),
                        frequencies.values().stream().flatMap(terms -> terms.keySet().stream()),
                        spellings.keySet().stream(),
                        spellings.values().stream().flatMap(List::stream).map(Spelling::term))
                .flatMapToLong(terms -> terms.mapToLong(Statistics::bytesOf))
                .sum();
    }

    public Size size(String field) {
        return sizes.getOrDefault(field, new Size(0, 0));
    }

    public boolean hasCounted(String field, String term) {
        return frequencies.getOrDefault(field, Map.of()).containsKey(term);
    }

    public long frequency(String field, String term) {
        return frequencies.getOrDefault(field, Map.of()).getOrDefault(term, 0L);
    }
}
