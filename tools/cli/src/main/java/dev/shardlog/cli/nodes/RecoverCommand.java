package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.node.recovery.FolderRecovery;
import dev.shardlog.recovery.ClusterRecovery;
import dev.shardlog.recovery.Declarations;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "Rebuild a stopped cluster's metadata from its bucket and the disks that are left.",
        footer =
                "For a cluster on several machines, DIR holds the metadata members' folders. The runbook has the steps.")
public final class RecoverCommand extends CliCommand {
    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Option(names = "--accept-loss", description = "Go on although acknowledged writes may be missing.")
    private boolean acceptLoss;

    @Option(
            names = "--lost",
            split = ",",
            paramLabel = "NODE",
            description = "Nodes that are certainly off, and will not start with the others.")
    private Set<String> lost = new TreeSet<>();

    @Option(
            names = "--cut-off",
            split = ",",
            paramLabel = "NODE",
            description = "Nodes that may still run out of reach. Revoke their keys to the bucket first.")
    private Set<String> cutOff = new TreeSet<>();

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        ClusterRecovery.Result result = FolderRecovery.run(folder.dir, new Declarations(lost, cutOff, acceptLoss));
        out.printf(
                "Recovered version %d of the metadata from %s, as timeline %d.%n",
                result.version(), result.source(), result.timeline());
        result.losses().forEach(out::println);
        if (result.gap()) {
            out.println("Shards go on after a gap, so that no position is given twice.");
        } else if (result.losses().isEmpty()) {
            out.println(
                    "No loss is known, but the log has not been read. A shard that finds writes missing after the start waits, and health says so."
                            + (acceptLoss
                                    ? " Where the bucket has lost a part from inside a segment, the shard leaves a gap instead."
                                    : ""));
        }
        out.println(
                LocalCluster.exists(folder.dir)
                        ? "Start the cluster with 'shardlog up --dir " + folder.dir + "'."
                        : "Move the members' folders back to their hosts, and start every node.");
    }
}
