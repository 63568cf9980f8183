package dev.shardlog.bench.load;

import dev.shardlog.bench.scenario.Curve;
import dev.shardlog.bench.scenario.Scenario;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;

/** When queries fall due: at the scenario's rate, or at a multiple of the most that have been answered in one second. */
final class QueryTimes {
    private final Scenario.Queries spec;
    private final double endS;
    private final int parts;
    private final AtomicIntegerArray answeredBySecond;
    private final AtomicInteger best = new AtomicInteger();

    /** @param parts how many generators share the queries */
    QueryTimes(Scenario.Queries spec, double endS, int parts) {
        this.spec = spec;
        this.endS = endS;
        this.parts = parts;
        this.answeredBySecond = new AtomicIntegerArray((int) Math.ceil(endS));
    }

    /** Any thread may call. */
    void answered(double atS) {
        if (atS < endS) {
            best.accumulateAndGet(answeredBySecond.incrementAndGet((int) atS), Math::max);
        }
    }

    /** At or past the end, if there is no other. */
    double next(double afterS, RandomGenerator random) {
        Curve timesBest = spec.timesBest();
        double perS = timesBest == null ? 0 : timesBest.at(afterS) * best.get() * parts;
        return perS > spec.rate().at(afterS)
                ? afterS + random.nextExponential() / perS
                : spec.rate().next(afterS, endS, 1, random);
    }
}
