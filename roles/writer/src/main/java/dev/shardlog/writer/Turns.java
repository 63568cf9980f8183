package dev.shardlog.writer;

import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Gives turns to the producers in each shard's {@link TurnLine}, as the writer's memory and the indexers have room. */
final class Turns {
    private static final Duration GAP = Duration.ofMillis(4);

    /** Shared evenly between the shards. */
    private static final int MOST_REMEMBERED = 1 << 16;

    private final Loop loop;
    private final OwnedShards shards;
    private final WriteBudget budget;
    private final FeedPacer pacer;
    private final Trigger serve;

    /** The one that was served longest ago is first, since those of a partition share its room. */
    private final SequencedSet<OwnedShard> waitedFor = new LinkedHashSet<>();

    Turns(Loop loop, OwnedShards shards, WriteBudget budget, FeedPacer pacer) {
        this.loop = loop;
        this.shards = shards;
        this.budget = budget;
        this.pacer = pacer;
        this.serve = new Trigger(loop, GAP, this::serveAll);
    }

    void ask(OwnedShard shard, TurnLine.Waiting waiting) {
        if (shard.line.size() >= MOST_REMEMBERED / shards.all().size()) {
            waiting.waiter().refuse(waiting.place(), Verdict.OVERLOADED);
            return;
        }
        boolean isFirst = !shard.line.hasAhead(waiting.small());
        shard.line.add(waiting);
        if (!isFirst || !serveOne(shard, true)) {
            waitedFor.add(shard);
            serve.request();
        }
    }

    private void serveAll() {
        budget.recountIfShort();
        ArrayDeque<OwnedShard> round = new ArrayDeque<>(waitedFor);
        for (OwnedShard shard = round.poll(); shard != null; shard = round.poll()) {
            if (serveOne(shard, false)) {
                round.addLast(shard);
                waitedFor.addLast(shard);
            } else if (!shard.line.hasAhead(false)) {
                waitedFor.remove(shard);
            }
        }
        if (!waitedFor.isEmpty()) {
            serve.request();
        }
    }

    private boolean serveOne(OwnedShard shard, boolean atOnce) {
        return shard.line.serve(
                first -> budget.hasRoom(shard, first.request().bytes(), first.small())
                        && pacer.takeRoom(shard, first, atOnce),
                atOnce,
                loop.nowNs());
    }
}
