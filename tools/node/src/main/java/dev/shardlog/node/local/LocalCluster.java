package dev.shardlog.node.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.node.config.Authority;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.Newcomer;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.config.Secrets;
import dev.shardlog.node.local.ClusterFile.Entry;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine's loopback interface, with one process for each node. Its folder is all of its state, so
 * any process may {@link #open} it. It is thread-safe.
 */
public final class LocalCluster {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration START_LIMIT = Duration.ofMinutes(5);
    private static final Duration GREEN_WAIT = Duration.ofSeconds(20);
    private static final Duration TELL_GAP = Duration.ofSeconds(10);
    private static final Duration TERM_WAIT = Duration.ofSeconds(3);
    private static final Duration HAND_OVER_WAIT = Duration.ofSeconds(15);
    private static final Duration KILL_WAIT = Duration.ofMinutes(1);

    /** How long the nodes that this object starts may run. */
    public enum Lifetime {
        UNTIL_DOWN,
        /** They also stop when this process ends, however it does. */
        THIS_PROCESS
    }

    private final Path dir;
    private final Lifetime lifetime;
    private final NodeProcesses processes;

    private LocalCluster(Path dir, Lifetime lifetime) throws IOException {
        this.dir = dir.toRealPath();
        this.lifetime = lifetime;
        this.processes = new NodeProcesses(this.dir);
    }

    public static boolean exists(Path dir) {
        return Files.exists(ClusterFile.file(dir));
    }

    /** Writes a new cluster's folder, unless one of its ports is in use. It starts nothing. */
    public static LocalCluster create(Path dir, ClusterOptions options, Lifetime lifetime) throws IOException {
        return create(dir, options, null, lifetime);
    }

    /** The bucket is an outside one, or null for the bundled store. */
    public static LocalCluster create(
            Path dir, ClusterOptions options, @Nullable OutsideBucket bucket, Lifetime lifetime) throws IOException {
        Blueprint blueprint = Blueprint.onLoopback(options, bucket);
        prepare(dir, blueprint);
        return create(dir, blueprint, null, lifetime);
    }

    /** Makes the folder, unless one of the cluster's ports is in use. */
    public static void prepare(Path dir, Blueprint blueprint) throws IOException {
        blueprint.nodes().forEach(NodeProcesses::requireFreePorts);
        FolderDisk.createDurably(dir.toAbsolutePath());
    }

    /** Fills a folder that has been {@linkplain #prepare prepared}. */
    public static LocalCluster create(
            Path dir, Blueprint blueprint, Blueprint.@Nullable Inherited inherited, Lifetime lifetime)
            throws IOException {
        ClusterOptions options = blueprint.options();
        LocalCluster cluster = new LocalCluster(dir, lifetime);
        try (FileChannel _ = cluster.lock()) {
            blueprint.create(cluster.dir, inherited);
            List<Entry> nodes = blueprint.nodes().stream()
                    .map(node -> cluster.entry(node, null))
                    .toList();
            String ca =
                    options.tls() ? cluster.dir.resolve(Authority.CERTIFICATE).toString() : null;
            new ClusterFile(ClusterFile.VERSION, blueprint.token(), ca, options, nodes).write(dir);
        }
        return cluster;
    }

    public static LocalCluster open(Path dir, Lifetime lifetime) throws IOException {
        ClusterFile.read(dir);
        return new LocalCluster(dir, lifetime);
    }

    /** Read afresh, since other processes may start nodes too. */
    public ClusterFile manifest() throws IOException {
        return ClusterFile.read(dir);
    }

    /** The node's process, if it runs or is paused. */
    public Optional<ProcessHandle> process(String node) throws IOException {
        return processes.find(manifest().node(node));
    }

    /** Whether any node has a process. */
    public boolean isRunning() throws IOException {
        return manifest().nodes().stream().anyMatch(node -> processes.find(node).isPresent());
    }

    public Path log(String node) {
        return processes.log(node);
    }

    /** The nodes' own credentials, which allow every request. */
    public Credentials credentials() throws IOException {
        Path file = Blueprint.configFile(dir, manifest().nodes().getFirst().name());
        NodeConfig config = NodeConfig.read(file);
        return config.credentials(Secrets.read(file.resolveSibling(config.secrets())), file);
    }

    public Health up() throws IOException, InterruptedException {
        return up(reasons -> {});
    }

    /**
     * Starts whatever is not running, and returns when every shard takes writes and answers queries. It gives the
     * cluster a little longer to turn green. If that takes a while, it tells what it is waiting for.
     */
    public Health up(Consumer<String> waitingFor) throws IOException, InterruptedException {
        try {
            return startAll(waitingFor);
        } catch (Failure stopped) {
            // One that was removed over HTTP is still listed here, and stops as soon as it hears so.
            for (Entry node : manifest().nodes()) {
                if (processes.isBarred(node)) {
                    forget(node.name());
                    return up(waitingFor);
                }
            }
            throw stopped;
        }
    }

    private Health startAll(Consumer<String> waitingFor) throws IOException, InterruptedException {
        ClusterFile manifest =
                launch(manifest().nodes().stream().map(Entry::name).toList());
        long deadlineNs = System.nanoTime() + START_LIMIT.toNanos();
        for (Entry node : manifest.nodes()) {
            awaitListening(node, deadlineNs);
        }
        try (HttpApi api = new HttpApi(manifest.urls(), manifest.token(), manifest.trust())) {
            long lastRedNs = System.nanoTime();
            long tellAtNs = lastRedNs + TELL_GAP.toNanos();
            while (true) {
                for (Entry node : manifest.nodes()) {
                    requireRunning(node);
                }
                Health health = HttpApi.await(api.healthOrRed());
                String reasons = String.join("; ", health.reasons());
                long nowNs = System.nanoTime();
                if (health.status() == Health.Color.RED) {
                    requireTime(deadlineNs, "the cluster is not ready: " + reasons);
                    lastRedNs = nowNs;
                } else if (health.status() == Health.Color.GREEN || nowNs - lastRedNs > GREEN_WAIT.toNanos()) {
                    return health;
                }
                if (nowNs - tellAtNs > 0) {
                    waitingFor.accept(reasons);
                    tellAtNs = nowNs + TELL_GAP.toNanos();
                }
                Thread.sleep(POLL.multipliedBy(2));
            }
        }
    }

    /** Starts one node on whatever its data folder holds, unless it runs, and returns when it listens. */
    public void start(String node) throws IOException, InterruptedException {
        awaitListening(launch(List.of(node)).node(node), System.nanoTime() + START_LIMIT.toNanos());
    }

    /** The indexers, and the services of the first object log, whose files name another bucket or other keys. */
    public List<String> nodesNotOn(OutsideBucket bucket) throws IOException {
        List<String> others = new ArrayList<>();
        for (ClusterFile.Entry node : manifest().nodes()) {
            Path file = Blueprint.configFile(dir, node.name());
            NodeConfig config = NodeConfig.read(file);
            if ((config.role() == Role.INDEXER || ClusterOptions.OBJECTS.equals(config.backend()))
                    && !bucket.is(
                            config.bucket(),
                            Secrets.read(file.resolveSibling(config.secrets())).bucket())) {
                others.add(node.name());
            }
        }
        return others;
    }

    /** Adds a node on the next free ports, starts it, and returns its name once it has joined. */
    public String add(Role role, @Nullable String backend, @Nullable OutsideBucket bucket)
            throws IOException, InterruptedException {
        NodeConfig added;
        try (FileChannel _ = lock()) {
            ClusterFile manifest = manifest();
            int earlier = 0;
            while (Files.exists(dir.resolve(role.label() + "-" + (earlier + 1)))) {
                earlier++;
            }
            List<NodeConfig> others = manifest.nodes().stream()
                    .map(node -> NodeConfig.read(Blueprint.configFile(dir, node.name())))
                    .toList();
            int port = 1
                    + others.stream()
                            .mapToInt(node -> Math.max(node.port(), Objects.requireNonNullElse(node.httpPort(), 0)))
                            .max()
                            .orElseThrow();
            // A second service of a backend has to use the first one's bucket.
            NodeConfig like = others.stream()
                    .filter(node -> backend != null && backend.equals(node.backend()))
                    .findFirst()
                    .orElse(others.getFirst());
            Path model = Blueprint.configFile(dir, like.name());
            Newcomer newcomer = new Newcomer(
                    role,
                    role.label() + "-" + (earlier + 1),
                    manifest.options().localZone(earlier),
                    like.host(),
                    port,
                    port + 1,
                    backend,
                    bucket);
            NodeProcesses.requireFreePorts(newcomer.configLike(model));
            added = newcomer.create(model, dir);
            manifest.listing(Stream.concat(manifest.nodes().stream(), Stream.of(entry(added, null)))
                            .toList())
                    .write(dir);
        }
        start(added.name());
        awaitMember(added.name());
        if (role == Role.METADATA) {
            MemberLists.update(dir, manifest());
        }
        return added.name();
    }

    /** A node listens before it joins. Until then the cluster does not know of it, and is green without it. */
    private void awaitMember(String name) throws IOException, InterruptedException {
        ClusterFile manifest = manifest();
        long deadlineNs = System.nanoTime() + START_LIMIT.toNanos();
        try (HttpApi api = new HttpApi(manifest.urls(), manifest.token(), manifest.trust())) {
            while (!knows(api, name)) {
                requireRunning(manifest.node(name));
                requireTime(deadlineNs, name + " has started, but has not joined the cluster; see " + log(name));
                Thread.sleep(POLL.multipliedBy(2));
            }
        }
    }

    private static boolean knows(HttpApi api, String name) {
        try {
            return HttpApi.await(api.status()).nodes().stream()
                    .anyMatch(node -> node.name().equals(name));
        } catch (Failure failure) {
            if (!failure.isTransient()) {
                throw failure;
            }
            return false;
        }
    }

    /** Stops a node that has left the cluster, and no longer starts it. Its folder stays, and so its name is not used again. */
    public void forget(String node) throws IOException, InterruptedException {
        try (FileChannel _ = lock()) {
            ClusterFile manifest = manifest();
            Map<Boolean, List<Entry>> leaves = manifest.nodes().stream()
                    .collect(Collectors.partitioningBy(entry -> entry.name().equals(node)));
            end(requireNonNull(leaves.get(true)), TERM_WAIT);
            manifest.listing(requireNonNull(leaves.get(false))).write(dir);
            if (requireNonNull(leaves.get(true)).stream().anyMatch(entry -> entry.role() == Role.METADATA)) {
                MemberLists.update(dir, manifest());
            }
        }
    }

    /** Lets one node hand over its work, and returns when its process is gone. */
    public void stop(String node) throws IOException, InterruptedException {
        end(List.of(manifest().node(node)), HAND_OVER_WAIT);
    }

    /** Throws a {@link Failure} with the end of the node's log if it has no process. */
    public void requireRunning(String node) throws IOException, InterruptedException {
        requireRunning(manifest().node(node));
    }

    /** Kills one node, and returns when its process is gone. */
    public void kill(String node) throws IOException, InterruptedException {
        end(List.of(manifest().node(node)), Duration.ZERO);
    }

    /** Ends every node, paused ones too, and keeps the data. Returns how many were running. */
    public synchronized int down() throws IOException, InterruptedException {
        try (FileChannel _ = lock()) {
            manifest().nodes().stream()
                    .filter(node -> processes.find(node).isPresent())
                    .forEach(processes::skipHandOver);
            return end(manifest().nodes(), TERM_WAIT);
        }
    }

    private synchronized ClusterFile launch(List<String> names) throws IOException {
        try (FileChannel _ = lock()) {
            ClusterFile manifest = manifest();
            List<NodeConfig> missing = names.stream()
                    .map(manifest::node)
                    .filter(node -> processes.find(node).isEmpty())
                    .map(node -> NodeConfig.read(Blueprint.configFile(dir, node.name())))
                    .toList();
            missing.forEach(NodeProcesses::requireFreePorts);
            for (NodeConfig node : missing) {
                long pid = processes.start(manifest.node(node.name()), manifest.options(), lifetime);
                manifest = manifest.with(entry(node, pid));
                manifest.write(dir);
            }
            return manifest;
        }
    }

    private int end(List<Entry> nodes, Duration grace) throws InterruptedException {
        List<ProcessHandle> running =
                nodes.stream().flatMap(node -> processes.find(node).stream()).toList();
        long killAtNs = System.nanoTime() + grace.toNanos();
        if (grace.isPositive()) {
            running.forEach(ProcessHandle::destroy);
        }
        // A process gives up its command line before its sockets, so its ports are the last sign of it.
        List<Entry> ending = nodes.stream()
                .filter(node -> running.stream()
                        .anyMatch(process -> Long.valueOf(process.pid()).equals(node.pid())))
                .toList();
        for (Entry node : ending) {
            while (processes.find(node).isPresent() || NodeProcesses.holdsAPort(node)) {
                if (System.nanoTime() - killAtNs >= 0) {
                    processes.find(node).ifPresent(ProcessHandle::destroyForcibly);
                }
                requireTime(killAtNs + KILL_WAIT.toNanos(), node.name() + " does not stop");
                Thread.sleep(POLL);
            }
        }
        return running.size();
    }

    private void awaitListening(Entry node, long deadlineNs) throws IOException, InterruptedException {
        while (!NodeProcesses.listens(node.address())) {
            Thread.sleep(POLL);
            requireRunning(node);
            requireTime(deadlineNs, node.name() + " does not listen; see " + log(node.name()));
        }
    }

    /** A command line reads as empty for an instant while one program replaces another, so it is asked twice. */
    private void requireRunning(Entry node) throws IOException, InterruptedException {
        if (processes.find(node).isEmpty()) {
            Thread.sleep(POLL.multipliedBy(10));
            if (processes.find(node).isEmpty()) {
                throw processes.stopped(node.name());
            }
        }
    }

    private static void requireTime(long deadlineNs, String otherwise) {
        if (System.nanoTime() - deadlineNs > 0) {
            throw Failure.unknown(otherwise);
        }
    }

    private Entry entry(NodeConfig node, @Nullable Long pid) {
        return new Entry(
                node.name(),
                node.role(),
                pid,
                dir.resolve(node.name()).resolve(node.data()).toString(),
                node.address(),
                node.apiUrl().isEmpty() ? null : URI.create(node.apiUrl()),
                node.probesUrl());
    }

    /** Keeps other commands from starting or stopping nodes, until it is closed. */
    private FileChannel lock() throws IOException {
        FileChannel channel = FileChannel.open(dir.resolve("cluster.lock"), CREATE, WRITE);
        channel.lock();
        return channel;
    }
}
