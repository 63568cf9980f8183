package dev.shardlog.objectlog;

import dev.shardlog.objectlog.service.ObjectTuning;
import java.time.Duration;

/** Variations on {@link ObjectTuning}. */
final class Tunings {
    /** Small enough that directories, packs and sweeps all happen within seconds. */
    static final ObjectTuning SMALL = new ObjectTuning(
            147,
            Duration.ofMillis(17),
            512,
            Duration.ofMillis(200),
            50_000,
            Duration.ofMillis(40),
            1.0,
            1 << 20,
            4 << 10,
            4,
            Duration.ofSeconds(2),
            Duration.ofSeconds(3));

    private Tunings() {}

    /** The size of a large object, and the load up to which batches ride twice, shrink in proportion. */
    static ObjectTuning withObjectBytes(ObjectTuning tuning, int bytes) {
        return new ObjectTuning(
                tuning.putsPerSecond(),
                tuning.minFlushGap(),
                (int) ((long) tuning.hurryBytes() * bytes / tuning.objectBytes()),
                tuning.brownout(),
                tuning.rideBytesPerSecond() * bytes / tuning.objectBytes(),
                tuning.carryAfter(),
                tuning.carryRatio(),
                tuning.memoryBytes(),
                bytes,
                tuning.directoryObjects(),
                tuning.packAfter(),
                tuning.sweepEvery());
    }
}
