package dev.shardlog.index.geo;

import dev.shardlog.documents.values.GeoPoint;
import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.NestedSort;
import dev.shardlog.query.model.Origins;
import java.io.IOException;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.util.SloppyMath;

/** Gives the distance of a {@linkplain GeoPoint#code point} from a search's origins, as an {@linkplain Values#ordered(double) ordered} double. */
public record Ruler(Origins origins) implements LongUnaryOperator {
    /** Lucene's distances are right to some 40 cm. */
    private static final double MARGIN_METERS = 1;

    @Override
    public long applyAsLong(long code) {
        double lat = GeoPoint.latOf(code);
        double lon = GeoPoint.lonOf(code);
        List<GeoPoint> points = origins.points();
        double joined = distance(points.getFirst(), lat, lon);
        for (int i = 1; i < points.size(); i++) {
            double next = distance(points.get(i), lat, lon);
            joined = switch (origins.join()) {
                case MIN -> Math.min(joined, next);
                case MAX -> Math.max(joined, next);
                case SUM, AVG -> joined + next;
            };
        }
        return Values.ordered(origins.join() == NestedSort.Mode.AVG ? joined / points.size() : joined);
    }

    private double distance(GeoPoint from, double lat, double lon) {
        if (!origins.plane()) {
            return SloppyMath.haversinMeters(from.lat(), from.lon(), lat, lon) / origins.unit();
        }
        double east = Math.toRadians(lon - from.lon()) * Math.cos(Math.toRadians((lat + from.lat()) / 2));
        double north = Math.toRadians(lat - from.lat());
        return Math.sqrt(east * east + north * north) * GeoUtils.EARTH_MEAN_RADIUS_METERS / origins.unit();
    }

    /** Removes some of the documents that have no point within a distance, without measuring. */
    public void narrow(Window window, ColumnReader points, long limit) throws IOException {
        double meters = Values.real(limit) * origins.unit();
        if (origins.points().size() == 1 && !origins.plane() && Double.isFinite(meters)) {
            Area.around(origins.points().getFirst(), meters + MARGIN_METERS).retain(window, points);
        }
    }
}
