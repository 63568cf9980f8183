package dev.shardlog.writer.intake;

import dev.shardlog.log.Destination;
import dev.shardlog.log.ShardLog;
import dev.shardlog.loglet.Placement;
import dev.shardlog.writer.health.Contacts;
import dev.shardlog.writer.health.PlaceTrials;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds what a writer's shards hold that is not yet durable, so that stuck shards starve no others. Half of the memory goes to
 * whoever asks first. Then each shard has an even share of three eighths. An entry that is too large for its shard's share
 * borrows from a 32nd that each place has to itself: the servers that shards write to, or the takeovers. Three places of each
 * backend can have loans at once, so one that is stuck takes nothing from the others. One whose servers have fallen silent gets no
 * new loan, and is not among the three. Nor is one that confirms nothing, for a place that has passed a trial since: whatever has
 * stopped the one, such as a dead bucket, has then not stopped the other.
 */
public final class WriteBudget {
    private static final int LOAN_PARTS = 32;

    /** Small changes may pass a share that feeds have filled by this part of it. */
    private static final int SMALL_CHANGE_PARTS = 8;

    private static final int PLACES_WITH_LOANS = 3;
    private static final Duration STUCK = Duration.ofSeconds(1);
    private static final Destination TAKEOVERS = new Destination("", new Placement(List.of()));

    private final OwnedShards shards;
    private final Contacts contacts;
    private final PlaceTrials trials;
    private final long limitBytes;
    private final Map<Destination, Long> borrowedBytes = new HashMap<>();
    /** For how long each place whose loans are stuck has confirmed nothing. */
    private final Map<Destination, Duration> stalls = new HashMap<>();

    /** At least what the shards hold. Recounting them for every request would cost more than it is worth. */
    private long heldBytesAtMost;

    public WriteBudget(OwnedShards shards, Contacts contacts, PlaceTrials trials, long limitBytes) {
        this.trials = trials;
        this.contacts = contacts;
        this.shards = shards;
        this.limitBytes = limitBytes;
    }

    boolean isShort() {
        return heldBytesAtMost >= limitBytes / 2;
    }

    /** Call it before each request. */
    public void recountIfShort() {
        if (isShort()) {
            heldBytesAtMost = heldBytes();
            borrowedBytes.clear();
            stalls.clear();
            for (OwnedShard shard : shards.all()) {
                if (shard.heldBytes() < shareBytes()) {
                    shard.borrowedBytes = 0;
                } else if (shard.borrowedBytes > 0) {
                    borrowedBytes.merge(lenderOf(shard), shard.borrowedBytes, Long::sum);
                    if (shard.progress.stalled().compareTo(STUCK) >= 0) {
                        stalls.put(lenderOf(shard), shard.progress.stalled());
                    }
                }
            }
        }
    }

    /** Call it once a tick. It tries the places that stuck loans keep from borrowing, before a write needs that. */
    public void watch() {
        recountIfShort();
        if (!isShort() || stalls.isEmpty()) {
            return;
        }
        for (OwnedShard shard : shards.all()) {
            ShardLog log = shard.writableLog();
            Destination place = lenderOf(shard);
            if (log != null && !borrowedBytes.containsKey(place) && !isSilent(place) && !hasTurn(place)) {
                trials.request(log);
            }
        }
    }

    boolean admits(OwnedShard shard, int bytes, boolean small) {
        boolean fits = fitsWithoutLoan(shard, bytes, small) || lend(shard, bytes);
        heldBytesAtMost += fits ? bytes : 0;
        return fits;
    }

    /** Whether it would admit this much, after what the shard has promised. */
    public boolean hasRoom(OwnedShard shard, int bytes, boolean small) {
        long promised = shard.line.promisedBytes() + shard.costly.line.promisedBytes();
        return fitsWithoutLoan(shard, small ? bytes : promised + bytes, small)
                || (shard.heldBytes() + promised < shareBytes() && canLend(lenderOf(shard)));
    }

    private boolean fitsWithoutLoan(OwnedShard shard, long bytes, boolean small) {
        long extraBytes = shareBytes() / SMALL_CHANGE_PARTS;
        return !isShort()
                || shard.heldBytes() + bytes
                        <= shareBytes() + (small && bytes <= extraBytes ? shard.borrowedBytes + extraBytes : 0);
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
        return lent != null ? lent < limitBytes / LOAN_PARTS : hasTurn(place);
    }

    private boolean hasTurn(Destination place) {
        return borrowedBytes.keySet().stream()
                        .filter(other -> isRival(other, place))
                        .count()
                < PLACES_WITH_LOANS;
    }

    private boolean isRival(Destination borrower, Destination place) {
        return borrower.backend().equals(place.backend())
                && !isSilent(borrower)
                && !trials.hasPassedWithin(place, stalls.getOrDefault(borrower, Duration.ZERO));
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
