package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.node.recovery.FoundMirror;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "promote",
        description = "Fence a mirror, and make a local cluster from it alone.",
        footer = "Shards, replicas, partitions, backend and retention default to the mirrored cluster's.",
        modelTransformer = UpCommand.Settings.class)
@SuppressWarnings("NullAway.Init") // picocli sets what is required.
public final class PromoteCommand extends CliCommand {
    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Option(names = "--bucket", required = true, paramLabel = "FILE", description = "The mirror's bucket, as for 'up'.")
    private Path bucket;

    @Mixin
    private PromoteOptions promotion = new PromoteOptions();

    @Override
    protected void run(PrintWriter out) throws IOException {
        if (LocalCluster.exists(folder.dir)) {
            throw Failure.conflict("there is a cluster in " + folder.dir + " already; name a new folder with --dir");
        }
        OutsideBucket outside = OutsideBucket.read(bucket);
        PromoteOptions.Promoted promoted = promotion.promote(outside, mark -> plan(mark, outside), out);
        LocalCluster.create(folder.dir, promoted.blueprint(), promoted.inherited(), LocalCluster.Lifetime.UNTIL_DOWN);
        out.println("Start the cluster with 'shardlog up --dir " + folder.dir + "'.");
    }

    private Blueprint plan(MirrorMark mark, OutsideBucket outside) throws IOException {
        Map<String, String> options = new TreeMap<>(FoundMirror.optionsOf(mark));
        options.put("object_stores", "0");
        if (mark.state().layout().isEmpty()) {
            options.put("indexers", "0");
        }
        options.putAll(UpCommand.Settings.given(spec));
        Blueprint blueprint = Blueprint.onLoopback(ClusterOptions.DEFAULT.with(options), outside);
        blueprint.requireNewFolders(folder.dir);
        LocalCluster.prepare(folder.dir, blueprint);
        return blueprint;
    }
}
