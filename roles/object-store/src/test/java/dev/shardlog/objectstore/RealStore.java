package dev.shardlog.objectstore;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.Impose;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Condition;
import dev.shardlog.testkit.Ports;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The bundled store's nodes in this JVM, on real sockets and disks. */
final class RealStore implements AutoCloseable {
    static final BucketConfig.Keys KEYS = new BucketConfig.Keys("test-access", "test-secret");
    private static final String LOOPBACK = "127.0.0.1";

    record Running(EventLoop loop, SocketNetwork network, ObjectStore store) {}

    private final Path folder;
    private final List<Address> addresses = new ArrayList<>();
    private final List<URI> endpoints = new ArrayList<>();
    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    final Running[] nodes;

    /** For the nodes that start from now on. */
    boolean allowsFaults = true;

    RealStore(Path folder, int count) throws Exception {
        this.folder = folder;
        nodes = new Running[count];
        for (int node = 0; node < count; node++) {
            addresses.add(new Address(LOOPBACK, Ports.one()));
            endpoints.add(URI.create("http://" + LOOPBACK + ":" + Ports.one()));
            ObjectStore.create(new FolderDisk(folderOf(node)));
        }
        for (int node = 0; node < count; node++) {
            start(node);
        }
        awaitWhole();
    }

    Path folderOf(int node) {
        return folder.resolve("store-" + node);
    }

    BucketConfig config() {
        return new BucketConfig(endpoints, "us-east-1", "logs", KEYS);
    }

    void start(int node) throws Exception {
        EventLoop loop = new EventLoop("store-" + node, fatal::add);
        SocketNetwork network = new SocketNetwork(loop, Credentials.node("cluster", "secret", "token"));
        FolderDisk disk = new FolderDisk(folderOf(node));
        ObjectStore.Config config =
                new ObjectStore.Config(addresses, node, "a", "logs", () -> List.of(KEYS), Impose.LOCAL, allowsFaults);
        ObjectStore store = loop.call(() -> new ObjectStore(loop, network, network, disk, config, StoreTuning.DEFAULT));
        network.listen(addresses.get(node));
        new HttpServer(
                loop, new Address(LOOPBACK, endpoints.get(node).getPort()), ObjectStore.HTTP_LIMITS, store.handler());
        nodes[node] = new Running(loop, network, store);
    }

    void stop(int node) {
        nodes[node].loop().close();
        nodes[node] = null;
    }

    Condition condition(int node) {
        return nodes[node].loop().call(nodes[node].store()::condition);
    }

    long total(String figure) {
        long total = 0;
        for (int node = 0; node < nodes.length; node++) {
            total += condition(node).figures().get(figure);
        }
        return total;
    }

    void awaitWhole() throws InterruptedException {
        for (int node = 0; node < nodes.length; node++) {
            while (!condition(node).ready()) {
                Thread.sleep(20);
            }
        }
    }

    void impose(Impose imposed) {
        for (Address address : addresses) {
            nodes[0].loop()
                    .call(() -> nodes[0].network().call(address, imposed, Duration.ofSeconds(30)))
                    .join();
        }
    }

    @Override
    public void close() {
        for (int node = 0; node < nodes.length; node++) {
            if (nodes[node] != null) {
                stop(node);
            }
        }
        if (!fatal.isEmpty()) {
            throw new AssertionError("a node stopped itself", fatal.getFirst());
        }
    }
}
