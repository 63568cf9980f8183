package dev.shardlog.node.roles;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.shardlog.cluster.Role;
import dev.shardlog.indexer.IndexFolders;
import dev.shardlog.indexer.Indexer;
import dev.shardlog.indexer.IndexerTuning;
import dev.shardlog.indexer.LogSource;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.warmup.WarmUp;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Done;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.logging.Logger;

/** An indexer, with the HTTP API beside it. It catches up with the log while it warms up. */
final class IndexerRole {
    /** A get of a document that was just written waits about this long; a shorter pace costs the writers more. */
    private static final Duration READ_PACE = Duration.ofMillis(10);

    /** It warns on each start about vector search, which is not used. Held here, or its level would be collected. */
    private static final Logger VECTOR_LOG = Logger.getLogger("org.apache.lucene.internal.vectorization");

    private IndexerRole() {}

    /** It is the largest heap, unless an option has lowered it. */
    private static long softMaxHeapBytes() {
        return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("SoftMaxHeapSize")
                .getValue());
    }

    static void start(Node node, Host host) {
        VECTOR_LOG.setLevel(Level.SEVERE);
        Runtime jvm = Runtime.getRuntime();
        CompletableFuture<Done> warm = new CompletableFuture<>();
        host.build(() -> new Indexer(
                        host.loop(),
                        host.network(),
                        host.metadata(),
                        host.presence(),
                        LogSource.of(new LogReader(
                                host.loop(), host.network(), host.metadata(), new Backends(host), READ_PACE)),
                        host.bucket(),
                        IndexFolders.under(node.folder()),
                        IndexerTuning.forMachine(jvm.maxMemory(), softMaxHeapBytes(), jvm.availableProcessors()))
                .holdBackUntil(warm));
        try (WarmUp warmUp = new WarmUp(Role.INDEXER)) {
            GatewayPart.start(node, warmUp);
            warmUp.compileCode();
            host.loop().execute(() -> warm.complete(Done.DONE));
        }
    }
}
