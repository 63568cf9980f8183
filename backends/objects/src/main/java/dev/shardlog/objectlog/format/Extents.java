package dev.shardlog.objectlog.format;

import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one segment's runs are stored. Runs may be missing, or be there several times.
 *
 * <p>A run in a window holds many whole runs of shared objects, and is read in their place. A run that rides in two
 * consecutive shared objects is read from the one with the even sequence. Every shard then reads the same half of the
 * objects, and finds two runs side by side in each.
 */
public final class Extents {
    /** The blocks from {@code offset} up to {@code next}, which take {@code bytes} from {@code at} in an object. */
    public record Extent(long offset, long next, StoredObject object, int at, int bytes, boolean firstSend) {
        /** The two as one, if {@code right} lies directly after this one in the same object. */
        Optional<Extent> joinedTo(Extent right) {
            return object.equals(right.object) && at + bytes == right.at
                    ? Optional.of(new Extent(offset, right.next, object, at, bytes + right.bytes, firstSend))
                    : Optional.empty();
        }
    }

    private final ExtentList inWindows = new ExtentList();
    private final ExtentList others = new ExtentList();
    private long confirmed;

    /** Where the last search for the tail ended, so that the next need not pass every run. */
    private long knownTail;

    /** Files each run of an object under its segment, unless it is there already. */
    public static void file(Table table, StoredObject object, Map<SegmentId, Extents> bySegment) {
        boolean again = object.neededRuns > 0;
        int at = table.bytes();
        for (Table.Run run : table.runs()) {
            Extents extents = bySegment.computeIfAbsent(run.segment(), id -> new Extents());
            ExtentList list = object.isWindow() ? extents.inWindows : extents.others;
            Extent extent = new Extent(run.offset(), run.next(), object, at, run.bytes(), run.firstSend());
            if (!again || !list.covering(run.offset()).contains(extent)) {
                list.add(extent);
                object.neededRuns++;
            }
            extents.confirmed = Math.max(extents.confirmed, run.confirmed());
            at += run.bytes();
        }
    }

    public boolean isEmpty() {
        return inWindows.all().isEmpty() && others.all().isEmpty();
    }

    /** Those of every copy. */
    public long bytes() {
        return inWindows.bytes() + others.bytes();
    }

    /** In the order of their offsets, and a run in a window before those that it holds. */
    public Iterable<Extent> inOrder() {
        List<Extent> all = new ArrayList<>(inWindows.all());
        all.addAll(others.all());
        all.sort(Comparator.comparingLong(Extent::offset));
        return all;
    }

    /** The highest tail that any object says was confirmed. */
    public long confirmed() {
        return confirmed;
    }

    /** The end of the prefix that has no gap. */
    public long tail() {
        knownTail = endOfStretch(knownTail);
        return knownTail;
    }

    /** The first offset from this one on that no run covers. */
    public long endOfStretch(long from) {
        long end = from;
        for (Extent extent = best(end); extent != null; extent = best(end)) {
            end = extent.next();
        }
        return end;
    }

    public Stream<Extent> beyondTail() {
        long tail = tail();
        return Stream.concat(inWindows.startingFrom(tail).stream(), others.startingFrom(tail).stream());
    }

    /** No shared object up to this sequence holds a block beyond the {@link #tail}, read or not; -1 if nothing shows that. */
    public long nothingBeyondTailUpTo() {
        long tail = tail();
        return others.all().stream()
                .filter(extent -> extent.firstSend() && extent.offset() < tail)
                .mapToLong(extent -> extent.object().sequence)
                .max()
                .orElse(-1);
    }

    /** Every run that covers an offset. */
    public List<Extent> covering(long offset) {
        return Stream.concat(inWindows.covering(offset).stream(), others.covering(offset).stream())
                .toList();
    }

    private @Nullable Extent best(long offset) {
        List<Extent> found = inWindows.covering(offset);
        found = found.isEmpty() ? others.covering(offset) : found;
        return found.isEmpty() ? null : found.getFirst();
    }

    /**
     * Consecutive extents from the run that covers {@code offset}, until they hold about {@code maxBytes} from there. Runs that
     * lie side by side make one extent.
     */
    public List<Extent> from(long offset, long limit, int maxBytes, int maxCount) {
        Extent first = best(offset);
        if (first == null) {
            return List.of();
        }
        List<Extent> chain = new ArrayList<>(List.of(first));
        long bytes = first.bytes() * (first.next() - offset) / (first.next() - first.offset());
        while (chain.getLast().next() < limit && bytes < maxBytes && chain.size() < maxCount) {
            Extent extent = best(chain.getLast().next());
            if (extent == null) {
                break;
            }
            chain.getLast()
                    .joinedTo(extent)
                    .ifPresentOrElse(joined -> chain.set(chain.size() - 1, joined), () -> chain.add(extent));
            bytes += extent.bytes();
        }
        return chain;
    }

    public void removeIf(Predicate<Extent> unwanted, Consumer<Extent> removed) {
        boolean fromWindows = inWindows.removeIf(unwanted, removed);
        if (others.removeIf(unwanted, removed) || fromWindows) {
            knownTail = 0;
        }
    }

    /** Removes runs of shared objects that a window holds too, if {@code replaces} accepts that window and that run. */
    public void removeReplaced(BiPredicate<StoredObject, Extent> replaces, Consumer<Extent> removed) {
        others.removeIf(
                extent -> {
                    List<Extent> windows = inWindows.covering(extent.offset());
                    return !windows.isEmpty()
                            && extent.next() <= windows.getFirst().next()
                            && replaces.test(windows.getFirst().object(), extent);
                },
                removed);
    }
}
