package dev.shardlog.objectlog.upload;

import java.time.Duration;

/**
 * How many bytes may be on their way to the store. Uploads share one link, so on a narrow one they would all time out
 * together, again and again. The window shrinks when an upload fails slowly, and grows when one succeeds quickly.
 */
final class UploadWindow {
    private static final Duration QUICK = Duration.ofSeconds(2);
    private static final int LEAST_BYTES = 1 << 20;
    private static final int SHRINK_FACTOR = 4;

    private final long mostBytes;
    private long bytes;
    private long quickBytes;

    UploadWindow(long mostBytes) {
        this.mostBytes = mostBytes;
        this.bytes = mostBytes;
    }

    long bytes() {
        return bytes;
    }

    /** Counts the bytes of quick uploads. Each upload notes it at its start. */
    long quickBytes() {
        return quickBytes;
    }

    /** The link is not to blame for an upload that hung while as many bytes went through quickly. */
    void ended(boolean succeeded, long tookNs, int objectBytes, long quickBytesAtStart) {
        boolean quick = tookNs < QUICK.toNanos();
        if (succeeded && quick) {
            quickBytes += objectBytes;
            bytes = Math.min(mostBytes, bytes + Math.max(objectBytes, LEAST_BYTES));
        } else if (!succeeded && !quick && objectBytes >= LEAST_BYTES && quickBytes - quickBytesAtStart < objectBytes) {
            bytes = Math.min(bytes, Math.max(LEAST_BYTES, bytes / SHRINK_FACTOR));
        }
    }
}
