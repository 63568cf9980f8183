package dev.shardlog.node;

import static java.util.Objects.requireNonNull;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.SeenVersion;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.node.disk.DiskMonitor;
import dev.shardlog.node.faults.FaultInjector;
import dev.shardlog.node.roles.Roles;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A running node: its configuration, its data folder and its loops. */
public final class Node implements AutoCloseable {
    private final NodeConfig config;
    private final Keyring keyring;
    private final Decorator decorator;
    private final DataFolder data;
    private final boolean isRestart;
    private final Consumer<Throwable> onFatal;
    private final DiskMonitor diskMonitor = new DiskMonitor(System::nanoTime);
    private final List<EventLoop> loops = new ArrayList<>();
    private final Probes probes;
    private final Shutdown shutdown = new Shutdown();
    private volatile Supplier<Map<String, Long>> figures = Map::of;
    private @Nullable Host main;
    private boolean isClosed;

    private Node(NodeConfig config, Path file, Consumer<Throwable> onFatal) throws IOException {
        this.config = config;
        this.onFatal = onFatal;
        this.probes = new Probes(config.role(), System::nanoTime);
        this.keyring = new Keyring(config, file);
        // Until the cluster's settings are known.
        keyring.credentials().zone().compress(false, false);
        this.data = DataFolder.claim(file.resolveSibling(config.data()), config);
        this.isRestart = SeenVersion.read(data.top()).version() > 0;
        this.decorator = config.allowFaults() ? new FaultInjector(data.state()) : Decorator.NONE;
    }

    /** Returns once the node listens. {@code file} is where the configuration was read. */
    public static Node start(NodeConfig config, Path file, Consumer<Throwable> onFatal) throws IOException {
        return start(config, file, onFatal, node -> {});
    }

    /** @param beforeJoining gets the node before any work can come to it */
    static Node start(NodeConfig config, Path file, Consumer<Throwable> onFatal, Consumer<Node> beforeJoining)
            throws IOException {
        Node node = new Node(config, file, onFatal);
        beforeJoining.accept(node);
        try {
            node.assemble();
            return node;
        } catch (RuntimeException failed) {
            node.close();
            throw failed;
        }
    }

    private synchronized void assemble() {
        Host host = newHost("main");
        // The port comes first, so that a second copy of a running node stops before it joins in its place.
        host.listen();
        watchDisk(host);
        host.loop().execute(() -> keyring.watch(host.loop(), host.loop().worker("keyring")));
        Roles.start(this, host);
        if (config.httpPort() != null && !NodeConfig.servesHttp(config.role())) {
            serveHttp(host, new HttpServer.Limits(0, 0), ProbedHandler.NO_API);
        }
    }

    /**
     * Ends the node's loops and builds its role again, within this process. To the cluster it is a crash and a start. The result never
     * completes, since nothing of the caller is left by then.
     */
    public CompletableFuture<?> startOver() {
        Thread.ofPlatform()
                .name(config.name() + "-start-over")
                .uncaughtExceptionHandler((thread, failed) -> onFatal.accept(failed))
                .start(this::reassemble);
        return new CompletableFuture<>();
    }

    private synchronized void reassemble() {
        if (!isClosed) {
            loops.forEach(EventLoop::close);
            loops.clear();
            Host old = requireNonNull(main);
            main = null;
            assemble();
            // The SDK logs errors if a call is still under way.
            requireNonNull(main).loop().schedule(S3Bucket.TIMEOUT.multipliedBy(2), old::closeBuckets);
        }
    }

    private void watchDisk(Host host) {
        host.loop().execute(() -> diskMonitor.start(host.loop(), data.top(), config.role() != Role.INDEXER));
        host.loop().execute(() -> data.scrub(host.loop()));
    }

    /** Opens the node's HTTP port, for its probes and this API. */
    public void serveHttp(Host host, HttpServer.Limits limits, HttpServer.Handler api) {
        shutdown.drain(
                host.loop(),
                new HttpServer(
                        host.eventLoop(),
                        config.httpListenAddress(),
                        credentials().tls(),
                        limits,
                        new ProbedHandler(probes, api)));
    }

    /** Sets how the role hands over its work when the node is told to stop. It runs on the host's loop. */
    public void handOverBy(Host host, Supplier<CompletableFuture<Boolean>> work) {
        shutdown.handOverBy(host.loop(), work);
    }

    /** Adds these to what the role says in its heartbeats. They are asked for on the main loop. */
    public void reportFigures(Supplier<Map<String, Long>> more) {
        figures = more;
    }

    Map<String, Long> figures() {
        return figures.get();
    }

    /** Returns when the process may end. */
    void stop() {
        probes.stop();
        shutdown.run();
    }

    Keyring keyring() {
        return keyring;
    }

    Probes probes() {
        return probes;
    }

    public DataFolder data() {
        return data;
    }

    /** Whether an earlier process has followed the cluster from this folder. */
    public boolean isRestart() {
        return isRestart;
    }

    DiskMonitor diskMonitor() {
        return diskMonitor;
    }

    public NodeConfig config() {
        return config;
    }

    public Secrets secrets() {
        return keyring.secrets();
    }

    public Credentials credentials() {
        return keyring.credentials();
    }

    public BucketConfig bucket() {
        return keyring.bucket();
    }

    /** Whether its files name a bucket that needs a new client, which is {@link #bucket} from now on. This blocks. */
    public boolean takeOtherBucket() {
        return keyring.takeOtherBucket();
    }

    public Disk disk() throws IOException {
        return diskMonitor.timed(decorator.disk(data.disk()));
    }

    /** The folder behind {@link #disk}, for a role whose library opens files itself. */
    public Path folder() {
        return data.state();
    }

    /** Starts another loop, with connections of its own. */
    public Host newHost(String name) {
        Host host = new Host(this, newLoop(name), decorator, main == null ? null : main.build(main::metadata));
        if (main == null) {
            main = host;
        }
        return host;
    }

    EventLoop newLoop(String name) {
        EventLoop loop = new EventLoop(config.name() + "-" + name, config.timings(), onFatal);
        loops.add(loop);
        return loop;
    }

    /** For a node that shares its process. To the cluster it is a crash. */
    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        loops.forEach(EventLoop::close);
        data.close();
    }
}
