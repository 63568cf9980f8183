package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Asks shards for a producer's {@link LastEntries} until each has answered, from a writer that knows some version of the aliases. */
final class Inquiry {
    private static final Duration PAUSE = Duration.ofMillis(10);

    private final Loop loop;
    private final Detours detours;
    private final Router router;
    private final ProducerId producer;
    private final BitSet open;
    private final long aliases;
    private final Map<Integer, LastEntries.Last> found = new TreeMap<>();

    Inquiry(Loop loop, Detours detours, Router router, ProducerId producer, BitSet shards, long aliases) {
        this.loop = loop;
        this.detours = detours;
        this.router = router;
        this.producer = producer;
        this.open = (BitSet) shards.clone();
        this.aliases = aliases;
    }

    /** By shard. If a writer knew later aliases, the router has them by then. */
    CompletableFuture<Map<Integer, LastEntries.Last>> run(long deadlineNs) {
        return loop.retry(PAUSE, () -> deadlineNs - loop.nowNs() > PAUSE.toNanos(), () -> round(deadlineNs));
    }

    private CompletableFuture<Map<Integer, LastEntries.Last>> round(long deadlineNs) {
        Routes routes = router.routes();
        Map<Integer, List<Integer>> byOwner = new TreeMap<>();
        open.stream()
                .filter(shard -> routes.owners()[shard] >= 0)
                .forEach(shard -> byOwner.computeIfAbsent(routes.owners()[shard], owner -> new ArrayList<>())
                        .add(shard));
        Duration timeout = Duration.ofNanos(Math.clamp(
                deadlineNs - loop.nowNs(), 1, loop.timings().writerLookup().toNanos()));
        List<CompletableFuture<Done>> asked = new ArrayList<>();
        byOwner.forEach((owner, shards) -> asked.add(
                loop.within(timeout, "asking a writer", ask(routes.writers().get(owner), shards))));
        return Futures.all(asked).thenApply(answered -> {
            if (!open.isEmpty()) {
                throw Failure.retryable("shard " + open.nextSetBit(0) + " has not confirmed the aliases in time");
            }
            return found;
        });
    }

    private CompletableFuture<Done> ask(Address writer, List<Integer> shards) {
        return detours.call(
                        writer,
                        new LastEntries(producer, shards),
                        loop.timings().writerLookup())
                .thenCompose(answer -> answer.aliases() > router.aliases().version()
                        ? router.fetchAliases(writer).thenApply(fetched -> answer)
                        : completedFuture(answer))
                .thenApply(answer -> {
                    for (LastEntries.Last last : answer.shards()) {
                        if (answer.aliases() >= aliases && open.get(last.shard())) {
                            open.clear(last.shard());
                            found.put(last.shard(), last);
                        }
                    }
                    return Done.DONE;
                });
    }
}
