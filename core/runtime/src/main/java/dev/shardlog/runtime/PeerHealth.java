package dev.shardlog.runtime;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * This node's verdict on each of its peers of one kind, from its own traffic. A verdict is about one link: another node may
 * reach a peer that this one cannot. No verdict carries safety, so suspicion is quick. Forgiveness is slow, and slower after
 * each relapse, so that work does not move to and fro.
 *
 * <pre>
 * TRUSTED   -> SUSPECT     calls have waited in silence, several have failed in a row, or the caller says so
 * SUSPECT   -> PROBATION   a call or a probe is answered; with no probe, the first probation has passed
 * PROBATION -> SUSPECT     as from TRUSTED, and one failure is enough. The probation starts again
 * PROBATION -> TRUSTED     the probation has passed; with a probe, the next one must be answered too
 * </pre>
 *
 * <p>Silence is measured by {@link Loop#awakeNs}, so a pause of this node is not blamed on a peer. A peer that is
 * trusted and has no call waiting costs no timer.
 *
 * @param <P> names a peer
 */
public final class PeerHealth<P> {
    /** From best to worst. */
    public enum Standing {
        TRUSTED,
        /** It answers again, and has not done so for long. Better than nothing. */
        PROBATION,
        SUSPECT
    }

    /**
     * How quickly to suspect and to forgive.
     *
     * @param silence for how long calls may wait while the peer answers none of them
     * @param failures how many calls may fail in a row. One may be a connection that broke; the next shows that none can be made
     * @param probeGap the pause between the probes of a peer that is not trusted
     * @param firstProbation for how long a suspect must answer. Each relapse doubles it
     * @param longestProbation the most that it grows to. After twice this long in trust, a relapse counts as a first fault
     */
    public record Policy(
            Duration silence, int failures, Duration probeGap, Duration firstProbation, Duration longestProbation) {}

    private static final int TICKS_OF_SILENCE = 5;

    private final Loop loop;
    private final Policy policy;
    private final Duration tick;
    private final @Nullable Function<P, CompletableFuture<?>> probe;
    private final Map<P, Verdict> verdicts = new LinkedHashMap<>();
    private BiConsumer<P, Standing> listener = (peer, standing) -> {};
    private long suspicions;

    /** With no probe, time alone gives a suspect another chance. That suits callers who hedge, since they risk little. */
    public PeerHealth(Loop loop, Policy policy) {
        this(loop, policy, null);
    }

    /** A probe must end by itself. If its failure is not transient, it says nothing of the peer. */
    public PeerHealth(Loop loop, Policy policy, @Nullable Function<P, CompletableFuture<?>> probe) {
        this.loop = loop;
        this.policy = policy;
        this.tick = policy.silence().dividedBy(TICKS_OF_SILENCE);
        this.probe = probe;
    }

    /** Sets who is told of each change of standing, just after it. */
    public void onChange(BiConsumer<P, Standing> listener) {
        this.listener = listener;
    }

    public Standing standingOf(P peer) {
        Verdict verdict = verdicts.get(peer);
        return verdict == null ? Standing.TRUSTED : verdict.standing;
    }

    public boolean trusts(P peer) {
        return standingOf(peer) == Standing.TRUSTED;
    }

    /** Why the peer was last suspected, in words for an operator. */
    public String reasonOf(P peer) {
        Verdict verdict = verdicts.get(peer);
        return verdict == null ? "" : verdict.reason;
    }

    /** Those that are suspect or on probation. */
    public List<P> distrusted() {
        return verdicts.keySet().stream().filter(peer -> !trusts(peer)).toList();
    }

    /** The best standing first. Equals keep their order. */
    public List<P> ranked(List<P> peers) {
        for (P peer : peers) {
            if (!trusts(peer)) {
                return peers.stream()
                        .sorted(Comparator.comparing(this::standingOf))
                        .toList();
            }
        }
        return List.copyOf(peers);
    }

    /** How often a trusted peer has become suspect. */
    public long suspicions() {
        return suspicions;
    }

    /**
     * Judges by a call, and returns it. Only a failure of kind {@code UNKNOWN} counts against the peer: any other is its answer.
     * Do not watch a call that a healthy peer may hold for longer than the silence, unless {@link #answered} is called meanwhile.
     */
    public <R> CompletableFuture<R> watch(P peer, CompletableFuture<R> call) {
        Verdict verdict = verdictOn(peer);
        verdict.began();
        return call.whenComplete((answer, error) -> {
            verdict.waiting--;
            if (error != null
                    && Failure.cause(error) instanceof Failure failure
                    && failure.kind() == Failure.Kind.UNKNOWN) {
                verdict.failed(failure.getMessage());
            } else {
                verdict.answered();
            }
        });
    }

    /** Notes a sign of life that {@link #watch} does not see, such as an early part of an answer. */
    public void answered(P peer) {
        Verdict verdict = verdicts.get(peer);
        if (verdict != null) {
            verdict.answered();
        }
    }

    /** Notes a failure that {@link #watch} does not see. */
    public void failed(P peer, String reason) {
        verdictOn(peer).failed(reason);
    }

    /** Suspects at once, on the caller's own evidence, such as a peer that says that its disk is full. */
    public void suspect(P peer, String reason) {
        verdictOn(peer).suspect(reason);
    }

    /** Drops all that is known, since the peer is gone or replaced, or an operator vouches for it. The listener is not told. */
    public void forget(P peer) {
        Verdict verdict = verdicts.remove(peer);
        if (verdict != null) {
            verdict.forgotten = true;
            verdict.next.cancel();
        }
    }

    private Verdict verdictOn(P peer) {
        return verdicts.computeIfAbsent(peer, Verdict::new);
    }

    private final class Verdict {
        final P peer;
        Standing standing = Standing.TRUSTED;
        long sinceNs;
        Duration probation = Duration.ZERO;
        String reason = "";
        int waiting;
        long quietSinceNs;
        int failures;
        boolean ticking;
        boolean probing;
        boolean forgotten;
        /** With no probe, what time alone will bring next. */
        Loop.Timer next = () -> {};

        Verdict(P peer) {
            this.peer = peer;
        }

        void began() {
            if (waiting++ == 0) {
                quietSinceNs = loop.awakeNs();
            }
            if (!ticking) {
                ticking = true;
                loop.schedule(tick, this::tick);
            }
        }

        void tick() {
            ticking = waiting > 0 && !forgotten;
            if (ticking) {
                loop.schedule(tick, this::tick);
                if (loop.hasBeenAwake(quietSinceNs, policy.silence())) {
                    suspect("no answer for " + policy.silence().toMillis() + " ms");
                }
            }
        }

        void answered() {
            quietSinceNs = loop.awakeNs();
            failures = 0;
            if (standing == Standing.SUSPECT) {
                become(Standing.PROBATION);
            }
        }

        void failed(String why) {
            if (++failures >= policy.failures() || standing != Standing.TRUSTED) {
                suspect(why);
            }
        }

        void suspect(String why) {
            if (standing == Standing.TRUSTED) {
                suspicions++;
                Duration longest = policy.longestProbation();
                boolean relapse = !probation.isZero() && !loop.hasElapsed(sinceNs, longest.multipliedBy(2));
                probation = relapse
                        ? Duration.ofNanos(Math.min(2 * probation.toNanos(), longest.toNanos()))
                        : policy.firstProbation();
            }
            reason = why;
            become(Standing.SUSPECT);
        }

        void become(Standing now) {
            if (forgotten) {
                return;
            }
            boolean changed = standing != now;
            standing = now;
            sinceNs = loop.nowNs();
            next.cancel();
            if (probe != null) {
                probeLater(probe);
            } else if (now == Standing.SUSPECT) {
                next = loop.schedule(policy.firstProbation(), () -> become(Standing.PROBATION));
            } else if (now == Standing.PROBATION) {
                next = loop.schedule(probation, () -> become(Standing.TRUSTED));
            }
            if (changed) {
                listener.accept(peer, now);
            }
        }

        void probeLater(Function<P, CompletableFuture<?>> how) {
            if (probing || forgotten || standing == Standing.TRUSTED) {
                return;
            }
            probing = true;
            loop.when(
                    loop.sleep(policy.probeGap())
                            .thenCompose(woken -> forgotten
                                    ? CompletableFuture.completedFuture(woken)
                                    : how.apply(peer).thenApply(answer -> Done.DONE)),
                    done -> {
                        probing = false;
                        if (standing == Standing.PROBATION && loop.hasElapsed(sinceNs, probation)) {
                            become(Standing.TRUSTED);
                        }
                        answered();
                        probeLater(how);
                    },
                    failure -> {
                        probing = false;
                        if (failure.isTransient()) {
                            suspect(failure.getMessage());
                        }
                        probeLater(how);
                    });
        }
    }
}
