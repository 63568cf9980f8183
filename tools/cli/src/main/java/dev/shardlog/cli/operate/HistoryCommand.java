package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.Action;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.cli.common.Table;
import dev.shardlog.client.api.DeedList;
import dev.shardlog.client.api.HttpApi;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "history", description = "Show who ordered what, and when.")
public final class HistoryCommand extends Action {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Option(names = "--json", description = "Print the answer of GET /_log/history.")
    private boolean json;

    @Override
    protected void run(PrintWriter out) throws IOException {
        DeedList deeds = cluster.ask(HttpApi::history);
        if (json) {
            printJson(deeds, out);
            return;
        }
        Table table = new Table("WHEN", "WHO", "ORDER", "WHAT");
        deeds.history()
                .forEach(deed -> table.add(
                        Instant.EPOCH.plus(deed.at(), ChronoUnit.MICROS).truncatedTo(ChronoUnit.SECONDS),
                        deed.by(),
                        deed.order() == 0 ? "" : deed.order(),
                        deed.what()));
        table.print(out);
    }
}
