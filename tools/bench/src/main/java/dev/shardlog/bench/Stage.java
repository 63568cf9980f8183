package dev.shardlog.bench;

import dev.shardlog.bench.load.Workload;
import dev.shardlog.bench.metrics.Clock;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.verdict.Hashes;
import dev.shardlog.bench.verdict.RunHistory;
import dev.shardlog.bench.verdict.Verdict;
import dev.shardlog.client.api.HttpApi;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What the parts of one run share.
 *
 * @param say tells the person who is watching what has just happened
 */
public record Stage(
        Scenario scenario,
        Part part,
        Workload workload,
        HttpApi api,
        RunHistory history,
        Clock clock,
        RunThreads workers,
        Consumer<String> say) {

    public Verdict verdict() {
        return history.verdict();
    }

    public int shards() {
        return history.shards();
    }

    /** The shards that this generator writes and judges. */
    public int[] ownShards() {
        return part.shards(shards()).toArray();
    }

    public String index() {
        return workload.index();
    }

    /** Each user draws from a stream of its own, so that its choices follow from the seed alone. */
    public SplittableRandom random(String user) {
        return new SplittableRandom(Hashes.mix(scenario.seed(), user.hashCode()));
    }

    /** What only one part of a run draws must not come from a stream that all of them follow. */
    public RandomGenerator contents(RandomGenerator common) {
        return part.count() == 1 ? common : new SplittableRandom(Hashes.mix(common.nextLong(), part.number()));
    }
}
