package dev.shardlog.documents.mapping;

/**
 * One way to cut text into words. It names nothing outside itself, so any indexer can build the same analyser from it.
 *
 * @param recipe JSON: the name of a built-in analyser, or a definition with its parts and their word lists in place
 * @param growth at most how many words it makes of each character, apart from synonyms
 */
public record Analysis(String recipe, int growth) {
    /** Unicode's word boundaries, in lower case. */
    public static final Analysis STANDARD = new Analysis("\"standard\"", 1);

    private static final int LONG_CHARS = 1024;

    /** Whether it is built in, and makes at most one short word of each piece of any text. Such an analyser refuses none. */
    public boolean isPlain() {
        return recipe.startsWith("\"") && !recipe.equals("\"keyword\"") && !recipe.equals("\"pattern\"");
    }

    /** Whether an indexer had better take it from its own mapping than get it with each search. */
    public boolean isLong() {
        return recipe.length() > LONG_CHARS;
    }
}
