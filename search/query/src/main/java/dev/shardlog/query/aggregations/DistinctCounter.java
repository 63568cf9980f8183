package dev.shardlog.query.aggregations;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts distinct values: exactly up to a limit, and then with a sketch. The count depends on no order, and on no layout. */
public final class DistinctCounter {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** 16 KiB, for a standard error of 0.6%. */
    private static final int PRECISION = 14;

    private final int exactUpTo;
    private final Set<Long> hashes = new HashSet<>();
    private @Nullable UltraLogLog sketch;

    public DistinctCounter(int exactUpTo) {
        this.exactUpTo = exactUpTo;
    }

    public static long hashOf(long number) {
        return HASHER.hashLongLongToLong(number, 0);
    }

    public static long hashOf(byte[] bytes, int offset, int length) {
        return HASHER.hashBytesToLong(bytes, offset, length);
    }

    static long countOf(List<Partial> parts) {
        DistinctCounter all = new DistinctCounter(((Distinct) parts.getFirst()).exactUpTo());
        parts.forEach(part -> all.add((Distinct) part));
        return all.sketch == null ? all.hashes.size() : Math.round(all.sketch.getDistinctCountEstimate());
    }

    public void add(long hash) {
        if (sketch != null) {
            sketch.add(hash);
        } else if (hashes.add(hash) && hashes.size() > exactUpTo) {
            sketched();
        }
    }

    public void add(Distinct other) {
        if (other.sketch().length > 0) {
            sketched().add(UltraLogLog.wrap(other.sketch()));
        }
        Arrays.stream(other.hashes()).forEach(this::add);
    }

    private UltraLogLog sketched() {
        if (sketch == null) {
            sketch = UltraLogLog.create(PRECISION);
            hashes.forEach(sketch::add);
            hashes.clear();
        }
        return sketch;
    }

    public Distinct result() {
        return new Distinct(
                exactUpTo,
                hashes.stream().mapToLong(Long::longValue).toArray(),
                sketch == null ? new byte[0] : sketch.getState());
    }
}
