package dev.shardlog.writer;

import dev.shardlog.log.ShardLog;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds what a writer's shards hold that is not yet durable, so that stuck shards starve no others. Half of the memory goes to
 * whoever asks first. Then each shard has an even share of three eighths. An entry that is too large for its shard's share
 * borrows from a sixteenth that each backend has to itself, as do the shards that are being taken over.
 */
final class WriteBudget {
    private final OwnedShards shards;
    private final long limitBytes;
    private final Map<String, Long> borrowedBytes = new HashMap<>();

    /** At least what the shards hold. Recounting them for every request would cost more than it is worth. */
    private long heldBytesAtMost;

    WriteBudget(OwnedShards shards, long limitBytes) {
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
                } else {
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
        if (shard.heldBytes() >= shareBytes() || borrowedBytes.getOrDefault(lenderOf(shard), 0L) >= limitBytes / 16) {
            return false;
        }
        shard.borrowedBytes = bytes;
        borrowedBytes.merge(lenderOf(shard), bytes, Long::sum);
        return true;
    }

    private long shareBytes() {
        return limitBytes * 3 / 8 / shards.all().size();
    }

    private static String lenderOf(OwnedShard shard) {
        ShardLog log = shard.writableLog();
        return log == null ? "" : log.segment().backend();
    }

    long heldBytes() {
        long held = 0;
        for (OwnedShard shard : shards.all()) {
            held += shard.heldBytes();
        }
        return held;
    }
}
