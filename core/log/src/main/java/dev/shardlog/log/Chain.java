package dev.shardlog.log;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's log: segments that meet end to start, except at a {@link Gap}, of which only the last is open. It is empty until the shard first
 * has a writer. Each change returns a new chain, or this one if its condition does not hold, so a change that arrives
 * twice or late does nothing.
 *
 * @param epoch rises with each new owner; only segments of this epoch can be linked
 * @param copies the number of the only copy that may still replace a segment
 * @param announced the segment that a takeover means to link next, with 0 for its start. If it holds its first block, which
 *     names its start, it may hold released writes too, and the next link must add it
 * @param rebuild set from a recovery of the metadata until the next link
 */
public record Chain(
        int epoch,
        int copies,
        List<Segment> segments,
        @Nullable Segment announced,
        @Nullable RebuildMark rebuild) {
    public static final Chain EMPTY = new Chain(0, 0, List.of());

    /** No owner has this epoch, so copies can number themselves in it. */
    private static final int COPY_EPOCH = 0;

    public Chain(int epoch, int copies, List<Segment> segments) {
        this(epoch, copies, segments, null, null);
    }

    public static SegmentId copyId(int shard, int number) {
        return new SegmentId(shard, COPY_EPOCH, number);
    }

    static boolean isCopy(SegmentId id) {
        return id.epoch() == COPY_EPOCH;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Chain unpack(PackedChain packed) {
        return packed.unpack();
    }

    @JsonValue
    PackedChain pack() {
        return PackedChain.of(this);
    }

    /** The oldest position kept. */
    public long head() {
        return segments.isEmpty() ? 0 : segments.getFirst().start();
    }

    /** The head, or the end of the gaps that begin there. */
    public long firstReadable() {
        long position = head();
        for (Gap gap = gapAt(position); gap != null; gap = gapAt(position)) {
            position = gap.to();
        }
        return position;
    }

    public @Nullable Segment open() {
        return segments.isEmpty() ? null : segments.getLast();
    }

    /** Every segment that a backend has to keep. */
    public Stream<Segment> kept() {
        return Stream.concat(segments.stream(), Stream.ofNullable(announced));
    }

    /** The segments that a takeover has to seal. */
    public List<Segment> unended() {
        return Stream.of(open(), announced).filter(Objects::nonNull).toList();
    }

    public @Nullable Segment find(SegmentId id) {
        int index = indexOf(id);
        return index < 0 ? null : segments.get(index);
    }

    /** The last segment that starts at or below a position, or null if the position lies before the head. */
    public @Nullable Segment covering(long position) {
        int count = countWhile(segment -> segment.start() <= position);
        return count == 0 ? null : segments.get(count - 1);
    }

    /** The first segment of a later epoch than this one, if there is any. */
    public @Nullable Segment firstAfter(int earlier) {
        int count = countWhile(segment -> segment.id().epoch() <= earlier);
        return count == segments.size() ? null : segments.get(count);
    }

    /** The gaps that cleanup has not passed yet, oldest first. */
    public List<Gap> gaps() {
        return gapsAfter(head()).toList();
    }

    /** Those that end beyond a position. */
    private Stream<Gap> gapsAfter(long position) {
        return IntStream.range(Math.max(0, countWhile(segment -> segment.start() <= position) - 1), segments.size())
                .boxed()
                .<Gap>mapMulti(this::gapsOf)
                .filter(gap -> gap.to() > position);
    }

    /** How many writes lie from one position up to another, which is all positions but the gaps'. */
    public long writesBetween(long from, long to) {
        long skipped = gapsAfter(from)
                .mapToLong(gap -> Math.max(0, Math.min(to, gap.to()) - Math.max(from, gap.from())))
                .sum();
        return Math.max(0, to - from - skipped);
    }

    public @Nullable Gap gapAt(long position) {
        int index = countWhile(segment -> segment.start() <= position) - 1;
        if (index < 0) {
            return null;
        }
        List<Gap> near = new ArrayList<>();
        gapsOf(index, near::add);
        return near.stream().filter(gap -> gap.contains(position)).findFirst().orElse(null);
    }

    /** Those in a segment, and the one after it. */
    private void gapsOf(int index, Consumer<Gap> found) {
        Segment segment = segments.get(index);
        for (Hole hole : segment.holes()) {
            if (isGap(hole)) {
                found.accept(hole.gap());
            }
        }
        if (index + 1 < segments.size()) {
            long from = segment.endPosition().orElse(Long.MAX_VALUE);
            long to = segments.get(index + 1).start();
            if (from < to) {
                found.accept(new Gap(from, to));
            }
        }
    }

    private boolean isGap(Hole hole) {
        return hole.epoch() <= segments.getLast().id().epoch();
    }

    /** Records holes for the next owner, in segments that no takeover reads. */
    public Chain withHoles(List<Hole> holes) {
        Chain changed = this;
        for (Segment segment : beforeNewestCheckpoint()) {
            Segment holed = segment.withHoles(holes);
            changed = holed.equals(segment) ? changed : changed.with(holed);
        }
        return changed;
    }

    /**
     * Marks the chain of recovered metadata, so that its next takeover rebuilds it. One that is still marked may be marked again.
     *
     * @param newEpoch above every epoch that the lost history may have used
     * @param newCopies the same for the numbers of copies
     * @param gap whether an operator accepts the loss of writes that the backends no longer have
     */
    public Chain recovering(int newEpoch, int newCopies, boolean gap) {
        RebuildMark earlier = rebuild == null ? new RebuildMark(epoch, copies, newEpoch, 0, List.of()) : rebuild;
        return new Chain(newEpoch, newCopies, segments, announced, earlier.again(newEpoch, gap));
    }

    public boolean isRebuilding() {
        return rebuild != null;
    }

    /** Whether it is marked for a rebuild that leaves a gap. */
    public boolean acceptsLoss() {
        return rebuild != null && rebuild.acceptsLoss();
    }

    /** A rebuild cannot know what a lost broker held. So by declaring two of them lost, an operator accepts a gap. */
    public Chain withLostBroker(String name) {
        return rebuild == null ? this : new Chain(epoch, copies, segments, announced, rebuild.withLostBroker(name));
    }

    /**
     * A segment outside the chain is dead once it can no longer be linked. Epochs and ids only rise, so a stale chain
     * never calls a living segment dead, and nothing has to be registered to find orphans. A chain that is
     * being rebuilt is just such a stale one, so it goes by its old counters.
     */
    public Fate fate(SegmentId id) {
        Segment stored = storedAs(id);
        if (stored != null) {
            return stored.fate();
        }
        if (isAnnounced(id)) {
            return new Fate.Open();
        }
        boolean mayBeLinked = isCopy(id)
                ? id.number() >= (rebuild == null ? copies : rebuild.knownCopies())
                : (id.epoch() >= (rebuild == null ? epoch : rebuild.knownEpoch()) || mayBeRolledTo(id)) && follows(id);
        return mayBeLinked ? new Fate.Open() : new Fate.Dead();
    }

    /** A takeover may finish a roll that the open segment's writer began. */
    private boolean mayBeRolledTo(SegmentId id) {
        return !segments.isEmpty() && segments.getLast().id().epoch() == id.epoch();
    }

    /** Gives up the copy in progress, if there is one, so that the next number can be used. */
    public Chain nextCopy() {
        return new Chain(epoch, Math.addExact(copies, 1), segments, announced, rebuild);
    }

    /** Lets the copy in progress take the place of an ended segment. */
    public Chain adopt(SegmentId id, SegmentId copy, Destination at) {
        Segment segment = find(id);
        if (!copy.equals(copyId(id.shard(), copies))) {
            return this;
        }
        return (segment == null || segment.end() == null ? this : with(segment.replacedBy(copy, at))).nextCopy();
    }

    public Chain nextEpoch() {
        return new Chain(Math.addExact(epoch, 1), copies, segments, announced, rebuild);
    }

    /** Announces an owner's first segment, unless it has linked one, or an earlier owner's announcement stands. */
    public Chain announce(Segment next) {
        return announced == null
                        && rebuild == null
                        && open() != null
                        && next.id().epoch() == epoch
                        && follows(next.id())
                ? new Chain(epoch, copies, segments, next, null)
                : this;
    }

    /** Any link settles the announcement: its owner has either adopted that segment, or made sure that it holds no writes. */
    public Chain link(Link link) {
        Chain base = baseOf(link);
        Chain linked = base == null || link.next().id().epoch() != epoch ? null : base.extend(link);
        return linked == null ? this : linked;
    }

    /** The chain as the link's takeover found it. */
    private @Nullable Chain baseOf(Link link) {
        ChainPatch rebuilt = link.rebuilt();
        if (rebuilt != null || rebuild != null) {
            return rebuilt != null && rebuild != null
                    ? new Chain(epoch, copies, rebuilt.applyTo(this, gone -> {}).segments())
                    : null;
        }
        Link adopted = link.adopted();
        if (adopted == null) {
            return this;
        }
        Chain base = adopted.roll() || isAnnounced(adopted.next().id()) ? baseOf(adopted) : null;
        return base == null ? null : base.extend(adopted);
    }

    private @Nullable Chain extend(Link link) {
        Segment last = open();
        Segment next = link.next();
        boolean fits = last == null
                ? link.last() == null && next.start() == 0
                : last.id().equals(link.last())
                        && next.start() == last.positionAfter(link.end().length()) + link.gap();
        if (!fits || !follows(next.id())) {
            return null;
        }
        List<Segment> longer = new ArrayList<>(segments);
        if (last != null) {
            String spare = link.spare();
            longer.set(longer.size() - 1, (spare == null ? last : last.inSpareOf(spare)).ended(link.end()));
        }
        longer.add(last == null ? next : next.sharingPlaceWith(last));
        return new Chain(epoch, copies, List.copyOf(longer));
    }

    private boolean isAnnounced(SegmentId id) {
        return announced != null && announced.id().equals(id);
    }

    /** Records that the open segment's checkpoint is durable. */
    public Chain checkpointed(SegmentId id) {
        Segment last = open();
        return last != null && last.id().equals(id) && !last.checkpointed() ? with(last.withCheckpoint()) : this;
    }

    public Chain relocate(SegmentId id, Placement from, Placement to) {
        Segment segment = storedAs(id);
        return segment != null && segment.end() != null && segment.placement().equals(from)
                ? with(segment.on(to))
                : this;
    }

    /** Lets a backend's spare copy of an ended segment take its place, under the same id. */
    public Chain archive(SegmentId id, String backend) {
        Segment segment = storedAs(id);
        return segment != null && segment.end() != null ? with(segment.inSpareOf(backend)) : this;
    }

    /** Whether the segment that is stored under this id has given way to its spare copy. */
    public boolean isArchived(SegmentId id) {
        Segment segment = storedAs(id);
        return segment != null && segment.placement().equals(Placement.SPARE);
    }

    /** The segments that no takeover reads. */
    public List<Segment> beforeNewestCheckpoint() {
        int newest = Math.max(0, segments.size() - 1);
        while (newest > 0 && !segments.get(newest).checkpointed()) {
            newest--;
        }
        return segments.subList(0, newest);
    }

    /**
     * Drops the segments that come before {@code keep} and end at or below {@code needed}. The newest durable
     * checkpoint always stays, since a takeover rebuilds the producer table from it. So does the segment before a gap
     * that a consumer has yet to cross.
     */
    public Chain trim(SegmentId keep, long needed) {
        int passed = Math.min(
                countWhile(segment -> segment.id().compareTo(keep) < 0),
                countWhile(segment -> segment.start() <= needed) - 1);
        int dropped = Math.min(passed, beforeNewestCheckpoint().size());
        return dropped <= 0 || rebuild != null
                ? this
                : new Chain(epoch, copies, List.copyOf(segments.subList(dropped, segments.size())), announced, null);
    }

    /**
     * Tells how this chain differs from an earlier version. A segment that has moved to a copy is both removed and
     * changed. An announced one counts, since it may hold released writes. It relies on segments leaving only at the
     * head, and joining only at the tail.
     */
    public void compareWith(Chain earlier, Consumer<Segment> removed, Consumer<Segment> changed) {
        int at = 0;
        for (Segment old : earlier.segments) {
            Segment now = at < segments.size() && segments.get(at).id().equals(old.id()) ? segments.get(at++) : null;
            if (now == null || !now.storedAs().equals(old.storedAs())) {
                removed.accept(old);
            }
            if (now != null && !now.equals(old)) {
                changed.accept(now);
            }
        }
        segments.subList(at, segments.size()).forEach(changed);
        Segment before = earlier.announced;
        if (before != null && fate(before.id()) instanceof Fate.Dead) {
            removed.accept(before);
        }
        if (announced != null && !announced.equals(before)) {
            changed.accept(announced);
        }
    }

    private @Nullable Segment storedAs(SegmentId id) {
        if (isCopy(id)) {
            return segments.stream()
                    .filter(segment -> id.equals(segment.copy()))
                    .findFirst()
                    .orElse(null);
        }
        Segment segment = find(id);
        return segment == null || segment.copy() != null ? null : segment;
    }

    private boolean follows(SegmentId id) {
        return segments.isEmpty() || id.compareTo(segments.getLast().id()) > 0;
    }

    private Chain with(Segment changed) {
        if (rebuild != null) {
            return this;
        }
        List<Segment> copy = new ArrayList<>(segments);
        copy.set(indexOf(changed.id()), changed);
        return new Chain(epoch, copies, List.copyOf(copy), announced, null);
    }

    private int indexOf(SegmentId id) {
        int index = countWhile(segment -> segment.id().compareTo(id) < 0);
        return index < segments.size() && segments.get(index).id().equals(id) ? index : -1;
    }

    /** The length of the prefix for which {@code holds} is true, by binary search. */
    private int countWhile(Predicate<Segment> holds) {
        int low = 0;
        int high = segments.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (holds.test(segments.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
