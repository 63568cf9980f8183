package dev.shardlog.objectstore;

import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Done;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The replicated store in a simulated world. An object's contents follow from its size. */
final class SimStore {
    static final StoreTuning TUNING =
            new StoreTuning(4, Duration.ofMillis(200), Duration.ofMinutes(1), 8 << 20, 4096, 150_000);

    final World world;
    final SimNode[] hosts;
    final StoreNode[] nodes;

    /** A node takes its own at each start. */
    final String[] zones;

    private final StoreTuning tuning;

    SimStore(long seed, int count) {
        this(seed, count, TUNING);
    }

    SimStore(long seed, int count, StoreTuning tuning) {
        this(seed, "a".repeat(count), tuning);
    }

    /** Each letter is one node's zone. */
    SimStore(long seed, String letters, StoreTuning tuning) {
        int count = letters.length();
        this.zones = letters.split("");
        this.tuning = tuning;
        world = new World(seed);
        hosts = new SimNode[count];
        nodes = new StoreNode[count];
        for (int node = 0; node < count; node++) {
            SimDisk disk = emptyDisk();
            try {
                ObjectStore.create(disk);
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
            restart(node, disk);
        }
        awaitWhole();
    }

    static String name(int node) {
        return "store-" + node;
    }

    SimDisk emptyDisk() {
        return new SimDisk(world.random());
    }

    SimDisk disk(int node) {
        return hosts[node].disk();
    }

    void restart(int node, SimDisk disk) {
        restart(node, disk, hosts.length);
    }

    /** Starts a node that is told of so many processes. */
    void restart(int node, SimDisk disk, int listed) {
        if (hosts[node] != null) {
            hosts[node].kill();
        }
        disk.losePowerAfter(-1);
        List<Address> all = IntStream.range(0, listed)
                .mapToObj(each -> World.addressOf(name(each)))
                .toList();
        hosts[node] = world.start(name(node), disk);
        try {
            nodes[node] = new StoreNode(
                    hosts[node], hosts[node].network(), hosts[node].network(), disk, all, node, zones[node], tuning);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    /** Cuts every node's power at once, starts them again, and gives them a minute. */
    void powerCycle() {
        Arrays.stream(hosts).forEach(SimNode::kill);
        for (int node = 0; node < hosts.length; node++) {
            disk(node).losePower();
            restart(node, disk(node));
        }
        world.runFor(Duration.ofMinutes(1));
    }

    boolean isWhole() {
        return Arrays.stream(hosts).allMatch(SimNode::alive)
                && Arrays.stream(nodes).allMatch(node -> node.waitingFor().isEmpty());
    }

    void awaitWhole() {
        world.runUntil(Duration.ofMinutes(1), "every node to be whole", this::isWhole);
    }

    /** Runs long enough for third copies to be made and tombstones to go. */
    void settle() {
        awaitWhole();
        world.runFor(Duration.ofSeconds(15));
    }

    long copies(String key) {
        return Arrays.stream(nodes)
                .filter(node -> node.local().get(key) != null)
                .count();
    }

    List<String> objectFiles(int node) {
        return disk(node).list().stream()
                .filter(name -> name.endsWith(".object"))
                .toList();
    }

    CompletableFuture<KeyVersion> put(int node, String key, int size) {
        byte[] contents = BucketContract.bytes(size);
        return nodes[node].quorums().put(key, contents, Bytes.crc32c(contents, 0, size));
    }

    CompletableFuture<Done> delete(int node, List<String> keys) {
        return nodes[node].quorums().delete(keys);
    }

    /** The size of the key's object, whose bytes it checks. */
    CompletableFuture<Optional<Integer>> get(int node, String key) {
        return nodes[node]
                .quorums()
                .get(key, size -> new Quorums.Range(0, size))
                .thenApply(found -> found.map(part -> {
                    if (!Arrays.equals(
                            part.bytes(), BucketContract.bytes(part.entry().size()))) {
                        throw new AssertionError("wrong bytes for " + key);
                    }
                    return part.entry().size();
                }));
    }

    CompletableFuture<Quorums.Listing> list(int node, String after) {
        return nodes[node].quorums().list(new Span("", after, TUNING.pageEntries()));
    }

    /** Flips a bit in each copy of a file's header. */
    void flipHeaders(int node, String file) {
        int size = 16 + Bytes.getInt(disk(node).peek(file), 8);
        disk(node).flipBit(file, 20);
        disk(node).flipBit(file, size + 20);
    }
}
