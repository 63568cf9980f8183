package dev.shardlog.index.geo;

import dev.shardlog.documents.values.GeoPoint;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.columns.Ranges;
import dev.shardlog.index.matching.Window;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;

/**
 * A box of rows and columns of {@linkplain GeoPoint#code points}, or a circle within such a box. Its edges lie where Lucene's do.
 *
 * @param east below {@code west} if it spans the date line
 * @param center null for a box
 * @param radius in the form of {@link SloppyMath#haversinSortKey}
 */
public record Area(
        int south, int north, int west, int east, @Nullable GeoPoint center, double radius) {
    /** A box is covered by up to so many cells each way. */
    private static final int CELLS = 4;

    private static final Area NOWHERE = new Area(0, -1, 0, 0, null, 0);

    public static Area box(GeoPoint southWest, GeoPoint northEast) {
        double left = southWest.lon() == 180 ? -180 : southWest.lon();
        int west = GeoEncodingUtils.encodeLongitudeCeil(left);
        int east = GeoEncodingUtils.encodeLongitude(northEast.lon());
        boolean spans = northEast.lon() < left;
        if (!spans && east < west) {
            return NOWHERE;
        }
        return new Area(
                GeoEncodingUtils.encodeLatitudeCeil(southWest.lat()),
                GeoEncodingUtils.encodeLatitude(northEast.lat()),
                west,
                east,
                null,
                0);
    }

    public static Area circle(GeoPoint center, double meters) {
        Area box = around(center, meters);
        return new Area(box.south, box.north, box.west, box.east, center, GeoUtils.distanceQuerySortKey(meters));
    }

    /** The box around a circle. */
    static Area around(GeoPoint center, double meters) {
        Rectangle box = Rectangle.fromPointDistance(center.lat(), center.lon(), meters);
        return new Area(
                GeoEncodingUtils.encodeLatitude(box.minLat),
                GeoEncodingUtils.encodeLatitude(box.maxLat),
                GeoEncodingUtils.encodeLongitude(box.minLon),
                GeoEncodingUtils.encodeLongitude(box.maxLon),
                null,
                0);
    }

    /** A few ranges that have all its points, and some others. Each is a square cell, whose points start with the same bits. */
    Ranges cover() {
        long end = west + Integer.toUnsignedLong(east - west);
        int shift = 0;
        while (((long) north >> shift) - (south >> shift) >= CELLS || (end >> shift) - (west >> shift) >= CELLS) {
            shift++;
        }
        LongStream.Builder cells = LongStream.builder();
        for (long row = south >> shift; south <= north && row <= north >> shift; row++) {
            for (long column = west >> shift; column <= end >> shift; column++) {
                cells.add(GeoPoint.code((int) (row << shift), (int) (column << shift)));
            }
        }
        long[] froms = cells.build().sorted().distinct().toArray();
        long rest = (1L << (2 * shift)) - 1;
        return new Ranges(froms, Arrays.stream(froms).map(from -> from + rest).toArray());
    }

    /** Keeps the documents that have a point in it. */
    void retain(Window window, ColumnReader points) throws IOException {
        int[] docs = window.docs();
        int[] kept = {0};
        points.read(docs, window.size(), entries -> kept[0] = select(entries, docs, kept[0]));
        window.truncate(kept[0]);
    }

    /** The same, but those with no point stay too. */
    void removeOutside(Window window, ColumnReader points) throws IOException {
        int[] docs = window.docs();
        Window outside = window.spare();
        int[] inside = new int[window.size()];
        int[] count = {0};
        points.read(docs, window.size(), entries -> {
            for (int i = 0; i < entries.size; i++) {
                outside.add(entries.docs[i]);
            }
            count[0] = select(entries, inside, count[0]);
        });
        outside.remove(outside.spare().set(inside, 0, count[0]));
        window.remove(outside);
    }

    private int select(Entries entries, int[] into, int size) {
        int[] docs = entries.docs;
        long[] codes = entries.values;
        long least = GeoPoint.code(south, west);
        long most = GeoPoint.code(north, east);
        long bottom = GeoPoint.latRankOf(least);
        long left = GeoPoint.lonRankOf(least);
        // Ranks are even, so half of a difference keeps its order, and leaves the sign free.
        long height = south > north ? -1 : (GeoPoint.latRankOf(most) - bottom) >>> 1;
        long width = (GeoPoint.lonRankOf(most) - left) >>> 1;
        int inBox = 0;
        // This has no branch, which would be mispredicted.
        for (int i = 0, all = entries.size; i < all; i++) {
            long code = codes[i];
            docs[inBox] = docs[i];
            codes[inBox] = code;
            long room = (height - ((GeoPoint.latRankOf(code) - bottom) >>> 1))
                    | (width - ((GeoPoint.lonRankOf(code) - left) >>> 1));
            inBox += (int) (~room >>> 63);
        }
        int end = size;
        for (int i = 0, last = -1; i < inBox; i++) {
            if (docs[i] != last && isInCircle(codes[i])) {
                last = docs[i];
                into[end++] = last;
            }
        }
        return end;
    }

    private boolean isInCircle(long code) {
        return center == null
                || SloppyMath.haversinSortKey(GeoPoint.latOf(code), GeoPoint.lonOf(code), center.lat(), center.lon())
                        <= radius;
    }
}
