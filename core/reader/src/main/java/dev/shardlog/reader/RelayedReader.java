package dev.shardlog.reader;

import dev.shardlog.log.Batch;
import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.PeerHealth;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows shards that nearby nodes follow too. One of them reads each shard from its writer, and the others read it from
 * that one's {@link TailRelay}. So a writer sends each batch once to each such group, and a node polls a few peers in place of
 * dozens of writers.
 *
 * <p>A relay is only a short cut. A read goes to the writer whenever its relay is silent, late or wrong, when someone waits
 * for it, and while the reader is catching up. Nodes need not agree on the routes, and a relay never asks another.
 */
public final class RelayedReader {
    private static final Duration PACE = Duration.ofMillis(4);
    private static final Duration DIRECT_WAIT = Duration.ofSeconds(1);

    /** For how long a shard is read from its writer after its relay could not help. */
    private static final Duration BYPASS = Duration.ofSeconds(2);

    /** A relay that hears of no writes may be polling a deposed writer, so it is believed only for this long. */
    private static final Duration LONGEST_QUIET = Duration.ofSeconds(5);

    private static final Duration LONGEST_PROBATION = Duration.ofSeconds(16);

    /** How this node reads a shard. */
    public sealed interface Route {
        /** From the writer, for this node alone. */
        record Direct() implements Route {}

        /** From the writer, for this node and its peers. */
        record Shared() implements Route {}

        record Via(Address relay) implements Route {}
    }

    /** Asked at each read, so it must be cheap. */
    public interface Routes {
        Route of(int shard);
    }

    private record Read(Fetch.Cursor cursor, Address relay, CompletableFuture<Page> page) {}

    private final Loop loop;
    private final Network network;
    private final TailSource source;
    private final Routes routes;
    private final TailRelay relay;
    private final PeerHealth<Address> health;
    private final Trigger poll;
    private final List<Read> waiting = new ArrayList<>();

    /** The reads that depend on a relay alone. */
    private final Set<Read> relayed = new LinkedHashSet<>();

    private final Set<Integer> hurried = new HashSet<>();
    private final Map<Integer, Long> bypassedNs = new HashMap<>();
    private final Map<Integer, Long> quietSinceNs = new HashMap<>();
    private long receivedBytes;

    public RelayedReader(Loop loop, Network network, TailSource source, Routes routes) {
        this.loop = loop;
        this.network = network;
        this.source = source;
        this.routes = routes;
        this.relay = new TailRelay(loop, network, source);
        this.health = new PeerHealth<>(
                loop, new PeerHealth.Policy(loop.timings().relaySilence(), 1, BYPASS, BYPASS, LONGEST_PROBATION));
        this.poll = new Trigger(loop, PACE, this::poll);
    }

    /** As {@link LogReader#read}. The page is empty if nothing has come for a while. */
    public CompletableFuture<Page> read(int shard, long from, int maxBytes) {
        Fetch.Cursor cursor = new Fetch.Cursor(shard, from, maxBytes, false);
        boolean awaited = hurried.remove(shard);
        Long sinceNs = bypassedNs.get(shard);
        boolean bypassed = sinceNs != null && !loop.hasElapsed(sinceNs, BYPASS);
        return switch (routes.of(shard)) {
            case Route.Direct _ -> direct(cursor);
            case Route.Shared _ ->
                bypassed ? direct(cursor) : relay.read(cursor).thenApply(page -> noted(cursor, page));
            case Route.Via(Address peer) -> {
                if (awaited || bypassed || health.standingOf(peer) == PeerHealth.Standing.SUSPECT) {
                    yield direct(cursor);
                }
                Read read = new Read(cursor, peer, new CompletableFuture<>());
                relayed.add(read);
                waiting.add(read);
                poll.request();
                yield read.page();
            }
        };
    }

    /** Asks the writer at once, because someone waits for a write that is known to be there. */
    public void hurry(int shard) {
        List<Read> reads =
                relayed.stream().filter(read -> read.cursor().shard() == shard).toList();
        if (reads.isEmpty()) {
            hurried.add(shard);
        }
        reads.forEach(this::askWriter);
        source.hurry(shard);
    }

    /** How much has come through peers. */
    public long receivedBytes() {
        return receivedBytes;
    }

    /** How much peers have read through this node. */
    public long servedBytes() {
        return relay.servedBytes();
    }

    private CompletableFuture<Page> direct(Fetch.Cursor cursor) {
        return source.read(cursor.shard(), cursor.from(), cursor.maxBytes(), DIRECT_WAIT)
                .thenApply(page -> noted(cursor, page));
    }

    /** A reader that gets long pages is behind, and would only push the tail out of a relay's cache. */
    private Page noted(Fetch.Cursor cursor, Page page) {
        long bytes = 0;
        for (Batch batch : page.batches()) {
            bytes += batch.block().size();
        }
        if (page.batches().size() > 1 && bytes > cursor.maxBytes() / 2) {
            bypassedNs.put(cursor.shard(), loop.nowNs());
        }
        return page;
    }

    /** The relay may still answer first. */
    private void askWriter(Read read) {
        if (relayed.remove(read)) {
            loop.when(direct(read.cursor()), read.page()::complete, read.page()::completeExceptionally);
        }
    }

    private void poll() {
        Map<Address, List<Read>> byRelay = new LinkedHashMap<>();
        for (Read read : waiting) {
            if (!read.page().isDone()) {
                byRelay.computeIfAbsent(read.relay(), first -> new ArrayList<>())
                        .add(read);
            }
        }
        waiting.clear();
        byRelay.forEach((peer, reads) -> loop.when(
                health.watch(
                        peer,
                        network.call(
                                peer,
                                new RelayFetch(reads.stream().map(Read::cursor).toList()),
                                loop.timings().relaySilence())),
                news -> hear(reads, news),
                failure -> reads.forEach(this::bypass)));
    }

    private void hear(List<Read> reads, RelayFetch.News news) {
        Set<Integer> handled = new HashSet<>(news.unanswered());
        news.unanswered().forEach(place -> bypass(reads.get(place)));
        for (RelayFetch.Slice slice : news.slices()) {
            handled.add(slice.cursor());
            Read read = reads.get(slice.cursor());
            Page page = pageOf(read.cursor().from(), slice);
            if (page == null) {
                bypass(read);
            } else {
                receivedBytes += slice.blocks().length;
                quietSinceNs.remove(read.cursor().shard());
                finish(read, noted(read.cursor(), page));
            }
        }
        // The caller reads again, so an idle shard learns of a new route too.
        for (int place = 0; place < reads.size(); place++) {
            Read read = reads.get(place);
            if (!handled.contains(place) && relayed.contains(read)) {
                heardNothing(read);
            }
        }
    }

    private void heardNothing(Read read) {
        if (loop.hasElapsed(
                quietSinceNs.computeIfAbsent(read.cursor().shard(), first -> loop.nowNs()), LONGEST_QUIET)) {
            bypass(read);
        } else {
            finish(read, new Page(read.cursor().from(), List.of(), null));
        }
    }

    private void finish(Read read, Page page) {
        relayed.remove(read);
        read.page().complete(page);
    }

    private void bypass(Read read) {
        quietSinceNs.remove(read.cursor().shard());
        bypassedNs.put(read.cursor().shard(), loop.nowNs());
        askWriter(read);
    }

    /** Null if the slice was damaged on the way. */
    private static @Nullable Page pageOf(long from, RelayFetch.Slice slice) {
        List<Batch> batches = new ArrayList<>();
        try {
            for (Block block : Block.split(slice.blocks())) {
                batches.add(new Batch(
                        batches.isEmpty() ? slice.first() : batches.getLast().next(), block));
            }
        } catch (Failure damaged) {
            return null;
        }
        return batches.isEmpty()
                        || from < slice.first()
                        || from >= batches.getFirst().next()
                ? null
                : new Page(from, batches, null);
    }
}
