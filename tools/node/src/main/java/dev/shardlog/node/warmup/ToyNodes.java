package dev.shardlog.node.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import dev.shardlog.writer.Writer;
import dev.shardlog.writer.WriterTuning;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** What every private cluster has: a network and a metadata store on one loop, and one real writer. */
final class ToyNodes {
    static final String WRITER = "warm-up-writer";

    private final Loop loop;

    final LocalNetwork network;
    final MetadataClient metadata;

    /**
     * @param others the nodes that will join beside the writer
     * @param backends the shards begin on the first
     */
    ToyNodes(Loop loop, int shards, Map<String, Role> others, List<BackendSpec> backends) {
        Address store = addressOf("warm-up-metadata");
        this.loop = loop;
        this.network = new LocalNetwork(loop, store);
        NavigableMap<String, Role> expected = new TreeMap<>(others);
        expected.put(WRITER, Role.WRITER);
        new LoneMetadata(loop, network)
                .commit(new Command.Create(
                        new Settings("warm-up", shards, 1, Duration.ofDays(1).toMillis(), expected),
                        backends,
                        backends.getFirst().name()));
        this.metadata = new MetadataClient(loop, network, List.of(store));
        metadata.clock().trustOwn();
    }

    /** The real node fills the same heap meanwhile, and its budgets know nothing of this writer's cache. */
    void startWriter(Function<String, Backend> backends, long cacheBytes) {
        var _ = new Writer(
                loop,
                networkOf(WRITER),
                metadata,
                join(WRITER, Role.WRITER, ""),
                backends,
                ends -> Done.now(),
                WriterTuning.DEFAULT.withCacheBytes(cacheBytes));
    }

    /** @param backend the one that it serves, or empty */
    Presence join(String name, Role role, String backend) {
        networkOf(name).serve(Witness.Note.class, note -> completedFuture(new Witness.Synced()));
        return new Membership(loop, metadata, new Member(name, role, "", backend, addressOf(name), "", 0, Liveness.UP));
    }

    LocalNetwork networkOf(String name) {
        return network.at(addressOf(name));
    }

    static Address addressOf(String name) {
        return new Address(name, 1);
    }
}
