package dev.shardlog.broker;

import dev.shardlog.broker.store.BlockStore;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Compares what a broker holds with what the registry says that it should, and closes the gap: it refills what is
 * missing, moves a lost broker's share to a spare one, and reports what it still waits for. It keeps no record, so any
 * restart with any disk comes to the same end.
 *
 * <p>A segment that has ended and is whole is not looked at again until it changes, a broker is lost, or damage is found.
 */
final class Reconciler {
    private static final Duration EVERY = Duration.ofMillis(500);
    private static final int MAX_RELOCATIONS = 64;

    /** What can unsettle a segment that has not changed. */
    private record Losses(List<String> brokers, long damage) {}

    private final Loop loop;
    private final Registry registry;
    private final Presence presence;
    private final BlockStore store;
    private final BrokerPeers peers;
    private final Refill refill;

    /** Ended segments that were short last time. One that has only just rolled gets a round for its last appends. */
    private Set<SegmentId> shortBefore = Set.of();

    /** The segments that name this broker, and are open, short or stranded. */
    private final Map<SegmentId, Linked> unsettled = new LinkedHashMap<>();

    private Supplier<List<Linked>> changes;
    private Losses losses = new Losses(List.of(), 0);
    private int relocations;
    private long wholeAsOfVersion;

    Reconciler(
            Loop loop, Network network, Registry registry, Presence presence, BlockStore store, BrokerTuning tuning) {
        this.loop = loop;
        this.registry = registry;
        this.presence = presence;
        this.store = store;
        this.changes = registry.follow();
        this.peers = new BrokerPeers(loop, network, registry);
        this.refill = new Refill(peers, presence.name(), store, tuning.refillBytesPerSecond());
    }

    void start() {
        survey();
        loop.every(EVERY, this::survey);
    }

    private void survey() {
        Holder self = new Holder(presence.name(), presence.incarnation());
        // A view that shows this run also shows every segment that was linked before the run began.
        if (registry.servers().stream().noneMatch(server -> server.holder().equals(self))) {
            presence.report(new Condition("joining the cluster", store.figures()));
            return;
        }
        Set<SegmentId> shortNow = new HashSet<>();
        List<Linked> lacking = new ArrayList<>();
        int unended = 0;
        int stranded = 0;
        absorbChanges();
        for (Linked segment : List.copyOf(unsettled.values())) {
            boolean writtenHere = segment.placement().holders().contains(self);
            boolean ended = segment.fate() instanceof Fate.Ended;
            if (!refill.missing(segment).isEmpty()) {
                shortNow.add(segment.id());
                if (!writtenHere || !ended || shortBefore.contains(segment.id())) {
                    lacking.add(segment);
                }
            }
            if (!ended && !writtenHere) {
                unended++;
            }
            if (ended && relocateIfStranded(segment)) {
                stranded++;
            } else if (ended && !shortNow.contains(segment.id())) {
                unsettled.remove(segment.id());
            }
        }
        if (shortNow.isEmpty()) {
            wholeAsOfVersion = registry.version();
        }
        shortBefore = shortNow;
        refill.want(lacking);
        report(lacking.size(), unended, stranded);
    }

    private void absorbChanges() {
        Losses latest = new Losses(
                registry.servers().stream()
                        .filter(server -> server.liveness() == Liveness.LOST)
                        .map(Registry.Server::name)
                        .toList(),
                store.lossesToDamage());
        if (!latest.equals(losses)) {
            losses = latest;
            changes = registry.follow();
            unsettled.clear();
        }
        for (Linked segment : changes.get()) {
            if (segment.fate() instanceof Fate.Dead || !segment.placement().names(presence.name())) {
                unsettled.remove(segment.id());
            } else {
                unsettled.put(segment.id(), segment);
            }
        }
    }

    private void report(int lacking, int unended, int stranded) {
        List<String> reasons = new ArrayList<>();
        if (store.isFull()) {
            reasons.add("free disk space");
        }
        if (lacking > 0) {
            reasons.add("copies of " + lacking + " segments from other brokers" + refill.trouble());
        }
        if (unended > 0) {
            reasons.add("the end of " + unended + " open segments that were begun without this run");
        }
        if (stranded > 0) {
            reasons.add("a spare broker for " + stranded + " segments of a lost one");
        }
        Map<String, Long> figures = new TreeMap<>(store.figures());
        figures.put(Condition.WHOLE_AS_OF_VERSION, wholeAsOfVersion);
        presence.report(new Condition(String.join("; ", reasons), figures));
    }

    /** Whether a holder is lost. The first holder that is up names a spare, which then refills itself. */
    private boolean relocateIfStranded(Linked segment) {
        List<Holder> left = segment.placement().holders().stream()
                .filter(holder -> !peers.is(holder.name(), Liveness.LOST))
                .toList();
        if (left.size() == segment.placement().holders().size()) {
            return false;
        }
        boolean leads = left.stream()
                .filter(holder -> peers.is(holder.name(), Liveness.UP))
                .limit(1)
                .anyMatch(holder -> holder.name().equals(presence.name()));
        if (leads && relocations < MAX_RELOCATIONS) {
            Placements.withSpares(segment.id().shard(), left, registry.servers())
                    .ifPresent(to -> {
                        relocations++;
                        loop.after(registry.relocate(segment.id(), segment.placement(), to), () -> relocations--);
                    });
        }
        return true;
    }
}
