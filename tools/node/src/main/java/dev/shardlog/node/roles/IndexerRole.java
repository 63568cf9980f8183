package dev.shardlog.node.roles;

import dev.shardlog.indexer.IndexFolders;
import dev.shardlog.indexer.Indexer;
import dev.shardlog.indexer.IndexerTuning;
import dev.shardlog.indexer.LogSource;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.reader.LogReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An indexer, which reads the log like any consumer. */
final class IndexerRole {
    /** The least time between polls of one writer. It adds to the wait of a fresh get, and makes batches larger. */
    private static final Duration PACE = Duration.ofMillis(10);

    private static final Duration WAIT_AT_TAIL = Duration.ofSeconds(5);

    private record ReaderSource(LogReader reader) implements LogSource {
        @Override
        public CompletableFuture<Slice> read(int shard, long from, int maxBytes) {
            return reader.read(shard, from, maxBytes, WAIT_AT_TAIL, false)
                    .thenApply(page -> new Slice(page.next(), page::records));
        }

        @Override
        public CompletableFuture<Map<Integer, Long>> tails(List<Integer> shards) {
            return reader.tails(shards);
        }
    }

    private IndexerRole() {}

    static void start(Node node, Host host) {
        GatewayPart.start(node);
        Runtime runtime = Runtime.getRuntime();
        host.build(() -> new Indexer(
                host.loop(),
                host.network(),
                host.metadata(),
                host.presence(),
                new ReaderSource(new LogReader(host.loop(), host.network(), host.metadata(), new Backends(host), PACE)),
                host.bucket(),
                IndexFolders.under(node.folder()),
                IndexerTuning.forMachine(runtime.maxMemory(), runtime.availableProcessors())));
    }
}
