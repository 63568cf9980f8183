package dev.shardlog.writer.pacing;

import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The entries of feeds that wait for one partition's {@link SurgeLimit}, in the order of their arrival. Nothing is decided about
 * one until it leaves, so to the log it is only a message that came late.
 */
public final class SurgeQueue {
    /** A copy that is this far behind the quickest slows no feed. */
    private static final long OUT_OF_TOUCH_NS = Duration.ofMillis(500).toNanos();

    /** A feed that still waits for a turn is heard of again well within this time. */
    private static final long TURN_WANTED_NS = Duration.ofMillis(20).toNanos();

    /** What goes on with an entry once it leaves. */
    public interface Turn {
        void take(Entry entry, boolean hasRoom);
    }

    private record Waiting(Entry entry, Turn turn, long sinceNs) {}

    private record Delay(long ns, long heardNs) {}

    final SurgeLimit limit;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final Map<String, Delay> delays = new LinkedHashMap<>();
    private long turnWantedUntilNs;

    SurgeQueue(long nowNs) {
        this.turnWantedUntilNs = nowNs;
        this.limit = new SurgeLimit(nowNs);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    void add(Entry entry, Turn turn, long nowNs) {
        // A copy, so that the bytes counted are all that stays reachable.
        waiting.addLast(new Waiting(entry.copy(), turn, nowNs));
    }

    /** Lets in what the limit has room for, and turns away what has waited too long. */
    void release(long nowNs) {
        while (!waiting.isEmpty()) {
            long waitNs = nowNs - waiting.getFirst().sinceNs();
            boolean hasRoom = limit.hasRoom(nowNs);
            if (!hasRoom && waitNs < Append.LONGEST_TURN_WAIT.toNanos()) {
                return;
            }
            limit.waited(waitNs, nowNs);
            leave(waiting.removeFirst(), hasRoom);
        }
    }

    /** Whether there is room for a feed that has waited for a turn this long, with its entries still at home. */
    boolean hasRoomForTurn(long waitNs, long nowNs) {
        boolean hasRoom = limit.hasRoom(nowNs);
        if (!hasRoom) {
            limit.waited(waitNs, nowNs);
            turnWantedUntilNs = nowNs + TURN_WANTED_NS;
        }
        return hasRoom;
    }

    void turnAway(ProducerId producer) {
        List<Waiting> own = waiting.stream()
                .filter(each -> each.entry().producer().equals(producer))
                .toList();
        if (!own.isEmpty()) {
            waiting.removeIf(each -> each.entry().producer().equals(producer));
            own.forEach(each -> leave(each, false));
        }
    }

    private static void leave(Waiting left, boolean hasRoom) {
        left.turn().take(left.entry(), hasRoom);
    }

    /** Every copy answers searches, so the limit follows the slowest that is in touch. */
    void hear(String indexer, long delayNs, long nowNs) {
        delays.values().removeIf(delay -> nowNs - delay.heardNs() > OUT_OF_TOUCH_NS);
        delays.put(indexer, new Delay(delayNs, nowNs));
        long leastNs = delays.values().stream().mapToLong(Delay::ns).reduce(delayNs, Math::min);
        long mostNs = delays.values().stream()
                .mapToLong(Delay::ns)
                .filter(ns -> ns - leastNs < OUT_OF_TOUCH_NS)
                .reduce(leastNs, Math::max);
        limit.hear(mostNs, !waiting.isEmpty() || nowNs < turnWantedUntilNs, nowNs);
    }
}
