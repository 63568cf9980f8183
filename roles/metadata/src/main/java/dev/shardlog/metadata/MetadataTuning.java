package dev.shardlog.metadata;

import dev.shardlog.cluster.Release;

/**
 * What a simulation needs small, or different.
 *
 * @param snapshotEvery how many entries lie between snapshots; the same on every member and every start
 * @param feedCommands how many patches a member keeps for clients that are behind
 * @param compactBytes how much the file grows, at least, before it is rewritten
 * @param sessionCapacity how many sessions and verdicts are remembered, together
 */
public record MetadataTuning(
        int snapshotEvery, int feedCommands, long compactBytes, int sessionCapacity, Release release) {
    public static final MetadataTuning DEFAULT = new MetadataTuning(1024, 1024, 8 << 20);

    public MetadataTuning(int snapshotEvery, int feedCommands, long compactBytes) {
        this(snapshotEvery, feedCommands, compactBytes, 16_384, Release.CURRENT);
    }

    public MetadataTuning with(Release other) {
        return new MetadataTuning(snapshotEvery, feedCommands, compactBytes, sessionCapacity, other);
    }
}
