package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * The part that a text field has in a {@code search_as_you_type}. The names of its components are stored.
 *
 * @param words how many it joins into one term; for the field itself, the most that its multi-fields do
 */
public record Shingles(Role role, int words) {
    static final String TYPE = "search_as_you_type";

    /** The longest start of a shingle that is indexed. */
    public static final int PREFIX_CHARS = 20;

    /** The multi-field that has the starts of shingles. */
    public static final String OF_PREFIXES = "_index_prefix";

    /** Their names are stored. */
    public enum Role {
        WORDS,
        SHINGLES,
        PREFIXES
    }

    static Shingles parse(JsonNode json) {
        int words = Json.count(json, "max_shingle_size", 3);
        if (words < 2 || words > 4) {
            throw Failure.invalid("[max_shingle_size] must be from 2 to 4");
        }
        return new Shingles(Role.WORDS, words);
    }

    /** The multi-field that joins so many words. */
    public static String nameOf(int words) {
        return "_" + words + "gram";
    }

    /** The multi-fields that the field gets, by name. */
    Map<String, Shingles> others() {
        Map<String, Shingles> others = new TreeMap<>(Map.of(OF_PREFIXES, new Shingles(Role.PREFIXES, words)));
        for (int size = 2; size <= words; size++) {
            others.put(nameOf(size), new Shingles(Role.SHINGLES, size));
        }
        return others;
    }

    /** What becomes of the field's own analyser. */
    Analysis over(Analysis plain, boolean indexing) {
        boolean prefixes = indexing && role == Role.PREFIXES;
        return role == Role.WORDS
                ? plain
                : new Analysis(
                        "{\"type\":\"_shingles\",\"words\":%s,\"prefixes\":%s,\"of\":%s}"
                                .formatted(words, prefixes, plain.recipe()),
                        plain.growth() * (prefixes ? PREFIX_CHARS / 2 : 2));
    }
}
