package dev.shardlog.protocol;

import dev.shardlog.runtime.Compact;
import java.time.Duration;

/**
 * Asks a shard that has refused a producer for room, without sending the writes again. The answer is {@link Append.Verdict#TURN},
 * or {@link Append.Verdict#PACED} once the wait is over. A producer that then asks again soon keeps its place.
 *
 * @param writes those of the entries that it would send
 * @param ageMillis how long the first of them has been waiting in the producer
 * @param waitMillis how long the writer may keep the answer back
 */
@Compact
public record TurnRequest(int shard, ProducerId producer, int writes, int bytes, int ageMillis, int waitMillis) {
    public static final Duration LONGEST_WAIT = Duration.ofMillis(1500);

    public boolean isSound(int shards) {
        return shard >= 0
                && shard < shards
                && writes > 0
                && writes <= Limits.REQUEST_WRITES
                && bytes > 0
                && bytes <= Limits.ENTRY_BYTES;
    }
}
