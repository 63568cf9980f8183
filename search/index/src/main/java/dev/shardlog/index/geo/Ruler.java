package dev.shardlog.index.geo;

import dev.shardlog.documents.values.GeoPoint;
import dev.shardlog.documents.values.Values;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.model.NestedSort;
import dev.shardlog.query.model.Origins;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.util.SloppyMath;

/** Gives the distance of a {@linkplain GeoPoint#code point} from a search's origins, as an {@linkplain Values#ordered(double) ordered} double. */
public record Ruler(Origins origins, SearchedSegment segment, String field) {
    /** Reading so many points takes no longer than asking the index of their values. */
    private static final int FEW = 2048;

    /** Lucene's distances are right to some 40 cm. */
    private static final double MARGIN_METERS = 1;

    private long distanceOf(long code) {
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

    /** Replaces the points of a batch by their distances. */
    public void measure(Entries batch) {
        for (int i = 0, first = 0; i < batch.size; i++) {
            batch.values[i] = distanceOf(batch.values[i]);
            if (i + 1 == batch.size || batch.docs[i + 1] != batch.docs[i]) {
                if (i > first) {
                    Arrays.sort(batch.values, first, i + 1);
                }
                first = i + 1;
            }
        }
    }

    /**
     * Removes some of the documents that have no point within a distance, without measuring.
     *
     * @param keepsBare whether those with no point at all must stay
     */
    public void narrow(Window window, double distance, boolean keepsBare) throws IOException {
        double meters = distance * origins.unit();
        if (origins.points().size() > 1 || origins.plane() || !Double.isFinite(meters)) {
            return;
        }
        Area box = Area.around(origins.points().getFirst(), meters + MARGIN_METERS);
        if (keepsBare) {
            box.removeOutside(window, segment.column(field, false));
            return;
        }
        if (window.size() <= FEW) {
            box.retain(window, segment.column(field, false));
            return;
        }
        Matcher inBox = new AreaClause(field, box).open(segment);
        if (inBox != null && inBox.cost(Long.MAX_VALUE) >= segment.maxDoc()) {
            inBox.retain(window);
            return;
        }
        Window found = window.spare();
        if (inBox != null) {
            inBox.addTo(found);
        }
        window.retain(found);
    }
}
