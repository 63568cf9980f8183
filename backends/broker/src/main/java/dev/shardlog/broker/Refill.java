package dev.shardlog.broker;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.broker.store.BlockStore;
import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Copies the blocks that a broker lacks from its peers, many segments at a time and at a limited rate. */
final class Refill {
    /** Segments are read side by side because their blocks are neighbours in the peers' journals. */
    private static final int SEGMENTS_AT_ONCE = 16;

    private static final int READ_BYTES = 2 * BlockStore.SMALL_READ_BYTES;

    private static final int HELD_BYTES = 32 << 20;
    private static final int MAX_NAMED = 16;

    private final BrokerPeers peers;
    private final Loop loop;
    private final String self;
    private final BlockStore store;
    private final long bytesPerSecond;
    private final MemoryQueue memory;

    /** In the order of their turns. One that fails goes to the back, so it holds up no other. */
    private final Map<SegmentId, Linked> wanted = new LinkedHashMap<>();

    private final Set<SegmentId> resting = new HashSet<>();

    /** What this broker lacks, and no other had when they were last asked. */
    private final Map<SegmentId, OffsetSet> gone = new TreeMap<>();

    private String trouble = "";
    private boolean busy;

    Refill(BrokerPeers peers, String self, BlockStore store, long bytesPerSecond) {
        this.peers = peers;
        this.loop = peers.loop();
        this.self = self;
        this.store = store;
        this.memory = new MemoryQueue(loop, HELD_BYTES);
        this.bytesPerSecond = bytesPerSecond;
    }

    /** An open segment has no known length, so only its damage can be mended. */
    OffsetSet missing(Linked segment) {
        return segment.fate() instanceof Fate.Ended(long length)
                ? store.missingBelow(segment.id(), length)
                : store.damaged(segment.id());
    }

    /** Replaces the list of segments to fill. */
    void want(List<Linked> segments) {
        wanted.keySet().retainAll(segments.stream().map(Linked::id).collect(Collectors.toSet()));
        segments.forEach(segment -> wanted.put(segment.id(), segment));
        gone.keySet().retainAll(wanted.keySet());
        gone.replaceAll((id, offsets) -> offsets.minus(store.held(id)));
        resting.clear();
        if (wanted.isEmpty()) {
            trouble = "";
        }
        if (!busy) {
            round();
        }
    }

    /** The latest failure, as an aside for an operator; or nothing. */
    String trouble() {
        return trouble;
    }

    /** Names what no broker has, if anything. */
    Optional<String> gone() {
        long stretches = gone.values().stream()
                .mapToLong(offsets -> offsets.spans().size())
                .sum();
        if (stretches == 0) {
            return Optional.empty();
        }
        return Optional.of("no broker has a sound copy of "
                + gone.entrySet().stream()
                        .<String>mapMulti((segment, names) -> segment.getValue()
                                .spans()
                                .forEach(span -> names.accept(
                                        peers.registry().describe(segment.getKey(), span.from(), span.to()))))
                        .limit(MAX_NAMED)
                        .collect(Collectors.joining(", "))
                + (stretches > MAX_NAMED ? ", and " + (stretches - MAX_NAMED) + " more stretches" : ""));
    }

    private void round() {
        List<Linked> turn = wanted.values().stream()
                .filter(segment -> !resting.contains(segment.id()))
                .limit(SEGMENTS_AT_ONCE)
                .toList();
        busy = !turn.isEmpty() && !store.isFull();
        if (busy) {
            long startNs = loop.nowNs();
            loop.when(
                    Futures.all(turn.stream().map(this::copySome).toList()),
                    copied -> {
                        long bytes =
                                copied.stream().mapToLong(Integer::longValue).sum();
                        long restNs = Duration.ofSeconds(bytes)
                                        .dividedBy(bytesPerSecond)
                                        .toNanos()
                                - (loop.nowNs() - startNs);
                        loop.schedule(Duration.ofNanos(Math.max(0, restNs)), this::round);
                    },
                    loop::fail);
        }
    }

    /** Gives the number of bytes copied. */
    private CompletableFuture<Integer> copySome(Linked segment) {
        SegmentId id = segment.id();
        OffsetSet missing = missing(segment);
        if (missing.isEmpty()) {
            wanted.remove(id);
            return completedFuture(0);
        }
        List<Holder> others = segment.placement().holders().stream()
                .filter(holder -> !holder.name().equals(self))
                .toList();
        OffsetSet.Span hole = anyOf(missing);
        return memory.use(
                        () -> peers.read(others, new ReadBlocks(id, hole.from(), hole.to(), READ_BYTES))
                                .exceptionallyCompose(error -> segment.fate() instanceof Fate.Ended
                                        ? readWhatIsLeft(segment, Failure.of(error))
                                        : failedFuture(error)),
                        Block::sizeOf,
                        blocks -> {
                            store.requireRoom(false);
                            byte[] joined = Block.join(blocks);
                            return store.write(joined, blocks).thenApply(done -> joined.length);
                        })
                .exceptionally(error -> {
                    trouble = " (" + Failure.of(error).getMessage() + ")";
                    resting.add(id);
                    Linked later = wanted.remove(id);
                    if (later != null) {
                        wanted.put(id, later);
                    }
                    return 0;
                });
    }

    /** A block that nobody has must not keep those behind it from being copied. */
    private CompletableFuture<List<Block>> readWhatIsLeft(Linked segment, Failure first) {
        return Census.take(peers, self, segment).thenCompose(census -> {
            OffsetSet missing = missing(segment);
            OffsetSet nowhere = missing.minus(census.anywhere());
            if (census.complete() && !nowhere.isEmpty() && wanted.containsKey(segment.id())) {
                gone.put(segment.id(), nowhere);
            }
            OffsetSet offered = missing.minus(nowhere);
            if (offered.isEmpty()) {
                throw first;
            }
            OffsetSet.Span span = anyOf(offered);
            return peers.read(
                    census.holdersOf(span.from()), new ReadBlocks(segment.id(), span.from(), span.to(), READ_BYTES));
        });
    }

    private OffsetSet.Span anyOf(OffsetSet offsets) {
        return offsets.spans().get(loop.random().nextInt(offsets.spans().size()));
    }
}
