package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.cli.common.StopVerdicts;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "can-stop",
        description = "Succeed only if every shard, partition and quorum would go on without a node.")
public final class CanStopCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Parameters(paramLabel = "NODE", description = "Its name, as 'status' shows it.")
    private String node = "";

    @Option(names = "--seconds", paramLabel = "N", description = "Wait this long for a yes (default: 0).")
    private int seconds;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        try (HttpApi api = cluster.connect()) {
            new StopVerdicts(api, out, Duration.ofSeconds(seconds)).awaitDispensable(node);
            // The verdict stands without this.
            out.println(node + " can stop."
                    + api.status()
                            .thenApply(this::releaseIn)
                            .exceptionally(unknown -> "")
                            .join());
        }
    }

    private String releaseIn(Status status) {
        return status.nodes().stream()
                .filter(each -> each.name().equals(node) && !each.release().isEmpty())
                .map(each -> " It runs " + each.release() + ", at formats up to " + each.format() + ".")
                .collect(Collectors.joining());
    }
}
