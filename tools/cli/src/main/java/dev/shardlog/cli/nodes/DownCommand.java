package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.node.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop a local cluster's processes, and keep its data.")
public final class DownCommand extends CliCommand {
    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        int stopped =
                LocalCluster.open(folder.dir, LocalCluster.Lifetime.UNTIL_DOWN).down();
        out.printf("Stopped %d nodes. The data stays in %s.%n", stopped, folder.dir);
    }
}
