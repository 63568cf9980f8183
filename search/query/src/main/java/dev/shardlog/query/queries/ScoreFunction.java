package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.GeoSpellings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.RankFeature;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.query.model.Distances;
import dev.shardlog.query.model.Origins;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.Statistics;
import dev.shardlog.query.model.TimeSpan;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives each document a number from 0 up, for a {@link FunctionScore}. */
public sealed interface ScoreFunction {
    static ScoreFunction parse(FieldQueries fields, String kind, JsonNode options) {
        return switch (kind) {
            case "field_value_factor" -> FieldValue.parse(fields, options);
            case "random_score" -> Shuffle.parse(fields, options);
            default -> Decay.parse(fields, Decay.Curve.valueOf(kind.toUpperCase(Locale.ROOT)), options);
        };
    }

    private static SearchColumn numbersOf(FieldQueries fields, String path, boolean mayLack) {
        SearchColumn column = SearchColumn.find(List.of(fields.mapping()), path);
        if (column.type() == FieldType.KEYWORD || (column.type() == null && !mayLack)) {
            throw Failure.invalid("[function_score] needs a field of numbers or dates, which [" + path + "] is not");
        }
        return column.type() == null ? new SearchColumn(path, FieldType.DOUBLE) : column;
    }

    /**
     * A {@code field_value_factor}, of a document's least value.
     *
     * @param missing NaN if every match must have a value
     */
    @WireName("FieldValue")
    record FieldValue(SearchColumn column, float factor, Modifier modifier, double missing) implements ScoreFunction {
        public enum Modifier {
            NONE,
            LOG,
            LOG1P,
            LOG2P,
            LN,
            LN1P,
            LN2P,
            SQUARE,
            SQRT,
            RECIPROCAL
        }

        static FieldValue parse(FieldQueries fields, JsonNode options) {
            Json.allow("field_value_factor", options, "field", "factor", "modifier", "missing");
            return new FieldValue(
                    numbersOf(fields, Json.scalar("field", options.path("field")), options.hasNonNull("missing")),
                    (float) Json.number(options, "factor", 1),
                    Json.choice(options, "modifier", Modifier.NONE),
                    Json.number(options, "missing", Double.NaN));
        }

        /** It may be negative or NaN, which is no score. */
        public double of(double value) {
            double scaled = value * factor;
            return switch (modifier) {
                case NONE -> scaled;
                case LOG -> Math.log10(scaled);
                case LOG1P -> Math.log10(scaled + 1);
                case LOG2P -> Math.log10(scaled + 2);
                case LN -> Math.log(scaled);
                case LN1P -> Math.log1p(scaled);
                case LN2P -> Math.log1p(scaled + 1);
                case SQUARE -> scaled * scaled;
                case SQRT -> Math.sqrt(scaled);
                case RECIPROCAL -> 1 / scaled;
            };
        }
    }

    /** Falls from 1 with the distance of a document's nearest value from the origin, to {@code decay} at {@code scale} past the offset. */
    @WireName("Decay")
    record Decay(SearchColumn column, Curve curve, double origin, double offset, double scale, double decay)
            implements ScoreFunction {
        public enum Curve {
            GAUSS,
            EXP,
            LINEAR
        }

        static Decay parse(FieldQueries fields, Curve curve, JsonNode body) {
            Json.members(Json.label(curve), body);
            Unsupported.unlessDefault(body, "multi_value_mode", "min");
            Map.Entry<String, JsonNode> only = Json.onlyMember(
                    Json.label(curve), Json.object().setAll((ObjectNode) body).without("multi_value_mode"));
            JsonNode options = only.getValue();
            Json.allow(Json.label(curve), options, "origin", "offset", "scale", "decay");
            Field field = fields.mapping().searchable(only.getKey());
            SearchColumn column = field != null && field.type() == FieldType.GEO_POINT
                    ? Origins.metersFrom(only.getKey(), new GeoSpellings("origin").one(options.path("origin")))
                    : numbersOf(fields, only.getKey(), false);
            boolean dates = column.type() == FieldType.DATE;
            double origin = column.origins() != null
                    ? 0
                    : dates
                            ? (double) fields.millisOf(
                                    "origin",
                                    options.has("origin") ? Json.scalar("origin", options.get("origin")) : "now",
                                    column.dateFormat(),
                                    false)
                            : Json.number(options, "origin", Double.NaN);
            Decay parsed = new Decay(
                    column,
                    curve,
                    origin,
                    lengthOf(options, "offset", column),
                    lengthOf(options, "scale", column),
                    Json.number(options, "decay", 0.5));
            if (Double.isNaN(origin)
                    || parsed.scale <= 0
                    || parsed.offset < 0
                    || parsed.decay <= 0
                    || parsed.decay >= 1) {
                throw Failure.invalid(
                        "[" + Json.label(curve)
                                + "] needs an [origin], a [scale] above 0, an [offset] from 0 up, and a [decay] between 0 and 1");
            }
            return parsed;
        }

        private static double lengthOf(JsonNode options, String name, SearchColumn column) {
            if (column.origins() != null && options.has(name)) {
                return Distances.meters(name, options.get(name), 1);
            }
            return column.type() == FieldType.DATE && options.has(name)
                    ? (double) TimeSpan.millis(name, Json.scalar(name, options.get(name)))
                    : Json.number(options, name, 0);
        }

        public double of(double value) {
            double scales = Math.max(0, Math.abs(value - origin) - offset) / scale;
            return switch (curve) {
                case GAUSS -> Math.pow(decay, scales * scales);
                case EXP -> Math.pow(decay, scales);
                case LINEAR -> Math.max(0, 1 - scales * (1 - decay));
            };
        }

        /** How far from the origin it falls to a value between 0 and 1. */
        public double reachOf(double value) {
            return offset
                    + scale
                            * switch (curve) {
                                case GAUSS -> Math.sqrt(Math.log(value) / Math.log(decay));
                                case EXP -> Math.log(value) / Math.log(decay);
                                case LINEAR -> (1 - value) / (1 - decay);
                            };
        }
    }

    /** A {@code distance_feature}: 1 at the origin, and a half at {@code pivot} from it, for a document's nearest value. */
    @WireName("Nearness")
    record Nearness(SearchColumn column, double origin, double pivot) implements ScoreFunction {
        public double of(double value) {
            return pivot / (pivot + Math.abs(value - origin));
        }

        /** How far from the origin it falls to a value between 0 and 1. */
        public double reachOf(double value) {
            return pivot / value - pivot;
        }
    }

    /**
     * A {@code rank_feature}, of a document's greatest value.
     *
     * @param pivot for a logarithm, what is added first; 0 if it is left to the index's statistics
     */
    @WireName("RankCurve")
    record RankCurve(SearchColumn column, Shape shape, float pivot, float exponent) implements ScoreFunction {
        public enum Shape {
            SATURATION,
            LOG,
            SIGMOID,
            LINEAR
        }

        public boolean lacksPivot() {
            return pivot == 0;
        }

        /** The mean of the codes stands for about the geometric mean of the values, which Lucene takes. */
        public RankCurve withPivotOf(Statistics.Size codes) {
            return new RankCurve(
                    column,
                    shape,
                    codes.documents() == 0
                            ? 1
                            : RankFeature.valueOf((long) (float) ((double) codes.words() / codes.documents())),
                    exponent);
        }

        /** It never falls as the {@linkplain RankFeature#code code} rises. */
        public double of(long code) {
            float value = RankFeature.valueOf(code);
            return switch (shape) {
                case SATURATION -> 1 - pivot / (value + pivot);
                case LOG -> Math.log((double) pivot + value);
                case SIGMOID -> 1 - 1 / (Math.pow((double) value / pivot, exponent) + 1);
                case LINEAR -> value;
            };
        }
    }

    /** A {@code random_score}, from the seed and the document's id. */
    @WireName("Shuffle")
    record Shuffle(long seed) implements ScoreFunction {
        static Shuffle parse(FieldQueries fields, JsonNode options) {
            Json.allow("random_score", options, "seed", "field");
            if (options.has("field")
                    && !List.of("_id", "_seq_no").contains(Json.scalar("field", options.get("field")))) {
                Unsupported.refuse("[field] is not supported in [random_score], except as _id or _seq_no");
            }
            return new Shuffle(
                    options.has("seed")
                            ? Json.scalar("seed", options.get("seed")).hashCode()
                            : fields.millisOf("seed", "now", DateFormat.USUAL, false));
        }
    }
}
