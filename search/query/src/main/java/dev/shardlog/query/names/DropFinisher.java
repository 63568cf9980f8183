package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Stored;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Retirement;
import dev.shardlog.protocol.Limits;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Done;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finishes deletions: it has every shard's writer log the drop, and then retires the old mapping. The node that began one does this at
 * once. Every other node's gateway steps in if it lingers, so a crash cannot leave a name half deleted.
 */
final class DropFinisher {
    private static final Duration PATROL = Duration.ofSeconds(3);
    private static final int SWEPT_CHARS = 1 << 19;

    /** When this node first saw each retired mapping. They age by its monotonic clock, which no date moves. */
    private final Map<String, Long> retiredNs = new HashMap<>();

    private final Access access;
    private final IndexClient.Log log;
    private final Map<String, CompletableFuture<Done>> running = new HashMap<>();
    private Set<String> seenBefore = Set.of();
    private final Map<Long, CompletableFuture<Long>> releases = new HashMap<>();

    DropFinisher(Access access, IndexClient.Log log) {
        this.access = access;
        this.log = log;
        access.loop.every(PATROL, this::patrol);
    }

    private void patrol() {
        Set<String> seen =
                new TreeSet<>(access.metadata.state().values(Names.CLEARING).keySet());
        for (String key : seen) {
            if (seenBefore.contains(key)) {
                access.loop.detach(clear(key.substring(Names.CLEARING.length())));
            }
        }
        seenBefore = seen;
        sweep(access.metadata.state());
    }

    /** One attempt. It does nothing to a name that needs no clearing. */
    CompletableFuture<Done> clear(String name) {
        ClusterState state = access.metadata.state();
        Stored clearing = state.values().get(Names.CLEARING + name);
        if (clearing == null) {
            return Done.now();
        }
        int generation = Names.of(state, name).generation() - 1;
        String scope = Names.scope(name, generation);
        CompletableFuture<Done> attempt = running.get(scope);
        if (attempt == null) {
            attempt = release(clearing.version())
                    .thenCompose(aheadMicros ->
                            access.awaitTime().thenApply(known -> access.metadata.nowMicros() + aheadMicros))
                    .thenCompose(droppedMicros -> access.metadata
                            .commit(finish(name, scope, clearing.version(), droppedMicros))
                            .exceptionally(Access::retryConflict))
                    .thenApply(finished -> Done.DONE);
            running.put(scope, attempt);
            access.loop.after(attempt, () -> running.remove(scope));
        }
        return attempt;
    }

    /** One attempt to see every shard finish the changes up to a version of the metadata. The names of one change share it. */
    CompletableFuture<Long> release(long version) {
        CompletableFuture<Long> attempt = releases.get(version);
        if (attempt == null) {
            attempt = log.release(version, access.loop.nowNs() + NameHolder.WRITERS_TIMEOUT.toNanos());
            releases.put(version, attempt);
            access.loop.after(attempt, () -> releases.remove(version));
        }
        return attempt;
    }

    /** The mapping outlives every idempotency key, so that a replica which replays a write finds the same outcome. */
    private Command.Put finish(String name, String scope, long clearingVersion, long droppedMicros) {
        return new Command.Put(
                Map.of(Names.CLEARING + name, clearingVersion),
                Retirement.once(access.metadata.state(), scope, droppedMicros),
                List.of(Names.CLEARING + name));
    }

    /** Removes the retired mappings whose time is up. If another node is first, this commit loses and changes nothing. */
    private void sweep(ClusterState state) {
        Map<String, Long> expected = new TreeMap<>();
        List<String> removals = new ArrayList<>();
        long chars = 0;
        retiredNs.keySet().retainAll(state.values(Names.RETIRED).keySet());
        Set<String> restorable = Retirement.restorable(state);
        for (Map.Entry<String, Stored> retired : state.values(Names.RETIRED).entrySet()) {
            long sinceNs = retiredNs.computeIfAbsent(retired.getKey(), key -> access.loop.nowNs());
            if (chars < SWEPT_CHARS
                    && !Names.isClearing(state, Names.nameOf(retired.getKey().substring(Names.RETIRED.length())))
                    && !restorable.contains(retired.getKey())
                    && access.loop.hasElapsed(sinceNs, Limits.KEY_LIFETIME)) {
                String scope = retired.getKey().substring(Names.RETIRED.length());
                String guard = Mappings.INDEXES + scope;
                expected.put(guard, state.versionOf(guard));
                expected.put(retired.getKey(), retired.getValue().version());
                // A mapping may be too large for one command. Without its guard, nobody reads what is left of it.
                List<String> keys = new ArrayList<>(List.of(guard));
                keys.addAll(Mappings.storedFields(state, scope).keySet());
                keys.add(retired.getKey());
                for (int i = 0; i < keys.size() && chars < SWEPT_CHARS; i++) {
                    removals.add(keys.get(i));
                    chars += keys.get(i).length() + 8;
                }
            }
        }
        if (!removals.isEmpty()) {
            access.loop.detach(access.metadata.commit(new Command.Put(expected, Map.of(), removals)));
        }
    }
}
