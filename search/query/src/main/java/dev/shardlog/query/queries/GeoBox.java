package dev.shardlog.query.queries;

import dev.shardlog.documents.values.GeoPoint;
import dev.shardlog.documents.values.GeoSpellings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.model.Origins;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Documents with a point within a box. One whose western edge has the greater longitude spans the date line. */
@WireName("GeoBox")
public record GeoBox(String path, GeoPoint southWest, GeoPoint northEast) implements Query {
    private static final String KIND = "geo_bounding_box";
    private static final List<String> OPTIONS = List.of("type", "validation_method", "ignore_unmapped", "boost");

    static Query parse(FieldQueries fields, JsonNode body) {
        Map.Entry<String, JsonNode> field = Origins.fieldOf(KIND, body, OPTIONS);
        String path = field.getKey();
        Json.allow(
                KIND,
                field.getValue(),
                "top_left",
                "bottom_right",
                "top_right",
                "bottom_left",
                "top",
                "left",
                "bottom",
                "right");
        Map<String, Double> edges = new HashMap<>();
        field.getValue().forEachEntry((name, value) -> {
            String[] sides = name.split("_", 2);
            if (sides.length == 2) {
                GeoPoint corner =
                        new GeoSpellings(path).corner(value, sides[0].equals("top"), sides[1].equals("right"));
                edges.put(sides[0], corner.lat());
                edges.put(sides[1], corner.lon());
            } else if (!name.equals("wkt")) {
                edges.put(name, Values.decimal(name, Json.scalar(name, value)).doubleValue());
            }
        });
        GeoPoint southWest = GeoPoint.of(path, edgeOf(edges, "bottom"), edgeOf(edges, "left"));
        GeoPoint northEast = GeoPoint.of(path, edgeOf(edges, "top"), edgeOf(edges, "right"));
        if (northEast.lat() <= southWest.lat() || northEast.lon() == southWest.lon()) {
            throw Failure.invalid(
                    "[" + KIND + "] needs a [top] above its [bottom], and a [left] other than its [right]");
        }
        return Origins.isMapped(fields.mapping(), path, body)
                ? new GeoBox(path, southWest, northEast)
                : new MatchNone();
    }

    private static double edgeOf(Map<String, Double> edges, String name) {
        Double edge = edges.get(name);
        if (edge == null) {
            throw Failure.invalid("[" + KIND + "] needs a [" + name + "], or a corner that has it");
        }
        return edge;
    }
}
