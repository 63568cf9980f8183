package dev.shardlog.indexer.log;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Measures how old a replica's searches are: it notes the shards' tails, and times how long they take to become
 * searchable. A replica that cannot learn a tail counts as lagging, since it may be cut off.
 */
public final class Lag {
    private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);
    private static final Duration TOLERATED = Duration.ofSeconds(3);

    /** Longer than any change of writer or of backend keeps a reader waiting. */
    private static final Duration CUT_OFF = Duration.ofSeconds(10);

    /** It only keeps a wild date from overflowing a sum. */
    private static final Duration LONGEST_SUSPENSION = Duration.ofDays(365);

    private final Loop loop;
    private final LogSource log;
    private final List<Integer> shards;
    private final Map<Integer, Long> tails = new HashMap<>();

    /** The latest word on each. A probe that lacks one tail goes on for as long, and the others grow old in it. */
    private final Map<Integer, Long> latest = new HashMap<>();

    private long askedAllNs;
    private long probedNs;
    private long reachedProbeNs;
    private boolean probing = true;
    private boolean asking;
    private boolean caughtUp;

    /** How long the last probe took. The log has gone on meanwhile, so the replica may well be as far behind as that. */
    private long lastMillis;

    /** Whether it has come close to the tail since it opened. */
    private boolean settled;

    /** Whether a start, a pause or a cut has put it behind, and it has not come close to the tail since. */
    private boolean recovering = true;

    private long updatedNs;
    private long updatedGapMicros;

    /** Whether a pause has ended a probe since the tails that it last reached. The present probe says nothing of that time. */
    private boolean interrupted;

    /** Whether the node has stood still since the tails that it last reached were asked for. */
    private boolean woken;

    /** By slot, the position that it had applied, and since when it has had reason to expect more and has got none. */
    private final long[] fed;

    private final long[] fedAwakeNs;

    /** Whether it has been cut off from some shard since it asked for the tails that it last reached, and since it last asked. */
    private boolean cutOff;

    private boolean cutOffInProbe;

    /**
     * Whether it was lagging already when its pause or cut began. Catching up then takes as long as the whole backlog, so it
     * answers again as soon as writes arrive.
     */
    private boolean faultInBacklog;

    /** The slots of which it has got nothing since their cut, or since its pause. */
    private final BitSet starved = new BitSet();

    /** By slot, whether it was lagging when it was last fed. */
    private final BitSet fedInBacklog = new BitSet();

    public Lag(Loop loop, LogSource log, List<Integer> shards) {
        this.loop = loop;
        this.log = log;
        this.shards = shards;
        this.probedNs = loop.nowNs();
        this.reachedProbeNs = probedNs;
        this.updatedNs = probedNs;
        this.updatedGapMicros = loop.clockGapMicros();
        this.askedAllNs = probedNs;
        this.fed = new long[shards.size()];
        this.fedAwakeNs = new long[shards.size()];
        Arrays.fill(fedAwakeNs, loop.awakeNs());
    }

    public void update(long[] searchable) {
        long suspendedNs = suspendedNs();
        if (suspendedNs > 0 || loop.hasElapsed(updatedNs, TOLERATED)) {
            reachedProbeNs -= suspendedNs;
            interrupted = true;
            beginFault(isInBacklogAt(updatedNs));
            starved.set(0, shards.size());
            woken = true;
            lastMillis = faultInBacklog ? measuredMillis() : lastMillis;
            probe();
        }
        updatedNs = loop.nowNs();
        updatedGapMicros = loop.clockGapMicros();
        if (probing && tails.size() == shards.size()) {
            long[] wanted = shards.stream().mapToLong(tails::get).toArray();
            probing = !Positions.reach(searchable, wanted);
            if (!probing) {
                caughtUp = true;
                reachedProbeNs = probedNs;
                woken = false;
                interrupted = false;
                cutOff = cutOffInProbe;
                lastMillis = TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - probedNs);
                recovering &= lastMillis > TOLERATED.toMillis() / 2;
                settled |= lastMillis <= TOLERATED.toMillis() / 2;
            }
        }
        if (!probing && loop.hasElapsed(probedNs, PROBE_PERIOD)) {
            probe();
        }
        if (!asking && tails.size() < shards.size()) {
            ask();
        }
    }

    private void ask() {
        boolean all = loop.hasElapsed(probedNs, TOLERATED) && loop.hasElapsed(askedAllNs, PROBE_PERIOD);
        askedAllNs = all ? loop.nowNs() : askedAllNs;
        List<Integer> asked = shards.stream()
                .filter(shard -> all || !tails.containsKey(shard))
                .toList();
        long forProbeNs = probedNs;
        Consumer<Map<Integer, Long>> hear = found -> {
            asking = false;
            if (probedNs == forProbeNs) {
                asked.forEach(latest::remove);
                latest.putAll(found);
                found.forEach(tails::putIfAbsent);
            }
        };
        asking = true;
        loop.when(log.tails(asked), hear, failure -> hear.accept(Map.of()));
    }

    /**
     * Looks for a shard whose writes do not arrive. One that has no writer takes none, so it is no reason to refuse searches.
     *
     * @param awaitsLog by slot, whether the replica has asked for more and has got none
     * @param takesWrites by shard, whether the metadata gives it an open segment and a writer that is up
     */
    public void watch(long[] applied, IntPredicate awaitsLog, IntPredicate takesWrites) {
        for (int slot = 0; slot < applied.length; slot++) {
            Long tail = latest.get(shards.get(slot));
            boolean expects =
                    tail == null ? takesWrites.test(shards.get(slot)) : applied[slot] < tail && awaitsLog.test(slot);
            if (!expects || applied[slot] > fed[slot]) {
                // After a pause, what it had in hand says nothing of the log.
                starved.set(slot, starved.get(slot) && expects && tail == null);
                fedInBacklog.set(slot, isInBacklogAt(updatedNs));
                fed[slot] = applied[slot];
                fedAwakeNs[slot] = loop.awakeNs();
            } else if (loop.hasBeenAwake(fedAwakeNs[slot], CUT_OFF) && loop.hasElapsed(probedNs, CUT_OFF)) {
                beginFault(fedInBacklog.get(slot));
                starved.set(slot);
                cutOff = true;
                cutOffInProbe = true;
            }
        }
        if (faultInBacklog && starved.isEmpty()) {
            faultInBacklog = false;
            woken = false;
            cutOff = false;
            cutOffInProbe = false;
        }
    }

    public static boolean takesWrites(ClusterState state, int shard) {
        Member owner = state.ownerOf(shard);
        return owner != null && owner.up() && state.shard(shard).isOpen();
    }

    private void beginFault(boolean inBacklog) {
        if (!woken && !cutOff) {
            faultInBacklog = inBacklog;
            recovering |= !inBacklog;
        }
    }

    private boolean isInBacklogAt(long ns) {
        return lastMillis > TOLERATED.toMillis()
                || (probing && tails.size() == shards.size() && ns - probedNs > TOLERATED.toNanos());
    }

    /** Whether it has long got nothing of some shard, and so may lack writes of any age. */
    public boolean isCutOff() {
        return cutOff;
    }

    private void probe() {
        cutOffInProbe = false;
        probing = true;
        probedNs = loop.nowNs();
        tails.clear();
        latest.clear();
    }

    /** Whether the node has been paused for long, and some write that was acknowledged meanwhile may not be searchable yet. */
    public boolean hasSlept() {
        return woken || loop.hasElapsed(updatedNs, TOLERATED) || suspendedNs() > 0;
    }

    /**
     * For how long the machine may have been suspended since the last update. That stops the monotonic clock too, so only the date
     * shows it. A date that has merely leapt costs one probe.
     */
    private long suspendedNs() {
        long gainedMicros = loop.clockGapMicros() - updatedGapMicros;
        long gainedNs = Math.min(TimeUnit.MICROSECONDS.toNanos(gainedMicros), LONGEST_SUSPENSION.toNanos());
        return gainedNs > PROBE_PERIOD.toNanos() ? gainedNs : 0;
    }

    /** Whether every write that was acknowledged before the replica opened is searchable. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    public boolean isRecovering() {
        return recovering || hasSlept() || cutOff;
    }

    public boolean isLagging() {
        return !settled || hasSlept() || cutOff || measuredMillis() > TOLERATED.toMillis();
    }

    /** Whether it is well on the way to lagging, for want of writes that it knows of. */
    private boolean isBehind() {
        return tails.size() == shards.size() && probeMillis() > TOLERATED.toMillis() / 2;
    }

    /** Whether it is lagging, or was well on the way to that when last measured. */
    public boolean isSlow() {
        return isLagging() || isBehind() || lastMillis > TOLERATED.toMillis() / 2;
    }

    /** How far it is behind. After a pause, that counts from the last tails that it reached. */
    public long millis() {
        return interrupted || hasSlept() ? stalenessMillis() : measuredMillis();
    }

    /** How long the last probe took, or the present one has taken if that is longer. */
    private long measuredMillis() {
        return Math.max(lastMillis, probeMillis());
    }

    /** Once it {@linkplain #hasCaughtUp has caught up}: every write that was acknowledged this long ago is searchable. */
    public long stalenessMillis() {
        return Math.ceilDiv(loop.nowNs() - reachedProbeNs + suspendedNs(), 1_000_000);
    }

    private long probeMillis() {
        return probing ? TimeUnit.NANOSECONDS.toMillis(loop.nowNs() - probedNs) : 0;
    }
}
