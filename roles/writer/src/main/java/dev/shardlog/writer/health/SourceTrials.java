package dev.shardlog.writer.health;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Trial appends on a backend that shards may go back to. They show what writes would meet after a rollback or a fallback. */
final class SourceTrials {
    private static final Duration GAP = Duration.ofMillis(250);

    /** Spans the wait of a write that is late, and the period that reports it. */
    private static final Duration MEMORY = Duration.ofSeconds(3);

    /** Times are those of {@link Loop#awakeNs}, by which the target is measured too. */
    private record Trial(long endedNs, Duration took) {}

    private final Loop loop;
    private final Supplier<CompletableFuture<Duration>> probe;
    private final ArrayDeque<Trial> trials = new ArrayDeque<>();
    private long ended;
    private boolean isProbing;
    private OptionalLong probeEndedNs = OptionalLong.empty();
    /** When the trial under way began. It goes on until one of its probes is answered, as a write would. */
    private OptionalLong beganNs = OptionalLong.empty();

    SourceTrials(Loop loop, Supplier<CompletableFuture<Duration>> probe) {
        this.loop = loop;
        this.probe = probe;
    }

    /** Sends a probe, unless one is under way or has only just been answered. */
    void tryIfDue() {
        Duration gap = beganNs.isPresent() ? loop.timings().knockGap() : GAP;
        if (isProbing || (probeEndedNs.isPresent() && !loop.hasBeenAwake(probeEndedNs.getAsLong(), gap))) {
            return;
        }
        forgetOld();
        isProbing = true;
        Duration lost = underWay();
        beganNs = OptionalLong.of(beganNs.orElse(loop.awakeNs()));
        loop.when(
                probe.get(),
                took -> {
                    trials.addLast(new Trial(loop.awakeNs(), took.plus(lost)));
                    ended++;
                    beganNs = OptionalLong.empty();
                    probeEnded();
                },
                _ -> probeEnded());
    }

    /** Of the trials that have lately ended, and of the one under way. Empty if it is too early to say. Call it once a tick. */
    Optional<Duration> slowest() {
        forgetOld();
        return trials.isEmpty() && underWay().compareTo(loop.timings().backendSilence()) < 0
                ? Optional.empty()
                : Stream.concat(trials.stream().map(Trial::took), Stream.of(underWay()))
                        .max(Comparator.naturalOrder());
    }

    /** As {@link #slowest}, but for the first trial of all once it has ended, since that one met a cold path. */
    Duration slowestWarm() {
        return slowest()
                .flatMap(_ -> trials.stream()
                        .skip(ended == trials.size() ? 1 : 0)
                        .map(Trial::took)
                        .max(Comparator.naturalOrder()))
                .filter(took -> took.compareTo(underWay()) > 0)
                .orElse(underWay());
    }

    /** Whether a trial has ended within this wait of another backend's, and took under half as long. */
    boolean hasOutrun(Duration wait) {
        Trial last = trials.peekLast();
        return last != null
                && !loop.hasBeenAwake(last.endedNs(), wait)
                && last.took().multipliedBy(2).compareTo(wait) < 0;
    }

    private Duration underWay() {
        return beganNs.isEmpty() ? Duration.ZERO : Duration.ofNanos(loop.awakeNs() - beganNs.getAsLong());
    }

    private void forgetOld() {
        trials.removeIf(trial -> loop.hasBeenAwake(trial.endedNs(), MEMORY));
        if (!isProbing && probeEndedNs.isPresent() && loop.hasBeenAwake(probeEndedNs.getAsLong(), MEMORY)) {
            beganNs = OptionalLong.empty();
        }
    }

    private void probeEnded() {
        isProbing = false;
        probeEndedNs = OptionalLong.of(loop.awakeNs());
    }
}
