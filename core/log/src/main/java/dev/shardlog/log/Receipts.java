package dev.shardlog.log;

import static java.util.Objects.requireNonNull;

import dev.shardlog.protocol.Entry;
import org.jspecify.annotations.Nullable;

/**
 * One producer's receipts in one shard, in order; at least one once it is in a table. Every entry consults them, and
 * they are seldom in the processor's cache, so a fresh entry needs to look at nothing but this object.
 */
final class Receipts implements Receipt.Keeper {
    private @Nullable Receipt first;
    private @Nullable Receipt last;
    private long lastSequence;
    private int size;
    /** Resends come in order, so the search for one starts at the one before. */
    private @Nullable Receipt found;

    Receipt add(long sequence, long position, long timestamp, int checksum, int window) {
        Receipt receipt = new Receipt(this, sequence, position, timestamp, checksum, window);
        if (last == null) {
            first = receipt;
        } else {
            last.next = receipt;
        }
        last = receipt;
        lastSequence = sequence;
        size++;
        return receipt;
    }

    Receipt first() {
        return requireNonNull(first);
    }

    Receipt last() {
        return requireNonNull(last);
    }

    int size() {
        return size;
    }

    long lastSequence() {
        return lastSequence;
    }

    /** The receipt of the entry's original, if it is still kept. */
    @Nullable
    Receipt find(Entry resend) {
        Receipt receipt = found != null && found.sequence <= resend.sequence() ? found : first;
        while (receipt != null && receipt.sequence < resend.sequence()) {
            receipt = receipt.next;
        }
        found = receipt;
        return receipt != null && receipt.sequence == resend.sequence() && resend.matches(receipt.checksum)
                ? receipt
                : null;
    }

    int countBelow(long position) {
        int count = 0;
        for (Receipt receipt = first; receipt != null && receipt.position < position; receipt = receipt.next) {
            count++;
        }
        return count;
    }

    /** Drops the receipts that the producer no longer needs. */
    @Override
    public void released(Receipt receipt) {
        long oldestNeeded = receipt.sequence - Math.max(0, receipt.window - 1);
        while (first().sequence < oldestNeeded) {
            dropFirst();
        }
    }

    /** Drops all but the last of the receipts below a position, and returns how many that was. */
    int keepLastBelow(long position) {
        int before = size;
        while (size > 1 && requireNonNull(first().next).position < position) {
            dropFirst();
        }
        return before - size;
    }

    private void dropFirst() {
        Receipt dropped = first();
        first = dropped.next;
        // Or one that the collector has promoted would keep all its successors alive.
        dropped.next = null;
        found = null;
        size--;
    }
}
