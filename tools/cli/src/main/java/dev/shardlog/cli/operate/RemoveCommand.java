package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Status;
import dev.shardlog.node.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        description =
                "Move a node's work to the others, and take it out of the cluster. Safe to interrupt and to repeat.")
public final class RemoveCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Parameters(paramLabel = "NODE", description = "Its name, as 'status' shows it.")
    private String node = "";

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        try (HttpApi api = cluster.connect()) {
            HttpApi.await(api.removeNode(node));
            Watch.follow(out, api::status, this::remaining);
        }
        if (cluster.isRemote()) {
            out.println(node + " has left, and can be turned off.");
        } else {
            LocalCluster.open(cluster.dir, LocalCluster.Lifetime.UNTIL_DOWN).forget(node);
            out.println(node + " has left, and is stopped.");
        }
    }

    private String remaining(Status status) {
        if (status.confirmed()
                && status.nodes().stream().noneMatch(view -> view.name().equals(node))) {
            return "";
        }
        List<String> reasons = status.health().reasons();
        return node + " is leaving" + (reasons.isEmpty() ? "" : "; " + String.join("; ", reasons));
    }
}
