package dev.shardlog.bench.nodes;

import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.bench.verdict.Verdict;
import dev.shardlog.bucket.Impose;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes of a cluster that this run has started. */
public final class Nodes {
    private final LocalCluster cluster;
    private final Path dir;
    private final ClusterFile manifest;
    private final Control control;
    private final List<BenchNode> all = new CopyOnWriteArrayList<>();
    private final List<BenchNode> removed = new CopyOnWriteArrayList<>();
    private final Impose imposed;
    private final boolean fragile;
    private boolean closed;

    /** {@code fragile} says whether a power loss may come. */
    public Nodes(LocalCluster cluster, Path dir, Scenario.@Nullable ObjectStore store, boolean fragile)
            throws IOException {
        this.cluster = cluster;
        this.dir = dir;
        this.manifest = cluster.manifest();
        this.fragile = fragile;
        this.imposed = store == null
                ? Impose.named(manifest.options().objectLatency())
                : new Impose(
                        latency(store.putMs()),
                        latency(store.getMs()),
                        latency(store.listMs()),
                        store.extraMsPerMib(),
                        new Impose.Trouble(1, store.errorFraction(), 0, 0, 0, 0));
        this.control = new Control(cluster.credentials());
        manifest.nodes().forEach(this::enlist);
    }

    private BenchNode enlist(ClusterFile.Entry entry) {
        BenchNode node =
                new BenchNode(cluster, control, entry, Blueprint.configFile(dir, entry.name()), imposed, fragile);
        all.add(node);
        return node;
    }

    /** Starts a new node, in its role's first backend. */
    public BenchNode add(Role role) throws IOException, InterruptedException {
        String name = cluster.add(role, null, null);
        BenchNode node = enlist(cluster.manifest().node(name));
        node.started();
        return node;
    }

    /** Stops a node that has left the cluster, and deletes its data. */
    public void remove(BenchNode node) throws IOException, InterruptedException {
        all.remove(node);
        removed.add(node);
        node.retire();
        cluster.forget(node.name());
        node.deleteData();
    }

    public void up() throws IOException, InterruptedException {
        cluster.up();
        for (BenchNode node : all) {
            node.started();
        }
    }

    public ClusterFile manifest() {
        return manifest;
    }

    public Control control() {
        return control;
    }

    public List<BenchNode> all() {
        return all;
    }

    /** Takes a role's label, or {@code all}. */
    public List<BenchNode> of(String role) {
        return all.stream()
                .filter(node ->
                        role.equals(Event.Fault.ALL) || node.role().label().equals(role))
                .toList();
    }

    public long freeBytes() {
        return dir.toFile().getUsableSpace();
    }

    /** By role. It is empty on a system with no {@code /proc}. */
    public Map<String, Long> residentBytes() {
        Map<String, Long> bytes = new TreeMap<>();
        all.forEach(node ->
                node.residentBytes().ifPresent(own -> bytes.merge(node.role().label(), own, Long::sum)));
        return bytes;
    }

    public List<ThreadTime> threadTimes() {
        return all.stream().flatMap(node -> node.threadTimes().stream()).toList();
    }

    public void judge(Verdict verdict) {
        for (BenchNode node : Stream.concat(all.stream(), removed.stream()).toList()) {
            List<String> deaths = node.deaths();
            verdict.check(Promise.NO_PROCESS_DIES, deaths.isEmpty(), () -> String.join("; ", deaths));
        }
    }

    /** Lets every process end in order, which {@link #close} does not. */
    public void down() throws IOException, InterruptedException {
        cluster.down();
    }

    /** Ends every process and deletes its data. The logs stay. */
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        boolean interrupted = Thread.interrupted();
        try {
            all.forEach(BenchNode::dismiss);
            cluster.down();
            all.forEach(BenchNode::deleteData);
            Files.deleteIfExists(ClusterFile.file(dir));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        } catch (InterruptedException again) {
            interrupted = true;
        } finally {
            control.close();
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static Impose.Latency latency(Scenario.@Nullable Delay delay) {
        return delay == null ? Impose.Latency.NONE : new Impose.Latency(delay.p50(), delay.p99());
    }
}
