package dev.shardlog.documents.values;

/**
 * A place, in degrees. A column holds it as one long: each coordinate rounded down to 32 bits, as in Lucene, with their bits
 * interleaved. So places that are close mostly have close numbers, and a box is a few ranges of them.
 */
public record GeoPoint(double lat, double lon) {
    private static final double LAT_STEP = 180 / 0x1p32;
    private static final double LON_STEP = 360 / 0x1p32;
    private static final long LON_BITS = 0x5555555555555555L;
    private static final long LAT_BITS = ~LON_BITS;

    /** Fails unless the place is on the globe. */
    public static GeoPoint of(String path, double lat, double lon) {
        if (!(Math.abs(lat) <= 90)) {
            throw Values.misfit(path, "latitude from -90 to 90", String.valueOf(lat));
        }
        if (!(Math.abs(lon) <= 180)) {
            throw Values.misfit(path, "longitude from -180 to 180", String.valueOf(lon));
        }
        return new GeoPoint(lat, lon);
    }

    /** The indexed form. The cast takes the north pole and the longitude 180 to the last row and column. */
    public long code() {
        return code((int) Math.floor(lat / LAT_STEP), (int) Math.floor(lon / LON_STEP));
    }

    public static long code(int row, int column) {
        return Long.expand(row, LAT_BITS) | Long.expand(column, LON_BITS);
    }

    /** A number in the order of the latitudes of indexed forms. */
    public static long latRankOf(long code) {
        return code & LAT_BITS;
    }

    /** The same for their longitudes. */
    public static long lonRankOf(long code) {
        return (code & LON_BITS) << 1;
    }

    public static double latOf(long code) {
        return (int) Long.compress(code, LAT_BITS) * LAT_STEP;
    }

    public static double lonOf(long code) {
        return (int) Long.compress(code, LON_BITS) * LON_STEP;
    }
}
