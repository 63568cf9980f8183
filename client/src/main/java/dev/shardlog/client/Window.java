package dev.shardlog.client;

import dev.shardlog.runtime.Address;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * What one writer has not answered yet. After a stall every lane has a backlog. Sent all at once, most of it would be
 * refused, and sent again and again, so lanes take turns at a window that the connection and the writer can hold.
 */
final class Window {
    /** Less than a connection queues, and less than a writer gives to whoever asks first. */
    static final int BYTES = 30 << 20;

    final Address writer;
    private final SequencedSet<Lane> waiting = new LinkedHashSet<>();
    private long unansweredBytes;

    Window(Address writer) {
        this.writer = writer;
    }

    /** A lane may always have one entry under way, so shards that are stuck do not stop the others. */
    boolean admits(Lane lane) {
        return unansweredBytes < BYTES || !lane.awaitsAnswer();
    }

    void take(Lane.Attempt attempt) {
        unansweredBytes += attempt.part().entry.size();
    }

    void release(Lane.Attempt attempt) {
        unansweredBytes -= attempt.part().entry.size();
    }

    void keepWaiting(Lane lane) {
        waiting.add(lane);
    }

    boolean hasLanesToLetIn() {
        return unansweredBytes < BYTES && !waiting.isEmpty();
    }

    Lane letIn() {
        return waiting.removeFirst();
    }
}
