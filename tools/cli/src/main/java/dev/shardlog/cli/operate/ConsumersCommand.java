package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.cli.common.TextTable;
import dev.shardlog.client.api.ConsumerList;
import dev.shardlog.client.api.ConsumerList.ConsumerView;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Sizes;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "consumers", description = "Show who holds back cleanup, or drop or assign a consumer.")
public final class ConsumersCommand extends CliCommand {
    @Option(
            names = "--drop",
            paramLabel = "NAME",
            description = "Let cleanup delete what it has not read. Needs --yes.")
    private @Nullable String drop;

    @Option(
            names = "--assign",
            paramLabel = "NAME=TOKEN",
            description = "Let only the token of that name commit a consumer.")
    private Map<String, String> assignments = new TreeMap<>();

    @Option(names = "--yes", description = "Really drop it.")
    private boolean yes;

    @Option(names = "--json", description = "Print the answer of GET /_log/consumers.")
    private boolean json;

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Override
    protected void run(PrintWriter out) throws IOException {
        for (Map.Entry<String, String> each : assignments.entrySet()) {
            cluster.ask(api -> api.assignConsumer(each.getKey(), each.getValue()));
        }
        ConsumerList list = cluster.ask(HttpApi::consumers);
        if (drop != null) {
            ConsumerView consumer = list.consumers().stream()
                    .filter(each -> each.name().equals(drop))
                    .findAny()
                    .orElseThrow(() -> Failure.invalid("no consumer '" + drop + "'"));
            if (!yes && !consumer.indexer()) {
                throw Failure.invalid(String.format(
                        Locale.ROOT,
                        "'%s' has not passed %s writes, and could lose them for good; add --yes to drop it",
                        drop,
                        lagOf(consumer)));
            }
            cluster.ask(api -> api.removeConsumer(consumer.name()));
            out.println(json ? "{\"acknowledged\":true}" : "Cleanup no longer waits for " + drop + ".");
        } else if (json) {
            printJson(list, out);
        } else {
            print(list.consumers(), out);
        }
    }

    private static String lagOf(ConsumerView consumer) {
        return atLeast(consumer.lagPartial()) + String.format(Locale.ROOT, "%,d", consumer.lag());
    }

    private static String atLeast(boolean partial) {
        return partial ? "at least " : "";
    }

    /** The worst comes first. */
    static void print(List<ConsumerView> consumers, PrintWriter out) {
        TextTable table = new TextTable("CONSUMER", "LAG (WRITES)", "HOLDS BACK", "PAST RETENTION", "");
        consumers.stream()
                .sorted(Comparator.comparingLong(ConsumerView::heldBytes).reversed())
                .forEach(consumer -> table.add(
                        consumer.name(),
                        lagOf(consumer),
                        atLeast(consumer.bytesPartial()) + Sizes.of(consumer.heldBytes()),
                        atLeast(consumer.bytesPartial()) + Sizes.of(consumer.overdueBytes()),
                        consumer.indexer()
                                ? "as of its last snapshots"
                                : consumer.owner() == null ? "" : "of the token " + consumer.owner()));
        table.print(out);
    }
}
