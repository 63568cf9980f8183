package dev.shardlog.indexer.apply;

import dev.shardlog.indexer.apply.Applier.Work;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The order of work in one round of applying. Shards take turns, and one that a get waits for may go out of turn. While a get
 * waits, the round has a quota of writes in turn and as many out of turn, so neither kind starves the other. It then ends,
 * because it is given slices only when it begins. Only {@link #offer} may be called off the apply worker.
 */
public final class Round {
    /** A few milliseconds' work. */
    private static final int LEAST_QUOTA = 128;

    /** The worker idles between rounds, so a copy that is behind takes at least one in so many of the writes in hand. */
    private static final int BACKLOG_SHARE = 8;

    /** About 8 ms of work. Writes are shown, and their shards read again, only when their round ends. */
    private static final int LEAST_SHOWN_TOGETHER = 512;

    /** Keeps a flood of gets from stopping the writes. */
    private static final int WRITES_PER_GET = 4;

    private final List<Work> left;
    private final Queue<Get> offered = new ConcurrentLinkedQueue<>();
    private final Queue<Get> due = new ArrayDeque<>();

    /** By slot, the gets whose tails have not been reached, nearest first. No queue is empty. */
    private final Map<Integer, Queue<Get>> ahead = new HashMap<>();

    private long[] positions = {};
    private final boolean endsEarly;
    private long quota;
    private int writesInTurn;
    private int writesOutOfTurn;
    private boolean outOfTurn;

    public Round(List<Work> works) {
        this(works, false);
    }

    /** @param endsEarly whether it leaves most of a backlog to the next rounds, even while no get waits */
    public Round(List<Work> works, boolean endsEarly) {
        this.left = new ArrayList<>(works);
        this.endsEarly = endsEarly;
    }

    /** Any thread may call. The round may end without answering it. */
    public void offer(Get get) {
        offered.add(get);
    }

    /**
     * @param applied the applier's own positions, which move as it works
     * @param lastTurns by slot, a number that is greater the later its shard was worked on
     */
    void begin(long[] applied, long[] lastTurns) {
        positions = applied;
        left.sort(Comparator.comparingLong(work -> lastTurns[work.slot()]));
        long backlog = 0;
        for (Work work : left) {
            backlog += work.slice().isGap() ? 0 : work.slice().next() - applied[work.slot()];
        }
        quota = Math.max(LEAST_QUOTA, backlog / BACKLOG_SHARE);
    }

    /** Those that have not had their turn. */
    List<Work> works() {
        return left;
    }

    /** Null if the round is over. */
    @Nullable
    Work next() {
        takeOffered();
        for (int i = 0; i < left.size() && !ahead.isEmpty() && writesOutOfTurn < quota; i++) {
            if (ahead.containsKey(left.get(i).slot())) {
                outOfTurn = true;
                return left.remove(i);
            }
        }
        outOfTurn = false;
        return left.isEmpty() || hasUsedQuota() ? null : left.removeFirst();
    }

    /** Whether the rest of the present work has to wait for another round. */
    boolean hasUsedQuota() {
        return outOfTurn
                ? writesOutOfTurn >= quota
                : writesInTurn >= quota && (!ahead.isEmpty() || (endsEarly && writesInTurn >= LEAST_SHOWN_TOGETHER));
    }

    /** Counts a write that has been applied, and returns whether a get may be answered now. */
    boolean noteWrite(int slot) {
        if (outOfTurn) {
            writesOutOfTurn++;
        } else {
            writesInTurn++;
        }
        Queue<Get> gets = ahead.get(slot);
        if (gets != null) {
            while (!gets.isEmpty() && gets.element().tail <= positions[slot]) {
                due.add(gets.remove());
            }
            if (gets.isEmpty()) {
                ahead.remove(slot);
            }
        }
        return (writesInTurn + writesOutOfTurn) % WRITES_PER_GET == 0;
    }

    /** Answers one get that is fresh, if there is any. Call only while no write is half applied. */
    void answerOne() throws IOException {
        takeOffered();
        Get get = due.poll();
        if (get != null && !get.answer()) {
            putAhead(get);
        }
    }

    private void takeOffered() {
        for (Get get = offered.poll(); get != null; get = offered.poll()) {
            if (get.isFreshAt(positions[get.slot])) {
                due.add(get);
            } else {
                putAhead(get);
            }
        }
    }

    private void putAhead(Get get) {
        ahead.computeIfAbsent(get.slot, slot -> new PriorityQueue<>(Comparator.comparingLong(each -> each.tail)))
                .add(get);
    }
}
