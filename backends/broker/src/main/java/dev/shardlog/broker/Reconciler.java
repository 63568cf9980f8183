package dev.shardlog.broker;

import dev.shardlog.broker.store.BlockStore;
import dev.shardlog.broker.store.ReceiptFiles;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Compares what a broker holds with what the registry says that it should, and closes the gap: it refills what is
 * missing, moves segments off retiring brokers, and reports what it still waits for. It keeps no record, so any restart
 * with any disk comes to the same end.
 *
 * <p>A segment that has ended and is whole is not looked at again until it changes or damage is found.
 */
final class Reconciler {
    private static final Duration EVERY = Duration.ofMillis(500);

    private final Loop loop;
    private final Registry registry;
    private final Presence presence;
    private final BlockStore store;
    private final ReceiptFiles receipts;
    private final Refill refill;
    private final Relocator relocator;

    /** Ended segments that were short last time. One that has only just rolled gets a round for its last appends. */
    private Set<SegmentId> shortBefore = Set.of();

    /** The segments that name this broker, and are open or short. */
    private final Map<SegmentId, Linked> unsettled = new LinkedHashMap<>();

    private Supplier<List<Linked>> changes;
    private long lossesToDamage;
    private boolean hasJudgedDisk;

    Reconciler(BrokerPeers peers, Presence presence, BlockStore store, ReceiptFiles receipts, BrokerTuning tuning) {
        this.loop = peers.loop();
        this.registry = peers.registry();
        this.presence = presence;
        this.store = store;
        this.receipts = receipts;
        this.changes = registry.follow();
        this.refill = new Refill(peers, presence.name(), store, tuning.refillBytesPerSecond());
        this.relocator = new Relocator(peers, presence.name());
    }

    void start() {
        survey();
        loop.every(EVERY, this::survey);
        registry.onChange(() -> {
            if (!hasJudgedDisk && hasJoined()) {
                absorbChanges();
                judgeDisk();
            }
        });
    }

    private Holder self() {
        return new Holder(presence.name(), presence.incarnation());
    }

    /** A view that shows this run also shows every segment that was linked before the run began. */
    private boolean hasJoined() {
        return registry.servers().stream().anyMatch(server -> server.holder().equals(self()));
    }

    /** The number of open segments that were begun without this run. */
    private long unended() {
        return unsettled.values().stream()
                .filter(segment -> !(segment.fate() instanceof Fate.Ended)
                        && !segment.placement().holders().contains(self()))
                .count();
    }

    private boolean knowsAllEnds() {
        return unended() == 0 && !registry.isRebuilding();
    }

    private void judgeDisk() {
        hasJudgedDisk = true;
        if (knowsAllEnds()) {
            receipts.forgetEarlierRuns();
        } else {
            receipts.keepEarlierRuns();
        }
    }

    private void survey() {
        if (!hasJoined()) {
            presence.report(new Condition("joining the cluster", store.figures()));
            return;
        }
        Set<SegmentId> shortNow = new HashSet<>();
        List<Linked> lacking = new ArrayList<>();
        absorbChanges();
        for (Linked segment : List.copyOf(unsettled.values())) {
            boolean writtenHere = segment.placement().holders().contains(self());
            boolean ended = segment.fate() instanceof Fate.Ended;
            if (!refill.missing(segment).isEmpty()) {
                shortNow.add(segment.id());
                if (!writtenHere || !ended || shortBefore.contains(segment.id())) {
                    lacking.add(segment);
                }
            }
            if (ended && !shortNow.contains(segment.id())) {
                unsettled.remove(segment.id());
            }
        }
        judgeDisk();
        if (knowsAllEnds() && shortNow.isEmpty()) {
            store.releaseSalvaged();
        }
        shortBefore = shortNow;
        refill.want(lacking);
        relocator.tend();
        report(lacking.size(), unended());
    }

    private void absorbChanges() {
        if (store.lossesToDamage() != lossesToDamage) {
            lossesToDamage = store.lossesToDamage();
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

    private void report(int lacking, long unended) {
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
        relocator.waitingFor().ifPresent(reasons::add);
        List<String> problems = new ArrayList<>();
        long unmended = store.unmendedFiles();
        if (unmended > 0) {
            problems.add("its disk has " + unmended + " damaged files that are not mended yet");
        }
        refill.gone().ifPresent(problems::add);
        presence.report(new Condition(String.join("; ", reasons), store.figures(), problems));
    }
}
