package dev.shardlog.archive;

import java.time.Duration;

/**
 * How the archive is cut and cleaned.
 *
 * @param objectsPerImage the most that a recovery has to read
 * @param listingLag how long after a new image the objects before the previous one are deleted
 */
public record ArchiveTuning(int objectsPerImage, Duration listingLag) {
    public static final ArchiveTuning DEFAULT = new ArchiveTuning(1000, Duration.ofMinutes(10));
}
