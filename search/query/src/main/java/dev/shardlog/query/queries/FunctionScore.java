package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Changes the scores of a query by the documents' present values.
 *
 * @param scoreMode joins the functions that apply to a document into one factor, which is 1 if none does
 * @param boostMode joins that factor with the query's score
 * @param minScore documents that score less do not match
 */
@WireName("FunctionScore")
public record FunctionScore(
        Query query,
        List<Weighted> functions,
        ScoreMode scoreMode,
        BoostMode boostMode,
        float maxFactor,
        float minScore)
        implements Query {
    private static final int MAX_FUNCTIONS = 256;
    private static final List<String> FUNCTION_KEYS =
            List.of("weight", "field_value_factor", "random_score", "gauss", "exp", "linear");

    /**
     * @param filter null if it applies to all documents
     * @param function null for the weight alone
     */
    public record Weighted(@Nullable Query filter, @Nullable ScoreFunction function, float weight) {}

    public enum ScoreMode {
        MULTIPLY,
        SUM,
        AVG,
        FIRST,
        MAX,
        MIN
    }

    public enum BoostMode {
        MULTIPLY,
        REPLACE,
        SUM,
        AVG,
        MAX,
        MIN;

        /** It never falls as either rises. */
        public float join(float score, double factor) {
            return (float)
                    switch (this) {
                        case MULTIPLY -> score * factor;
                        case REPLACE -> factor;
                        case SUM -> score + factor;
                        case AVG -> (score + factor) / 2;
                        case MAX -> Math.max(score, factor);
                        case MIN -> Math.min(score, factor);
                    };
        }
    }

    static Query parse(QueryParser parser, FieldQueries fields, JsonNode body) {
        allow(
                "function_score",
                body,
                "query",
                "functions",
                "score_mode",
                "boost_mode",
                "max_boost",
                "min_score",
                "boost");
        boolean inline = FUNCTION_KEYS.stream().anyMatch(body::has);
        List<JsonNode> listed = Json.elements(body.path("functions"));
        if ((inline && body.has("functions")) || listed.size() > MAX_FUNCTIONS) {
            throw Failure.invalid(
                    "[function_score] takes one function, or else up to " + MAX_FUNCTIONS + " in [functions]");
        }
        listed.forEach(function -> allow("functions", function, "filter"));
        List<Weighted> functions = (inline ? List.of(body) : listed)
                .stream().map(function -> weighted(parser, fields, function)).toList();
        ScoreMode mode = Json.choice(body, "score_mode", ScoreMode.MULTIPLY);
        BoostMode boostMode = Json.choice(body, "boost_mode", BoostMode.MULTIPLY);
        // As in OpenSearch, a lone function keeps its weight in an average, and no function changes nothing.
        return new FunctionScore(
                body.has("query") ? parser.parse(body.get("query")) : new MatchAll(),
                functions,
                functions.size() == 1 && functions.getFirst().filter() == null ? ScoreMode.FIRST : mode,
                functions.isEmpty() ? BoostMode.MULTIPLY : boostMode,
                functions.isEmpty() ? 1 : factorOf(body, "max_boost", Float.MAX_VALUE),
                (float) Json.number(body, "min_score", 0));
    }

    /** Finds whatever has a value in a field, and scores it by a function alone. */
    public static FunctionScore ofValues(String path, ScoreFunction function) {
        return new FunctionScore(
                new Exists(path),
                List.of(new Weighted(null, function, 1)),
                ScoreMode.FIRST,
                BoostMode.MULTIPLY,
                Float.MAX_VALUE,
                0);
    }

    /** The matches of a query that score this much. */
    public static Query atLeast(Query query, float minScore) {
        return new FunctionScore(query, List.of(), ScoreMode.FIRST, BoostMode.MULTIPLY, 1, minScore);
    }

    private static void allow(String what, JsonNode json, String... more) {
        Json.allow(
                what,
                json,
                Stream.concat(FUNCTION_KEYS.stream(), Stream.of(more)).toArray(String[]::new));
    }

    private static Weighted weighted(QueryParser parser, FieldQueries fields, JsonNode json) {
        fields.countClause();
        List<String> kinds = FUNCTION_KEYS.stream().skip(1).filter(json::has).toList();
        if (kinds.size() > 1 || (kinds.isEmpty() && !json.has("weight"))) {
            throw Failure.invalid(
                    "each function of [function_score] needs a [weight], or one kind of function, or both");
        }
        Query filter = json.has("filter") ? parser.parse(json.get("filter")) : null;
        return new Weighted(
                filter instanceof MatchAll ? null : filter,
                kinds.isEmpty() ? null : ScoreFunction.parse(fields, kinds.getFirst(), json.get(kinds.getFirst())),
                factorOf(json, "weight", 1));
    }

    /** Whether it is a {@code rank_feature} that {@link ScoreFunction.RankCurve#lacksPivot}. Such a function is the only one. */
    public boolean lacksPivot() {
        return !functions.isEmpty()
                && functions.getFirst().function() instanceof ScoreFunction.RankCurve curve
                && curve.lacksPivot();
    }

    static float factorOf(JsonNode json, String name, float otherwise) {
        float factor = (float) Json.number(json, name, otherwise);
        if (factor < 0 || Float.isInfinite(factor)) {
            throw Failure.invalid("[" + name + "] must be a finite number from 0 up");
        }
        return factor;
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return query.needsStatistics(scored || minScore > 0)
                || (scored && lacksPivot())
                || functions.stream()
                        .anyMatch(each -> each.filter() != null && each.filter().needsStatistics(false));
    }
}
