package dev.shardlog.objectlog.service;

import dev.shardlog.runtime.Failure;
import java.time.Duration;

/**
 * Sizes and periods of an object-log service. None of them carries safety.
 *
 * @param putsPerSecond the most that a service starts while it hedges, up to {@link #heavyBytesPerSecond}
 * @param minFlushGap the least time that it takes for each of the two puts of a small object
 * @param hurryBytes from this size on, before compression, an object leaves as soon as {@code putsPerSecond} allows
 * @param brownout the average time of a put above which objects are no longer put twice
 * @param rideBytesPerSecond the load on a service, after compression, up to which every batch rides in two objects. Above it, objects are put three times
 * @param carryAfter how long blocks may be unconfirmed before the next object carries them again
 * @param carryRatio the bytes that may be carried again for each new byte
 * @param memoryBytes divided among queues, uploads, caches, reads, compaction and the catalog
 * @param objectBytes the size at which a shared object or a pack is full
 * @param directoryObjects how many objects' tables are stored together
 * @param packAfter how long an ended segment may stay unpacked. Windows are written only under a longer retention
 * @param sweepEvery the pause between searches for objects that nobody knows of
 */
public record ObjectTuning(
        int putsPerSecond,
        Duration minFlushGap,
        int hurryBytes,
        Duration brownout,
        long rideBytesPerSecond,
        Duration carryAfter,
        double carryRatio,
        long memoryBytes,
        int objectBytes,
        int directoryObjects,
        Duration packAfter,
        Duration sweepEvery) {
    /** The gap after an object that is put once. A store that is quicker than this gets every object once. */
    public static final Duration LONE_PUT_GAP = Duration.ofMillis(17);

    public static final ObjectTuning DEFAULT = new ObjectTuning(
            40,
            Duration.ofMillis(30),
            256 << 10,
            Duration.ofMillis(200),
            15_000_000,
            Duration.ofMillis(90),
            0.25,
            512 << 20,
            8 << 20,
            128,
            Duration.ofSeconds(60),
            Duration.ofSeconds(30));

    public ObjectTuning {
        if (putsPerSecond < 1 || memoryBytes < 1 || objectBytes < 1 || directoryObjects < 1 || !(carryRatio >= 0)) {
            throw Failure.invalid("an object log's budgets and sizes must be positive");
        }
    }

    public ObjectTuning withMemory(long bytes) {
        return new ObjectTuning(
                putsPerSecond,
                minFlushGap,
                hurryBytes,
                brownout,
                rideBytesPerSecond,
                carryAfter,
                carryRatio,
                bytes,
                objectBytes,
                directoryObjects,
                packAfter,
                sweepEvery);
    }

    /** What each of the seven users of memory may hold. */
    public long shareBytes() {
        return memoryBytes / 7;
    }

    /** The size at which a window is full. */
    public long windowBytes() {
        return Math.min(shareBytes() * 3 / 2, 32L * objectBytes);
    }

    /** The size of each of a window's objects. */
    public int windowObjectBytes() {
        return (int) Math.clamp(windowBytes() / 6, 1, 2L * objectBytes);
    }

    /** The load, after compression, from which a service makes more than {@code putsPerSecond}. */
    public long heavyBytesPerSecond() {
        return objectBytes * 2L / 3;
    }

    public long budgetGapNs() {
        return 1_000_000_000L / putsPerSecond;
    }

    /** A pack below this size is hardly worth its requests. */
    public int smallPackBytes() {
        return objectBytes / 8;
    }
}
