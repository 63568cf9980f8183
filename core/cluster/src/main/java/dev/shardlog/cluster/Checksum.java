package dev.shardlog.cluster;

import dev.shardlog.loglet.Placement;
import dev.shardlog.runtime.Bytes;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The checksum of a {@link ClusterState}: the sum of a hash of each of its rows, so that a change costs only the rows
 * that it touches. A record's hash leaves out the components that are null, zero, false or empty, so two releases agree
 * on it until one of them uses a component that it has added. The hash is stored, and so may never change.
 */
final class Checksum {
    private record Component(long name, Method accessor) {}

    private static final ClassValue<List<Component>> COMPONENTS = new ClassValue<>() {
        @Override
        protected List<Component> computeValue(Class<?> type) {
            return Arrays.stream(type.getRecordComponents())
                    .map(component -> new Component(ofText(component.getName()), component.getAccessor()))
                    .toList();
        }
    };

    private static final int REMEMBERED_PLACEMENTS = 1024;

    /** Placements would be half of the work, and many segments share each. */
    private final IdentityHashMap<Placement, Long> placements = new IdentityHashMap<>();

    private long sum;

    Checksum(long start) {
        this.sum = start;
    }

    long sum() {
        return sum;
    }

    /** Replaces a row of a table. Null stands for an absent row. */
    void replace(String table, Object key, @Nullable Object before, @Nullable Object after) {
        long place = mix(table.hashCode(), hash(key));
        sum += (after == null ? 0 : mix(place, hash(after))) - (before == null ? 0 : mix(place, hash(before)));
    }

    private long hash(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case Boolean flag -> flag ? 1 : 0;
            case Double number -> Double.doubleToLongBits(number);
            case Long number -> number;
            case Integer number -> number;
            case String text -> ofText(text);
            case Enum<?> constant -> hash(constant.name());
            case byte[] bytes -> bytes.length == 0 ? 0 : mix(bytes.length, Bytes.crc32c(bytes, 0, bytes.length));
            case Placement placement -> ofPlacement(placement);
            case Record row -> ofRecord(row);
            case List<?> list -> {
                long chained = list.size();
                for (Object element : list) {
                    chained = mix(chained, hash(element));
                }
                yield chained;
            }
            case Set<?> set ->
                set.stream().mapToLong(element -> mix(1, hash(element))).sum();
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .mapToLong(entry -> mix(hash(entry.getKey()), hash(entry.getValue())))
                        .sum();
            default -> throw new IllegalArgumentException("the metadata cannot hold a " + value.getClass());
        };
    }

    private static long ofText(String text) {
        return text.isEmpty() ? 0 : mix(text.length(), text.hashCode());
    }

    private long ofPlacement(Placement placement) {
        if (placements.size() == REMEMBERED_PLACEMENTS) {
            placements.clear();
        }
        return placements.computeIfAbsent(placement, this::ofRecord);
    }

    private long ofRecord(Record row) {
        long total = 1;
        for (Component component : COMPONENTS.get(row.getClass())) {
            try {
                long hash = hash(component.accessor().invoke(row));
                total += hash == 0 ? 0 : mix(component.name(), hash);
            } catch (ReflectiveOperationException hidden) {
                throw new LinkageError("the records of the metadata must be public", hidden);
            }
        }
        return total;
    }

    private static long mix(long first, long second) {
        return scramble(scramble(first) + second);
    }

    /** A step of the SplitMix64 generator. */
    private static long scramble(long seed) {
        long bits = seed + 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
