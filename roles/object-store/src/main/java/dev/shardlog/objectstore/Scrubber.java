package dev.shardlog.objectstore;

import dev.shardlog.objectstore.Messages.Span;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Rereads every file in turn at a limited rate, and replaces the copies that it or a client's read finds damaged. */
final class Scrubber {
    private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);
    private static final int BYTES_PER_FILE = 64 << 10;

    private final Loop loop;
    private final Shelf shelf;
    private final Replica replica;
    private final long bytesPerSecond;
    private String checked = "";
    private String repaired = "";

    Scrubber(Loop loop, Shelf shelf, Replica replica, long bytesPerSecond) {
        this.loop = loop;
        this.shelf = shelf;
        this.replica = replica;
        this.bytesPerSecond = bytesPerSecond;
    }

    void start() {
        loop.schedule(IDLE_PAUSE, this::checkNext);
        loop.schedule(IDLE_PAUSE, this::repairNext);
    }

    private void checkNext() {
        List<Entry> next = shelf.scan(new Span("", checked, 0));
        if (next.isEmpty()) {
            checked = "";
            loop.schedule(IDLE_PAUSE, this::checkNext);
            return;
        }
        checked = next.getFirst().key();
        Runnable resume = () -> loop.schedule(timeFor(next.getFirst()), this::checkNext);
        loop.after(shelf.verify(checked), resume);
    }

    private void repairNext() {
        String key = shelf.damaged().higher(repaired);
        repaired = key == null ? "" : key;
        if (key == null) {
            loop.schedule(IDLE_PAUSE, this::repairNext);
            return;
        }
        Entry entry = Objects.requireNonNull(shelf.get(key));
        Runnable resume = () -> loop.schedule(timeFor(entry), this::repairNext);
        loop.after(replica.obtain(List.of(entry)), resume);
    }

    private Duration timeFor(Entry entry) {
        return Duration.ofSeconds(entry.size() + BYTES_PER_FILE).dividedBy(bytesPerSecond);
    }
}
