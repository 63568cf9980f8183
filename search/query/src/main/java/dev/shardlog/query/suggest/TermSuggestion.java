package dev.shardlog.query.suggest;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.SearchMemory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * Other spellings for each word of a text.
 *
 * @param perIndex how many each index offers
 */
record TermSuggestion(Speller speller, int perIndex) implements Suggestion {
    private static final int OPTION_BYTES = 512;

    static TermSuggestion parse(JsonNode options) {
        Json.allow(
                "term",
                options,
                Stream.concat(Speller.OPTIONS.stream(), Stream.of("analyzer", "shard_size"))
                        .toArray(String[]::new));
        Speller speller = Speller.parse(options);
        return new TermSuggestion(speller, Json.count(options, "shard_size", Math.max(USUAL_SIZE, speller.size())));
    }

    @Override
    public List<Speller> spellers() {
        return List.of(speller);
    }

    @Override
    public void write(
            ArrayNode entries, String text, List<Words> indexes, SearchMemory.Reservation memory, SuggestSteps steps) {
        for (Words.Typed word : indexes.getFirst().typed()) {
            Map<String, Long> documents = new HashMap<>();
            Set<Words.Near> chosen = new HashSet<>();
            for (Words words : indexes) {
                for (Words.Near near : speller.choose(word.term(), words, perIndex, speller.leastDocuments(), steps)) {
                    documents.merge(
                            near.term(),
                            words.countOf(speller.path(), near.term()).documents(),
                            Long::sum);
                    chosen.add(near);
                }
            }
            memory.add(OPTION_BYTES * (1L + chosen.size()));
            ArrayNode options = entries.addObject()
                    .put("text", word.term())
                    .put("offset", word.start())
                    .put("length", word.end() - word.start())
                    .putArray("options");
            chosen.stream()
                    .sorted(speller.bestFirst(term -> documents.getOrDefault(term, 0L)))
                    .limit(speller.size())
                    .forEach(near -> options.addObject()
                            .put("text", near.term())
                            .put("score", near.spelling().likeness())
                            .put("freq", documents.get(near.term())));
        }
    }
}
