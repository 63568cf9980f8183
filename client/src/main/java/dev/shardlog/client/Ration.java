package dev.shardlog.client;

import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.TurnRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a queue may send after its shard has had no room for it. It asks for a turn before each piece of its backlog, so an
 * entry is refused about once, however long the overload lasts. That ends when all that it has left gets a turn at once.
 */
final class Ration {
    /** Producers that wait take turns of this size. It doubles while nobody has to wait. */
    private static final int LEAST_TURN_BYTES = 32 << 10;

    private static final int MOST_TURN_BYTES = 1 << 20;
    private static final long UNLIMITED = Long.MAX_VALUE;

    private long lastAllowed = UNLIMITED;
    private long lastAsked;
    private boolean askedForAll;
    private int turnBytes = LEAST_TURN_BYTES;
    private @Nullable TurnRequest open;

    boolean allows(PendingEntry entry) {
        return entry.sequence <= lastAllowed;
    }

    void refused(PendingEntry entry) {
        lastAllowed = Math.min(lastAllowed, entry.sequence - 1);
        turnBytes = LEAST_TURN_BYTES;
    }

    boolean isAsking() {
        return open != null;
    }

    @SuppressWarnings("ReferenceEquality") // An earlier request may be equal.
    boolean awaits(TurnRequest request) {
        return open == request;
    }

    /** Asks for the first of these entries, and for those after it that fit in a turn. */
    TurnRequest ask(int shard, ProducerId producer, Iterable<PendingEntry> unsent, int ageMillis, Duration wait) {
        int entries = 0;
        int writes = 0;
        int bytes = 0;
        askedForAll = true;
        for (PendingEntry next : unsent) {
            if (entries == Limits.PIPELINE_DEPTH || (entries > 0 && bytes + next.bytes() > turnBytes)) {
                askedForAll = false;
                break;
            }
            entries++;
            writes += next.entry().count();
            bytes += next.bytes();
            lastAsked = next.sequence;
        }
        open = new TurnRequest(shard, producer, writes, bytes, ageMillis, (int) wait.toMillis());
        return open;
    }

    void granted(boolean atOnce) {
        open = null;
        lastAllowed = atOnce && askedForAll ? UNLIMITED : lastAsked;
        turnBytes = Math.clamp(atOnce ? 2L * turnBytes : turnBytes / 2, LEAST_TURN_BYTES, MOST_TURN_BYTES);
    }

    /** The answer to the open request no longer counts. */
    void withdraw() {
        open = null;
    }

    void end() {
        open = null;
        lastAllowed = UNLIMITED;
    }
}
