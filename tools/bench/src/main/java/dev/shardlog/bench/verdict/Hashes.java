package dev.shardlog.bench.verdict;

import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Bytes;

/** Fingerprints, which let a run check every write without keeping any. They guard against bugs, not attackers. */
public final class Hashes {
    private Hashes() {}

    /** The finaliser of SplitMix64. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    public static long mix(long first, long second) {
        return mix(first * 0x9E3779B97F4A7C15L + mix(second));
    }

    public static long of(Write write) {
        long names = mix(
                write.index().hashCode() * 31L + write.op().name().hashCode(),
                write.id().hashCode());
        return mix(names, (long) write.doc().length << 32 ^ Bytes.crc32c(write.doc(), 0, write.doc().length));
    }
}
