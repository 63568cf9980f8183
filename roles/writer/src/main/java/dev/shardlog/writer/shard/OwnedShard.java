package dev.shardlog.writer.shard;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LateLinks;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.writer.cuts.LeadIn;
import dev.shardlog.writer.health.Meter;
import dev.shardlog.writer.health.StallTimer;
import dev.shardlog.writer.intake.Reply;
import dev.shardlog.writer.intake.TableBudget;
import dev.shardlog.writer.intake.WriteBudget;
import dev.shardlog.writer.names.AliasFence;
import dev.shardlog.writer.pacing.CostlyLine;
import dev.shardlog.writer.pacing.FeedCredit;
import dev.shardlog.writer.pacing.TurnLine;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A shard in one epoch that this run of the writer holds: first being taken over, then with a log that takes entries. */
public final class OwnedShard {
    /** It only moves down this list. */
    public enum Phase {
        /** Its takeover is looking for the last owner's end. */
        SEALING,
        /** Its takeover has everything but a backend to go on with. */
        HOMELESS,
        /** It has a log, whose own states begin with the first link. */
        LOGGING,
        CLOSED
    }

    private record Parked(
            Entry entry,
            AliasFence.Basis basis,
            Reply reply,
            int place,
            @Nullable Verdict refusal) {}

    public final int number;
    public final int epoch;
    public final StallTimer progress;
    public final TurnLine line = new TurnLine();
    public final CostlyLine costly = new CostlyLine();

    /** Shared with the others of its partition, from the pacer's next poll. */
    public FeedCredit credit = new FeedCredit(0);

    public long gainedNs;

    /** The last order seen for it. */
    public long order;

    /** The first segment that its takeover has asked the chain to announce. */
    public @Nullable Segment announcement;

    /** That of the backend which its new writes go to. */
    public Meter meter;

    /** The furthest position that a reader has asked for during its takeover. */
    public long furthestRead;

    /** What the {@link TableBudget} counts for it until it has a log. */
    public long claimedBytes;

    /** Its takeover's last claim, granted or not. The next attempt reads nothing until it has that much. */
    public long wantedBytes;

    /** The size of the entry that last took it past its share of the {@link WriteBudget}. */
    public long borrowedBytes;

    private final AliasFence fence;
    private final ArrayDeque<Parked> parked = new ArrayDeque<>();
    private long parkedBytes;
    private @Nullable ShardLog log;
    private long foundEnd;
    private @Nullable LeadIn leadIn;
    private String waitingFor = "its last backend to seal it and give back its tail";
    private Phase phase = Phase.SEALING;
    private @Nullable Long doubtedNs;

    public OwnedShard(int number, int epoch, Meter meter, StallTimer progress, AliasFence fence) {
        this.fence = fence;
        this.progress = progress;
        this.meter = meter;
        this.number = number;
        this.epoch = epoch;
    }

    /** The log, from the moment that it has a link to propose. */
    public @Nullable ShardLog log() {
        return log;
    }

    /** Null while entries are parked: what the log says of a producer is a fence only once it has been offered those. */
    public @Nullable ShardLog writableLog() {
        return log != null && log.isWritable() && parked.isEmpty() ? log : null;
    }

    /** When its takeover first found an end that only one broker vouches for; now, if this is the first time. */
    public long doubtedSince(long nowNs) {
        doubtedNs = doubtedNs == null ? nowNs : doubtedNs;
        return doubtedNs;
    }

    public void start(ShardLog started) {
        log = started;
        phase = Phase.LOGGING;
        waitingFor = "its first link";
    }

    public @Nullable LeadIn leadIn() {
        return leadIn;
    }

    /** Ends any lead-in, and begins to feed this one. */
    public void lead(@Nullable LeadIn next) {
        if (leadIn != null) {
            leadIn.end();
        }
        leadIn = next;
    }

    /** Entries wait out a takeover here, since it is usually quicker than a client's pause before a resend. */
    public void offer(Entry entry, AliasFence.Basis basis, Reply reply, int place, @Nullable Verdict refusal) {
        ShardLog writable = writableLog();
        if (writable != null) {
            writable.offer(entry, reply, place, judge(writable, entry, basis, refusal));
        } else if (refusal != Verdict.OVERLOADED) {
            // A copy, so that the bytes counted are all that stays reachable.
            parked.addLast(new Parked(entry.copy(), basis, reply, place, refusal));
            parkedBytes += entry.size();
        } else {
            reply.refuse(place, Verdict.OVERLOADED);
        }
    }

    /** The names are checked only now, since they may have changed while the entry was parked. */
    private @Nullable Verdict judge(ShardLog open, Entry entry, AliasFence.Basis basis, @Nullable Verdict refusal) {
        Verdict ofNames = refusal == Verdict.OVERLOADED ? null : fence.admit(open, entry, basis);
        return ofNames == null ? refusal : ofNames;
    }

    public void observe(ClusterState state) {
        if (log != null) {
            log.observe(state.shard(number).chain());
            Link link = log.proposal();
            if (link != null && LateLinks.isRefused(state, link)) {
                log.withdrawCut();
            }
            unparkAll();
        }
    }

    public void unparkAll() {
        while (log != null && log.isWritable() && !parked.isEmpty()) {
            Parked first = unpark();
            log.offer(
                    first.entry(),
                    first.reply(),
                    first.place(),
                    judge(log, first.entry(), first.basis(), first.refusal()));
        }
    }

    /** Drops the parked entries whose requests have been refused for waiting too long. */
    public void dropExpired() {
        while (!parked.isEmpty() && parked.getFirst().reply().isFinished()) {
            unpark();
        }
    }

    private Parked unpark() {
        Parked first = parked.removeFirst();
        parkedBytes -= first.entry().size();
        return first;
    }

    public void close() {
        phase = Phase.CLOSED;
        lead(null);
        line.close();
        costly.line.close();
        parked.forEach(waiting -> waiting.reply().refuse(waiting.place(), Verdict.MOVED));
        if (log != null) {
            log.close();
        }
    }

    public Phase phase() {
        return phase;
    }

    public boolean isHomeless() {
        return phase == Phase.HOMELESS;
    }

    public void findNoHome(long end) {
        phase = Phase.HOMELESS;
        foundEnd = end;
    }

    /** The position after every write that the shard has taken, once it is sealed. */
    public long next() {
        return log == null ? foundEnd : log.next();
    }

    public long heldBytes() {
        return parkedBytes + (log == null ? 0 : log.unreleasedBytes());
    }

    public String waitingFor() {
        return waitingFor;
    }

    public void waitFor(String what) {
        waitingFor = what;
    }
}
