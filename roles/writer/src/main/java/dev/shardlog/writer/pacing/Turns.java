package dev.shardlog.writer.pacing;

import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.writer.intake.WriteBudget;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/** Gives turns to the producers in each shard's {@link TurnLine}, as the writer's memory and the indexers have room. */
public final class Turns {
    private static final Duration GAP = Duration.ofMillis(4);

    /** Shared evenly between the shards. */
    private static final int MOST_REMEMBERED = 1 << 16;

    private final Loop loop;
    private final OwnedShards shards;
    private final WriteBudget budget;
    private final FeedPacer pacer;
    private final Trigger serve;

    /** The one that was served longest ago is first, since those of a partition share its credit. */
    private final SequencedSet<OwnedShard> waitedFor = new LinkedHashSet<>();

    /** The same for their {@link CostlyLine}s. */
    private final SequencedSet<OwnedShard> waitedForByCostly = new LinkedHashSet<>();

    private final Set<FeedCredit> oldestIsNext = new HashSet<>();

    public Turns(Loop loop, OwnedShards shards, WriteBudget budget, FeedPacer pacer) {
        this.loop = loop;
        this.shards = shards;
        this.budget = budget;
        this.pacer = pacer;
        this.serve = new Trigger(loop, GAP, this::serveAll);
    }

    public void ask(OwnedShard shard, TurnLine.Waiting waiting) {
        if (shard.line.size() + shard.costly.line.size()
                >= MOST_REMEMBERED / shards.all().size()) {
            waiting.waiter().refuse(waiting.place(), Verdict.OVERLOADED);
            return;
        }
        if (shard.costly.takes(waiting.request().producer(), loop.nowNs())) {
            shard.costly.line.add(waiting);
            waitedForByCostly.add(shard);
            serve.request();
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
        for (OwnedShard shard : List.copyOf(waitedForByCostly)) {
            if (shard.costly.line.serve(first -> takeRoom(shard, first, false, true), false, loop.nowNs())) {
                waitedForByCostly.addLast(shard);
            }
        }
        waitedForByCostly.removeIf(shard -> !shard.costly.line.hasAhead(false));
        Map<FeedCredit, ArrayDeque<OwnedShard>> rivals = new LinkedHashMap<>();
        for (OwnedShard shard : waitedFor) {
            boolean served = true;
            while (served && shard.line.hasAhead(true)) {
                served = serveOne(shard, false);
            }
            rivals.computeIfAbsent(shard.credit, credit -> new ArrayDeque<>()).addLast(shard);
        }
        rivals.forEach(this::serveFeeds);
        waitedFor.removeIf(shard -> !shard.line.hasAhead(false));
        oldestIsNext.retainAll(rivals.keySet());
        if (!waitedFor.isEmpty() || !waitedForByCostly.isEmpty()) {
            serve.request();
        }
    }

    /** Every other turn goes to the shard with the oldest writes, so a hot one keeps up. The rest go round, so none starves. */
    private void serveFeeds(FeedCredit credit, ArrayDeque<OwnedShard> round) {
        while (!round.isEmpty()) {
            if (oldestIsNext.contains(credit)
                    && serveOne(
                            Collections.min(round, Comparator.comparingLong(shard -> shard.line.firstFeedSinceNs())),
                            false)) {
                oldestIsNext.remove(credit);
            }
            while (!round.isEmpty() && !serveOne(round.getFirst(), false)) {
                round.removeFirst();
            }
            OwnedShard served = round.pollFirst();
            if (served != null) {
                round.addLast(served);
                waitedFor.addLast(served);
                oldestIsNext.add(credit);
            }
        }
    }

    private boolean serveOne(OwnedShard shard, boolean atOnce) {
        return shard.line.serve(first -> takeRoom(shard, first, atOnce, false), atOnce, loop.nowNs());
    }

    private boolean takeRoom(OwnedShard shard, TurnLine.Waiting first, boolean atOnce, boolean isCostly) {
        return budget.hasRoom(shard, first.request().bytes(), first.small())
                && pacer.takeRoom(shard, first, atOnce, isCostly);
    }
}
