package dev.shardlog.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Remembers the {@link StoredTails} that services vouch for, until the state has them. It works with or without a leader. */
final class TailWitness {
    private static final Duration RECORD_GAP = Duration.ofMillis(250);
    private static final Duration TIDY_PERIOD = Duration.ofSeconds(1);

    /** A segment is stored before it is linked, and a probe's never is. */
    private static final Duration UNLINKED_FOR = Duration.ofMinutes(1);

    private static final Duration UNRECORDED_FOR = Duration.ofDays(1);

    private final Loop loop;
    private final Supplier<ClusterState> state;
    private final Supplier<Optional<Function<Command, CompletableFuture<?>>>> leader;
    private final Trigger recording;
    private final Map<SegmentId, Long> tails = new TreeMap<>();
    private final Map<SegmentId, Long> heardAtNs = new HashMap<>();
    private boolean committing;

    /** @param leader gives the way to commit, while this member leads */
    TailWitness(
            Loop loop,
            Network network,
            Supplier<ClusterState> state,
            Supplier<Optional<Function<Command, CompletableFuture<?>>>> leader) {
        this.loop = loop;
        this.state = state;
        this.leader = leader;
        this.recording = new Trigger(loop, RECORD_GAP, this::record);
        network.serve(StoredTails.Vouch.class, vouch -> {
            StoredTails.decode(vouch.tails()).forEach((id, tail) -> {
                tails.merge(id, tail, Math::max);
                heardAtNs.put(id, loop.nowNs());
            });
            recording.request();
            return Done.now();
        });
        network.serve(
                StoredTails.Ask.class, ask -> completedFuture(new StoredTails.Unrecorded(StoredTails.encode(tails))));
        loop.every(TIDY_PERIOD, () -> {
            if (!tails.isEmpty()) {
                record();
            }
        });
    }

    private void record() {
        ClusterState now = state.get();
        if (!now.isCreated()) {
            // A spare never learns what has been recorded.
            heardAtNs.values().removeIf(atNs -> loop.hasElapsed(atNs, UNRECORDED_FOR));
            tails.keySet().retainAll(heardAtNs.keySet());
            return;
        }
        if (committing) {
            return;
        }
        Map<SegmentId, Long> recorded = StoredTails.recordedIn(now);
        tails.entrySet()
                .removeIf(heard ->
                        heard.getValue() <= recorded.getOrDefault(heard.getKey(), 0L) || isSpent(heard.getKey(), now));
        heardAtNs.keySet().retainAll(tails.keySet());
        if (tails.keySet().stream().anyMatch(id -> isUnended(id, now))) {
            leader.get().ifPresent(commit -> {
                recorded.putAll(tails);
                recorded.keySet().removeIf(id -> !isUnended(id, now));
                committing = true;
                loop.after(
                        loop.within(
                                loop.timings().metadataCall(),
                                "recording tails",
                                commit.apply(StoredTails.record(now, recorded))),
                        () -> committing = false);
            });
        }
    }

    private boolean isSpent(SegmentId id, ClusterState now) {
        return id.shard() >= now.shards().size()
                || !(now.shard(id.shard()).chain().fate(id) instanceof Fate.Open)
                || (!isUnended(id, now) && loop.hasElapsed(heardAtNs.getOrDefault(id, 0L), UNLINKED_FOR));
    }

    private static boolean isUnended(SegmentId id, ClusterState now) {
        return now.shard(id.shard()).chain().unended().stream()
                .anyMatch(segment -> segment.id().equals(id));
    }
}
