package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.TextTable;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.node.config.Authority;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.Description;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.config.PrivateFiles;
import dev.shardlog.node.recovery.FoundMirror;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Create a cluster for several machines: one folder for each node.")
@SuppressWarnings("NullAway.Init") // picocli sets what is required.
public final class InitCommand extends CliCommand {
    @Parameters(paramLabel = "FILE", description = "A YAML description of the hosts and their roles.")
    private Path description;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where to write the folders.")
    private Path dir;

    @Option(names = "--promote", description = "Fence the mirror in FILE's bucket, and make the cluster from it.")
    private boolean promotes;

    @Mixin
    private PromoteOptions promotion = new PromoteOptions();

    private Blueprint create(Description wanted, PrintWriter out) throws IOException {
        OutsideBucket bucket = wanted.bucket();
        if (!promotes) {
            if (promotion.isAnyGiven()) {
                throw Failure.invalid("--mirror, --accept-loss, --drill and --stop-old need --promote");
            }
            Blueprint blueprint = wanted.blueprint();
            blueprint.create(dir);
            return blueprint;
        }
        if (bucket == null) {
            throw Failure.invalid("--promote needs the mirror's 'bucket' in " + description);
        }
        PromoteOptions.Promoted promoted = promotion.promote(
                bucket,
                mark -> {
                    Blueprint blueprint =
                            wanted.orElse(FoundMirror.optionsOf(mark)).blueprint();
                    blueprint.requireNewFolders(dir);
                    FolderDisk.createDurably(dir.toAbsolutePath());
                    return blueprint;
                },
                out);
        promoted.blueprint().create(dir, promoted.inherited());
        return promoted.blueprint();
    }

    @Override
    protected void run(PrintWriter out) throws IOException {
        Blueprint blueprint = create(Description.read(description), out);
        Path token = dir.resolve(Blueprint.TOKEN_FILE);
        PrivateFiles.replace(token, blueprint.token() + "\n");
        PrivateFiles.replaceReadable(
                dir.resolve("hosts"),
                blueprint.nodes().stream()
                        .map(node -> String.join(" ", node.name(), node.host(), node.zone()) + "\n")
                        .collect(Collectors.joining()));
        out.printf("Move each folder of %s to its host, keep no copy of it, and start its node there:%n%n", dir);
        TextTable table = new TextTable("HOST", "COMMAND", "API");
        for (NodeConfig node : blueprint.nodes()) {
            Path config = Path.of(node.name(), NodeConfig.FILE_NAME);
            table.add(node.host(), "shardlog run " + node.role().label() + " --config " + config, node.apiUrl());
        }
        table.print(out);
        out.printf("%nClients need the token in %s.%n", token);
        if (blueprint.nodes().getFirst().tls() != null) {
            out.printf(
                    "They also need %s, as --ca. Keep %s safe and off the hosts: it signs new nodes' certificates.%n",
                    dir.resolve(Authority.CERTIFICATE), dir.resolve(Authority.KEY));
        }
    }
}
