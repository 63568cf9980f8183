package dev.shardlog.log;

import dev.shardlog.protocol.Append.Verdict;
import org.jspecify.annotations.Nullable;

/** Where an entry lies, kept for as long as its producer may resend it. */
final class Receipt {
    private final Receipts history;
    final long sequence;
    final long position;
    final long timestamp;
    final int checksum;
    private final int window;
    /** The same producer's next. */
    @Nullable
    Receipt next;

    private @Nullable Waiter waiter;
    private int entry;

    Receipt(Receipts history, long sequence, long position, long timestamp, int checksum, int window) {
        this.history = history;
        this.sequence = sequence;
        this.position = position;
        this.timestamp = timestamp;
        this.checksum = checksum;
        this.window = window;
    }

    /** A resend takes the place of the attempt before it, so a retry storm holds no more memory than one attempt. */
    void await(Waiter latest, int entryOfRequest) {
        tell(Verdict.DELAYED);
        waiter = latest;
        entry = entryOfRequest;
    }

    void tell(Verdict verdict) {
        if (waiter != null) {
            waiter.answer(entry, verdict, position, timestamp);
            waiter = null;
        }
    }

    /**
     * Drops the receipts that this entry's producer no longer needs. That must wait until the entry is sure to stay in
     * the log: if a cut or a takeover left it out, the receipt before it would be the producer's last again.
     */
    void released() {
        history.dropBelow(sequence - Math.max(0, window - 1));
        tell(Verdict.LOGGED);
    }
}
