package dev.shardlog.bench;

import dev.shardlog.bench.load.Catalog;
import dev.shardlog.bench.nodes.Folders;
import dev.shardlog.bench.nodes.Nodes;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.ScenarioFile;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.Profiles;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Makes a build's {@link Profiles}, by putting a private cluster through a shop's load and a switch there and back. */
public final class Training {
    /** With fewer, the load is too light to make code hot. */
    private static final int LEAST_CORES = 8;

    private static final int CORES_FOR_FULL_RATE = 24;
    private static final long LEAST_FREE_BYTES = 10L << 30;

    private static final String SCENARIO = """
            {"name": "training", "seed": 1, "duration_s": 40,
             "cluster": {"shards": 128, "writers": 2, "object_logs": 2, "indexers": 4, "reserve_memory": true},
             "object_store": {"put_ms": {"p50": 50, "p99": 300}, "get_ms": {"p50": 20, "p99": 100},
               "list_ms": {"p50": 30, "p99": 150}, "extra_ms_per_mib": 10, "error_fraction": 0.002},
             "rate": [[0, 4000], [10, 24000], [40, 24000]],
             "keys": {"count": 300000, "preload_fraction": 1.0, "zipf": 0.8, "shard_zipf": 0.1},
             "sizes": {"upsert": {"median": 1000, "sigma": 0.8, "min": 200, "max": 65536},
               "set": {"median": 100, "sigma": 0.3, "min": 40, "max": 500},
               "add": {"median": 60, "sigma": 0.1, "min": 40, "max": 100},
               "delete": {"median": 32, "sigma": 0, "min": 32, "max": 32}},
             "producers": [
               {"name": "batches", "count": 8, "share": 0.7, "batch": 100,
                "mix": {"upsert": 0.25, "set": 0.5, "add": 0.23, "delete": 0.02},
                "timeout_ms": 3000, "backoff_ms": 100, "backoff_max_ms": 2000, "jitter": true},
               {"name": "singles", "count": 100, "share": 0.3, "batch": 2,
                "mix": {"upsert": 0.05, "set": 0.35, "add": 0.6, "delete": 0},
                "timeout_ms": 1000, "backoff_ms": 0, "backoff_max_ms": 0, "jitter": false, "resend_acked_fraction": 0.002}],
             "queries": {"rate": [[0, 200], [10, 1500], [40, 1500]], "mix": {"get": 0.25, "read_own_write": 0.05,
               "shop": 0.2, "text": 0.15, "facets": 0.1, "sorted": 0.1, "filter": 0.15}},
             "timeline": [{"id": "there", "at_s": 17, "action": "switch", "to": "objects"},
               {"id": "back", "at_s": 33, "action": "switch", "to": "brokers"}],
             "checks": [],
             "catalog": {"kind": "retail", "same_text_fraction": 0.4, "variants": {"median": 3, "sigma": 1, "max": 100}}}
            """;

    private Training() {}

    /**
     * Trains unless that has been tried for this build, or the machine is too small to do it at the full rate. A failure is only
     * reported, since nodes run without profiles too.
     */
    public static void once(Consumer<String> say) throws InterruptedException {
        Optional<Profiles> untried = Profiles.ofThisBuild().filter(profiles -> !Files.exists(profiles.folder()));
        if (untried.isPresent() && cores() >= CORES_FOR_FULL_RATE) {
            try {
                run(untried.get(), say);
            } catch (IOException | RuntimeException failed) {
                say.accept("The training failed, so nodes will be slower at first and in a first switch: " + failed);
            }
        }
    }

    /** Replaces the profiles. Nodes that run keep those that they started with. */
    public static void run(Profiles profiles, Consumer<String> say) throws IOException, InterruptedException {
        if (cores() < LEAST_CORES) {
            throw Failure.invalid("training needs " + LEAST_CORES + " cores, and this machine has " + cores());
        }
        Files.createDirectories(profiles.folder());
        if (Files.getFileStore(profiles.folder()).getUsableSpace() < LEAST_FREE_BYTES) {
            throw Failure.invalid(
                    "training needs " + (LEAST_FREE_BYTES >> 30) + " GiB of free disk in " + profiles.folder());
        }
        say.accept("Training this build's compiler on a private cluster, which takes about two minutes...");
        Path dir = Files.createTempDirectory(profiles.folder(), "cluster-");
        try (AtExit _ = new AtExit(() -> Folders.delete(dir))) {
            Profiles.recordIn(dir);
            profiles.makeFrom(dir, play(dir));
        }
    }

    static Scenario scenario() {
        return ScenarioFile.parse(SCENARIO, List.of()).scaled(Math.min(1, (double) cores() / CORES_FOR_FULL_RATE));
    }

    private static ClusterFile play(Path dir) throws IOException, InterruptedException {
        Scenario scenario = scenario();
        try (Site site = Site.start(scenario, dir, null, false)) {
            Run.execute(scenario, Catalog.of(scenario), site, new Run.Options(false, false), line -> {});
            Nodes nodes = site.nodes().orElseThrow();
            nodes.down();
            return nodes.manifest();
        }
    }

    private static int cores() {
        return Runtime.getRuntime().availableProcessors();
    }
}
