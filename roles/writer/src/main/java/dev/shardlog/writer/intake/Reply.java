package dev.shardlog.writer.intake;

import dev.shardlog.log.Waiter;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WaitHistogram;
import dev.shardlog.writer.health.Meter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the answers to one append. They leave as they are known, so a slow shard does not hold up the others. */
public final class Reply implements Waiter {
    final long arrivedNs;
    private final CompletableFuture<Append.Answers> last = new CompletableFuture<>();
    private final Consumer<Append.Answers> earlyParts;
    private final Consumer<Reply> onNews;
    private final BitSet open = new BitSet();
    private final BitSet mayAskForTurn = new BitSet(0);
    private final Meter[] meters;

    /** Each entry's number of writes. */
    private final int[] counts;

    private long[] unsent;
    private int unsentCount;
    private boolean hasNews;
    private @Nullable Failure flaw;

    /** {@code onNews} should arrange a call of {@link #send}. */
    Reply(int entries, long arrivedNs, Consumer<Append.Answers> earlyParts, Consumer<Reply> onNews) {
        this.arrivedNs = arrivedNs;
        this.earlyParts = earlyParts;
        this.onNews = onNews;
        this.unsent = new long[entries * Append.Answers.FIELDS];
        this.meters = new Meter[entries];
        this.counts = new int[entries];
        open.set(0, entries);
    }

    /** Has the entry's answer measured. One that never reaches a shard is not. */
    void measure(int place, Entry entry, Meter meter) {
        meters[place] = meter;
        counts[place] = entry.count();
    }

    /** If the entry is refused as overloaded, its sender is told that a turn would help. */
    void offerTurn(int place) {
        mayAskForTurn.set(place);
    }

    CompletableFuture<Append.Answers> last() {
        return last;
    }

    @Override
    public void answer(int entry, Verdict verdict, long position, long timestamp) {
        if (open.get(entry)) {
            open.clear(entry);
            boolean invites = verdict == Verdict.OVERLOADED && mayAskForTurn.get(entry);
            Append.Answers.put(unsent, unsentCount++, entry, verdict, invites ? 1 : position, timestamp);
            announce();
        }
    }

    /** Leaves an unsound entry unanswered. The call fails with its flaw once the others have had their answers. */
    void reject(int entry, Failure cause) {
        open.clear(entry);
        flaw = cause;
        announce();
    }

    private void announce() {
        if (!hasNews) {
            hasNews = true;
            onNews.accept(this);
        }
    }

    /** Refuses whatever is still waiting. Entries that have positions keep them, and a resend joins them. */
    void expire() {
        for (int entry = open.nextSetBit(0); entry >= 0; entry = open.nextSetBit(entry + 1)) {
            refuse(entry, Verdict.DELAYED);
        }
    }

    public boolean isFinished() {
        return open.isEmpty();
    }

    void send(long nowNs) {
        Append.Answers answers = new Append.Answers(Arrays.copyOf(unsent, unsentCount * Append.Answers.FIELDS));
        int bucket = WaitHistogram.bucketOf((nowNs - arrivedNs) / 1000);
        for (int answer = 0; answer < unsentCount; answer++) {
            int place = answers.entry(answer);
            if (meters[place] != null) {
                meters[place].record(answers.verdict(answer), counts[place], bucket);
            }
        }
        unsentCount = 0;
        hasNews = false;
        if (isFinished() && flaw == null) {
            unsent = new long[0];
            last.complete(answers);
            return;
        }
        if (answers.count() > 0) {
            earlyParts.accept(answers);
        }
        if (isFinished() && flaw != null) {
            last.completeExceptionally(flaw);
        }
    }
}
