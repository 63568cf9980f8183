package dev.shardlog.log;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to bring a chain from recovered metadata up to date with what the backends hold. In the history that was lost, the
 * shard may have gained segments, and its known ones may have been moved or cleaned up. {@link EpochJoin} has the rules for the
 * new ones.
 *
 * <p>Positions that are found nowhere become a {@link Gap} if an operator has accepted a loss. Otherwise the shard waits for
 * them, unless cleanup may have taken them. A spare copy counts where it is longer than what is left.
 */
final class ChainRebuild {
    private static final String ACCEPT = "run 'recover --accept-loss' to go on without";

    private final Chain chain;
    private final RebuildMark mark;
    private final ChainReader reader;
    private final LogTuning tuning;
    private final RebuildScope scope;
    private final long nowMicros;

    /** What the surveys list, by the id under which it is stored. Their starts are not known. */
    private final NavigableMap<SegmentId, Segment> stored = new TreeMap<>();

    private final NavigableMap<SegmentId, String> doubts = new TreeMap<>();
    private final NavigableSet<String> brokersWithoutDisk = new TreeSet<>();

    /** The known open segment and those after it, by their place in the chain. */
    private final Map<SegmentId, FoundSegment> recent = new TreeMap<>();

    private List<FoundSegment> copies = List.of();

    ChainRebuild(Chain chain, ChainReader reader, LogTuning tuning, RebuildScope scope, long nowMicros) {
        this.chain = chain;
        this.mark = requireNonNull(chain.rebuild());
        this.reader = reader;
        this.tuning = tuning;
        this.scope = scope;
        this.nowMicros = nowMicros;
        brokersWithoutDisk.addAll(mark.lostBrokers());
    }

    /** Gives all of the shard's segments, each with its end. */
    CompletableFuture<List<Segment>> run() {
        return Futures.all(scope.backends().stream()
                        .map(backend -> reader.survey(backend, scope.shard(), mark.firstNewEpoch())
                                .thenAccept(survey -> add(backend, survey)))
                        .toList())
                .thenCompose(surveyed -> addSpares())
                .thenCompose(surveyed -> {
                    requireBrokers();
                    List<Segment> unknown = stored.values().stream()
                            .filter(segment ->
                                    chain.find(segment.id()) == null && chain.fate(segment.id()) instanceof Fate.Open)
                            .toList();
                    return OpeningReader.readAll(reader, tuning, unknown)
                            .exceptionallyCompose(error -> mark.acceptsLoss() && scope.allowsHoles()
                                    ? readPlaceable(unknown)
                                    : CompletableFuture.failedFuture(error));
                })
                .thenApply(this::assemble);
    }

    /** Only its opening says where in the log a segment lies. One that has lost it counts as lost whole. */
    private CompletableFuture<List<FoundSegment>> readPlaceable(List<Segment> unknown) {
        return Futures.all(unknown.stream()
                        .map(segment -> reader.hasLostOpening(segment)
                                .thenApply(isLost -> isLost ? List.<Segment>of() : List.of(segment)))
                        .toList())
                .thenCompose(placeable -> OpeningReader.readAll(
                        reader, tuning, placeable.stream().flatMap(List::stream).toList()));
    }

    private void add(String backend, Survey survey) {
        brokersWithoutDisk.addAll(survey.emptied());
        // A broker may still hold the start of a segment that an earlier rebuild has moved to its spare copy.
        Set<SegmentId> elsewhere = chain.segments().stream()
                .filter(segment -> !segment.backend().equals(backend))
                .map(Segment::storedAs)
                .collect(Collectors.toSet());
        for (Survey.Item item : survey.segments()) {
            if (!elsewhere.contains(item.id())) {
                store(backend, item);
                Optional.ofNullable(item.doubt()).ifPresent(doubt -> doubts.put(item.id(), doubt));
            }
        }
    }

    private CompletableFuture<Done> addSpares() {
        return Futures.all(scope.backends().stream()
                        .map(backend -> reader.spares(backend, scope.shard(), mayBeShortOutside(backend))
                                .thenAccept(spares -> spares.forEach(spare -> addSpare(backend, spare))))
                        .toList())
                .thenApply(listed -> Done.DONE);
    }

    private List<Survey.Left> mayBeShortOutside(String backend) {
        return Stream.concat(chain.segments().stream(), stored.values().stream())
                .filter(segment -> !segment.backend().equals(backend))
                .map(segment -> leftOf(stored.getOrDefault(segment.storedAs(), segment)))
                .distinct()
                .filter(left -> !(chain.fate(left.id()) instanceof Fate.Ended(long length)) || left.length() < length)
                .toList();
    }

    private Survey.Left leftOf(Segment segment) {
        SegmentId id = segment.storedAs();
        return new Survey.Left(id, lengthOf(id), segment.backend(), segment.placement());
    }

    private long lengthOf(SegmentId id) {
        Segment left = stored.get(id);
        return left == null ? 0 : left.length();
    }

    private void addSpare(String backend, Survey.Item spare) {
        if (spare.id().epoch() < mark.firstNewEpoch() && spare.length() > lengthOf(spare.id())) {
            store(backend, spare);
            if (chain.fate(spare.id()) instanceof Fate.Open) {
                doubts.putIfAbsent(
                        spare.id(), "the brokers have less of segment " + spare.id() + " than its copy in the bucket");
            }
        }
    }

    private void store(String backend, Survey.Item item) {
        stored.put(item.id(), endedNow(Segment.open(item.id(), backend, item.placement(), 0), item.length()));
    }

    private Segment endedNow(Segment segment, long length) {
        return segment.ended(new Segment.End(length, nowMicros, 0));
    }

    private void requireBrokers() {
        if (!mark.acceptsLoss() && brokersWithoutDisk.size() >= RebuildMark.WRITE_QUORUM) {
            throw waitFor("the disks of " + String.join(", ", brokersWithoutDisk)
                    + ", which may hold its last writes. Declare those brokers lost to go on after a gap");
        }
    }

    private List<Segment> assemble(List<FoundSegment> found) {
        copies = found.stream().filter(each -> each.segment().copy() != null).toList();
        Segment open = chain.open();
        for (FoundSegment each : found) {
            SegmentId id = each.segment().id();
            if (!Chain.isCopy(id) && (open == null || id.compareTo(open.id()) > 0)) {
                // Copies come first. A whole one is preferred, since the drain may have ended.
                recent.merge(id, each, (one, other) -> other.reach() > one.reach() ? other : one);
            }
        }
        List<Segment> segments =
                new ArrayList<>(chain.segments().stream().map(this::asStoredNow).toList());
        if (open != null) {
            Origin.Epoch epoch = new Origin.Epoch(open.start(), 0, open.start());
            Origin origin = new Origin(open.id(), 0, open.openingLength(), open.start(), epoch, List.of());
            recent.put(open.id(), new FoundSegment(segments.getLast(), origin, 0));
        }
        List<Segment> joined = EpochJoin.of(belowWitnessedEpoch(List.copyOf(recent.values())));
        if (open != null) {
            Segment last = segments.removeLast();
            if (!joined.getFirst().id().equals(open.id())) {
                segments.add(last.endingAt(open.start()));
            }
        }
        segments.addAll(joined);
        if (mark.acceptsLoss()) {
            return segments;
        }
        requireAllSeen(segments.isEmpty() ? null : segments.getLast());
        return afterCleanup(segments);
    }

    /** If nothing is left of the last owner, the rest may hold what a deposed one stored under a link that lost. */
    private List<FoundSegment> belowWitnessedEpoch(List<FoundSegment> found) {
        EpochStart lost = scope.witnessed();
        if (found.stream().anyMatch(each -> each.segment().id().epoch() >= lost.epoch())) {
            return found;
        }
        Segment open = chain.open();
        long end = open == null ? lost.position() : Math.max(open.start(), lost.position());
        return found.stream()
                .filter(each -> each.start() <= end)
                .map(each -> new FoundSegment(each.segment().endingAt(end), each.origin(), each.timestamp()))
                .toList();
    }

    /** A known segment where most of it is now, and no longer than it is there. */
    private Segment asStoredNow(Segment known) {
        Segment.End end = known.end();
        Segment own = stored.get(known.storedAs());
        Segment best = own == null ? known : known.movedTo(Destination.of(own));
        long length = own == null ? 0 : own.length();
        long wanted = end == null ? Long.MAX_VALUE : end.length();
        for (FoundSegment copy : copies) {
            Segment other = copy.segment();
            if (isCopyOf(known, other) && length < wanted && other.length() > length) {
                best = known.replacedBy(other.storedAs(), Destination.of(other));
                length = other.length();
            }
        }
        if (end == null) {
            return endedNow(best, length);
        }
        if (length >= wanted) {
            return best;
        }
        // Damage to an ended segment holds up only its readers, and the disk that has it may yet return.
        return doubts.containsKey(known.storedAs()) && !mark.acceptsLoss()
                ? known
                : best.ended(new Segment.End(length, end.atMicros(), 0));
    }

    /** A copy of a segment from before 0.5.0 does not name it. */
    private static boolean isCopyOf(Segment known, Segment copy) {
        return Chain.isCopy(copy.id())
                ? copy.start() == known.start() && copy.extraBlocks() == known.extraBlocks()
                : copy.id().equals(known.id());
    }

    private void requireAllSeen(@Nullable Segment last) {
        recent.values().stream()
                .flatMap(each -> each.origin().places().stream())
                .filter(scope.isCovered().negate())
                .findFirst()
                .ifPresent(place -> {
                    List<String> servers = place.placement().holders().stream()
                            .map(Placement.Holder::name)
                            .toList();
                    throw waitFor("backend '" + place.backend() + "' to have " + String.join(", ", servers)
                            + " again, where it wrote after the recovered metadata. Add them, or " + ACCEPT);
                });
        for (String doubt : (last == null ? doubts : doubts.tailMap(last.id())).values()) {
            throw waitFor("its last writes: " + doubt + ". Restore them, or " + ACCEPT);
        }
        long known =
                chain.segments().isEmpty() ? -1 : chain.segments().getLast().start();
        for (FoundSegment copy : copies) {
            if (Chain.isCopy(copy.segment().id())
                    && copy.start() > known
                    && recent.values().stream()
                            .noneMatch(each -> each.start() == copy.start() && each.reach() >= copy.reach())) {
                throw waitFor("newer metadata: copy " + copy.segment().id()
                        + " is from before 0.5.0, and does not say which segment it replaced. Or " + ACCEPT);
            }
        }
        Segment open = chain.open();
        if (open != null && last != null && open.checkpointed() && !last.checkpointed()) {
            throw waitFor("segment " + open.id() + ", which was durable on backend '" + open.backend()
                    + "'. Restore it, or " + ACCEPT);
        }
    }

    /**
     * Backends free what was trimmed in any order, so writes before a hole may be mere remains. But brokers with old disks leave the
     * same hole. So the log starts after it only if cleanup was free to take it.
     */
    private List<Segment> afterCleanup(List<Segment> segments) {
        for (int at = segments.size() - 1; at > 0; at--) {
            Segment before = segments.get(at - 1);
            Segment next = segments.get(at);
            Gap hole = new Gap(before.reach(), next.start());
            if (hole.from() < hole.to() && !wasSkipped(hole, next)) {
                requireExpired(
                        hole,
                        chain.find(next.id()) == null
                                ? requireNonNull(recent.get(next.id())).timestamp()
                                : requireNonNull(before.end()).atMicros());
                requirePassed(hole, scope.indexed(), "no snapshot has passed");
                requirePassed(hole, scope.consumed(), "a consumer has yet to read");
                return segments.subList(at, segments.size());
            }
        }
        return segments;
    }

    /** Whether the log had this gap already. */
    private boolean wasSkipped(Gap hole, Segment next) {
        FoundSegment found = recent.get(next.id());
        return hole.equals(chain.gapAt(hole.from()))
                || (found != null
                        && found.origin().epoch().priorEnd() <= hole.from()
                        && found.origin().epoch().start() == hole.to());
    }

    /** Cleanup goes by snapshots and consumers' positions that the archive has. */
    private static void requirePassed(Gap hole, long position, String otherwise) {
        if (position < hole.to()) {
            throw waitFor("positions " + hole.from() + "-" + (hole.to() - 1) + ", which no backend has, and which "
                    + otherwise + ". Restore them, or " + ACCEPT);
        }
    }

    /** A hole that cleanup cannot have made must not pass for its work. */
    private void requireExpired(Gap hole, long writtenMicros) {
        long ageMicros = nowMicros - writtenMicros;
        if (ageMicros >= 0 && ageMicros < TimeUnit.MICROSECONDS.convert(scope.retention())) {
            throw waitFor("positions " + hole.from() + "-" + (hole.to() - 1)
                    + ", which no backend has, and which are younger than the retention. Restore them, lower the retention if it had been lowered, or "
                    + ACCEPT);
        }
    }

    private static Failure waitFor(String what) {
        return Takeover.broken(what).as(Loglet.SHORTFALL);
    }
}
