package dev.shardlog.writer;

import dev.shardlog.log.Destination;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds what a writer's shards hold that is not yet durable, so that stuck shards starve no others. Half of the memory goes to
 * whoever asks first. Then each shard has an even share of three eighths. An entry that is too large for its shard's share
 * borrows from a 32nd that each place has to itself: the servers that shards write to, or the takeovers. Three places of each
 * backend can have loans at once, so one that is stuck takes nothing from the others. One whose servers have fallen silent gets no
 * new loan, and is not among the three.
 */
final class WriteBudget {
    private static final int LOAN_PARTS = 32;
    private static final int PLACES_WITH_LOANS = 3;
    private static final Destination TAKEOVERS = new Destination("", new Placement(List.of()));

    private final OwnedShards shards;
    private final Contacts contacts;
    private final long limitBytes;
    private final Map<Destination, Long> borrowedBytes = new HashMap<>();

    /** At least what the shards hold. Recounting them for every request would cost more than it is worth. */
    private long heldBytesAtMost;

    WriteBudget(OwnedShards shards, Contacts contacts, long limitBytes) {
        this.contacts = contacts;
        this.shards = shards;
        this.limitBytes = limitBytes;
    }

    /** Call it before each request. */
    void recountIfShort() {
        if (heldBytesAtMost >= limitBytes / 2) {
            heldBytesAtMost = heldBytes();
            borrowedBytes.clear();
            for (OwnedShard shard : shards.all()) {
                if (shard.heldBytes() < shareBytes()) {
                    shard.borrowedBytes = 0;
                } else if (shard.borrowedBytes > 0) {
                    borrowedBytes.merge(lenderOf(shard), shard.borrowedBytes, Long::sum);
                }
            }
        }
    }

    boolean admits(OwnedShard shard, int bytes) {
        boolean fits =
                heldBytesAtMost < limitBytes / 2 || shard.heldBytes() + bytes <= shareBytes() || lend(shard, bytes);
        heldBytesAtMost += fits ? bytes : 0;
        return fits;
    }

    private boolean lend(OwnedShard shard, long bytes) {
        if (shard.heldBytes() >= shareBytes() || !canLend(lenderOf(shard))) {
            return false;
        }
        shard.borrowedBytes = bytes;
        borrowedBytes.merge(lenderOf(shard), bytes, Long::sum);
        return true;
    }

    private boolean canLend(Destination place) {
        if (isSilent(place)) {
            return false;
        }
        Long lent = borrowedBytes.get(place);
        return lent != null
                ? lent < limitBytes / LOAN_PARTS
                : borrowedBytes.keySet().stream()
                                .filter(other -> other.backend().equals(place.backend()) && !isSilent(other))
                                .count()
                        < PLACES_WITH_LOANS;
    }

    private boolean isSilent(Destination place) {
        return !place.equals(TAKEOVERS) && contacts.misses(place);
    }

    private long shareBytes() {
        return limitBytes * 3 / 8 / shards.all().size();
    }

    private static Destination lenderOf(OwnedShard shard) {
        ShardLog log = shard.writableLog();
        return log == null ? TAKEOVERS : Destination.of(log.segment());
    }

    long heldBytes() {
        long held = 0;
        for (OwnedShard shard : shards.all()) {
            held += shard.heldBytes();
        }
        return held;
    }
}
