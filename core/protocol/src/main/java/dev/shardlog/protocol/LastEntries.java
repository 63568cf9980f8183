package dev.shardlog.protocol;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a writer for a producer's last entry in each of some shards. The answer is also a fence: no entry that was resolved
 * by {@link Aliases} older than the answer's can be added to a shard that it covers. Every earlier owner of that shard is
 * sealed, and every later one learns of its shards from a later state.
 *
 * @param current names that the answer's aliases have to be right for. A writer answers for no shard while it holds one
 * @param holder for a named producer. The answer then fences its earlier holders in the same way, and an earlier holder is refused
 * @param notice for a client's request that is about to be sent
 */
@WireName("writer.last-entries")
public record LastEntries(
        ProducerId producer,
        List<Integer> shards,
        UsedNames current,
        @Nullable Holder holder,
        @Nullable Notice notice) implements Request<LastEntries.Found>, Request.FromClient {
    public LastEntries(ProducerId producer, List<Integer> shards, UsedNames current) {
        this(producer, shards, current, null, null);
    }

    /**
     * Which shards a sequence is sent to. Every writer remembers a producer's highest, for the time when one of those shards is away.
     *
     * @param shards as {@link java.util.BitSet#toLongArray} gives them
     * @param complete whether no other shard has this sequence, and none a later one
     * @param ballot orders the checks of rival requests; 0 in a first check. In an answer, the highest that the writer has heard, or 0
     *     if the sequence has no rival there
     * @param admits whether the check has passed, so that the shards may take the request unless a higher ballot has been heard
     */
    public record Notice(
            long sequence,
            long[] shards,
            boolean complete,
            @Since(value = BALLOTS_LEVEL, hint = true) long ballot,
            @Since(value = BALLOTS_LEVEL, hint = true) boolean admits) {
        public static final int BALLOTS_LEVEL = 6;

        /** For the rest of a request of which a part is logged, which no rival's check can pass any more. */
        public static final long BEYOND_ALL = Long.MAX_VALUE;

        public Notice(long sequence, long[] shards, boolean complete) {
            this(sequence, shards, complete, 0, false);
        }
    }

    /**
     * @param epoch the named producer's
     * @param shardEpochs by shard. An owner from before these does not answer, since it may lack later entries
     */
    public record Holder(long epoch, int[] shardEpochs) {}

    @Override
    public void refuseWhatOnlyNodesMay() {
        if (holder == null || notice != null || !producer.isNamed()) {
            throw new Failure(Failure.Kind.DENIED, "a client may ask only for a named producer's last entries");
        }
    }

    @Override
    public List<Request.Holder> holders() {
        return holder == null ? List.of() : List.of(new Request.Holder(producer.issuedMicros(), holder.epoch()));
    }

    /**
     * @param aliases the version that the writer knows
     * @param shards only those that it can write to, and in which that entry is released
     * @param heard what it remembered before the request's notice; null if that had none
     */
    public record Found(
            long aliases, List<Last> shards, @Nullable Notice heard) {
        public Found(long aliases, List<Last> shards) {
            this(aliases, shards, null);
        }
    }

    /**
     * @param sequence 0 if there is none
     * @param checksum its {@link Entry#fingerprint}
     * @param forgotten whether the shard may have forgotten the producer; then {@code sequence} is the highest that it can have had
     * @param requestShards for a named producer, how many shards have a part of that request
     * @param previous for a named producer, the sequence of its entry before that in this shard, or 0
     */
    public record Last(
            int shard,
            long sequence,
            int checksum,
            long position,
            boolean forgotten,
            int requestShards,
            long previous) {
        public Last(int shard, long sequence, int checksum, long position, boolean forgotten) {
            this(shard, sequence, checksum, position, forgotten, 0, 0);
        }
    }
}
