package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.client.api.Health;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.node.local.LocalCluster.Lifetime;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = "Start a local cluster, creating it if it is new.",
        modelTransformer = UpCommand.Settings.class)
public final class UpCommand extends CliCommand {
    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Option(names = "--node", paramLabel = "NAME", description = "Start only this node, on whatever its folder holds.")
    private @Nullable String node;

    @Option(
            names = "--bucket",
            paramLabel = "FILE",
            description = "Names an S3 bucket to use in place of the bundled store.")
    private @Nullable Path bucket;

    /** Adds an option for each part of {@link ClusterOptions}, which has the defaults and checks the values. */
    static final class Settings implements IModelTransformer {
        private record Setting(String key, String label, String meaning) {
            String option() {
                return "--" + key.replace('_', '-');
            }
        }

        private static final List<Setting> ALL = List.of(
                new Setting("shards", "N", "Shards"),
                new Setting("port", "PORT", "The first of the ports to use"),
                new Setting("metadata", "N", "Metadata members"),
                new Setting("coordinators", "N", "Coordinators"),
                new Setting("writers", "N", "Writers"),
                new Setting("brokers", "N", "Brokers"),
                new Setting("object_logs", "N", "Object-log services"),
                new Setting("object_stores", "N", "Processes of the object store"),
                new Setting("indexers", "N", "Indexers; 0 makes a plain log, for good"),
                new Setting("replicas", "N", "Copies of each partition; auto uses every indexer"),
                new Setting("partitions", "N", "Parts of the search index; auto follows the load"),
                new Setting("zones", "N", "Imagined zones, over which each role's nodes are spread"),
                new Setting("backend", "BACKEND", "Where the log starts: brokers or objects"),
                new Setting("retention", "PERIOD", "How long the log is kept at least, such as 5s"),
                new Setting("object_latency", "PROFILE", "What the object store imposes: local or s3"),
                new Setting("timing_scale", "N", "Makes every timeout this many times longer, for a busy machine"),
                new Setting("allow_faults", "BOOLEAN", "Let 'bench' inject faults"),
                new Setting("reserve_memory", "BOOLEAN", "Take the heaps at the start, for steadier latency"),
                new Setting("tls", "BOOLEAN", "Use TLS on every port, as on real machines"));

        @Override
        public CommandSpec transform(CommandSpec up) {
            Map<String, String> defaults = ClusterOptions.DEFAULT.byKey();
            ALL.forEach(setting -> up.addOption(OptionSpec.builder(setting.option())
                    .type(String.class)
                    .paramLabel(setting.label())
                    .description(setting.meaning() + " (default: " + defaults.get(setting.key()) + ").")
                    .build()));
            return up;
        }

        static Map<String, String> given(CommandSpec up) {
            Map<String, String> given = new TreeMap<>();
            for (Setting setting : ALL) {
                String value = up.findOption(setting.option()).getValue();
                if (value != null) {
                    given.put(setting.key(), value);
                }
            }
            return given;
        }
    }

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        Map<String, String> given = Settings.given(spec);
        OutsideBucket outside = bucket == null ? null : OutsideBucket.read(bucket);
        if (outside != null) {
            given.putIfAbsent("object_stores", "0");
        }
        ClusterOptions wanted = ClusterOptions.DEFAULT.with(given);
        LocalCluster cluster = node != null || LocalCluster.exists(folder.dir)
                ? LocalCluster.open(folder.dir, Lifetime.UNTIL_DOWN)
                : LocalCluster.create(folder.dir, wanted, outside, Lifetime.UNTIL_DOWN);
        ClusterFile manifest = cluster.manifest();
        Map<String, String> stored = manifest.options().byKey();
        Map<String, String> asked = wanted.byKey();
        given.forEach((key, value) -> {
            if (!value.equals(stored.get(key)) && !Objects.equals(asked.get(key), stored.get(key))) {
                warn("the cluster in " + folder.dir + " keeps the '" + key + "' it was created with, "
                        + stored.get(key));
            }
        });
        List<String> elsewhere = outside == null ? List.of() : cluster.nodesNotOn(outside);
        if (!elsewhere.isEmpty()) {
            warn(
                    "--bucket is not used: " + String.join(", ", elsewhere) + " in " + folder.dir
                            + " go on with the bucket and the keys that their own files name. The runbook says how to move to another");
        }
        if (node != null) {
            cluster.start(node);
            out.println(node + " is running.");
            return;
        }
        out.printf("Starting %d nodes in %s...%n", manifest.nodes().size(), folder.dir);
        Health health;
        try {
            health = cluster.up(reasons -> out.println("  not yet: " + reasons));
        } catch (Failure failure) {
            throw new Failure(failure.kind(), failure.getMessage() + "\n'shardlog down' stops any nodes that run.");
        }
        out.printf(
                "The cluster is %s: %d shards at %s, with the token in %s.%n",
                health.status().label(),
                manifest.options().shards(),
                manifest.urls().getFirst(),
                ClusterFile.file(folder.dir));
        health.reasons().forEach(reason -> out.println("  " + reason));
    }
}
