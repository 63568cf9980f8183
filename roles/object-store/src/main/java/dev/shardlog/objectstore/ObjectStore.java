package dev.shardlog.objectstore;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.Impose;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.host.HttpServer;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** One process of the bundled store. It needs only its peers, never the metadata. */
public final class ObjectStore {
    /** For the {@link HttpServer} that serves {@link #handler}. */
    public static final HttpServer.Limits HTTP_LIMITS = new HttpServer.Limits(
            S3Bucket.MAX_OBJECT_BYTES,
            Math.max(2L * S3Bucket.MAX_OBJECT_BYTES, HeapPlan.OF_THIS_PROCESS.objectBytes()));

    /**
     * What a process of the store is told.
     *
     * @param nodes the binary addresses of all its processes, in an order that is the same everywhere and for life
     * @param self this process's place in that list
     * @param zone this process's. Each learns the others' from them
     * @param keys gives those that it takes now
     * @param imposed how it treats clients until it is sent another {@link Impose}
     * @param takesImpose whether it obeys one, which only a store for tests should
     */
    public record Config(
            List<Address> nodes,
            int self,
            String zone,
            String bucket,
            Supplier<List<BucketConfig.Keys>> keys,
            Impose imposed,
            boolean takesImpose) {
        public Config {
            if (self < 0 || self >= nodes.size() || nodes.stream().distinct().count() < nodes.size()) {
                throw Failure.invalid("an object store must be one of its distinct nodes " + nodes);
            }
        }
    }

    private final StoreNode node;
    private final Imposer imposer;
    private final S3Api api;

    /** Call it on the loop. It blocks while it learns what the disk holds. {@code bulk} has connections of its own. */
    public ObjectStore(Loop loop, Network network, Network bulk, Disk disk, Config config, StoreTuning tuning)
            throws IOException {
        node = new StoreNode(loop, network, bulk, disk, config.nodes(), config.self(), config.zone(), tuning);
        imposer = new Imposer(loop, config.imposed());
        api = new S3Api(config.bucket(), new Signatures(config.keys()), imposer, node.quorums(), tuning.pageEntries());
        network.serve(Impose.class, impose -> {
            if (!config.takesImpose()) {
                throw new Failure(Failure.Kind.FORBIDDEN, "this object store does not have 'allow_faults'");
            }
            return imposer.set(impose);
        });
    }

    /**
     * Declares that a disk lacks nothing, so that it counts as part of the bucket. It is for each disk of a new store,
     * once, before its process starts.
     */
    public static void create(Disk disk) throws IOException {
        LocalObjects.create(disk);
    }

    public HttpServer.Handler handler() {
        return api;
    }

    public Condition condition() {
        Map<String, Long> figures = new TreeMap<>();
        figures.put(Condition.STORED_BYTES, node.local().space().logBytes());
        figures.put(Condition.FREE_BYTES, node.local().space().usableBytes());
        figures.put(Condition.SNAPSHOT_BYTES, node.local().space().otherBytes());
        figures.put("damaged_files_found", node.local().damageFound());
        for (Imposer.Operation operation : Imposer.Operation.values()) {
            figures.put(operation.figure(), imposer.count(operation));
        }
        imposer.puts().report(figures);
        return new Condition(node.trouble(), figures, node.problems());
    }
}
