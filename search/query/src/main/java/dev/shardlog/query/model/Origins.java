package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.GeoPoint;
import dev.shardlog.documents.values.GeoSpellings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns the points of a field into distances, so that it reads as a column of doubles.
 *
 * @param join makes one number of a point's distances from them all
 * @param unit in meters
 * @param plane whether the earth counts as flat
 */
public record Origins(List<GeoPoint> points, NestedSort.Mode join, double unit, boolean plane) {
    private static final int MOST = 16;
    private static final List<String> SORT_OPTIONS = List.of(
            "order",
            "mode",
            "unit",
            "distance_type",
            "ignore_unmapped",
            "validation_method",
            "nested",
            "nested_path",
            "nested_filter");

    public enum DistanceType {
        ARC,
        PLANE
    }

    /** The meters from one point, for a field that {@link #isMapped}. */
    public static SearchColumn metersFrom(String path, GeoPoint origin) {
        return new Origins(List.of(origin), NestedSort.Mode.MIN, 1, false).columnOf(path);
    }

    /** Reads the options of a sort by {@code _geo_distance}. */
    static SearchColumn parseSort(List<Mapping> mappings, JsonNode options, boolean descending) {
        Map.Entry<String, JsonNode> field = fieldOf("_geo_distance", options, SORT_OPTIONS);
        mappings.forEach(mapping -> isMapped(mapping, field.getKey(), options));
        List<GeoPoint> points = new GeoSpellings(field.getKey()).all(field.getValue());
        NestedSort.Mode mode = Json.choice(options, "mode", descending ? NestedSort.Mode.MAX : NestedSort.Mode.MIN);
        if (points.isEmpty() || points.size() > MOST || mode == NestedSort.Mode.SUM) {
            throw Failure.invalid("[_geo_distance] needs 1 to " + MOST + " points, and takes no [mode] sum");
        }
        double unit = Distances.unitOf(options);
        boolean plane = Json.choice(options, "distance_type", DistanceType.ARC) == DistanceType.PLANE;
        // OpenSearch leaves this sort to Lucene, which always measures along the globe.
        boolean usual = points.size() == 1
                && mode == NestedSort.Mode.MIN
                && unit == 1
                && !descending
                && !options.has("nested")
                && !options.has("nested_path");
        return new Origins(points, mode, unit, plane && !usual).columnOf(field.getKey());
    }

    /** The one member of a geographic query or sort that is none of its options. */
    public static Map.Entry<String, JsonNode> fieldOf(String what, JsonNode body, List<String> options) {
        Json.members(what, body);
        Unsupported.unlessDefault(body, "validation_method", "strict");
        return Json.onlyMember(what, Json.object().setAll((ObjectNode) body).without(options));
    }

    /** Fails if the field has another type, or is absent and the options lack {@code ignore_unmapped}. */
    public static boolean isMapped(Mapping mapping, String path, JsonNode options) {
        Field field = mapping.searchable(path);
        if (field == null && Json.flag(options, "ignore_unmapped", false)) {
            return false;
        }
        if (field == null || field.type() != FieldType.GEO_POINT) {
            throw Failure.invalid(
                    field == null
                            ? "there is no geo_point field [" + path + "]; see [ignore_unmapped]"
                            : "[" + path + "] is not of type [geo_point]");
        }
        return true;
    }

    private SearchColumn columnOf(String path) {
        return new SearchColumn(path, FieldType.DOUBLE, List.of(), List.of(), null, this);
    }
}
