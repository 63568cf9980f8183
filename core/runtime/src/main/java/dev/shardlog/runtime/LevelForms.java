package dev.shardlog.runtime;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The forms of one message or stored record, of which each level that changed it has its own. The newest costs one comparison. */
final class LevelForms {
    private final Class<?> type;
    private final int newestLevel;

    /** Null unless the type is {@link Compact}. CBOR needs no codec for each level, since it goes by names. */
    private final @Nullable CompactCodec newest;

    private final NavigableMap<Integer, CompactCodec> byFirstLevel = new TreeMap<>();

    LevelForms(Class<?> type) {
        NavigableSet<Integer> levels = Gates.within(type);
        levels.add(0);
        this.type = type;
        // A list or a map does not say what it holds, so its elements are looked at for any earlier release.
        boolean open = Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
        this.newestLevel = open ? Levels.OWN.highest() : levels.last();
        if (type.isAnnotationPresent(Compact.class)) {
            levels.forEach(level -> byFirstLevel.put(level, new CompactCodec(type, level)));
        }
        this.newest = byFirstLevel.get(newestLevel);
    }

    boolean isNewestAt(int level) {
        return level >= newestLevel;
    }

    boolean isCompact() {
        return newest != null;
    }

    /** Null for CBOR. Throws a retryable {@link Failure} if the value uses what the level lacks. */
    @Nullable
    CompactCodec codecFor(Object value, int level) {
        if (isNewestAt(level)) {
            return newest;
        }
        int needed = Gates.levelOf(value);
        if (needed > level) {
            throw Failure.retryable("this " + type.getSimpleName() + " needs format " + needed + ", and cannot go at "
                    + level + "; upgrade every node and client, and run 'shardlog set format=latest'");
        }
        return newest == null
                ? null
                : requireNonNull(byFirstLevel.floorEntry(level)).getValue();
    }

    /** Reads a compact value in the form of any level. */
    Object decode(CompactInput in) {
        long fingerprint = in.number();
        if (newest != null && newest.fingerprint() == fingerprint) {
            return newest.decode(in);
        }
        for (CompactCodec earlier : byFirstLevel.values()) {
            if (earlier.fingerprint() == fingerprint) {
                return earlier.decode(in);
            }
        }
        throw Failure.retryable("a " + type.getSimpleName() + " has the fields of another release");
    }
}
