package dev.shardlog.metadata;

/**
 * The sizes that a simulation needs small.
 *
 * @param snapshotEvery how many entries lie between snapshots; the same on every member and every start
 * @param feedCommands how many commands a member keeps for clients that are behind
 * @param compactBytes how much the file grows, at least, before it is rewritten
 */
public record MetadataTuning(int snapshotEvery, int feedCommands, long compactBytes) {
    public static final MetadataTuning DEFAULT = new MetadataTuning(1024, 1024, 8 << 20);
}
