package dev.shardlog.writer.health;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * By how much queues in this writer and in one backend's servers have lately held up knocks. A knock touches no disk and no
 * bucket, so one that is late, and is followed by a quick one, shows a node that is short of CPU. A server that is dead, a link
 * that stays slow and a store that is either show nothing here.
 */
final class Jitter {
    /** Longer than any probation, since a service may have hiccups only while it has shards. */
    private static final Duration MEMORY = Duration.ofSeconds(60);

    /** Times are those of {@link Loop#awakeNs}. */
    private record Knock(long sentNs, long answeredNs) {
        long tookNs() {
            return answeredNs - sentNs;
        }
    }

    private final Loop loop;
    /** By server, the slowest knock of a hiccup that is not over. */
    private final Map<String, Knock> ongoing = new HashMap<>();

    private final Map<String, Long> failedNs = new HashMap<>();
    /** The slowest knock of each hiccup that is over. No two overlap. */
    private final ArrayDeque<Knock> hiccups = new ArrayDeque<>();

    private Duration allowance = Duration.ZERO;

    Jitter(Loop loop) {
        this.loop = loop;
    }

    void answered(String server, long sentNs) {
        // The knocks that an outage has held are answered at its end.
        if (sentNs <= failedNs.getOrDefault(server, Long.MIN_VALUE)) {
            return;
        }
        Knock knock = new Knock(sentNs, loop.awakeNs());
        Knock slowest = ongoing.get(server);
        if (knock.tookNs() > (slowest == null ? ordinaryNs() : slowest.tookNs())) {
            ongoing.put(server, knock);
        } else if (slowest != null && sentNs >= slowest.answeredNs() && knock.tookNs() < slowest.tookNs() / 2) {
            ongoing.remove(server);
            remember(slowest);
        }
    }

    void failed(String server) {
        failedNs.put(server, loop.awakeNs());
        ongoing.remove(server);
    }

    /** How much longer than usual an append may take. It meets each queue twice. One hiccup alone earns nothing. */
    Duration allowance() {
        forgetOld();
        return allowance;
    }

    private void remember(Knock slowest) {
        Knock kept = slowest;
        while (!hiccups.isEmpty() && hiccups.getLast().answeredNs() > slowest.sentNs()) {
            Knock same = hiccups.removeLast();
            kept = same.tookNs() > kept.tookNs() ? same : kept;
        }
        hiccups.addLast(kept);
        recount();
    }

    private void forgetOld() {
        while (!hiccups.isEmpty() && loop.hasBeenAwake(hiccups.getFirst().answeredNs(), MEMORY)) {
            hiccups.removeFirst();
            recount();
        }
    }

    private void recount() {
        // A backend that does die must still be left before its writes are refused.
        long mostNs = loop.timings().backendSilence().toNanos() / 2;
        allowance = hiccups.stream()
                .map(knock -> Duration.ofNanos(Math.min(mostNs, 2 * (knock.tookNs() - ordinaryNs()))))
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(Duration.ZERO);
    }

    private long ordinaryNs() {
        return loop.timings().knockGap().toNanos() / 2;
    }
}
