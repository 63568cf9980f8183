package dev.shardlog.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The rules by which found segments make one log, whichever of their links had committed:
 *
 * <ol>
 *   <li>Take the highest epoch that holds a write. An owner writes only once its start is certain.
 *   <li>Join that epoch's segments by position. One writer made them, so they agree wherever they overlap.
 *   <li>Repeat with the epoch that it names, up to where it says that one ended.
 * </ol>
 *
 * Following each segment's predecessor would lose writes: a link that lost leaves a sound checkpoint, and one that won may leave none.
 */
final class EpochJoin {
    private final NavigableMap<Integer, List<FoundSegment>> epochs;

    private EpochJoin(List<FoundSegment> found) {
        this.epochs = found.stream()
                .sorted(Comparator.comparing(each -> each.segment().id()))
                .collect(Collectors.groupingBy(each -> each.segment().id().epoch(), TreeMap::new, Collectors.toList()));
    }

    /**
     * Gives ended segments in the order of their ids and positions. Where they do not meet, the log had a gap or has lost a part.
     *
     * @param found with the known chain's open segment, if there is one, as the start of its epoch
     */
    static List<Segment> of(List<FoundSegment> found) {
        return found.isEmpty() ? List.of() : new EpochJoin(found).join();
    }

    /** An owner that wrote nothing still shows how far the log had come, and may have the only checkpoint that cleanup has left. */
    private List<Segment> join() {
        int newest = epochs.lastKey();
        int writing = writingBelow(Integer.MAX_VALUE).orElse(newest);
        List<Segment> written = downFrom(writing);
        Origin.Epoch last = beginning(newest);
        boolean knowsMore = written.isEmpty()
                || last.start() >= written.getLast().reach()
                || (last.prior() != Origin.Epoch.UNKNOWN && last.prior() > writing);
        return knowsMore ? downFrom(newest) : written;
    }

    private List<Segment> downFrom(int top) {
        List<Segment> log = new ArrayList<>(within(top, Long.MAX_VALUE));
        int epoch = top;
        while (true) {
            Origin.Epoch began = beginning(epoch);
            int prior = began.prior();
            Optional<Integer> before = epochs.containsKey(prior)
                    ? Optional.of(prior)
                    : writingBelow(prior == 0 ? epoch : Math.min(epoch, prior));
            if (before.isEmpty()) {
                return log;
            }
            epoch = before.get();
            boolean isNamed = epoch == prior || prior == Origin.Epoch.UNKNOWN;
            log.addAll(0, within(epoch, isNamed ? began.priorEnd() : edgeBelow(epoch, began.priorEnd())));
        }
    }

    private Optional<Integer> writingBelow(int epoch) {
        return epochs.headMap(epoch, false).descendingMap().entrySet().stream()
                .filter(own -> own.getValue().stream()
                        .anyMatch(each -> each.reach() > each.origin().epoch().start()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** An epoch that is missing wrote the position before {@code end}, so whatever an earlier one holds there was cut off. */
    private long edgeBelow(int epoch, long end) {
        return segmentsOf(epoch).stream()
                .flatMap(each -> List.of(each.origin().durable(), each.reach()).stream())
                .filter(edge -> edge < end)
                .reduce(0L, Math::max);
    }

    /** One epoch's part of the log. {@code end} is certain, unless it is {@link Long#MAX_VALUE}. */
    private List<Segment> within(int epoch, long end) {
        List<FoundSegment> own =
                segmentsOf(epoch).stream().filter(each -> each.start() < end).toList();
        long certain = end != Long.MAX_VALUE
                ? end
                : own.stream().mapToLong(each -> durableBefore(each, own)).max().orElseThrow();
        List<Segment> parts = new ArrayList<>();
        long reach = beginning(epoch).start();
        int unused = 0;
        while (true) {
            for (int at = unused; at < own.size(); at++) {
                FoundSegment next = own.get(at);
                long further = Math.min(next.reach(), end);
                // Readers were shown a roll's writes in its next segment, so that one wins a tie.
                boolean isBetter = further > reach
                        || (further == reach
                                && !parts.isEmpty()
                                && next.origin().keepsPlace());
                if (next.start() == reach || (next.start() < reach && isBetter)) {
                    append(parts, next.segment().endingAt(further));
                    reach = further;
                    unused = at + 1;
                }
            }
            // Beyond what is certain, a later start is that of a roll whose old segment never got so far.
            long hole = reach;
            Optional<Long> resumed = own.subList(unused, own.size()).stream()
                    .map(FoundSegment::start)
                    .filter(start -> start > hole && hole < certain)
                    .min(Comparator.naturalOrder());
            if (resumed.isEmpty()) {
                return parts;
            }
            reach = resumed.get();
        }
    }

    /** A roll's old segment had its checkpoint. If that is gone, cleanup has taken it, so the roll had ended. */
    private static long durableBefore(FoundSegment found, List<FoundSegment> own) {
        Origin origin = found.origin();
        return origin.durable() < found.start()
                        && own.stream().anyMatch(each -> each.segment().id().number() == origin.follows())
                ? origin.durable()
                : found.start();
    }

    private static void append(List<Segment> parts, Segment next) {
        parts.removeIf(part -> part.start() > next.start());
        if (!parts.isEmpty()) {
            parts.add(parts.removeLast().endingAt(next.start()));
        }
        parts.add(next);
    }

    private Origin.Epoch beginning(int epoch) {
        return segmentsOf(epoch).getFirst().origin().epoch();
    }

    private List<FoundSegment> segmentsOf(int epoch) {
        return requireNonNull(epochs.get(epoch));
    }
}
