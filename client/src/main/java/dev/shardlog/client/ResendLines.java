package dev.shardlog.client;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The queues of one router that keep failing alike. One resend shows as well as all of theirs whether the trouble is over, so they
 * take turns at it, and all go on once one has succeeded. The resends then do not grow with the number of producers.
 */
final class ResendLines {
    private static final Duration GAP = Duration.ofMillis(50);

    /** What a line's queues have in common. */
    record Trouble(int shard, String cause) {}

    private final Loop loop;
    private final Map<Trouble, SequencedSet<QueuePause>> lines = new HashMap<>();

    ResendLines(Loop loop) {
        this.loop = loop;
    }

    /** Resumes the queue when it is its turn, which may be at once. */
    void join(Trouble trouble, QueuePause queue) {
        SequencedSet<QueuePause> line = lines.get(trouble);
        if (line != null) {
            line.add(queue);
        } else {
            line = new LinkedHashSet<>(List.of(queue));
            lines.put(trouble, line);
            letOneGo(trouble, line);
        }
    }

    private void letOneGo(Trouble trouble, SequencedSet<QueuePause> line) {
        if (line.isEmpty()) {
            lines.remove(trouble);
        } else {
            line.removeFirst().resume();
            loop.schedule(GAP, () -> letOneGo(trouble, line));
        }
    }

    void leave(Trouble trouble, QueuePause queue) {
        SequencedSet<QueuePause> line = lines.get(trouble);
        if (line != null) {
            line.remove(queue);
        }
    }

    void ended(Trouble trouble) {
        SequencedSet<QueuePause> line = lines.get(trouble);
        while (line != null && !line.isEmpty()) {
            line.removeFirst().resume();
        }
    }
}
