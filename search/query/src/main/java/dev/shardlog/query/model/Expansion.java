package dev.shardlog.query.model;

import dev.shardlog.query.model.Statistics.Spelling;
import java.util.Collections;
import java.util.List;

/**
 * What a fuzzy or unfinished word stood for in the views that one indexer searched, which may be newer than those surveyed.
 *
 * @param name the word's, as in {@link Statistics#spellings}
 * @param places for how many spellings of the whole index it may stand
 * @param nearest the spellings in those views, nearest first
 * @param sought how many of them got a place
 */
public record Expansion(String name, int places, List<Spelling> nearest, int sought) {
    /** @param all the spellings of the whole index, these too, nearest first */
    public static Expansion among(List<Spelling> all, String name, int places, List<Spelling> nearest) {
        long placed = nearest.stream()
                .filter(spelling -> Collections.binarySearch(all, spelling) < places)
                .count();
        return new Expansion(name, places, nearest, (int) placed);
    }

    /** Whether the same spellings get a place among those. */
    public boolean holdsAmong(List<Spelling> all) {
        return among(all, name, places, nearest).sought == sought;
    }
}
