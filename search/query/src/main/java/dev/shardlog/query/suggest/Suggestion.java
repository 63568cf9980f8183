package dev.shardlog.query.suggest;

import dev.shardlog.query.model.SearchMemory;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;

/** One named suggestion of a search. */
sealed interface Suggestion permits TermSuggestion, PhraseSuggestion, CompletionSuggestion {
    int USUAL_SIZE = 5;

    List<Speller> spellers();

    /** The terms of the field whose counts it needs too, once it knows the spellings. */
    default List<String> moreTerms(Words words, SuggestSteps steps) {
        return List.of();
    }

    /** @param indexes what each has */
    void write(
            ArrayNode entries, String text, List<Words> indexes, SearchMemory.Reservation memory, SuggestSteps steps);
}
