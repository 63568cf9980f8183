package dev.shardlog.writer;

import dev.shardlog.log.Chain;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A shard in one epoch that this run of the writer holds: first being taken over, then with a log that takes entries. */
final class OwnedShard {
    private record Parked(
            Entry entry, Reply reply, int place, @Nullable Verdict refusal) {}

    final int number;
    final int epoch;

    /** The last order seen for it. */
    long order;

    /** Whether its takeover has everything but a backend to go on with. */
    boolean homeless;

    /** That of the backend which its new writes go to. */
    Meter meter;

    /** The furthest position that a reader has asked for during its takeover. */
    long furthestRead;

    private final ArrayDeque<Parked> parked = new ArrayDeque<>();
    private long parkedBytes;
    private @Nullable ShardLog log;
    private @Nullable LeadIn leadIn;
    private String waitingFor = "its last backend to seal it and give back its tail";
    private boolean closed;
    private @Nullable Long doubtedNs;
    private String watchedBackend = "";
    private long watchedTail;
    private long progressNs = Long.MIN_VALUE;
    private int stalledTicks;
    private long acknowledgedTail;
    private int silentTicks;

    OwnedShard(int number, int epoch, Meter meter) {
        this.meter = meter;
        this.number = number;
        this.epoch = epoch;
    }

    /** The log, from the moment that it has a link to propose. */
    @Nullable
    ShardLog log() {
        return log;
    }

    @Nullable
    ShardLog writableLog() {
        return log != null && log.isWritable() ? log : null;
    }

    /** When its takeover first found an end that only one broker vouches for; now, if this is the first time. */
    long doubtedSince(long nowNs) {
        doubtedNs = doubtedNs == null ? nowNs : doubtedNs;
        return doubtedNs;
    }

    void start(ShardLog started) {
        log = started;
        homeless = false;
        waitingFor = "its first link";
    }

    @Nullable
    LeadIn leadIn() {
        return leadIn;
    }

    /** Ends any lead-in, and begins to feed this one. */
    void lead(@Nullable LeadIn next) {
        if (leadIn != null) {
            leadIn.end();
        }
        leadIn = next;
    }

    /** Entries wait out a takeover here, since it is usually quicker than a client's pause before a resend. */
    void offer(Entry entry, Reply reply, int place, @Nullable Verdict refusal) {
        if (log != null && log.isWritable()) {
            log.offer(entry, reply, place, refusal);
        } else if (refusal != Verdict.OVERLOADED) {
            // A copy, so that the bytes counted are all that stays reachable.
            parked.addLast(new Parked(entry.copy(), reply, place, refusal));
            parkedBytes += entry.size();
        } else {
            reply.refuse(place, Verdict.OVERLOADED);
        }
    }

    void observe(Chain chain) {
        if (log != null) {
            log.observe(chain);
            while (log.isWritable() && !parked.isEmpty()) {
                Parked first = unpark();
                log.offer(first.entry(), first.reply(), first.place(), first.refusal());
            }
        }
    }

    /** Drops the parked entries whose requests have been refused for waiting too long. */
    void dropExpired() {
        while (!parked.isEmpty() && parked.getFirst().reply().isFinished()) {
            unpark();
        }
    }

    private Parked unpark() {
        Parked first = parked.removeFirst();
        parkedBytes -= first.entry().size();
        return first;
    }

    /**
     * Call once a tick with the backend that the shard is waiting for, or the empty string. Returns for how many ticks that
     * one has made no progress, with this shard or with those queued before it. Counting ticks, not time, keeps this
     * process's own pauses from being blamed on it.
     */
    int watch(String backend) {
        long tail = log == null ? 0 : log.tail();
        long latestNs = log != null && log.isWritable() ? log.progressNs() : Long.MIN_VALUE;
        stalledTicks =
                !backend.isEmpty() && backend.equals(watchedBackend) && tail == watchedTail && latestNs <= progressNs
                        ? stalledTicks + 1
                        : 0;
        watchedBackend = backend;
        watchedTail = tail;
        progressNs = Math.max(progressNs, latestNs);
        return stalledTicks;
    }

    /** What {@link #watch} last returned. */
    int stalledTicks() {
        return stalledTicks;
    }

    /** Call once a tick. Returns for how many the log has waited and released nothing, on whichever backends. */
    int countSilence() {
        ShardLog open = writableLog();
        boolean waits =
                open != null && open.tail() == acknowledgedTail && (open.awaitsBackend() || open.unreleasedBytes() > 0);
        acknowledgedTail = open == null ? 0 : open.tail();
        silentTicks = waits ? silentTicks + 1 : 0;
        return silentTicks;
    }

    void close() {
        closed = true;
        lead(null);
        parked.forEach(waiting -> waiting.reply().refuse(waiting.place(), Verdict.MOVED));
        if (log != null) {
            log.close();
        }
    }

    boolean isClosed() {
        return closed;
    }

    long heldBytes() {
        return parkedBytes + (log == null ? 0 : log.unreleasedBytes());
    }

    String waitingFor() {
        return waitingFor;
    }

    void waitFor(String what) {
        waitingFor = what;
    }
}
