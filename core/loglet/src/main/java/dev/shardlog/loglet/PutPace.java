package dev.shardlog.loglet;

import dev.shardlog.runtime.Condition;
import java.util.Map;

/**
 * How often an object-log service would put the objects that writes wait for. It reports this even while it is idle, so that
 * a switch can be priced.
 *
 * @param smallPerS puts a second while objects are small
 * @param mostPerS the same while they are large, and the load is not heavy
 * @param largeBytes the size at which an object leaves early
 * @param heavyBytesPerS the load, after compression, from which the pace rises
 */
public record PutPace(long smallPerS, long mostPerS, long largeBytes, long heavyBytesPerS) {
    private static final String SMALL = "small_puts_per_s";
    private static final String MOST = "most_puts_per_s";
    private static final String LARGE = "large_object_bytes";
    private static final String HEAVY = "heavy_bytes_per_s";
    private static final double MOST_SPEED_UP = 3;

    /** Each object is put twice, and the first answer counts. */
    private static final int PUTS_PER_OBJECT = 2;

    /** A service can carry twice this, but it then has no room for packing, for a hiccup or for another's shards. */
    private static final double BYTES_PER_S_FOR_AN_UPLOADER = 50e6;

    private static final double MOST_BYTES_PER_S = 2 * BYTES_PER_S_FOR_AN_UPLOADER;

    private static final int LEAST_UPLOADERS_OF_ALL = 3;

    /** How many of a zone's services upload what its writers append. */
    public static int uploadersOfZone(int services, double bytesPerS, boolean isThrifty) {
        double each = isThrifty ? MOST_BYTES_PER_S : BYTES_PER_S_FOR_AN_UPLOADER;
        return Math.min(services, Math.max(1, (int) Math.ceil(bytesPerS / each)));
    }

    /** The same, where writers keep to no zone. */
    public static int uploadersOfAll(int services, double bytesPerS, boolean isThrifty) {
        return Math.min(services, Math.max(LEAST_UPLOADERS_OF_ALL, uploadersOfZone(services, bytesPerS, isThrifty)));
    }

    public static boolean canCarry(int services, double bytesPerS) {
        return services > 0 && bytesPerS <= services * MOST_BYTES_PER_S;
    }

    public static PutPace of(Condition service) {
        Map<String, Long> figures = service.figures();
        return new PutPace(
                figures.getOrDefault(SMALL, 0L),
                figures.getOrDefault(MOST, 0L),
                figures.getOrDefault(LARGE, 1L),
                figures.getOrDefault(HEAVY, Long.MAX_VALUE));
    }

    public Map<String, Long> figures() {
        return Map.of(SMALL, smallPerS, MOST, mostPerS, LARGE, largeBytes, HEAVY, heavyBytesPerS);
    }

    /** A store takes longer over a larger object, and more writes wait for it. So twice the load gets a quarter more requests. */
    public double speedUp(double storedBytesPerS) {
        return Math.clamp(Math.cbrt(storedBytesPerS / (double) heavyBytesPerS), 1, MOST_SPEED_UP);
    }

    public double putsPerS(double writesPerS, double bytesPerS, double storedBytesPerS) {
        double allowed =
                Math.clamp(PUTS_PER_OBJECT * bytesPerS / (double) largeBytes, (double) smallPerS, (double) mostPerS);
        return Math.min(PUTS_PER_OBJECT * writesPerS, allowed * speedUp(storedBytesPerS));
    }
}
