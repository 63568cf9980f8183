package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.node.NodeMain;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "run", description = "Run one node in the foreground.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required.
public final class RunCommand extends CliCommand {
    @Parameters(
            paramLabel = "ROLE",
            arity = "0..1",
            description =
                    "If given, it must be the file's: metadata, coordinator, writer, broker, object-log, object-store or indexer.")
    private @Nullable String role;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.yaml.")
    private Path config;

    @Override
    protected void run(PrintWriter out) {
        NodeMain.run(role, config);
    }
}
