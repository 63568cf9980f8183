package dev.shardlog.broker.store;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.runtime.Disk;
import java.time.Duration;

/**
 * Sizes and periods of a broker's storage. None of them carries safety.
 *
 * @param fileBytes the size at which a journal file is closed
 * @param ioBytes the largest single read or write; a multiple of 4,096
 * @param queueBytes how much may wait for the disk before appends are refused
 * @param reserveBytes the free space below which appends are refused, kept for repairs and for regrouping
 * @param commitGap the least time between the starts of two group commits
 * @param settle how long a file is left alone after a change, in case all of it dies or its space is wanted again
 * @param regroupAfter the age at which a journal file is rewritten in segment order, unless the broker is busy
 * @param deleteBytesPerSecond the pace at which unused files are deleted while the disk is not full
 * @param busyFiles a broker is busy while it has so many journal files that are too young to be merged. They should stand for
 *     a rate at which padding is a small part of them
 */
public record StorageTuning(
        int fileBytes,
        int ioBytes,
        int queueBytes,
        long reserveBytes,
        Duration commitGap,
        Duration settle,
        Duration regroupAfter,
        long scrubBytesPerSecond,
        long deleteBytesPerSecond,
        int busyFiles) {
    public StorageTuning {
        require(fileBytes <= 1 << 30, "positions in a file fit 31 bits");
        require(ioBytes > 0 && ioBytes % Disk.DIRECT_ALIGNMENT == 0, "reads and writes are whole pages");
    }

    public static final StorageTuning DEFAULT = new StorageTuning(
            128 << 20,
            1 << 20,
            64 << 20,
            256 << 20,
            Duration.ofNanos(500_000),
            Duration.ofSeconds(5),
            Duration.ofMinutes(2),
            8 << 20,
            192 << 20,
            16);

    /** Rolls, recycles and regroups files within a short simulation, under any load. */
    public static final StorageTuning SMALL = new StorageTuning(
            64 << 10,
            8 << 10,
            1 << 20,
            128 << 10,
            Duration.ofMillis(1),
            Duration.ofSeconds(1),
            Duration.ofSeconds(3),
            1 << 20,
            2 << 20,
            Integer.MAX_VALUE);

    public StorageTuning withBusyFiles(int files) {
        return new StorageTuning(
                fileBytes,
                ioBytes,
                queueBytes,
                reserveBytes,
                commitGap,
                settle,
                regroupAfter,
                scrubBytesPerSecond,
                deleteBytesPerSecond,
                files);
    }
}
