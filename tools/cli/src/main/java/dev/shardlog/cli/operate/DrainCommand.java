package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.BackendList;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description =
                "Copy a backend's remaining history to another, so that it can be turned off. Safe to interrupt and to repeat.")
public final class DrainCommand extends CliCommand {
    private static final long BYTES_PER_MB = 1_000_000;

    static final class Aim {
        @Option(names = "--to", paramLabel = "BACKEND", description = "Where the history goes.")
        @Nullable
        String to;

        @Option(names = "--cancel", description = "Stop the drain. What has moved stays moved.")
        boolean cancel;
    }

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Parameters(paramLabel = "BACKEND", description = "The backend to empty. Switch its shards away first.")
    private String backend = "";

    @ArgGroup(multiplicity = "1")
    private Aim aim = new Aim();

    @Option(
            names = "--rate",
            paramLabel = "MB",
            description = "The most megabytes a second (default: ${DEFAULT-VALUE}).")
    private int rate = 50;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        try (HttpApi api = cluster.connect()) {
            if (aim.cancel || aim.to == null) {
                HttpApi.await(api.cancelDrain(backend));
                out.println(backend + " is not draining.");
                return;
            }
            HttpApi.await(api.drain(backend, new BackendList.DrainOrder(aim.to, rate * BYTES_PER_MB)));
            Watch.follow(out, api::backends, this::remaining);
        }
        out.println(backend + " holds no part of any log, and shards no longer fall back to it.");
    }

    private String remaining(BackendList list) {
        BackendList.BackendView view = list.backends().stream()
                .filter(each -> each.name().equals(backend))
                .findAny()
                .orElseThrow();
        if (view.segments() == 0) {
            return "";
        }
        if (view.drainingTo() == null) {
            throw Failure.conflict("the drain was cancelled, or shards were ordered back to " + backend);
        }
        return view.segments() + " segments and " + view.bytes() / BYTES_PER_MB + " MB are left";
    }
}
