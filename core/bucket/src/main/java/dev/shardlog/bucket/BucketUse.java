package dev.shardlog.bucket;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Register;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node uses a bucket for, and with whom.
 *
 * @param record holds the id of the label
 * @param marks holds the latest of the {@link BucketMarks}. Its reads may be late even when they find nothing
 * @param sharers the other nodes that are up, and must be on the same bucket
 * @param isSharerDown whether another such node is down, and may come back
 * @param dataPrefix starts the keys that could not be made again if they went to another bucket
 * @param expected prefixes of which one must have a key, if there are any, for a bucket to get its first label
 * @param trialPeriod the time between trials, each of which costs a few small requests
 * @param wasLeft asks the {@link MoveMarks}, before a bucket gets its first label
 * @param addresses holds the {@link BucketAddresses}; null if a copy elsewhere can lack nothing that was confirmed to a client
 */
public record BucketUse(
        Register record,
        Register marks,
        Supplier<List<Address>> sharers,
        BooleanSupplier isSharerDown,
        String dataPrefix,
        Supplier<List<String>> expected,
        Duration trialPeriod,
        Supplier<CompletableFuture<Boolean>> wasLeft,
        @Nullable Register addresses) {
    /** For a use that is as old as the cluster, so that every move carries its label, and whose data can be made again. */
    public BucketUse(
            Register record,
            Register marks,
            Supplier<List<Address>> sharers,
            BooleanSupplier isSharerDown,
            String dataPrefix,
            Supplier<List<String>> expected,
            Duration trialPeriod) {
        this(
                record,
                marks,
                sharers,
                isSharerDown,
                dataPrefix,
                expected,
                trialPeriod,
                () -> CompletableFuture.completedFuture(false),
                null);
    }
}
