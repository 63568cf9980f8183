package dev.shardlog.indexer.segments;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.indexer.segments.Peers.Peer;
import dev.shardlog.indexer.segments.SegmentMessages.Offer;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the segments that the leader offers and this copy lacks. A segment is transferred, waits until this copy has
 * applied the log as far as it was built, and is installed. Fresh, small and large segments each have their own turns.
 */
final class SegmentIntake {
    private static final long SMALL_BYTES = 32 << 20;
    private static final int SPARE_SEGMENTS = 32;

    private static final int MOST_WAITING = 64;
    private static final int MOST_REMEMBERED = 4096;

    private enum Turn {
        FRESH(3),
        SMALL(1),
        LARGE(1);

        final int atOnce;

        Turn(int atOnce) {
            this.atOnce = atOnce;
        }

        static Turn of(Offer offer) {
            return offer.fresh() ? FRESH : offer.bytes() <= SMALL_BYTES ? SMALL : LARGE;
        }
    }

    /** @param positions how far to apply first. A document that is ahead of this copy would stay behind in its old segment */
    private record Arrived(StoredSegment segment, Offer offer, long[] positions) {}

    /** Those that wait in vain for an earlier leader take no turn from the present one. */
    private record Begun(Turn turn, @Nullable Peer from) {}

    private final SegmentExchange node;
    private final LocalCopy copy;
    private final Peers peers;
    private final Offers own;
    private final Runnable onArrival;
    private final Map<String, Begun> transfers = new HashMap<>();
    private final List<Arrived> waiting = new ArrayList<>();

    /** The segment that has arrived last in each turn. */
    private final Map<Turn, String> lastArrived = new EnumMap<>(Turn.class);

    /** Segments that have been here. One that was dropped holds nothing that this copy lacks. */
    private final SequencedSet<String> known = new LinkedHashSet<>();

    /** By offer, what the leader had applied when it was first listed. Nothing in the segment is later. */
    private final Map<String, long[]> listedAt = new HashMap<>();

    private @Nullable Peer leader;
    private SegmentMessages.@Nullable Status status;
    private Map<String, Offer> offered = Map.of();
    private int installingFresh;

    SegmentIntake(SegmentExchange node, LocalCopy copy, Peers peers, Offers own, Runnable onArrival) {
        this.node = node;
        this.copy = copy;
        this.peers = peers;
        this.own = own;
        this.onArrival = onArrival;
    }

    /** Call whenever the leader, its status or this copy's positions may have changed. With no leader, all is given up. */
    void follow(@Nullable Peer peer) {
        SegmentMessages.Status latest = peer == null ? null : peer.status;
        leader = peer;
        // A new leader's first status lists nothing, and what has come so far may well be on its list too.
        if (!Objects.equals(latest, status)
                && (latest == null || !latest.offers().isEmpty())) {
            status = latest;
            offered = new LinkedHashMap<>();
            (latest == null ? List.<Offer>of() : latest.offers()).forEach(offer -> offered.put(offer.id(), offer));
            listedAt.keySet().retainAll(offered.keySet());
            offered.keySet()
                    .forEach(id ->
                            listedAt.putIfAbsent(id, requireNonNull(latest).applied()));
            startTransfers();
        }
        installArrived();
    }

    /** Whether pending text waits for this copy itself, and not for the leader. */
    boolean isInstalling() {
        return installingFresh > 0
                || waiting.stream().anyMatch(arrived -> arrived.offer().fresh());
    }

    /** Whether fresh segments have arrived, and none will be installed unless this copy applies more of the log. */
    boolean isAheadOfCopy() {
        return installingFresh == 0
                && !Positions.reach(copy.applied(), reach())
                && transfers.values().stream().noneMatch(begun -> begun.turn() == Turn.FRESH);
    }

    /** How far the oldest fresh segment that waits needs the log applied. */
    long[] reach() {
        return waiting.stream()
                .filter(arrived -> arrived.offer().fresh())
                .map(Arrived::positions)
                .min(Arrays::compare)
                .orElse(copy.applied());
    }

    /** The largest merge that this copy needs of its own, which is none unless it has far more segments than the leader. */
    long mergeBytes() {
        long leaders =
                offered.values().stream().filter(offer -> !offer.merged()).count();
        long extra = own.count() - leaders - SPARE_SEGMENTS;
        return Math.max(0, extra) * SMALL_BYTES;
    }

    private void startTransfers() {
        List<Offer> lacking = new ArrayList<>();
        for (Offer offer : offered.values()) {
            if (own.holds(offer.id())) {
                remember(offer.id());
            } else if (!known.contains(offer.id()) && (offer.fresh() || isWithinReach(offer))) {
                lacking.add(offer);
            }
        }
        lacking.sort(comparingLong(offer -> offer.fresh() ? 0 : offer.bytes()));
        for (Offer offer : lacking) {
            Turn turn = Turn.of(offer);
            if (leader != null
                    && !transfers.containsKey(offer.id())
                    && waiting.size() < MOST_WAITING
                    && (offer.fresh() || !isStillInstalling(turn))
                    && transfers.values().stream()
                                    .filter(new Begun(turn, leader)::equals)
                                    .count()
                            < turn.atOnce
                    && copy.expectFields(offer.fields())) {
                transfer(offer, turn);
            }
        }
    }

    /** A busy copy installs more slowly than it transfers, and merged segments would pile up on its disk. */
    private boolean isStillInstalling(Turn turn) {
        String id = lastArrived.get(turn);
        return id != null
                && (waiting.stream().anyMatch(arrived -> arrived.offer().id().equals(id)) || own.isInstalling(id));
    }

    /** A copy that is further behind could not install it before the leader has merged it again. */
    private boolean isWithinReach(Offer offer) {
        return Positions.reach(copy.applied(), requireNonNull(listedAt.get(offer.id())));
    }

    private void transfer(Offer offer, Turn turn) {
        String id = offer.id();
        Peer first = leader;
        long[] leadersApplied = requireNonNull(listedAt.get(id));
        transfers.put(id, new Begun(turn, first));
        Worker worker = new Worker() {
            @Override
            public <T> CompletableFuture<T> run(Callable<T> task) {
                return copy.run(node.worker(offer.fresh()), () -> {
                    // The folder may belong to the next opening by now.
                    if (copy.store().isDown()) {
                        throw Failure.retryable("the partition is closed");
                    }
                    return task.call();
                });
            }
        };
        Transfer transfer = new Transfer(
                node,
                copy.partition().id(),
                copy.store().folder(),
                worker,
                offer,
                offer.fresh() ? Transfer.Pace.FRESH : Transfer.Pace.MERGED,
                id + ".");
        node.loop.when(
                transfer.run(() -> leader != null && offered.containsKey(id) ? leader.member.address() : null)
                        .exceptionallyCompose(error -> transfer.deleteAll().thenApply(deleted -> {
                            throw Failure.of(error);
                        }))
                        .thenCompose(checked -> worker.run(() -> copy.store().openSegment(id)))
                        .whenComplete((segment, error) -> copy.endExpecting(offer.fields())),
                segment -> {
                    transfers.remove(id);
                    remember(id);
                    lastArrived.put(turn, id);
                    node.counts.takenBytes += offer.bytes();
                    waiting.add(new Arrived(segment, offer, offer.fresh() ? positionsOf(segment) : leadersApplied));
                    startTransfers();
                    onArrival.run();
                },
                failure -> {
                    if (failure.kind() == Failure.Kind.CONFLICT) {
                        remember(id);
                    } else if (failure.kind() == Failure.Kind.UNKNOWN && first != null) {
                        node.counts.failedTransfers++;
                        peers.suspect(first, failure.getMessage());
                    }
                    // The next status tells whether it is worth another try.
                    transfers.remove(id);
                });
    }

    private long[] positionsOf(StoredSegment segment) {
        return copy.partition().shards().stream()
                .mapToLong(shard -> segment.positions().getOrDefault(shard, 0L))
                .toArray();
    }

    private void installArrived() {
        for (Arrived arrived : List.copyOf(waiting)) {
            if (isOutdated(arrived)) {
                waiting.remove(arrived);
                own.release(arrived.segment());
            } else if (Positions.reach(copy.applied(), arrived.positions())) {
                waiting.remove(arrived);
                install(arrived);
            }
        }
    }

    /** Installing a segment that the leader has merged would take documents back out of the merge's result. */
    private boolean isOutdated(Arrived arrived) {
        Offer now = offered.get(arrived.offer().id());
        if (now != null && !now.merged()) {
            return false;
        }
        return !arrived.offer().fresh()
                || Positions.reach(copy.searchable(), arrived.positions())
                || (now == null && !Positions.reach(copy.applied(), arrived.positions()));
    }

    private void install(Arrived arrived) {
        int fresh = arrived.offer().fresh() ? 1 : 0;
        installingFresh += fresh;
        node.counts.taken += (long) fresh * arrived.segment().documents();
        node.loop.after(own.install(arrived.segment(), arrived.offer().fresh()), () -> installingFresh -= fresh);
    }

    private void remember(String id) {
        known.addLast(id);
        if (known.size() > MOST_REMEMBERED) {
            known.removeFirst();
        }
    }

    void close() {
        leader = null;
    }
}
