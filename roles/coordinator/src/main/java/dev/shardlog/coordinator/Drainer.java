package dev.shardlog.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Segment;
import dev.shardlog.log.SegmentCopy;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Moves a draining backend's ended segments elsewhere, oldest first. Each copy gets an id of its own and replaces its
 * original in one commit, so an attempt that fails at any point leaves only an orphan.
 */
final class Drainer {
    /** Short segments cost round trips rather than bytes, so several shards are copied at once, sharing the rate. */
    private static final int AT_ONCE = 8;

    private static final int HELD_BYTES = 40 << 20;

    private final Loop loop;
    private final MemoryQueue memory;
    private final DrainTurns turns;
    private final Metadata metadata;
    private final Function<String, Backend> backends;
    private final DrainRoom room;
    private final StoreRoom store;

    /** By shard, when its copy began. */
    private final Map<Integer, Long> copying = new HashMap<>();

    /** By backend, the servers that did not vouch for its storage when they were last asked. */
    private final Map<String, Set<String>> doubtful = new HashMap<>();

    private String trouble = "";

    /** Shards take turns, so that some whose copies keep failing hold up no others. */
    private int nextShard;

    Drainer(Loop loop, String name, Metadata metadata, Function<String, Backend> backends) {
        this.loop = loop;
        this.memory = new MemoryQueue(loop, HELD_BYTES);
        this.turns = new DrainTurns(loop, name);
        this.metadata = metadata;
        this.backends = backends;
        this.store = new StoreRoom(loop);
        this.room = new DrainRoom(loop, metadata, conditions -> {
            turns.hear(conditions);
            store.hear(metadata.state(), conditions);
            run();
        });
    }

    /** Ends the drain of a backend that holds nothing more, or that shards have been ordered back to. */
    static Optional<Command> finish(ClusterState state) {
        return state.backends().values().stream()
                .filter(spec -> spec.drain() != null && (!state.isInUse(spec.name()) || state.isDesired(spec.name())))
                .findFirst()
                .map(spec -> new CopyCommand.EndDrain(spec.name(), requireNonNull(spec.drain())));
    }

    void run() {
        ClusterState state = metadata.state();
        if (room.isEmpty() || !turns.isMine(state)) {
            turns.forgetFailures();
            return;
        }
        for (int turn = 0; turn < state.shards().size() && copying.size() < AT_ONCE; turn++) {
            Chain chain = state.shard(nextShard).chain();
            nextShard = (nextShard + 1) % state.shards().size();
            for (BackendSpec spec : state.backends().values()) {
                BackendSpec.Drain drain = state.drainOf(spec.name()).orElse(null);
                if (drain != null && room.allowsCopyTo(drain.to())) {
                    chain.segments().stream()
                            .filter(segment ->
                                    segment.end() != null && segment.backend().equals(spec.name()))
                            .findFirst()
                            .ifPresent(segment -> start(segment, chain.copies(), drain));
                }
            }
        }
    }

    /** Why the last attempt failed, while there is something to drain; otherwise empty. */
    String trouble() {
        ClusterState state = metadata.state();
        return state.backends().keySet().stream()
                        .anyMatch(backend -> state.drainOf(backend).isPresent())
                ? room.lacking().orElse(trouble)
                : "";
    }

    Map<String, Long> figures() {
        return turns.figures();
    }

    /** The copies under way share the rate that the drain has now. It is 0 once the drain has ended, turned elsewhere or run out of room. */
    private long rateOfOneCopy(String from, String to) {
        BackendSpec.Drain drain = metadata.state().drainOf(from).orElse(null);
        long rate = drain == null || !drain.to().equals(to)
                ? 0
                : Math.min(drain.bytesPerSecond(), room.bytesPerSecondTo(to));
        return rate == 0 ? 0 : Math.max(1, rate / Math.max(1, copying.size()));
    }

    private void start(Segment segment, int copies, BackendSpec.Drain drain) {
        int shard = segment.id().shard();
        Set<String> avoided = new HashSet<>(room.crampedIn(drain.to()));
        avoided.addAll(doubtful.getOrDefault(drain.to(), Set.of()));
        Optional<Placement> placement = backends.apply(drain.to()).placeAvoiding(shard, avoided);
        long spareBytes = LogArchive.covers(metadata.state(), drain.to())
                ? requireNonNull(segment.end()).bytes()
                : 0;
        if (placement.isEmpty()) {
            trouble = "backend '" + drain.to() + "' to take a drain's copies";
            turns.failed(copying.values());
        } else if (!store.fits(spareBytes)) {
            trouble = store.lacking(spareBytes).orElse(trouble);
        } else if (copying.putIfAbsent(shard, loop.nowNs()) == null) {
            Destination to = new Destination(drain.to(), placement.get());
            SegmentId id = Chain.copyId(shard, copies + 1);
            LongSupplier rate = () -> rateOfOneCopy(segment.backend(), drain.to());
            loop.when(
                    store.reserve(
                            spareBytes,
                            requireFit(to)
                                    .thenCompose(fit -> metadata.commit(new CopyCommand.BeginCopy(id)))
                                    .thenCompose(
                                            granted -> SegmentCopy.run(loop, memory, backends, segment, id, to, rate))
                                    .thenCompose(copied -> requireFit(to))
                                    .thenCompose(fit -> spare(segment, id, to))
                                    .thenCompose(spared -> adopt(segment, id, to, to.placement(), spared))),
                    adopted -> {
                        trouble = "";
                        turns.forgetFailures();
                        copying.remove(shard);
                        run();
                    },
                    failure -> {
                        trouble = "a drain's copy of segment " + segment.id() + ": " + failure.getMessage();
                        copying.remove(shard);
                        if (room.bytesPerSecondTo(drain.to()) == 0 || hasRescueEnded(segment.backend(), drain)) {
                            // Servers delete an unfinished copy only once the next has its number.
                            loop.detach(metadata.commit(new CopyCommand.BeginCopy(Chain.copyId(shard, copies + 2))));
                        } else {
                            turns.failed(copying.values());
                        }
                    });
        }
    }

    /** No command ends a drain that a lifecycle rule began. */
    private boolean hasRescueEnded(String from, BackendSpec.Drain drain) {
        return drain.since() == 0 && !metadata.state().isDrained(from, drain.to());
    }

    /** It is asked before a copy to save the work, and after it since the copy's own requests may show a lifecycle rule. */
    private CompletableFuture<Done> requireFit(Destination to) {
        List<String> holders =
                to.placement().holders().stream().map(Placement.Holder::name).toList();
        return backends.apply(to.backend()).fitness().thenApply(fitness -> {
            doubtful.put(to.backend(), fitness.doubtful());
            return fitness.require(holders);
        });
    }

    /** Waits until the bucket has a copy too, if it should, and gives whether it does. */
    private CompletableFuture<Boolean> spare(Segment original, SegmentId copy, Destination to) {
        ClusterState state = metadata.state();
        if (!LogArchive.covers(state, to.backend()) || !state.isDrained(original.backend(), to.backend())) {
            return completedFuture(false);
        }
        return backends.apply(LogArchive.BACKEND)
                .keepSpare(
                        to.backend(),
                        copy,
                        to.placement(),
                        requireNonNull(original.end()).length())
                .exceptionally(error -> {
                    throw Failure.retryable("the bucket must have it too, unless archive=off: "
                            + Failure.of(error).getMessage());
                })
                .thenCompose(whole -> whole ? completedFuture(true) : spare(original, copy, to));
    }

    /**
     * A broker that has restarted may have lost what it confirmed, so the metadata refuses the copy. It is then sealed and
     * counted, which gives each block its second copy again, and offered in the name of the runs that were there for that.
     */
    private CompletableFuture<ClusterState> adopt(
            Segment original, SegmentId copy, Destination to, Placement runs, boolean spared) {
        return metadata.commit(
                        new CopyCommand.AdoptCopy(original.id(), copy, new Destination(to.backend(), runs), spared))
                .exceptionallyCompose(error -> {
                    Placement latest = latestRuns(runs);
                    if (Failure.of(error).kind() != Failure.Kind.CONFLICT || latest.equals(runs)) {
                        throw Failure.of(error);
                    }
                    return backends.apply(to.backend())
                            .loglet(copy, to.placement())
                            .findTail()
                            .thenCompose(tail -> {
                                if (tail != requireNonNull(original.end()).length()) {
                                    throw Failure.conflict("brokers have lost a part of it");
                                }
                                return adopt(original, copy, to, latest, spared);
                            });
                });
    }

    private Placement latestRuns(Placement placement) {
        ClusterState state = metadata.state();
        return new Placement(placement.holders().stream()
                .map(holder -> {
                    Member member = state.members().get(holder.name());
                    return member == null || member.role() != Role.BROKER || state.hasLeft(holder.name())
                            ? holder
                            : new Placement.Holder(holder.name(), member.incarnation());
                })
                .toList());
    }
}
