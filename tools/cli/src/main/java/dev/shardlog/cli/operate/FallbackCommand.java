package dev.shardlog.cli.operate;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "fallback",
        description = "Choose the backends that shards may fall back to when theirs stops answering.")
public final class FallbackCommand extends CliCommand {
    static final class Choice {
        @Option(names = "--exclude", paramLabel = "BACKEND", description = "Shards go there only on an order.")
        private @Nullable String exclude;

        @Option(names = "--allow", paramLabel = "BACKEND", description = "Undo --exclude.")
        private String allow = "";
    }

    @ArgGroup(multiplicity = "1")
    private Choice choice = new Choice();

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Override
    protected void run(PrintWriter out) throws IOException {
        String backend = requireNonNullElse(choice.exclude, choice.allow);
        boolean excluded = choice.exclude != null;
        cluster.ask(api -> api.excludeFromFallback(backend, excluded));
        out.println("Shards " + (excluded ? "will not" : "may") + " fall back to " + backend + ".");
    }
}
