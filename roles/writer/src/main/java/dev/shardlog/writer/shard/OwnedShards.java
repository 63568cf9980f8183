package dev.shardlog.writer.shard;

import dev.shardlog.log.ShardLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shards that a writer owns, by number. */
public final class OwnedShards {
    private @Nullable OwnedShard[] byNumber = new OwnedShard[0];
    private final List<OwnedShard> all = new ArrayList<>();

    public @Nullable OwnedShard get(int shard) {
        return shard >= 0 && shard < byNumber.length ? byNumber[shard] : null;
    }

    public @Nullable ShardLog writableLog(int shard) {
        OwnedShard owned = get(shard);
        return owned == null ? null : owned.writableLog();
    }

    /** By how much the timestamps of any are ahead of the cluster's time. */
    public long aheadMicros() {
        return all.stream()
                .flatMap(shard -> Stream.ofNullable(shard.writableLog()))
                .mapToLong(log -> log.clock().aheadMicros())
                .max()
                .orElse(0);
    }

    public List<OwnedShard> all() {
        return all;
    }

    public void add(OwnedShard owned) {
        if (owned.number >= byNumber.length) {
            byNumber = Arrays.copyOf(byNumber, 2 * owned.number + 1);
        }
        byNumber[owned.number] = owned;
        all.add(owned);
    }

    public void remove(OwnedShard owned) {
        byNumber[owned.number] = null;
        all.remove(owned);
    }
}
