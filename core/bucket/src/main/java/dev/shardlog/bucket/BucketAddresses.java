package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Register;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps a run off a bucket at an address that the cluster has not used. A copy there may have the label and the latest mark, and yet
 * lack the last writes, or leave nodes writing to the original. The metadata has the addresses in use, one on each line.
 */
final class BucketAddresses {
    private static final int MOST_KEPT = 64;

    private final Bucket store;
    private final Register record;
    private final BucketLabel label;
    private final ProvedEndpoints endpoints;
    private final BucketSharers sharers;

    BucketAddresses(
            Bucket store, Register record, BucketLabel label, ProvedEndpoints endpoints, BucketSharers sharers) {
        this.store = store;
        this.record = record;
        this.label = label;
        this.endpoints = endpoints;
        this.sharers = sharers;
    }

    /** Another address needs the word of a node that uses the bucket, or an operator's. */
    CompletableFuture<Done> requireKnown(String labelKey) {
        List<String> own = endpoints.addressesInUse();
        return record.read().thenCompose(value -> {
            List<String> known = value.orElse("").lines().toList();
            if (known.isEmpty() || !Collections.disjoint(known, own)) {
                return Done.now();
            }
            String word = labelKey + "-at-"
                    + HexFormat.of().toHexDigits(endpoints.unrefusedAddresses().hashCode());
            return BucketLabel.exists(store, word)
                    .thenCompose(isGiven -> isGiven ? completedFuture(true) : sharers.isVouchedFor())
                    .thenApply(isAccepted -> {
                        if (!isAccepted) {
                            throw Failure.conflict("the cluster has not used it at " + String.join(", ", own)
                                    + ", but at " + known.getLast() + ", so it may be a copy; use 'move-bucket'."
                                    + " If it is the same bucket, or was copied while all its users were stopped,"
                                    + " store any file as " + word);
                        }
                        return Done.DONE;
                    });
        });
    }

    /** Call it only for a proved bucket. An endpoint that is silent counts, so that a later run may start on it alone. */
    CompletableFuture<Done> note() {
        return label.isKnown()
                .thenCompose(isCurrent -> isCurrent ? record.read().thenCompose(this::addOwnTo) : Done.now());
    }

    private CompletableFuture<Done> addOwnTo(Optional<String> value) {
        List<String> own = endpoints.unrefusedAddresses();
        List<String> known = value.orElse("").lines().toList();
        if (known.containsAll(own)) {
            return Done.now();
        }
        List<String> all = Stream.concat(known.stream().filter(address -> !own.contains(address)), own.stream())
                .toList();
        int dropped = Math.max(0, all.size() - Math.max(MOST_KEPT, own.size()));
        return record.replace(value.orElse(null), String.join("\n", all.subList(dropped, all.size())))
                .thenApply(present -> Done.DONE);
    }
}
