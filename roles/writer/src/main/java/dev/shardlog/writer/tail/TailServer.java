package dev.shardlog.writer.tail;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.log.Mark;
import dev.shardlog.log.Segment;
import dev.shardlog.log.ShardLog;
import dev.shardlog.reader.ClaimTails;
import dev.shardlog.reader.ConfirmTails;
import dev.shardlog.reader.Fetch;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.writer.shard.OwnedShard;
import dev.shardlog.writer.shard.OwnedShards;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells readers what has been released, and gives them the batches that are still in memory. */
public final class TailServer {
    private static final int ANSWER_BYTES = 8 << 20;
    private static final int MAX_PARKED = 4096;

    private record Parked(Fetch fetch, CompletableFuture<Fetch.News> answer, Loop.Timer timer) {}

    private final Loop loop;
    private final Metadata metadata;
    private final OwnedShards shards;
    private final TailCache cache;
    private final Trigger wake;
    private final ArrayDeque<Parked> parked = new ArrayDeque<>();

    public TailServer(Loop loop, Metadata metadata, OwnedShards shards, TailCache cache) {
        this.loop = loop;
        this.metadata = metadata;
        this.shards = shards;
        this.cache = cache;
        this.wake = new Trigger(loop, Duration.ofMillis(1), this::answerParked);
    }

    public CompletableFuture<Fetch.News> fetch(Fetch fetch) {
        if (fetch.waitMillis() <= 0 || hasNews(fetch) || parked.size() >= MAX_PARKED) {
            return completedFuture(newsFor(fetch));
        }
        CompletableFuture<Fetch.News> answer = new CompletableFuture<>();
        Loop.Timer timer = loop.schedule(Duration.ofMillis(fetch.waitMillis()), () -> {
            answer.complete(newsFor(fetch));
            wake.request();
        });
        parked.addLast(new Parked(fetch, answer, timer));
        return answer;
    }

    /** A writer that was deposed without knowing it must not pass off its tail as the shard's. */
    public CompletableFuture<ConfirmTails.Tails> confirm(ConfirmTails request) {
        return metadata.confirmed()
                .thenApply(state -> new ConfirmTails.Tails(
                        claim(new ClaimTails(request.shards(), List.of())).confirmedBy(state)));
    }

    public ClaimTails.Claims claim(ClaimTails asked) {
        List<ClaimTails.Claim> claims = new ArrayList<>();
        for (int number : asked.shards()) {
            OwnedShard shard = shards.get(number);
            ShardLog log = shards.writableLog(number);
            if (shard != null && log != null) {
                long tail = asked.ids().isEmpty() ? log.tail() : cache.unchangedFrom(number, log.tail(), asked.ids());
                claims.add(new ClaimTails.Claim(number, shard.epoch, tail));
            }
        }
        return new ClaimTails.Claims(claims);
    }

    public StoredTails.Released markOf(int shard) {
        ShardLog log = shards.writableLog(shard);
        if (log == null) {
            throw Failure.retryable("this node does not write shard " + shard);
        }
        return new StoredTails.Released(log.mark(), log.tail());
    }

    /** Call when any tail or mark may have moved. */
    public void mayHaveNews() {
        if (!parked.isEmpty()) {
            wake.request();
        }
    }

    private void answerParked() {
        for (int remaining = parked.size(); remaining > 0; remaining--) {
            Parked first = parked.removeFirst();
            if (first.answer().isDone()) {
                continue;
            }
            if (hasNews(first.fetch())) {
                first.timer().cancel();
                first.answer().complete(newsFor(first.fetch()));
            } else {
                parked.addLast(first);
            }
        }
    }

    private boolean hasNews(Fetch fetch) {
        for (Fetch.Cursor cursor : fetch.cursors()) {
            ShardLog log = shards.writableLog(cursor.shard());
            if (log != null && cursor.from() < limitFor(cursor, log)) {
                return true;
            }
        }
        return false;
    }

    private static long limitFor(Fetch.Cursor cursor, ShardLog log) {
        return cursor.labelled() && log.unlinkedAt(log.tail()) == null
                ? log.mark().position()
                : log.tail();
    }

    private Fetch.Slice slice(int place, Fetch.Cursor cursor, ShardLog log, TailCache.Run run) {
        Segment segment = log.unlinkedAt(cursor.from());
        Mark mark = log.mark();
        if (segment != null) {
            mark = new Mark(segment.id(), segment.endPosition().orElse(log.tail()));
        } else {
            segment = metadata.state().shard(cursor.shard()).chain().covering(cursor.from());
        }
        boolean isNeeded = cursor.labelled() || run.blocks().length == 0;
        return new Fetch.Slice(place, mark, isNeeded ? segment : null, run.position(), run.blocks());
    }

    private Fetch.News newsFor(Fetch fetch) {
        List<Fetch.Slice> slices = new ArrayList<>();
        List<Integer> unanswered = new ArrayList<>();
        int room = ANSWER_BYTES;
        for (int place = 0; place < fetch.cursors().size(); place++) {
            Fetch.Cursor cursor = fetch.cursors().get(place);
            ShardLog log = shards.writableLog(cursor.shard());
            if (log == null) {
                OwnedShard awaited = shards.get(cursor.shard());
                if (awaited != null) {
                    awaited.furthestRead = Math.max(awaited.furthestRead, cursor.from());
                }
                unanswered.add(place);
                continue;
            }
            cache.follow(cursor.shard());
            if (cursor.from() < limitFor(cursor, log) && room > 0) {
                TailCache.Run run = cursor.wantsMarkAlone()
                        ? new TailCache.Run(cursor.from(), new byte[0])
                        : cache.read(cursor.shard(), cursor.from(), Math.min(room, cursor.maxBytes()));
                slices.add(slice(place, cursor, log, run));
                room -= run.blocks().length;
            } else if (cursor.from() < log.tail()) {
                unanswered.add(place);
            }
        }
        return new Fetch.News(slices, unanswered);
    }
}
