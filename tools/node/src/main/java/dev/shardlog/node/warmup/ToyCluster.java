package dev.shardlog.node.warmup;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.gateway.Gateway;
import dev.shardlog.indexer.Indexer;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexFolders;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import dev.shardlog.writer.Writer;
import dev.shardlog.writer.WriterTuning;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.slf4j.helpers.NOPLogger;

/** A real gateway, writer and indexers on one loop, with stand-ins for the rest. No shard is on both indexers. */
final class ToyCluster {
    static final String TOKEN = "warm-up";

    private static final String BACKEND = "memory";
    private static final String WRITER = "warm-up-writer";
    private static final List<String> INDEXERS = List.of("warm-up-indexer-1", "warm-up-indexer-2");
    private static final int SHARDS = 4;
    private static final IndexerTuning SMALL = new IndexerTuning(Duration.ofMillis(300), 4 << 20, 8 << 20, 2, 1 << 20);

    /** The real node fills the same heap meanwhile, and its budgets know nothing of this cluster. */
    private static final long CACHE_BYTES = 8 << 20;

    private final Loop loop;
    private final LocalNetwork network;
    private final MetadataClient metadata;
    private final Function<String, Backend> backends;

    final Gateway gateway;

    /** @param withLucene false to have stand-ins for the indexers too */
    ToyCluster(Loop loop, boolean withLucene) {
        Address store = addressOf("warm-up-metadata");
        Backend backend = new ForgetfulBackend(loop);
        this.loop = loop;
        this.network = new LocalNetwork(loop, store);
        this.backends = name -> backend;
        NavigableMap<String, Role> expected = new TreeMap<>();
        expected.put(WRITER, Role.WRITER);
        INDEXERS.forEach(name -> expected.put(name, Role.INDEXER));
        new LoneMetadata(loop, network)
                .commit(new Command.Create(
                        new Settings("warm-up", SHARDS, 1, Duration.ofDays(1).toMillis(), expected),
                        List.of(new BackendSpec(BACKEND, Role.BROKER)),
                        BACKEND));
        this.metadata = new MetadataClient(loop, network, List.of(store));
        metadata.clock().trustOwn();
        var _ = new Writer(
                loop,
                network.at(addressOf(WRITER)),
                metadata,
                join(WRITER, Role.WRITER),
                backends,
                ends -> Done.now(),
                WriterTuning.DEFAULT.withCacheBytes(CACHE_BYTES));
        INDEXERS.forEach(name -> startIndexer(name, withLucene));
        this.gateway = Gateway.connect(loop, network, metadata, backends, WRITER, TOKEN::equals, HeapPool.unlimited());
    }

    private void startIndexer(String name, boolean withLucene) {
        Presence presence = join(name, Role.INDEXER);
        LocalNetwork own = network.at(addressOf(name));
        if (!withLucene) {
            CannedReplica.serveOn(own);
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

    private Presence join(String name, Role role) {
        return new Membership(loop, metadata, new Member(name, role, "", "", addressOf(name), "", 0, Liveness.UP));
    }

    private static Address addressOf(String name) {
        return new Address(name, 1);
    }
}
