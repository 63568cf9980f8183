package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * How far a term may be from the word that was typed.
 *
 * @param oneEditFrom the length of the shortest word that may be one edit off
 * @param prefixLength how many first characters must be right
 * @param maxExpansions how many of the nearest terms are searched for
 * @param transpositions whether swapping two neighbours is one edit
 */
public record Fuzziness(
        int oneEditFrom, int twoEditsFrom, int prefixLength, int maxExpansions, boolean transpositions) {
    private static final Pattern AUTO = Pattern.compile("(?i)auto(?::([0-9]{1,4}),([0-9]{1,4}))?");
    private static final int NEVER = Integer.MAX_VALUE;

    /** @param swapsOption what these options call {@code transpositions} */
    static Fuzziness parse(JsonNode options, String swapsOption) {
        String text = options.has("fuzziness") ? Json.scalar("fuzziness", options.get("fuzziness")) : "auto";
        int prefix = Json.count(options, "prefix_length", 0);
        int expansions = Json.count(options, "max_expansions", 50);
        boolean swaps = Json.flag(options, swapsOption, true);
        if (expansions < 1 || expansions > Query.MAX_CLAUSES) {
            throw Failure.invalid("[max_expansions] must be from 1 to " + Query.MAX_CLAUSES);
        }
        Matcher auto = AUTO.matcher(text);
        if (auto.matches()) {
            int one = auto.group(1) == null ? 3 : Integer.parseInt(auto.group(1));
            int two = auto.group(2) == null ? 6 : Integer.parseInt(auto.group(2));
            if (one <= two) {
                return new Fuzziness(one, two, prefix, expansions, swaps);
            }
        }
        return switch (text) {
            case "0" -> new Fuzziness(NEVER, NEVER, prefix, expansions, swaps);
            case "1" -> new Fuzziness(0, NEVER, prefix, expansions, swaps);
            case "2" -> new Fuzziness(0, 0, prefix, expansions, swaps);
            default -> throw Failure.invalid("[fuzziness] must be 0, 1, 2, AUTO or AUTO:LOW,HIGH, not [" + text + "]");
        };
    }

    public int editsFor(String word) {
        int length = word.codePointCount(0, word.length());
        return length >= twoEditsFrom ? 2 : length >= oneEditFrom ? 1 : 0;
    }
}
