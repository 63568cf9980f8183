package dev.shardlog.query.suggest;

import dev.shardlog.query.model.Statistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What some partitions answer to a {@link Lookup}. Only live documents count.
 *
 * @param documents of the index
 * @param words that they have in the field
 * @param longestShingle the most words that the analyser joins into one term
 * @param counts by path, and by term
 */
public record Words(
        long documents,
        long words,
        int longestShingle,
        List<Typed> typed,
        Map<String, Map<String, Count>> counts,
        List<Respelling> respellings,
        List<Completing.Option> completions) {
    public static Words ofCompletions(List<Completing.Option> best) {
        return new Words(0, 0, 1, List.of(), Map.of(), List.of(), best);
    }

    /** A word of the text, and where it stands there. */
    public record Typed(String term, int start, int end, boolean shingle) {}

    public record Count(long documents, long occurrences) {
        Count plus(Count other) {
            return new Count(documents + other.documents, occurrences + other.occurrences);
        }
    }

    public record Near(Statistics.Spelling spelling, boolean oneEdit) {
        String term() {
            return spelling.term();
        }
    }

    public record Respelling(Speller speller, String word, List<Near> near) {}

    static Words sum(List<Words> parts) {
        Map<String, Map<String, Count>> counts = new HashMap<>();
        parts.forEach(part -> part.counts.forEach((path, terms) -> terms.forEach((term, count) ->
                counts.computeIfAbsent(path, first -> new HashMap<>()).merge(term, count, Count::plus))));
        return new Words(
                parts.stream().mapToLong(Words::documents).sum(),
                parts.stream().mapToLong(Words::words).sum(),
                parts.getFirst().longestShingle,
                parts.getFirst().typed,
                counts,
                parts.stream().flatMap(part -> part.respellings.stream()).toList(),
                parts.stream().flatMap(part -> part.completions.stream()).toList());
    }

    Count countOf(String path, String term) {
        return counts.getOrDefault(path, Map.of()).getOrDefault(term, new Count(0, 0));
    }

    Set<Near> near(Speller speller, String word) {
        return respellings.stream()
                .filter(each -> each.word().equals(word) && each.speller().equals(speller))
                .flatMap(each -> each.near().stream())
                .collect(Collectors.toSet());
    }
}
