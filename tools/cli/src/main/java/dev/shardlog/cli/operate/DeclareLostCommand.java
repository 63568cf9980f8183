package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "declare-lost",
        description = {
            "Declare that a node which is down, and its disk, will never answer again.",
            "Recovery stops waiting for it. Writes that only it still holds are lost, and are named.",
            "With two of a shard's brokers and its writer gone, the shard goes on from the third broker's end, unless anything"
                    + " shows that it was behind. If it was, unnoticed, the last writes' positions are given again."
        })
public final class DeclareLostCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Parameters(paramLabel = "NODE", description = "Its name, as 'status' shows it.")
    private String node = "";

    @Override
    protected void run(PrintWriter out) throws IOException {
        List<String> gone = cluster.ask(api -> api.declareLost(node)).gone();
        out.println(node + " is declared lost.");
        if (!gone.isEmpty()) {
            out.println("Unless a lost broker is started again with its disk:");
            gone.forEach(loss -> out.println("  " + loss));
        }
    }
}
