package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.cluster.Role;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.Newcomer;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add",
        description = "Add a node: start one in a local cluster, or write the folder of one for another machine.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required.
public final class AddCommand extends CliCommand {
    static final class Remote {
        @Option(
                names = "--like",
                required = true,
                paramLabel = "FILE",
                description = "Any node's node.yaml, beside its secrets.")
        Path model;

        @Option(
                names = "--name",
                required = true,
                paramLabel = "NAME",
                description = "One that the cluster has never had.")
        String name;

        @Option(names = "--host", required = true, paramLabel = "HOST", description = "Where others reach it.")
        String host;

        @Option(names = "--port", required = true, paramLabel = "PORT", description = "Its binary port.")
        int port;

        @Option(
                names = "--http-port",
                paramLabel = "PORT",
                description =
                        "The port of its probes and API (default: the next one for a writer or an indexer, else none).")
        @Nullable
        Integer httpPort;

        @Option(names = "--zone", required = true, paramLabel = "ZONE", description = "What it may fail together with.")
        String zone;
    }

    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Parameters(paramLabel = "ROLE", description = "writer, broker, object-log, indexer, coordinator or metadata.")
    private Role role;

    @Option(
            names = "--backend",
            paramLabel = "NAME",
            description = "The backend that it serves. A new name creates one.")
    private @Nullable String backend;

    @Option(names = "--bucket", paramLabel = "FILE", description = "Describes the bucket of a new object-log backend.")
    private @Nullable Path bucketFile;

    @ArgGroup(exclusive = false, heading = "For another machine, with --dir as the folder that 'init' wrote:%n")
    private @Nullable Remote remote;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        OutsideBucket bucket = bucketFile == null ? null : OutsideBucket.read(bucketFile);
        if (remote == null) {
            out.println(LocalCluster.open(folder.dir, LocalCluster.Lifetime.UNTIL_DOWN)
                            .add(role, backend, bucket) + " has started.");
            return;
        }
        new Newcomer(role, remote.name, remote.zone, remote.host, remote.port, remote.httpPort, backend, bucket)
                .create(remote.model, folder.dir);
        out.printf(
                "Move %s to %s, and run there:%n  shardlog run %s --config %s%n",
                folder.dir.resolve(remote.name),
                remote.host,
                role.label(),
                Blueprint.configFile(Path.of(""), remote.name));
    }
}
