package dev.shardlog.bench;

import dev.shardlog.bench.load.LoadClients;
import dev.shardlog.bench.nodes.Folders;
import dev.shardlog.bench.nodes.Nodes;
import dev.shardlog.bench.scenario.Event;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.timeline.Faults;
import dev.shardlog.bucket.Impose;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Status;
import dev.shardlog.host.PortBlock;
import dev.shardlog.host.Trust;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster that a run drives: one that it has started and will remove, or one that runs already. */
public final class Site implements AutoCloseable {
    /** From this many writes a second, page faults in a growing heap show in the p99. */
    private static final double HEAVY_RATE = 20_000;

    private final List<URI> urls;
    private final String token;
    private final Trust trust;
    private final @Nullable Nodes nodes;
    private final HttpApi api;
    private final AtExit cleanUp;

    private Site(List<URI> urls, String token, Trust trust, @Nullable Nodes nodes, Runnable cleanUp) {
        this.urls = urls;
        this.token = token;
        this.trust = trust;
        this.nodes = nodes;
        this.api = new HttpApi(urls, token, trust);
        this.cleanUp = new AtExit(cleanUp);
    }

    public static Site running(List<URI> urls, String token, Trust trust) {
        return new Site(urls, token, trust, null, () -> {});
    }

    /**
     * Starts the scenario's cluster. Its data is deleted at the end, or on Ctrl-C.
     *
     * @param dir where it lives, and leaves its logs; null for a folder of its own, of which nothing is left
     * @param port its first port; null for a free range
     * @param randomFaults whether faults will come that the timeline does not list
     */
    public static Site start(Scenario scenario, @Nullable Path dir, @Nullable Integer port, boolean randomFaults)
            throws IOException, InterruptedException {
        ClusterOptions options = optionsOf(scenario)
                .with(scenario.objectStore() == null ? Map.of() : Map.of("object_latency", Impose.SET_BY_SCENARIO))
                .with(Map.of(
                        "reserve_memory",
                        scenario.cluster()
                                .getOrDefault("reserve_memory", scenario.rate().peak() >= HEAVY_RATE),
                        "allow_faults",
                        randomFaults || scenario.timeline().stream().anyMatch(Faults::needsHelp)));
        ScenarioCheck.check(scenario, options);
        if (dir != null && LocalCluster.exists(dir)) {
            throw Failure.conflict(dir + " holds a cluster already; name another folder, or use it with --url");
        }
        boolean chosen = port != null || scenario.cluster().containsKey("port");
        PortBlock ports = chosen ? null : PortBlock.forCluster(options.mostPorts());
        // Not the system's temporary folder, which may be in memory, where an fsync costs nothing.
        Path folder = dir == null ? Files.createTempDirectory(Path.of("").toAbsolutePath(), ".shardlog-run-") : dir;
        Runnable release = () -> {
            if (dir == null) {
                Folders.delete(folder);
            }
            if (ports != null) {
                ports.close();
            }
        };
        Nodes nodes;
        try {
            int first = ports == null ? Objects.requireNonNullElse(port, options.port()) : ports.first();
            LocalCluster cluster = LocalCluster.create(
                    folder, options.with(Map.of("port", first)), LocalCluster.Lifetime.THIS_PROCESS);
            boolean fragile = randomFaults
                    || scenario.timeline().stream()
                            .anyMatch(event -> event instanceof Event.Kill kill && kill.loseUnsynced());
            nodes = new Nodes(cluster, folder, scenario.objectStore(), fragile);
        } catch (IOException | RuntimeException failed) {
            release.run();
            throw failed;
        }
        Site site = new Site(
                nodes.manifest().urls(),
                nodes.manifest().token(),
                nodes.manifest().trust(),
                nodes,
                () -> {
                    nodes.close();
                    release.run();
                });
        try {
            nodes.up();
            if (!scenario.settings().isEmpty()) {
                Calls.insist(() -> site.api.set(scenario.settings()));
            }
            return site;
        } catch (IOException | InterruptedException | RuntimeException failed) {
            site.close();
            throw failed;
        }
    }

    public static ClusterOptions optionsOf(Scenario scenario) {
        try {
            return ClusterOptions.DEFAULT.with(scenario.cluster());
        } catch (Failure wrong) {
            throw Failure.invalid("cluster: " + wrong.getMessage());
        }
    }

    public HttpApi api() {
        return api;
    }

    /** The caller closes it. */
    public HttpApi apiWith(String otherToken) {
        return new HttpApi(urls, otherToken, trust);
    }

    public ShardlogClient connect(LoadClients.Zone zone) {
        return ShardlogClient.connect(zone.urls(), token, trust, zone.name());
    }

    /** For each zone of the clients, the URLs that they use: those in it, or all if it has none. */
    List<LoadClients.Zone> urlsByZone(Scenario scenario, Status status) {
        if (!scenario.cluster().containsKey("zones")) {
            return List.of(new LoadClients.Zone("", urls));
        }
        Map<String, List<URI>> zones = new TreeMap<>();
        for (Status.NodeView node : status.nodes()) {
            List<URI> own = zones.computeIfAbsent(node.zone(), absent -> new ArrayList<>());
            urls.stream()
                    .filter(url -> url.resolve("/").toString().equals(node.http() + "/"))
                    .forEach(own::add);
        }
        return zones.entrySet().stream()
                .map(own -> new LoadClients.Zone(own.getKey(), own.getValue().isEmpty() ? urls : own.getValue()))
                .toList();
    }

    /** The processes, if this run started them. No others are ever signalled. */
    public Optional<Nodes> nodes() {
        return Optional.ofNullable(nodes);
    }

    @Override
    public void close() {
        api.close();
        cleanUp.close();
    }
}
