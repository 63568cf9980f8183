package dev.shardlog.documents.values;

/** The values of a {@code rank_feature}. As in Lucene, only the upper 16 bits of a positive float are kept. */
public final class RankFeature {
    private static final int DROPPED_BITS = 15;

    public static final long GREATEST_CODE = (long) Float.floatToIntBits(Float.MAX_VALUE) >>> DROPPED_BITS;

    private RankFeature() {}

    /** The indexed form. With {@code inverted} it is that of the reciprocal. */
    public static long code(String path, String text, boolean inverted) {
        float given = Values.decimal(path, text).floatValue();
        float value = inverted ? 1 / given : given;
        if (!Float.isFinite(value) || value < Float.MIN_NORMAL) {
            throw Values.misfit(path, "rank_feature, which is a float above 0", text);
        }
        return (long) Float.floatToIntBits(value) >>> DROPPED_BITS;
    }

    public static float valueOf(long code) {
        return Float.intBitsToFloat((int) code << DROPPED_BITS);
    }
}
