package dev.shardlog.writer;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges, from one writer's own traffic, which backends have stopped answering. One that has is probed, and trusted again
 * only after a hold-down that doubles each time it fails anew, so shards do not flap.
 */
final class Fallback {
    /** From best to worst. */
    enum Standing {
        TRUSTED,
        /** It answers probes, and its hold-down has not passed. */
        RECOVERING,
        SILENT
    }

    /** Longer than a backend needs to replace one server, and short enough that no write waits three seconds. */
    static final Duration SILENT_AFTER = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(Fallback.class);
    private static final Duration PROBE_EVERY = Duration.ofMillis(500);
    private static final Duration FIRST_HOLD_DOWN = Duration.ofSeconds(5);
    private static final Duration LONGEST_HOLD_DOWN = Duration.ofSeconds(40);

    /** A backend that was trusted for this long starts again from the first hold-down. */
    private static final Duration FORGIVEN_AFTER = Duration.ofMinutes(1);

    private static final class Verdict {
        Standing standing = Standing.TRUSTED;
        Duration holdDown = Duration.ZERO;
        long sinceNs;
        boolean probing;
    }

    private final Loop loop;
    private final Function<String, CompletableFuture<Duration>> probe;
    private final Map<String, Verdict> verdicts = new TreeMap<>();
    private long fallbacks;

    Fallback(Loop loop, Function<String, CompletableFuture<Duration>> probe) {
        this.loop = loop;
        this.probe = probe;
        loop.every(PROBE_EVERY, () -> verdicts.forEach(this::probeIfSuspect));
    }

    Standing standingOf(String backend) {
        Verdict verdict = verdicts.get(backend);
        return verdict == null ? Standing.TRUSTED : verdict.standing;
    }

    /** A shard has waited for this backend, which has made no progress, for {@link #SILENT_AFTER}. */
    void stalled(String backend) {
        Verdict verdict = verdicts.computeIfAbsent(backend, unjudged -> new Verdict());
        if (verdict.standing == Standing.TRUSTED) {
            LOG.warn("backend '{}' has stopped answering; shards leave it if another one answers", backend);
            fallbacks++;
            boolean forgiven = verdict.holdDown.isZero() || loop.hasElapsed(verdict.sinceNs, FORGIVEN_AFTER);
            verdict.holdDown = forgiven
                    ? FIRST_HOLD_DOWN
                    : Collections.min(List.of(LONGEST_HOLD_DOWN, verdict.holdDown.multipliedBy(2)));
        }
        change(verdict, Standing.SILENT);
    }

    /** An operator's order overrides the verdict. */
    void ordered(String backend) {
        verdicts.remove(backend);
    }

    /** The backends that are not trusted now. */
    List<String> suspects() {
        return verdicts.keySet().stream()
                .filter(backend -> standingOf(backend) != Standing.TRUSTED)
                .toList();
    }

    /** How often a trusted backend has fallen silent. */
    long fallbacks() {
        return fallbacks;
    }

    private void probeIfSuspect(String backend, Verdict verdict) {
        if (verdict.standing == Standing.TRUSTED || verdict.probing) {
            return;
        }
        verdict.probing = true;
        loop.when(
                probe.apply(backend),
                took -> {
                    verdict.probing = false;
                    if (verdict.standing == Standing.SILENT) {
                        change(verdict, Standing.RECOVERING);
                    } else if (loop.hasElapsed(verdict.sinceNs, verdict.holdDown)) {
                        LOG.info("backend '{}' answers again; shards return to it", backend);
                        change(verdict, Standing.TRUSTED);
                    }
                },
                failure -> {
                    verdict.probing = false;
                    // A probe's segment dies if its shard happens to link meanwhile, which says nothing of the backend.
                    if (failure.isTransient()) {
                        change(verdict, Standing.SILENT);
                    }
                });
    }

    private void change(Verdict verdict, Standing standing) {
        verdict.standing = standing;
        verdict.sinceNs = loop.nowNs();
    }
}
