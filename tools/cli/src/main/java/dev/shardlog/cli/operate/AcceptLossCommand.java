package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.HttpApi;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "accept-loss",
        description = {
            "Accept the loss of the writes that health names as lost, so that it can be green again.",
            "It changes no data, and 'history' keeps their positions."
        })
public final class AcceptLossCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Override
    protected void run(PrintWriter out) throws IOException {
        List<String> gone = cluster.ask(HttpApi::acceptLoss).gone();
        out.println(gone.isEmpty() ? "No loss is waiting to be accepted." : "Accepted:");
        gone.forEach(loss -> out.println("  " + loss));
    }
}
