package dev.shardlog.objectstore;

import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Rereads every file in turn at a limited rate, and replaces the copies that are damaged or missing. */
final class ObjectScrubber {
    private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);
    private static final int BYTES_PER_FILE = 64 << 10;

    private final Loop loop;
    private final LocalObjects local;
    private final StoreReplica replica;
    private final long bytesPerSecond;
    private String checked = "";
    private String repaired = "";

    ObjectScrubber(Loop loop, LocalObjects local, StoreReplica replica, long bytesPerSecond) {
        this.loop = loop;
        this.local = local;
        this.replica = replica;
        this.bytesPerSecond = bytesPerSecond;
    }

    void start() {
        loop.schedule(IDLE_PAUSE, this::checkNext);
        loop.schedule(IDLE_PAUSE, this::repairNext);
    }

    private void checkNext() {
        List<KeyVersion> next = local.scan(new Span("", checked, 0));
        if (next.isEmpty()) {
            checked = "";
            loop.schedule(IDLE_PAUSE, this::checkNext);
            return;
        }
        checked = next.getFirst().key();
        Runnable resume = () -> loop.schedule(timeFor(next.getFirst()), this::checkNext);
        loop.after(local.verify(checked), resume);
    }

    private void repairNext() {
        String key = local.damaged().higher(repaired);
        repaired = key == null ? "" : key;
        // Until then the object may be one that was deleted, and a repair could bring it back.
        if (key == null || !replica.isCaughtUp()) {
            loop.schedule(IDLE_PAUSE, this::repairNext);
            return;
        }
        KeyVersion entry = Objects.requireNonNull(local.get(key));
        Runnable resume = () -> loop.schedule(timeFor(entry), this::repairNext);
        loop.after(replica.obtain(List.of(entry), false), resume);
    }

    private Duration timeFor(KeyVersion entry) {
        return Duration.ofSeconds(entry.size() + BYTES_PER_FILE).dividedBy(bytesPerSecond);
    }
}
