package dev.shardlog.protocol;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/**
 * Asks a writer for a producer's last entry in each of some shards. The answer is also a fence: no entry that was resolved
 * by {@link Aliases} older than the answer's can be added to a shard that it covers. Every earlier owner of that shard is
 * sealed, and every later one learns of its shards from a later state.
 *
 * @param current names that the answer's aliases have to be right for. A writer answers for no shard while it holds one
 */
@WireName("writer.last-entries")
public record LastEntries(ProducerId producer, List<Integer> shards, UsedNames current)
        implements Request<LastEntries.Found> {
    /**
     * @param aliases the version that the writer knows
     * @param shards only those that it can write to, and in which that entry is released
     */
    public record Found(long aliases, List<Last> shards) {}

    /**
     * @param sequence 0 if there is none
     * @param checksum its {@link Entry#fingerprint}
     * @param forgotten whether the shard may have forgotten the producer; then {@code sequence} is the highest that it can have had
     */
    public record Last(int shard, long sequence, int checksum, long position, boolean forgotten) {}
}
