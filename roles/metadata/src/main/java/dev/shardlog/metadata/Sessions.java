package dev.shardlog.metadata;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.cluster.feed.MetadataProtocol.Refusal;
import dev.shardlog.cluster.feed.MetadataProtocol.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Raft's client sessions: the outcome of each command that its sender may still ask about, so that no command acts
 * twice. The table is bounded, and no clock decides what it forgets.
 *
 * @param horizon above the version at which any forgotten session last acted. A command that was issued before this may
 *     have been applied already, so it is never applied now
 * @param orderedAt for each of the {@link Subjects}, the version that the latest order about it made. Those that are forgotten
 *     count as orders about everything
 */
record Sessions(NavigableMap<Long, Session> open, long horizon, Map<String, Long> orderedAt) {
    static final Sessions NONE = new Sessions(Collections.emptyNavigableMap(), 0, Map.of());

    /** The subject that every order yields to. */
    private static final String EVERYTHING = "*";

    static final int MOST_SUBJECTS = 16_384;

    /** What became of a command. It was applied unless it has a refusal. */
    record Verdict(@Nullable Refusal refusal) {}

    /**
     * One client.
     *
     * @param usedAt the version on which its latest command was decided
     */
    record Session(long usedAt, long oldestAwaited, NavigableMap<Long, Verdict> verdicts) {
        private static final Session NEW = new Session(0, 0, Collections.emptyNavigableMap());

        int weight() {
            return 1 + verdicts.size();
        }
    }

    /**
     * The change to the table that goes into the log with a command's patch.
     *
     * @param ordered its subjects, if the command was an order, and was applied
     * @param forgotten the sessions that make room for it
     */
    record Receipt(Stamp stamp, Verdict verdict, List<String> ordered, List<Long> forgotten) {}

    /** For a history that goes on at this version, and cannot tell what the commands and orders from before it have done. */
    static Sessions startingAt(long version) {
        return new Sessions(Collections.emptyNavigableMap(), version, Map.of(EVERYTHING, version));
    }

    /** Null unless a copy of the command has been decided. */
    @Nullable
    Verdict verdictOf(Stamp stamp) {
        return sessionOf(stamp).verdicts().get(stamp.sequence());
    }

    /** Whether a command without a verdict may have had one, or has been given up by its sender. */
    boolean isTooLate(Stamp stamp) {
        return stamp.issuedAt() < horizon || stamp.sequence() < sessionOf(stamp).oldestAwaited();
    }

    /** Whether an order that it yields to has landed since it was given. */
    boolean isOvertaken(Command.Ordered order) {
        Subjects subjects = order.subjects();
        return isAnyAfter(List.of(EVERYTHING), subjects.firm().isEmpty() ? order.asOf() : order.sentAt())
                || isAnyAfter(subjects.firm(), order.sentAt())
                || isAnyAfter(subjects.yieldsTo(), order.asOf());
    }

    private boolean isAnyAfter(List<String> subjects, long version) {
        return subjects.stream().anyMatch(subject -> orderedAt.getOrDefault(subject, 0L) > version);
    }

    /** The longest idle sessions, if the table has passed its capacity in sessions plus verdicts. */
    List<Long> toForget(int capacity) {
        int weight = open.values().stream().mapToInt(Session::weight).sum();
        List<Long> forgotten = new ArrayList<>();
        if (weight >= capacity) {
            List<Map.Entry<Long, Session>> idlest = new ArrayList<>(open.entrySet());
            idlest.sort(Comparator.comparingLong(entry -> entry.getValue().usedAt()));
            for (int next = 0; weight > capacity * 3 / 4; next++) {
                forgotten.add(idlest.get(next).getKey());
                weight -= idlest.get(next).getValue().weight();
            }
        }
        return forgotten;
    }

    /** Records a command that was decided on the state of this version. */
    Sessions with(Receipt receipt, long version) {
        NavigableMap<Long, Session> next = new TreeMap<>(open);
        long nextHorizon = horizon;
        for (long id : receipt.forgotten()) {
            nextHorizon =
                    Math.max(nextHorizon, next.getOrDefault(id, Session.NEW).usedAt() + 1);
            next.remove(id);
        }
        Stamp stamp = receipt.stamp();
        Session before = next.getOrDefault(stamp.session(), Session.NEW);
        long oldestAwaited = Math.max(before.oldestAwaited(), stamp.oldestAwaited());
        NavigableMap<Long, Verdict> verdicts = new TreeMap<>(before.verdicts().tailMap(oldestAwaited, true));
        verdicts.put(stamp.sequence(), receipt.verdict());
        next.put(stamp.session(), new Session(version, oldestAwaited, verdicts));
        return new Sessions(next, nextHorizon, orderedAfter(receipt, version));
    }

    private Map<String, Long> orderedAfter(Receipt receipt, long version) {
        if (receipt.ordered().isEmpty()) {
            return orderedAt;
        }
        Map<String, Long> next = new TreeMap<>(orderedAt);
        receipt.ordered().forEach(subject -> next.put(subject, version + 1));
        if (next.size() > MOST_SUBJECTS) {
            long forgotten = next.values().stream()
                    .sorted(Comparator.reverseOrder())
                    .toList()
                    .get(MOST_SUBJECTS * 3 / 4);
            next.values().removeIf(at -> at <= forgotten);
            next.merge(EVERYTHING, forgotten, Math::max);
        }
        return next;
    }

    private Session sessionOf(Stamp stamp) {
        return open.getOrDefault(stamp.session(), Session.NEW);
    }
}
