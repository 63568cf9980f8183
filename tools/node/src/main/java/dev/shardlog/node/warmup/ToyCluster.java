package dev.shardlog.node.warmup;

import static java.util.stream.Collectors.toMap;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.gateway.Gateway;
import dev.shardlog.indexer.Indexer;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexFolders;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.loglet.Backend;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.slf4j.helpers.NOPLogger;

/** A real gateway, writer and indexers on one loop, with stand-ins for the rest. No shard is on both indexers. */
final class ToyCluster {
    static final String TOKEN = "warm-up";

    private static final List<String> INDEXERS = List.of("warm-up-indexer-1", "warm-up-indexer-2");
    private static final int SHARDS = 4;
    private static final IndexerTuning SMALL = new IndexerTuning(Duration.ofMillis(300), 4 << 20, 8 << 20, 2, 1 << 20);
    private static final long CACHE_BYTES = 8 << 20;

    private final Loop loop;
    private final ToyNodes nodes;
    private final MetadataClient metadata;
    private final Function<String, Backend> backends;

    final Gateway gateway;

    /** @param withLucene false to have stand-ins for the indexers too */
    ToyCluster(Loop loop, boolean withLucene) {
        Backend backend = new ForgetfulBackend(loop);
        this.loop = loop;
        this.backends = name -> backend;
        this.nodes = new ToyNodes(
                loop,
                SHARDS,
                INDEXERS.stream().collect(toMap(name -> name, name -> Role.INDEXER)),
                List.of(new BackendSpec("memory", Role.BROKER)));
        this.metadata = nodes.metadata;
        nodes.startWriter(backends, CACHE_BYTES);
        INDEXERS.forEach(name -> startIndexer(name, withLucene));
        this.gateway = Gateway.connect(
                loop, nodes.network, metadata, backends, ToyNodes.WRITER, TOKEN::equals, HeapPool.unlimited());
    }

    private void startIndexer(String name, boolean withLucene) {
        Presence presence = nodes.join(name, Role.INDEXER, "");
        LocalNetwork own = nodes.networkOf(name);
        if (!withLucene) {
            new CannedReplica(loop.random()).serveOn(own);
            return;
        }
        LogSource log = LogSource.of(
                loop, own, metadata, name, new LogReader(loop, own, metadata, backends, Duration.ofMillis(1)));
        // Its rejected writes are no user's, so they stay out of the node's log.
        var _ = new Indexer(
                loop,
                own,
                metadata,
                presence,
                log,
                new SilentBucket(),
                IndexFolders.inMemory(),
                SMALL,
                NOPLogger.NOP_LOGGER);
    }
}
