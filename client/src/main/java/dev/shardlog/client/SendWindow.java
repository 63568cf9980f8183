package dev.shardlog.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one writer has not answered yet. After a stall every queue has a backlog. Sent all at once, most of it would be
 * refused, and sent again and again. So it waits here, and the oldest goes first as the window has room.
 */
final class SendWindow {
    /** Less than a connection queues, and less than a writer gives to whoever asks first. */
    static final int BYTES = 30 << 20;

    /** Shared evenly on top of that, so that shards which are stuck do not stop the others. */
    private static final int RESERVE_BYTES = 8 << 20;

    /** Small changes may always have this much under way, so that they do not wait behind feeds. */
    private static final int SMALL_CHANGE_BYTES = 2 << 20;

    private record Turn(ShardQueue queue, long sinceNs) {}

    /** One shard's part of the window, and its queues that wait for more. */
    private static final class Share {
        final PriorityQueue<Turn> turns = new PriorityQueue<>(Comparator.comparingLong(Turn::sinceNs));
        long unansweredBytes;
    }

    private final @Nullable Share[] shares;
    private final List<Share> waitedFor = new ArrayList<>();
    private final Set<ShardQueue> waiting = new HashSet<>();
    private long unansweredBytes;
    private long smallBytes;
    /** When something was last logged, and when its call was sent. */
    private long loggedNs = Long.MIN_VALUE;

    private long loggedSentNs;

    SendWindow(int shards) {
        this.shares = new Share[shards];
    }

    boolean admits(ShardQueue queue) {
        return admits(shareOf(queue)) || (smallBytes < SMALL_CHANGE_BYTES && queue.isSmall());
    }

    private boolean admits(Share share) {
        return unansweredBytes < BYTES || share.unansweredBytes * shares.length < RESERVE_BYTES;
    }

    long unansweredBytes() {
        return unansweredBytes;
    }

    void take(ShardQueue.Attempt attempt) {
        count(attempt, 1);
    }

    void release(ShardQueue.Attempt attempt) {
        count(attempt, -1);
    }

    private void count(ShardQueue.Attempt attempt, long sign) {
        long bytes = attempt.turn() == null ? sign * attempt.shipment().bytes() : 0;
        smallBytes += attempt.small() ? bytes : 0;
        unansweredBytes += bytes;
        shareOf(attempt.queue()).unansweredBytes += bytes;
    }

    void logged(long sentNs, long nowNs) {
        loggedSentNs = sentNs;
        loggedNs = nowNs;
    }

    /** When a call that was sent at this time last came nearer to being answered. */
    long movedUpNs(long sentNs) {
        return loggedSentNs <= sentNs ? Math.max(loggedNs, sentNs) : sentNs;
    }

    /** {@code sinceNs} is when the queue was given what it has to send next. */
    void keepWaiting(ShardQueue queue, long sinceNs) {
        if (waiting.add(queue)) {
            Share share = shareOf(queue);
            if (share.turns.isEmpty()) {
                waitedFor.add(share);
            }
            share.turns.add(new Turn(queue, sinceNs));
        }
    }

    boolean isWaitedFor() {
        return !waitedFor.isEmpty();
    }

    List<ShardQueue> waiting() {
        return waitedFor.stream()
                .flatMap(share -> share.turns.stream())
                .map(Turn::queue)
                .toList();
    }

    /** Of the waiting queues for which there is room, the one with the oldest writes. */
    @Nullable
    ShardQueue letIn() {
        Share best = null;
        long oldestNs = Long.MAX_VALUE;
        for (Share share : waitedFor) {
            if (admits(share) && share.turns.element().sinceNs() < oldestNs) {
                best = share;
                oldestNs = share.turns.element().sinceNs();
            }
        }
        if (best == null) {
            return null;
        }
        ShardQueue queue = best.turns.remove().queue();
        waiting.remove(queue);
        if (best.turns.isEmpty()) {
            waitedFor.remove(best);
        }
        return queue;
    }

    private Share shareOf(ShardQueue queue) {
        Share share = shares[queue.shard];
        if (share == null) {
            share = new Share();
            shares[queue.shard] = share;
        }
        return share;
    }
}
