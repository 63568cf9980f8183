package dev.shardlog.reader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.log.Batch;
import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A caching proxy for the tails of shards. Readers at the same position share one read from the writer, and those that
 * come a little later find its batches here. Released writes never change, so nothing that it keeps can go stale.
 *
 * <p>It reads for whoever asks first, so it serves its peers however far behind this node's own use of the log is.
 */
final class TailRelay {
    private static final int CACHE_BYTES = 8 << 20;
    private static final int ANSWER_BYTES = 8 << 20;
    private static final int MAX_PARKED = 1024;

    /** The writers answer one round of polls at nearly the same time, and this makes one message of that. */
    private static final Duration GATHERING = Duration.ofMillis(2);

    private record Place(int shard, long position) {}

    private record Reading(CompletableFuture<Page> page, long beganNs) {}

    private record Parked(
            List<Fetch.Cursor> cursors,
            List<Reading> readings,
            CompletableFuture<RelayFetch.News> answer,
            Loop.Timer timer) {}

    private final Loop loop;
    private final TailSource source;
    private final Trigger wake;
    private final Map<Integer, NavigableMap<Long, Batch>> cache = new HashMap<>();
    private final ArrayDeque<Place> oldestFirst = new ArrayDeque<>();
    private final Map<Place, Reading> readings = new HashMap<>();
    private final List<Parked> parked = new ArrayList<>();
    private long cachedBytes;
    private long servedBytes;

    TailRelay(Loop loop, Network network, TailSource source) {
        this.loop = loop;
        this.source = source;
        this.wake = new Trigger(loop, GATHERING, this::answerParked);
        network.serve(RelayFetch.class, this::fetch);
    }

    /** Gives an empty page after a short wait at the tail. */
    CompletableFuture<Page> read(Fetch.Cursor cursor) {
        return reading(cursor).page();
    }

    long servedBytes() {
        return servedBytes;
    }

    private Reading reading(Fetch.Cursor cursor) {
        Page cached = cached(cursor);
        if (!cached.isEmpty()) {
            return new Reading(completedFuture(cached), loop.nowNs());
        }
        Place place = new Place(cursor.shard(), cursor.from());
        Reading shared = readings.get(place);
        if (shared != null) {
            return shared;
        }
        Reading reading = new Reading(new CompletableFuture<>(), loop.nowNs());
        readings.put(place, reading);
        loop.when(
                source.read(
                        cursor.shard(),
                        cursor.from(),
                        cursor.maxBytes(),
                        loop.timings().relayRead()),
                page -> {
                    readings.remove(place);
                    page.batches().forEach(batch -> keep(cursor.shard(), batch));
                    reading.page().complete(page);
                    wake.request();
                },
                failure -> {
                    readings.remove(place);
                    reading.page().completeExceptionally(failure);
                    wake.request();
                });
        return reading;
    }

    private Page cached(Fetch.Cursor cursor) {
        NavigableMap<Long, Batch> kept = cache.get(cursor.shard());
        Map.Entry<Long, Batch> floor = kept == null ? null : kept.floorEntry(cursor.from());
        List<Batch> batches = new ArrayList<>();
        if (kept != null && floor != null && cursor.from() < floor.getValue().next()) {
            int room = cursor.maxBytes();
            for (Batch batch = floor.getValue(); batch != null; batch = kept.get(batch.next())) {
                room -= batch.block().size();
                if (room < 0 && !batches.isEmpty()) {
                    break;
                }
                batches.add(batch);
            }
        }
        return new Page(cursor.from(), batches, null);
    }

    private void keep(int shard, Batch batch) {
        if (cache.computeIfAbsent(shard, first -> new TreeMap<>()).putIfAbsent(batch.position(), batch) == null) {
            oldestFirst.addLast(new Place(shard, batch.position()));
            cachedBytes += batch.block().size();
        }
        while (cachedBytes > CACHE_BYTES) {
            Place oldest = oldestFirst.removeFirst();
            cachedBytes -= requireNonNull(
                            requireNonNull(cache.get(oldest.shard())).remove(oldest.position()))
                    .block()
                    .size();
        }
    }

    private CompletableFuture<RelayFetch.News> fetch(RelayFetch fetch) {
        List<Reading> begun = fetch.cursors().stream().map(this::reading).toList();
        if (hasNews(begun) || parked.size() >= MAX_PARKED) {
            return completedFuture(newsOf(fetch.cursors(), begun));
        }
        CompletableFuture<RelayFetch.News> answer = new CompletableFuture<>();
        Loop.Timer timer = loop.schedule(loop.timings().relayPoll(), () -> {
            answer.complete(newsOf(fetch.cursors(), begun));
            wake.request();
        });
        parked.add(new Parked(fetch.cursors(), begun, answer, timer));
        return answer;
    }

    private void answerParked() {
        List<Parked> all = List.copyOf(parked);
        parked.clear();
        for (Parked fetch : all) {
            if (fetch.answer().isDone()) {
                continue;
            }
            if (hasNews(fetch.readings())) {
                fetch.timer().cancel();
                fetch.answer().complete(newsOf(fetch.cursors(), fetch.readings()));
            } else {
                parked.add(fetch);
            }
        }
    }

    private static boolean hasNews(List<Reading> readings) {
        return readings.stream().anyMatch(reading -> reading.page().isDone());
    }

    private RelayFetch.News newsOf(List<Fetch.Cursor> cursors, List<Reading> begun) {
        List<RelayFetch.Slice> slices = new ArrayList<>();
        List<Integer> unanswered = new ArrayList<>();
        int room = ANSWER_BYTES;
        for (int place = 0; place < cursors.size() && room > 0; place++) {
            CompletableFuture<Page> page = begun.get(place).page();
            if (page.isCompletedExceptionally()
                    || (!page.isDone()
                            && loop.hasElapsed(
                                    begun.get(place).beganNs(), loop.timings().relayLate()))) {
                unanswered.add(place);
            } else if (page.isDone() && !page.resultNow().isEmpty()) {
                List<Batch> batches = page.resultNow().batches();
                byte[] blocks = Block.join(batches.stream().map(Batch::block).toList());
                slices.add(new RelayFetch.Slice(place, batches.getFirst().position(), blocks));
                room -= blocks.length;
                servedBytes += blocks.length;
            }
        }
        return new RelayFetch.News(slices, unanswered);
    }
}
