package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.SettingList;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "set", description = "Change the settings of a running cluster, or show them.")
public final class SetCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Parameters(paramLabel = "KEY=VALUE", description = "Such as format=latest or retention=7d.")
    private Map<String, String> changes = new LinkedHashMap<>();

    @Override
    protected void run(PrintWriter out) throws IOException {
        SettingList now = cluster.ask(api -> changes.isEmpty() ? api.settings() : api.set(changes));
        now.settings().forEach((key, value) -> out.println(key + "=" + value));
        if (!now.behind().isEmpty()) {
            out.println("Format " + now.latestFormat() + " waits for an upgrade of " + String.join(", ", now.behind())
                    + ".");
        } else if (!String.valueOf(now.latestFormat()).equals(now.settings().get("format"))) {
            out.println("Every node knows format " + now.latestFormat() + ". Raise it with 'set format=latest'.");
        }
    }
}
