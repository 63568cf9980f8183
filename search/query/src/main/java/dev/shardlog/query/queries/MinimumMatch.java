package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A {@code minimum_should_match}: a count or a percentage, from either end, perhaps with conditions. */
public record MinimumMatch(String rule) {
    static final MinimumMatch NONE = new MinimumMatch("0");

    private static final String AMOUNT = "-?[0-9]{1,4}%?";
    private static final Pattern RULE = Pattern.compile("%s|[0-9]{1,4}<%1$s( [0-9]{1,4}<%1$s){0,15}".formatted(AMOUNT));

    public static MinimumMatch parse(JsonNode options) {
        if (!options.has("minimum_should_match")) {
            return NONE;
        }
        String rule = Json.scalar("minimum_should_match", options.get("minimum_should_match"))
                .strip();
        if (!RULE.matcher(rule).matches()) {
            throw Failure.invalid("[minimum_should_match] must be like 2, -1, 75% or 2<-25% 9<-3, not [" + rule + "]");
        }
        return new MinimumMatch(rule);
    }

    /** How many of this many optional clauses must match. */
    public int of(int clauses) {
        int required = clauses;
        for (String step : rule.split(" ", -1)) {
            int sign = step.indexOf('<');
            if (sign >= 0 && clauses <= Integer.parseInt(step.substring(0, sign))) {
                break;
            }
            int amount = Integer.parseInt(step.substring(sign + 1).replace("%", ""));
            // In floats, which round as OpenSearch does.
            float share = step.endsWith("%") ? clauses * amount * (1 / 100f) : amount;
            required = Math.max(0, share < 0 ? clauses + (int) share : (int) share);
        }
        return required;
    }
}
