package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Evidence;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Judges one plan's target by each writer's {@link Evidence}. Falling back protects writes at once and undoes itself, and a
 * rollback does neither. So it asks for trouble that outlasts a stall, and for a source that does clearly better meanwhile.
 * See journal/guard-that-compares.md.
 */
final class Guard {
    /** From best to worst. */
    enum Kind {
        CALM,
        /** Too early to say, so the soak starts again. */
        UNSETTLED,
        /** The trouble lasts, and a rollback would not end it. */
        NO_BETTER_SOURCE,
        BREACH
    }

    /** @param trouble what lasts; empty for the first two kinds */
    record Finding(Kind kind, String trouble) {
        static final Finding CALM = new Finding(Kind.CALM, "");
        static final Finding UNSETTLED = new Finding(Kind.UNSETTLED, "");
    }

    /** The ways in which a period can be bad. Each needs more of them than one stall of 2 s can spoil. */
    private enum Symptom {
        /** The answers that a stall has held all leave at its end. */
        SLOW(3),
        REFUSING(4),
        /** The shards have fallen back, so no write waits for this verdict. */
        FAILING_PROBES(5);

        final int periods;

        Symptom(int periods) {
            this.periods = periods;
        }
    }

    /** Longer than the gaps between the answers of a very slow target. */
    private static final Duration MEMORY = Duration.ofSeconds(10);

    /** Busy cores slow a long path more than a short one, so a source must be this many times quicker. */
    private static final int MARGIN = 3;

    /** The bad periods of one symptom on one writer, and those of them in which the source was not seen to do as badly. */
    private static final class Count {
        int bad;
        int targetAlone;
    }

    /** What one writer has reported since it was last calm for long. */
    private final class Account {
        final Map<Symptom, Count> counts = new TreeMap<>();
        long period = -1;
        long troubledNs = loop.nowNs();
        boolean isNewPeriod;
        OptionalLong sourceMicros = OptionalLong.empty();

        Finding hear(Plan plan, Condition said, Evidence.Writes ofAll) {
            Evidence evidence = Evidence.of(said, plan.to());
            if (evidence.order() < plan.order()) {
                return Traffic.of(said, plan.to()).distrusted() > 0 ? Finding.UNSETTLED : Finding.CALM;
            }
            isNewPeriod = evidence.period() != period;
            period = evidence.period();
            sourceMicros = slowestSource(plan, said);
            if (loop.hasElapsed(troubledNs, MEMORY)) {
                counts.clear();
            }
            Finding found = worst(List.of(
                    judgeWaits(plan, evidence.writes()),
                    judgeRefusals(plan, evidence.writes(), ofAll),
                    judgeDoubt(plan, evidence.doubt())));
            if (found.kind() != Kind.CALM) {
                troubledNs = loop.nowNs();
            }
            return found;
        }

        private Finding judgeWaits(Plan plan, Evidence.Writes writes) {
            Pacing pacing = plan.pacing();
            if (!pacing.isSlow(writes)) {
                if (writes.p99Micros() > 0) {
                    counts.remove(Symptom.SLOW);
                }
                return Finding.CALM;
            }
            // A tight limit needs no margin from a source that keeps it, and that is too quick to be short of CPU.
            long keptMicros =
                    Math.min(1000 * pacing.maxP99Millis(), micros(loop.timings().coldPath()));
            return count(
                    Symptom.SLOW,
                    Math.max(writes.p99Micros() / MARGIN, keptMicros),
                    "the p99 wait on " + plan.to() + " stayed over " + pacing.maxP99Millis() + " ms, and was "
                            + writes.p99Micros() / 1000 + " ms");
        }

        private Finding judgeRefusals(Plan plan, Evidence.Writes own, Evidence.Writes ofAll) {
            if (own.failed() == 0 || !plan.pacing().failsTooMany(ofAll)) {
                return Finding.CALM;
            }
            return count(
                    Symptom.REFUSING,
                    Math.max(own.p99Micros(), own.heldMicros()) / MARGIN,
                    "for " + Symptom.REFUSING.periods + " s, too many writes to " + plan.to()
                            + (ofAll.refused() > ofAll.late() ? " were refused: " : " were not logged in time: ")
                            + ofAll.failed() + " of " + ofAll.offered() + " in the last");
        }

        private Finding judgeDoubt(Plan plan, Evidence.Doubt doubt) {
            if (!doubt.isDistrusted()) {
                return Finding.CALM;
            }
            return worst(List.of(
                    doubt.silentMicros() > 0
                            ? compare(doubt.silentMicros() / MARGIN, plan.to() + " stopped answering in time")
                            : Finding.UNSETTLED,
                    doubt.vainMicros() > 0
                            ? compare(doubt.vainMicros() / MARGIN, plan.to() + " passes probes, and takes no writes")
                            : Finding.UNSETTLED,
                    doubt.failedProbeMicros() > 0
                            ? count(
                                    Symptom.FAILING_PROBES,
                                    doubt.failedProbeMicros() / MARGIN,
                                    plan.to() + " stayed too slow for shards to return to it")
                            : Finding.UNSETTLED));
        }

        /** Trials begin with the first bad period, so that one counts without them. */
        private Finding count(Symptom symptom, long mostSourceMicros, String trouble) {
            Count count = counts.computeIfAbsent(symptom, _ -> new Count());
            if (isNewPeriod) {
                count.bad++;
                count.targetAlone += sourceMicros.orElse(0) <= mostSourceMicros ? 1 : 0;
            }
            Finding found = compare(mostSourceMicros, trouble);
            int periods = found.kind() == Kind.BREACH ? count.targetAlone : count.bad;
            return periods >= symptom.periods ? found : Finding.UNSETTLED;
        }

        private Finding compare(long mostSourceMicros, String trouble) {
            return sourceMicros.isEmpty()
                    ? Finding.UNSETTLED
                    : new Finding(
                            sourceMicros.getAsLong() <= mostSourceMicros ? Kind.BREACH : Kind.NO_BETTER_SOURCE,
                            trouble);
        }
    }

    private final Loop loop;
    private final Map<String, Account> accounts = new TreeMap<>();

    Guard(Loop loop) {
        this.loop = loop;
    }

    Finding judge(Plan plan, ClusterState state, Map<String, Condition> conditions) {
        Map<String, Condition> writers = new TreeMap<>();
        state.members(Role.WRITER).stream()
                .filter(Member::up)
                .forEach(writer ->
                        writers.put(writer.name(), conditions.getOrDefault(writer.name(), Condition.STARTING)));
        Evidence.Writes ofAll = writers.values().stream()
                .map(said -> Evidence.of(said, plan.to()).writes())
                .reduce(Evidence.Writes.NONE, Evidence.Writes::and);
        return worst(writers.entrySet().stream()
                .map(writer -> accounts.computeIfAbsent(writer.getKey(), _ -> new Account())
                        .hear(plan, writer.getValue(), ofAll))
                .toList());
    }

    private static OptionalLong slowestSource(Plan plan, Condition writer) {
        long slowest = 0;
        for (String source : plan.sources()) {
            OptionalLong trial = Evidence.trialMicros(writer, source);
            if (trial.isEmpty()) {
                return trial;
            }
            slowest = Math.max(slowest, trial.getAsLong());
        }
        return OptionalLong.of(slowest);
    }

    private static Finding worst(List<Finding> findings) {
        return findings.stream().max(Comparator.comparing(Finding::kind)).orElse(Finding.CALM);
    }

    private static long micros(Duration duration) {
        return TimeUnit.MICROSECONDS.convert(duration);
    }
}
