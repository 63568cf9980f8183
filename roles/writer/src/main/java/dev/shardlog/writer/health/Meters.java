package dev.shardlog.writer.health;

import dev.shardlog.cluster.Evidence;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A {@link Meter} for each backend, what they measured in the last whole period, and the {@link Evidence} that guards need. */
public final class Meters {
    private final Loop loop;
    private final Metadata metadata;
    private final Fallback fallback;
    private final Map<String, Meter> meters = new TreeMap<>();
    private final Map<String, SourceTrials> trials = new TreeMap<>();
    private final Map<String, Meter.Period> periods = new TreeMap<>();
    private final Map<String, Long> figures = new TreeMap<>();
    private final EarlierOverload overload = new EarlierOverload();
    private long takenNs;
    private long periodCount;
    private long order;

    public Meters(Loop loop, Metadata metadata, Fallback fallback) {
        this.loop = loop;
        this.metadata = metadata;
        this.fallback = fallback;
        takenNs = loop.nowNs();
        loop.every(Traffic.PERIOD, this::endPeriod);
    }

    public Meter of(String backend) {
        return meters.computeIfAbsent(backend, _ -> new Meter());
    }

    /** Doubts and trials are as of now, so that a dead target does not wait for the end of a period. */
    public Map<String, Long> figures() {
        Map<String, Long> all = new TreeMap<>(figures);
        for (Plan plan : guardedPlans()) {
            new Evidence(order, periodCount, writesOn(plan.to()), fallback.doubtOf(plan.to())).report(plan.to(), all);
        }
        trials.forEach((source, tried) -> tried.slowest()
                .map(took -> took.plus(fallback.hiccupOf(source)))
                .ifPresent(wait -> Evidence.reportTrial(source, TimeUnit.MICROSECONDS.convert(wait), all)));
        return all;
    }

    private void endPeriod() {
        long periodNs = loop.nowNs() - takenNs;
        takenNs += periodNs;
        periodCount++;
        order = metadata.state().order().version();
        periods.clear();
        for (String backend : metadata.state().backends().keySet()) {
            periods.put(backend, of(backend).take(periodNs, fallback.suspects().contains(backend)));
        }
        overload.add(periods.values().stream().map(Meter.Period::all).reduce(Traffic.NONE, Traffic::and), order);
        figures.clear();
        periods.forEach((backend, period) -> period.all().report(backend, figures));
    }

    private Evidence.Writes writesOn(String target) {
        Meter.Period period = periods.get(target);
        return period == null ? Evidence.Writes.NONE : overload.leftOutOf(period.blamed());
    }

    /** A plan may be paused for days, so its sources are tried only while its target is in trouble. Call it once a tick. */
    public void trySources() {
        for (Plan plan : guardedPlans()) {
            Evidence.Writes writes = writesOn(plan.to());
            if (writes.failed() > 0
                    || plan.pacing().isSlow(writes)
                    || fallback.suspects().contains(plan.to())) {
                plan.sources().forEach(source -> trialsOn(source).tryIfDue());
            }
        }
    }

    private SourceTrials trialsOn(String source) {
        return trials.computeIfAbsent(
                source,
                _ -> new SourceTrials(
                        loop, () -> fallback.probe(source, loop.timings().backendSilence())));
    }

    private List<Plan> guardedPlans() {
        return metadata.state().plans().stream().filter(Plan::isGuarding).toList();
    }
}
