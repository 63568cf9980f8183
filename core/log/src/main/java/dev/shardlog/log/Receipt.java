package dev.shardlog.log;

import dev.shardlog.protocol.Append.Verdict;
import org.jspecify.annotations.Nullable;

/** Where an entry lies, kept for as long as its producer may resend it. */
final class Receipt {
    /** What holds receipts. */
    interface Keeper {
        /** The entry is sure to stay in the log. Until then, a cut or a takeover may leave it out. */
        void released(Receipt receipt);
    }

    private final Keeper keeper;
    final long sequence;
    final long position;
    final long timestamp;
    final int checksum;
    final int window;
    /** The same producer's next. */
    @Nullable
    Receipt next;

    private @Nullable Waiter waiter;
    private int entry;

    Receipt(Keeper keeper, long sequence, long position, long timestamp, int checksum, int window) {
        this.keeper = keeper;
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

    void released() {
        keeper.released(this);
        tell(Verdict.LOGGED);
    }
}
