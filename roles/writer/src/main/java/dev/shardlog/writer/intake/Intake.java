package dev.shardlog.writer.intake;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.log.ShardLog;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.TurnRequest;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.StageTime;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.writer.WriterTuning;
import dev.shardlog.writer.names.AliasFence;
import dev.shardlog.writer.pacing.FeedPacer;
import dev.shardlog.writer.pacing.TurnLine;
import dev.shardlog.writer.pacing.Turns;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes appends in, within a bound on memory, and sees that each is answered within a bound on time. */
public final class Intake {
    /** The promise is two seconds, and the check runs only once a tick. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(1800);

    /** What the pacing has said of an entry so far. */
    private enum Standing {
        TURNED_AWAY,
        NEWCOMER,
        HAS_TURN
    }

    private final Loop loop;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final WriteBudget budget;
    private final FeedPacer pacer;
    private final Turns turns;
    private final long keyLimit;
    private final Trigger send;
    private final ArrayDeque<Reply> inFlight = new ArrayDeque<>();
    private final ArrayDeque<Reply> withNews = new ArrayDeque<>();

    private final StageTime appends = new StageTime("append");

    private long refusals;
    private long keys;

    public Intake(
            Loop loop,
            Metadata metadata,
            OwnedShards shards,
            WriteBudget budget,
            FeedPacer pacer,
            WriterTuning tuning) {
        this.loop = loop;
        this.metadata = metadata;
        this.shards = shards;
        this.budget = budget;
        this.pacer = pacer;
        this.turns = new Turns(loop, shards, budget, pacer);
        this.keyLimit = tuning.keys();
        this.send = new Trigger(loop, Duration.ZERO, this::sendNews);
    }

    public CompletableFuture<Append.Answers> append(Append append, Consumer<Append.Answers> earlyParts) {
        int shardCount = metadata.state().shards().size();
        if (shardCount == 0) {
            throw Failure.retryable("this writer has not reached the metadata store yet");
        }
        Mirror.requireNotReplaced(metadata.state());
        List<Entry> entries = Entry.split(append.entries(), 0, append.entries().length);
        if (entries.isEmpty() && append.turns().isEmpty()) {
            throw Failure.invalid("an append with no entries");
        }
        budget.recountIfShort();
        Reply reply = new Reply(entries.size() + append.turns().size(), loop.nowNs(), earlyParts, this::hasNews);
        inFlight.addLast(reply);
        AliasFence.Basis basis = new AliasFence.Basis(append.aliases(), append.pending());
        for (int place = 0; place < entries.size(); place++) {
            Entry entry = entries.get(place);
            try {
                entry.verify(shardCount);
            } catch (Failure flaw) {
                reply.reject(place, flaw);
                continue;
            }
            OwnedShard shard = shards.get(entry.shard());
            // The window counts a pipeline's unanswered entries, of at least a write each.
            boolean small = isSmall(append, Math.max(entry.count(), entry.window()));
            if (shard == null) {
                reply.refuse(place, Verdict.MOVED);
            } else if (append.isBarred()) {
                offer(shard, entry, basis, reply, place, Standing.TURNED_AWAY, small);
            } else if (shard.line.useTurn(entry) || shard.costly.line.useTurn(entry)) {
                reply.measure(place, entry, shard.meter);
                offer(shard, entry, basis, reply, place, Standing.HAS_TURN, small);
            } else {
                reply.measure(place, entry, shard.meter);
                offer(shard, entry, basis, reply, place, Standing.NEWCOMER, small);
            }
        }
        int place = entries.size();
        for (TurnRequest request : append.turns()) {
            ask(append, request, shardCount, reply, place++);
        }
        return reply.last();
    }

    private static boolean isSmall(Append append, int writes) {
        return !append.fromFeeds() && writes <= Append.MOST_SMALL_WRITES;
    }

    private void ask(Append append, TurnRequest request, int shardCount, Reply reply, int place) {
        if (!request.isSound(shardCount)) {
            reply.reject(place, Failure.invalid("a request for a turn that no entry could use"));
            return;
        }
        OwnedShard shard = shards.get(request.shard());
        if (shard == null) {
            reply.refuse(place, Verdict.MOVED);
        } else {
            turns.ask(
                    shard,
                    new TurnLine.Waiting(request, isSmall(append, request.writes()), reply, place, reply.arrivedNs));
        }
    }

    private void offer(
            OwnedShard shard,
            Entry entry,
            AliasFence.Basis basis,
            Reply reply,
            int place,
            Standing standing,
            boolean small) {
        long next = shard.next();
        boolean costly = shard.costly.note(entry, loop.nowNs());
        Verdict refusal = refusalOf(shard, entry, standing, small, costly);
        if (refusal == Verdict.OVERLOADED) {
            reply.offerTurn(place);
        }
        shard.offer(entry, basis, reply, place, refusal);
        if (shard.next() > next && standing != Standing.HAS_TURN) {
            pacer.take(shard, entry.count(), small, costly);
        }
    }

    private @Nullable Verdict refusalOf(
            OwnedShard shard, Entry entry, Standing standing, boolean small, boolean costly) {
        if (!budget.admits(shard, entry.size(), small)) {
            refusals++;
            return Verdict.OVERLOADED;
        }
        if (keys >= keyLimit && entry.producer().isKey()) {
            return Verdict.TOO_MANY_KEYS;
        }
        if (standing == Standing.TURNED_AWAY
                || (standing == Standing.NEWCOMER && !pacer.admits(shard, entry, small, costly))) {
            return Verdict.PACED;
        }
        boolean jumpsLine = standing == Standing.NEWCOMER && budget.isShort() && shard.line.hasAhead(small);
        refusals += jumpsLine ? 1 : 0;
        return jumpsLine ? Verdict.OVERLOADED : null;
    }

    /** How many entries with idempotency keys the shards remembered at the last tick. */
    public long keys() {
        return keys;
    }

    public void report(Map<String, Long> figures) {
        appends.report(figures);
    }

    public long heldBytes() {
        return budget.heldBytes();
    }

    /** How many entries have met full queues. */
    public long refusals() {
        return refusals;
    }

    public void expire() {
        while (!inFlight.isEmpty()
                && (inFlight.getFirst().isFinished() || loop.hasElapsed(inFlight.getFirst().arrivedNs, LONGEST_WAIT))) {
            inFlight.removeFirst().expire();
        }
        keys = 0;
        for (OwnedShard shard : shards.all()) {
            shard.dropExpired();
            if (shard.line.size() > 0) {
                shard.line.expire(loop.nowNs());
            }
            shard.costly.expire(loop.nowNs());
            ShardLog log = shard.log();
            keys += log == null ? 0 : log.keyCount();
        }
    }

    private void hasNews(Reply reply) {
        withNews.addLast(reply);
        send.request();
    }

    private void sendNews() {
        long nowNs = loop.nowNs();
        while (!withNews.isEmpty()) {
            Reply reply = withNews.removeFirst();
            reply.send(nowNs);
            if (reply.isFinished()) {
                appends.add(nowNs - reply.arrivedNs);
            }
        }
    }
}
