package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.ValueOptions;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.GeoSpellings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Distances;
import dev.shardlog.query.model.Origins;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.TimeSpan;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Reads the queries that find whatever has a value in a field, and score it by that. Each is a {@link FunctionScore}. */
final class Features {
    private static final List<String> SHAPES = List.of("saturation", "log", "sigmoid", "linear");

    private Features() {}

    static Query parseDistance(FieldQueries fields, JsonNode options) {
        Json.allow("distance_feature", options, "field", "origin", "pivot", "boost");
        String path = Json.scalar("field", options.path("field"));
        String pivot = Json.scalar("pivot", options.path("pivot"));
        Field field = fields.mapping().searchable(path);
        if (field == null) {
            return new MatchNone();
        }
        ScoreFunction.Nearness nearness = switch (field.type()) {
            case GEO_POINT ->
                new ScoreFunction.Nearness(
                        Origins.metersFrom(path, new GeoSpellings("origin").one(options.path("origin"))),
                        0,
                        Distances.meters("pivot", options.get("pivot"), 1));
            case DATE ->
                new ScoreFunction.Nearness(
                        SearchColumn.find(List.of(fields.mapping()), path),
                        (double) millisOf(fields, field, options.path("origin")),
                        (double) TimeSpan.millis("pivot", pivot));
            default ->
                throw Failure.invalid("[distance_feature] needs a date or a geo_point, which [" + path + "] is not");
        };
        if (nearness.pivot() <= 0) {
            throw Failure.invalid("[distance_feature] needs a [pivot] above 0");
        }
        return FunctionScore.ofValues(path, nearness);
    }

    private static long millisOf(FieldQueries fields, Field field, JsonNode origin) {
        return fields.millisOf(
                "origin", Json.scalar("origin", origin), fields.mapping().dateFormatOf(field), true);
    }

    static Query parseRank(FieldQueries fields, JsonNode options) {
        Json.allow("rank_feature", options, "field", "boost", "saturation", "log", "sigmoid", "linear");
        String path = Json.scalar("field", options.path("field"));
        List<String> shapes = SHAPES.stream().filter(options::has).toList();
        if (shapes.size() > 1) {
            throw Failure.invalid("[rank_feature] takes only one of " + SHAPES);
        }
        Field field = fields.mapping().searchable(path);
        if (field == null) {
            return new MatchNone();
        }
        if (field.type() != FieldType.RANK_FEATURE) {
            throw Failure.invalid("[" + path + "] is not of type [rank_feature]");
        }
        if (options.has("log") && field.options().values().special() == ValueOptions.Special.INVERTED) {
            throw Failure.invalid("[log] is not supported for [" + path + "], whose [positive_score_impact] is false");
        }
        String name = shapes.isEmpty() ? "saturation" : shapes.getFirst();
        return FunctionScore.ofValues(
                path,
                curveOf(
                        new SearchColumn(path, FieldType.LONG),
                        name,
                        options.has(name) ? options.get(name) : Json.object()));
    }

    private static ScoreFunction.RankCurve curveOf(SearchColumn column, String name, JsonNode options) {
        ScoreFunction.RankCurve.Shape shape = ScoreFunction.RankCurve.Shape.valueOf(name.toUpperCase(Locale.ROOT));
        String[] needed = switch (shape) {
            case SATURATION -> new String[] {"pivot"};
            case LOG -> new String[] {"scaling_factor"};
            case SIGMOID -> new String[] {"pivot", "exponent"};
            case LINEAR -> new String[0];
        };
        Json.allow(name, options, needed);
        if (shape == ScoreFunction.RankCurve.Shape.SATURATION && !options.hasNonNull("pivot")) {
            return new ScoreFunction.RankCurve(column, shape, 0, 1);
        }
        float[] numbers = {1, 1};
        for (int i = 0; i < needed.length; i++) {
            numbers[i] = FunctionScore.factorOf(options, needed[i], 0);
            if (numbers[i] == 0 || (shape == ScoreFunction.RankCurve.Shape.LOG && numbers[i] < 1)) {
                throw Failure.invalid("[" + name + "] of [rank_feature] needs a [" + needed[i] + "] "
                        + (name.equals("log") ? "from 1 up" : "above 0"));
            }
        }
        return new ScoreFunction.RankCurve(column, shape, numbers[0], numbers[1]);
    }
}
