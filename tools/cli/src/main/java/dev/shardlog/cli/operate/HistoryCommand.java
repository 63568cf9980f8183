package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.cli.common.TextTable;
import dev.shardlog.client.api.HistoryList;
import dev.shardlog.client.api.HttpApi;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "history", description = "Show who ordered what, and when.")
public final class HistoryCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Option(names = "--json", description = "Print the answer of GET /_log/history.")
    private boolean json;

    @Override
    protected void run(PrintWriter out) throws IOException {
        HistoryList events = cluster.ask(HttpApi::history);
        if (json) {
            printJson(events, out);
            return;
        }
        TextTable table = new TextTable("WHEN", "WHO", "ORDER", "WHAT");
        events.history()
                .forEach(event -> table.add(
                        Instant.EPOCH.plus(event.at(), ChronoUnit.MICROS).truncatedTo(ChronoUnit.SECONDS),
                        event.by(),
                        event.order() == 0 ? "" : event.order(),
                        event.what()));
        table.print(out);
    }
}
