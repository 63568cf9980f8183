package dev.shardlog.writer.pacing;

import static java.util.Objects.requireNonNull;

import dev.shardlog.log.Waiter;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.TurnRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The producers that wait for room in one shard, and the turns that they were given and have not used yet. Small changes go before
 * feeds, and each kind in the order of their first asking, but for {@linkplain #nextFeed hurried feeds}. It holds no writes, so nothing in it is in doubt.
 */
public final class TurnLine {
    /** Room is kept for a turn this long, which is all that a producer that has gone costs the others. */
    private static final long ROOM_KEPT_NS = Duration.ofMillis(250).toNanos();

    /** A slow producer may still use its turn, or come back to its place, for this long. */
    private static final long RIGHT_KEPT_NS = Duration.ofSeconds(5).toNanos();

    /** A request that has no answer yet. */
    public record Waiting(TurnRequest request, boolean small, Waiter waiter, int place, long sinceNs) {
        boolean isHurried() {
            return !small && request.waitMillis() < TurnRequest.LONGEST_WAIT.toMillis();
        }

        boolean isNearlyOver(long nowNs) {
            return isHurried() && 2 * (nowNs - sinceNs) >= request.waitMillis() * 1_000_000L;
        }

        boolean isOver(long nowNs) {
            return nowNs - sinceNs >= Math.min(request.waitMillis() * 1_000_000L, TurnRequest.LONGEST_WAIT.toNanos());
        }
    }

    private record Ticket(long number, long askedNs) {}

    private record Turn(long writes, long bytes, long givenNs, boolean keepsRoom) {}

    private final NavigableMap<Long, Waiting> changes = new TreeMap<>();
    private final NavigableMap<Long, Waiting> feeds = new TreeMap<>();
    private final Map<ProducerId, Ticket> tickets = new HashMap<>();
    private final Map<ProducerId, Turn> turns = new HashMap<>();
    /** The numbers of the feeds whose senders will soon give up. It may still have some that have left. */
    private final NavigableSet<Long> hurried = new TreeSet<>();

    private boolean hurriedIsNext;
    private long lastNumber;
    private long promisedBytes;

    /** How many places and turns it remembers. */
    public int size() {
        return tickets.size() + turns.size();
    }

    public long promisedBytes() {
        return promisedBytes;
    }

    /** Whether a newcomer of this kind would pass someone that it should not. */
    public boolean hasAhead(boolean small) {
        return !changes.isEmpty() || (!small && !feeds.isEmpty());
    }

    /** Since when the writes of the first feed in line have been waiting. */
    long firstFeedSinceNs() {
        if (feeds.isEmpty()) {
            return Long.MAX_VALUE;
        }
        Waiting first = feeds.firstEntry().getValue();
        return first.sinceNs() - first.request().ageMillis() * 1_000_000L;
    }

    /** It replaces an earlier request of the same producer. */
    void add(Waiting waiting) {
        Ticket kept = tickets.get(waiting.request().producer());
        long number = kept == null ? ++lastNumber : kept.number();
        tickets.put(waiting.request().producer(), new Ticket(number, waiting.sinceNs()));
        Waiting earlier = changes.containsKey(number) ? changes.remove(number) : feeds.remove(number);
        if (earlier != null) {
            // Two live copies of a request that were told to ask again at once would replace each other without end.
            earlier.waiter().refuse(earlier.place(), Verdict.OVERLOADED);
        }
        (waiting.small() ? changes : feeds).put(number, waiting);
        if (waiting.isHurried()) {
            hurried.add(number);
        }
    }

    /** Gives the first in line its turn if it passes the test, and returns whether it did. */
    boolean serve(Predicate<Waiting> hasRoom, boolean atOnce, long nowNs) {
        NavigableMap<Long, Waiting> line = changes.isEmpty() ? feeds : changes;
        if (line.isEmpty()) {
            return false;
        }
        long number = changes.isEmpty() ? nextFeed() : changes.firstKey();
        Waiting first = requireNonNull(line.get(number));
        if (!hasRoom.test(first)) {
            return false;
        }
        line.remove(number);
        hurriedIsNext ^= !first.small();
        TurnRequest request = first.request();
        tickets.remove(request.producer());
        Turn unused = turns.getOrDefault(request.producer(), new Turn(0, 0, nowNs, false));
        replace(
                request.producer(),
                new Turn(unused.writes() + request.writes(), unused.bytes() + request.bytes(), nowNs, true));
        first.waiter().answer(first.place(), Verdict.TURN, atOnce ? 1 : 0, 0);
        return true;
    }

    /** Every other turn goes to a request that will soon be refused, such as a {@code _bulk}, so that patient producers cannot outlast it. */
    private long nextFeed() {
        while (!hurried.isEmpty() && !feeds.containsKey(hurried.getFirst())) {
            hurried.removeFirst();
        }
        return hurriedIsNext && !hurried.isEmpty() ? hurried.getFirst() : feeds.firstKey();
    }

    /** Returns whether the entry's producer had a turn for it. */
    public boolean useTurn(Entry entry) {
        Turn turn = turns.isEmpty() ? null : turns.get(entry.producer());
        if (turn == null) {
            return false;
        }
        long left = turn.writes() - entry.count();
        replace(
                entry.producer(),
                left <= 0
                        ? null
                        : new Turn(left, Math.max(0, turn.bytes() - entry.size()), turn.givenNs(), turn.keepsRoom()));
        return left >= 0;
    }

    private void replace(ProducerId producer, @Nullable Turn turn) {
        count(turn == null ? turns.remove(producer) : turns.put(producer, turn), -1);
        count(turn, 1);
    }

    private void count(@Nullable Turn turn, int sign) {
        if (turn != null && turn.keepsRoom()) {
            promisedBytes += sign * turn.bytes();
        }
    }

    public void expire(long nowNs) {
        refuse(waiting -> waiting.isOver(nowNs), Verdict.PACED);
        hurried.retainAll(feeds.keySet());
        tickets.values().removeIf(ticket -> nowNs - ticket.askedNs() > RIGHT_KEPT_NS);
        turns.replaceAll((producer, turn) -> {
            if (!turn.keepsRoom() || nowNs - turn.givenNs() < ROOM_KEPT_NS) {
                return turn;
            }
            count(turn, -1);
            return new Turn(turn.writes(), turn.bytes(), turn.givenNs(), false);
        });
        turns.values().removeIf(turn -> nowNs - turn.givenNs() > RIGHT_KEPT_NS);
    }

    public void close() {
        refuse(waiting -> true, Verdict.MOVED);
    }

    private void refuse(Predicate<Waiting> which, Verdict verdict) {
        for (NavigableMap<Long, Waiting> line : List.of(changes, feeds)) {
            line.values().stream()
                    .filter(which)
                    .forEach(waiting -> waiting.waiter().refuse(waiting.place(), verdict));
            line.values().removeIf(which);
        }
    }
}
