package dev.shardlog.bench.verdict;

import dev.shardlog.bench.metrics.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Everything that a run's clients sent and got back, by shard. */
public final class RunHistory {
    /** What is kept for one shard. */
    public record OfShard(Ledger ledger, Replay replay, Reading.Agreement agreement, Waits waits) {}

    private final Verdict verdict;
    private final List<OfShard> shards = new ArrayList<>();

    /** Takes each shard's tail before the first write. */
    public RunHistory(long[] tails, Verdict verdict) {
        this.verdict = verdict;
        for (int shard = 0; shard < tails.length; shard++) {
            Ledger ledger = new Ledger(shard, tails[shard], verdict);
            shards.add(new OfShard(ledger, new Replay(ledger, verdict), new Reading.Agreement(), new Waits()));
        }
    }

    public Verdict verdict() {
        return verdict;
    }

    public int shards() {
        return shards.size();
    }

    public OfShard of(int shard) {
        return shards.get(shard);
    }

    public long[] ackedEnds() {
        return shards.stream().mapToLong(shard -> shard.ledger().ackedEnd()).toArray();
    }

    public List<Waits> waits(Set<Integer> spared) {
        return IntStream.range(0, shards())
                .filter(shard -> !spared.contains(shard))
                .mapToObj(shard -> of(shard).waits())
                .toList();
    }
}
