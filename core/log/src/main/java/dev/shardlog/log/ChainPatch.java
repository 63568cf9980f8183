package dev.shardlog.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The difference between two versions of a chain.
 *
 * @param dropped how many segments have left at the head
 * @param changed the later chain, with only the segments that are new or different
 */
public record ChainPatch(int dropped, Chain changed) {
    /** A chain with only some of its segments. */
    public static Chain part(Chain chain, List<Segment> segments) {
        return new Chain(chain.epoch(), chain.copies(), segments, chain.announced(), chain.rebuild());
    }

    @SuppressWarnings("ReferenceEquality") // Chains share their segments, and comparing a long one must be quick.
    public static ChainPatch between(Chain before, Chain after) {
        List<Segment> old = before.segments();
        List<Segment> now = after.segments();
        if (old == now) {
            return new ChainPatch(0, part(after, List.of()));
        }
        if (old.isEmpty()) {
            return new ChainPatch(0, after);
        }
        int dropped = 0;
        while (dropped < old.size()
                && (now.isEmpty()
                        || !old.get(dropped).id().equals(now.getFirst().id()))) {
            dropped++;
        }
        int kept = old.size() - dropped;
        List<Segment> changed = new ArrayList<>();
        for (int at = 0; at < kept; at++) {
            Segment was = old.get(dropped + at);
            if (at >= now.size()
                    || (was != now.get(at) && !was.id().equals(now.get(at).id()))) {
                return new ChainPatch(old.size(), after);
            }
            if (was != now.get(at) && !was.equals(now.get(at))) {
                changed.add(now.get(at));
            }
        }
        changed.addAll(now.subList(kept, now.size()));
        return new ChainPatch(dropped, part(after, changed));
    }

    /** Whether the epoch, the number of the copy, the announcement and the mark for a rebuild stay as they are. */
    public boolean keepsCountersOf(Chain before) {
        return changed.epoch() == before.epoch()
                && changed.copies() == before.copies()
                && Objects.equals(changed.announced(), before.announced())
                && Objects.equals(changed.rebuild(), before.rebuild());
    }

    public boolean keepsSegments() {
        return dropped == 0 && changed.segments().isEmpty();
    }

    /** Returns the later chain, and tells of each segment that it no longer holds as it was. */
    public Chain applyTo(Chain before, Consumer<Segment> gone) {
        List<Segment> old = before.segments();
        if (keepsSegments()) {
            return part(changed, old);
        }
        int head = Math.clamp(dropped, 0, old.size());
        old.subList(0, head).forEach(gone);
        List<Segment> segments =
                new ArrayList<>(old.size() - head + changed.segments().size());
        segments.addAll(old.subList(head, old.size()));
        for (Segment segment : changed.segments()) {
            int found = segments.isEmpty() || segments.getLast().id().compareTo(segment.id()) < 0
                    ? -1
                    : Collections.binarySearch(segments, segment, Comparator.comparing(Segment::id));
            if (found >= 0) {
                gone.accept(segments.set(found, segment.sharingPlaceWith(segments.get(found))));
            } else {
                segments.add(segments.isEmpty() ? segment : segment.sharingPlaceWith(segments.getLast()));
            }
        }
        return part(changed, List.copyOf(segments));
    }
}
