package dev.shardlog.indexer;

import dev.shardlog.protocol.LogRecord;
import dev.shardlog.reader.LogReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What an indexer needs of the log. */
public interface LogSource {
    /** The records from where a read began up to {@code next}, to be decoded off the loop. */
    record Slice(long next, Supplier<List<LogRecord>> records) {}

    /** Waits a while at the tail, and then gives an empty slice. Fails with {@code GONE} below the head. */
    CompletableFuture<Slice> read(int shard, long from, int maxBytes);

    /** Each is at or past every write acknowledged before the call. Shards with no confirmed writer are absent. */
    CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards);

    /** A hint that someone waits for a write that is already in the log. */
    default void hurry() {}

    static LogSource of(LogReader reader) {
        return new LogSource() {
            @Override
            public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
                return reader.read(shard, from, maxBytes, Duration.ofSeconds(5), false)
                        .thenApply(page -> new Slice(page.next(), page::records));
            }

            @Override
            public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
                return reader.tails(shards);
            }

            @Override
            public void hurry() {
                reader.hurry();
            }
        };
    }
}
