package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Names;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The rejections among {@link #POSITIONS} consecutive positions of a shard, as they are stored. The first few keep their id
 * and their whole reason. A bad feed's are only ranges of positions, by index and cause.
 *
 * @param previous the number of the page before it that has rejections, or -1
 * @param examplesAllowed how many examples it may have, besides one for each group
 * @param examples by offset from the page's first position
 */
record RejectionPage(
        long number, long previous, int examplesAllowed, List<Group> groups, Map<Integer, Example> examples) {
    static final int POSITIONS = 8192;
    static final int EXAMPLES = 64;
    private static final int CAUSES = 64;
    private static final String OTHER_CAUSES = "it does not fit the mapping or a limit, like many writes around it";

    /** @param ranges offsets in rising order, in pairs: the first of a range, and the one after its last */
    record Group(String scope, String cause, List<Integer> ranges) {}

    record Example(String id, String reason) {}

    static RejectionPage empty(long number, long previous, int examplesAllowed) {
        return new RejectionPage(number, previous, examplesAllowed, new ArrayList<>(), new TreeMap<>());
    }

    long start() {
        return number * POSITIONS;
    }

    /** Positions must rise. */
    void add(long position, String scope, String id, String reason) {
        int offset = (int) (position - start());
        int groupsBefore = groups.size();
        List<Integer> ranges = groupOf(scope, causeOf(reason)).ranges();
        if (!ranges.isEmpty() && ranges.getLast() == offset) {
            ranges.set(ranges.size() - 1, offset + 1);
        } else {
            ranges.addAll(List.of(offset, offset + 1));
        }
        if (examples.size() < examplesAllowed || (groups.size() > groupsBefore && groups.size() <= CAUSES)) {
            examples.put(offset, new Example(id, reason));
        }
    }

    private Group groupOf(String scope, String cause) {
        for (Group group : groups) {
            if (group.scope.equals(scope) && (group.cause.equals(cause) || group.cause.equals(OTHER_CAUSES))) {
                return group;
            }
        }
        groups.add(new Group(scope, groups.size() < CAUSES ? cause : OTHER_CAUSES, new ArrayList<>()));
        return groups.getLast();
    }

    /** A reason without the value that it quotes. */
    private static String causeOf(String reason) {
        int value = reason.indexOf(", not [");
        return value < 0 ? reason : reason.substring(0, value);
    }

    /** Returns whether it had any of this scope. */
    boolean forget(String scope) {
        for (Group group : groups) {
            for (int i = 0; group.scope.equals(scope) && i < group.ranges.size(); i += 2) {
                int from = group.ranges.get(i);
                int to = group.ranges.get(i + 1);
                examples.keySet().removeIf(offset -> offset >= from && offset < to);
            }
        }
        return groups.removeIf(group -> group.scope.equals(scope));
    }

    /** Returns whether it had any before this position. */
    boolean forgetBelow(long position) {
        int first = Math.clamp(position - start(), 0, POSITIONS);
        boolean had = false;
        for (Group group : groups) {
            while (!group.ranges.isEmpty() && group.ranges.getFirst() < first) {
                had = true;
                if (group.ranges.get(1) <= first) {
                    group.ranges.subList(0, 2).clear();
                } else {
                    group.ranges.set(0, first);
                }
            }
        }
        groups.removeIf(group -> group.ranges.isEmpty());
        examples.keySet().removeIf(offset -> offset < first);
        return had;
    }

    long count(long from, Predicate<String> indexes) {
        long count = 0;
        for (Group group : chosen(indexes)) {
            for (int i = 0; i < group.ranges.size(); i += 2) {
                count += Math.max(0, group.ranges.get(i + 1) - Math.max(group.ranges.get(i), from - start()));
            }
        }
        return count;
    }

    /** In the order of their positions. */
    List<Rejection> list(int shard, long from, Predicate<String> indexes) {
        List<Rejection> found = new ArrayList<>();
        for (Group group : chosen(indexes)) {
            String index = Names.nameOf(group.scope);
            for (int i = 0; i < group.ranges.size(); i += 2) {
                for (long at = Math.max(group.ranges.get(i), from - start()); at < group.ranges.get(i + 1); at++) {
                    Example example = examples.get((int) at);
                    found.add(
                            example == null
                                    ? new Rejection(shard, start() + at, index, null, group.cause)
                                    : new Rejection(shard, start() + at, index, example.id, example.reason));
                }
            }
        }
        found.sort(Comparator.comparingLong(Rejection::position));
        return found;
    }

    private List<Group> chosen(Predicate<String> indexes) {
        return groups.stream()
                .filter(group -> indexes.test(Names.nameOf(group.scope)))
                .toList();
    }
}
