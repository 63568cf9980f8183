package dev.shardlog.writer;

import dev.shardlog.log.Waiter;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Collects the answers to one append. They leave as they are known, so a slow shard does not hold up the others. */
final class Reply implements Waiter {
    final long arrivedNs;
    private final CompletableFuture<Append.Answers> last = new CompletableFuture<>();
    private final Consumer<Append.Answers> earlyParts;
    private final Consumer<Reply> onNews;
    private final BitSet open = new BitSet();
    private long[] unsent;
    private int unsentCount;

    /** {@code onNews} should arrange a call of {@link #send}. */
    Reply(int entries, long arrivedNs, Consumer<Append.Answers> earlyParts, Consumer<Reply> onNews) {
        this.arrivedNs = arrivedNs;
        this.earlyParts = earlyParts;
        this.onNews = onNews;
        this.unsent = new long[entries * Append.Answers.FIELDS];
        open.set(0, entries);
    }

    CompletableFuture<Append.Answers> last() {
        return last;
    }

    @Override
    public void answer(int entry, Verdict verdict, long position, long timestamp) {
        if (open.get(entry)) {
            open.clear(entry);
            Append.Answers.put(unsent, unsentCount++, entry, verdict, position, timestamp);
            if (unsentCount == 1) {
                onNews.accept(this);
            }
        }
    }

    /** Refuses whatever is still waiting. Entries that have positions keep them, and a resend joins them. */
    void expire() {
        for (int entry = open.nextSetBit(0); entry >= 0; entry = open.nextSetBit(entry + 1)) {
            refuse(entry, Verdict.DELAYED);
        }
    }

    boolean isFinished() {
        return open.isEmpty();
    }

    void send() {
        Append.Answers answers = new Append.Answers(Arrays.copyOf(unsent, unsentCount * Append.Answers.FIELDS));
        unsentCount = 0;
        if (isFinished()) {
            unsent = new long[0];
            last.complete(answers);
        } else {
            earlyParts.accept(answers);
        }
    }
}
