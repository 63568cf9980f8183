package dev.shardlog.indexer.log;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.detour.NodeDetours;
import dev.shardlog.log.Gap;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.reader.LogReader;
import dev.shardlog.reader.Page;
import dev.shardlog.reader.RelayedReader;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What an indexer needs of the log. */
public interface LogSource {
    /**
     * The records from where a read began up to {@code next}, to be decoded off the loop.
     *
     * @param bytes how much of the stored log it keeps in memory
     * @param epoch that in which the last of them was logged, or a later one; 0 if that is not known
     * @param isGap whether the log skips these positions
     */
    record Slice(long next, Supplier<List<LogRecord>> records, long bytes, int epoch, boolean isGap) {
        public Slice(long next, Supplier<List<LogRecord>> records, long bytes, int epoch) {
            this(next, records, bytes, epoch, false);
        }

        public Slice(long next, Supplier<List<LogRecord>> records) {
            this(next, records, 0, 0);
        }

        static Slice across(Gap gap) {
            return new Slice(gap.to(), List::of, 0, 0, true);
        }

        /** Earlier releases logged entries of any number of writes, and decoding multiplies the size of small ones. */
        static Slice of(Page page) {
            int count = (int) Math.min(page.next() - page.from(), Limits.REQUEST_WRITES);
            return new Slice(page.from() + count, () -> page.records(count), page.bytes(), page.epoch());
        }
    }

    /** Waits a while at the tail, and then gives an empty slice. Fails with {@code GONE} below the head. */
    CompletableFuture<Slice> read(int shard, long from, int maxBytes);

    /** The same, for a read of history that no other copy shares. */
    default CompletableFuture<Slice> readPast(int shard, long from, int maxBytes) {
        return read(shard, from, maxBytes);
    }

    /** Each is at or past every write acknowledged before the call. Shards with no confirmed writer are absent. */
    CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards);

    /** For some of these shards, a position that a replica has applied. It never fails. */
    default CompletableFuture<Map<Integer, Long>> applied(List<Integer> shards) {
        return CompletableFuture.completedFuture(Map.of());
    }

    /** A hint that someone waits for a write that is already in the log. */
    default void hurry(int shard) {}

    /** Why the latest {@link #read} of a shard failed, if it did. */
    default Optional<String> failureOf(int shard) {
        return Optional.empty();
    }

    /** How long ago the first write of a shard's latest {@link #read} was logged; 0 if that found none. */
    default long ageMillisOf(int shard) {
        return 0;
    }

    /** What it has counted, for the node's report. */
    default Map<String, Long> figures() {
        return Map.of();
    }

    /** Reads as the indexer with this name, which shares the work with the other copies in its zone. */
    static LogSource of(Loop loop, Network network, Metadata metadata, String name, LogReader reader) {
        RelayedReader tail = new RelayedReader(loop, network, reader.savingOnZones(), new Relays(loop, metadata, name));
        AppliedPositions others = new AppliedPositions(loop, new NodeDetours(loop, network, metadata));
        return new LogSource() {
            private final Map<Integer, String> failures = new HashMap<>();
            private final Map<Integer, Long> timestamps = new HashMap<>();

            @Override
            public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
                CompletableFuture<Page> read = tail.read(shard, from, maxBytes).thenApply(page -> {
                    timestamps.put(shard, page.firstTimestamp());
                    return page;
                });
                return sliceOf(read, shard, from).whenComplete((slice, error) -> {
                    if (error == null) {
                        failures.remove(shard);
                    } else {
                        failures.put(shard, Failure.of(error).getMessage());
                    }
                });
            }

            @Override
            public long ageMillisOf(int shard) {
                long timestamp = timestamps.getOrDefault(shard, 0L);
                return timestamp == 0 ? 0 : Math.max(0, metadata.nowMicros() - timestamp) / 1000;
            }

            @Override
            public Optional<String> failureOf(int shard) {
                return Optional.ofNullable(failures.get(shard));
            }

            @Override
            public CompletableFuture<Slice> readPast(int shard, long from, int maxBytes) {
                return sliceOf(reader.read(shard, from, maxBytes, Duration.ofSeconds(1)), shard, from);
            }

            private CompletableFuture<Slice> sliceOf(CompletableFuture<Page> read, int shard, long from) {
                return read.thenApply(Slice::of).exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    Gap gap = metadata.state().shard(shard).chain().gapAt(from);
                    if (gap == null) {
                        throw failure;
                    }
                    return Slice.across(gap);
                });
            }

            @Override
            public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
                return reader.tails(shards);
            }

            @Override
            public CompletableFuture<Map<Integer, Long>> applied(List<Integer> shards) {
                return others.ask(metadata.state(), shards);
            }

            @Override
            public void hurry(int shard) {
                tail.hurry(shard);
            }

            @Override
            public Map<String, Long> figures() {
                return Map.of("log_bytes_from_peers", tail.receivedBytes(), "log_bytes_to_peers", tail.servedBytes());
            }
        };
    }
}
