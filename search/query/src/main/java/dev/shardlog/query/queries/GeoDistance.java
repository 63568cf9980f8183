package dev.shardlog.query.queries;

import dev.shardlog.documents.values.GeoPoint;
import dev.shardlog.documents.values.GeoSpellings;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Distances;
import dev.shardlog.query.model.Origins;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Documents with a point within a circle. */
@WireName("GeoDistance")
public record GeoDistance(String path, GeoPoint center, double meters) implements Query {
    private static final List<String> OPTIONS =
            List.of("distance", "unit", "distance_type", "validation_method", "ignore_unmapped", "boost");

    static Query parse(FieldQueries fields, JsonNode body) {
        Map.Entry<String, JsonNode> field = Origins.fieldOf("geo_distance", body, OPTIONS);
        // As in OpenSearch, a filter always measures along the globe.
        var _ = Json.choice(body, "distance_type", Origins.DistanceType.ARC);
        GeoDistance circle = new GeoDistance(
                field.getKey(),
                new GeoSpellings(field.getKey()).one(field.getValue()),
                Distances.meters("distance", body.path("distance"), Distances.unitOf(body)));
        if (circle.meters == 0) {
            throw Failure.invalid("[geo_distance] needs a [distance] above 0");
        }
        return Origins.isMapped(fields.mapping(), circle.path, body) ? circle : new MatchNone();
    }
}
