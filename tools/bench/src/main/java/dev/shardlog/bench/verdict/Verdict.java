package dev.shardlog.bench.verdict;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts how often each promise was put to the test and how often it broke. Any thread may call. */
public final class Verdict {
    private static final int EXAMPLES_KEPT = 5;

    /** What became of one promise. */
    public record Outcome(Promise promise, long tested, long broken, List<String> examples) {
        public Outcome plus(Outcome other) {
            return new Outcome(
                    promise,
                    tested + other.tested,
                    broken + other.broken,
                    Stream.concat(examples.stream(), other.examples.stream())
                            .limit(EXAMPLES_KEPT)
                            .toList());
        }
    }

    private record Tally(LongAdder tested, AtomicLong broken, List<String> examples) {}

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);

    public Verdict() {
        for (Promise promise : Promise.values()) {
            tallies.put(promise, new Tally(new LongAdder(), new AtomicLong(), new CopyOnWriteArrayList<>()));
        }
    }

    public void tested(Promise promise, long times) {
        requireNonNull(tallies.get(promise)).tested().add(times);
    }

    public void broken(Promise promise, String how) {
        Tally tally = requireNonNull(tallies.get(promise));
        if (tally.broken().incrementAndGet() <= EXAMPLES_KEPT) {
            tally.examples().add(how);
        }
    }

    public void check(Promise promise, boolean kept, Supplier<String> how) {
        tested(promise, 1);
        if (!kept) {
            broken(promise, how.get());
        }
    }

    /** Returns whether it was kept, which it was if there is no flaw. */
    public boolean check(Promise promise, Optional<String> flaw) {
        check(promise, flaw.isEmpty(), flaw::orElseThrow);
        return flaw.isEmpty();
    }

    public List<Outcome> outcomes() {
        List<Outcome> outcomes = new ArrayList<>();
        tallies.forEach((promise, tally) -> outcomes.add(
                new Outcome(promise, tally.tested().sum(), tally.broken().get(), List.copyOf(tally.examples()))));
        return outcomes;
    }

    public List<Promise> brokenPromises() {
        return outcomes().stream()
                .filter(outcome -> outcome.broken() > 0)
                .map(Outcome::promise)
                .toList();
    }
}
