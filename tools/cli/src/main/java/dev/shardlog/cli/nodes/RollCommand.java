package dev.shardlog.cli.nodes;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterFolder;
import dev.shardlog.cli.common.StopVerdicts;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "roll",
        description = "Restart a local cluster's nodes one at a time, on this release or another, while it serves.")
public final class RollCommand extends CliCommand {
    @Mixin
    private ClusterFolder folder = new ClusterFolder();

    @Parameters(paramLabel = "NODE", description = "Only these (default: all).")
    private List<String> only = new ArrayList<>();

    @Option(
            names = "--to",
            paramLabel = "LAUNCHER",
            description = "The file 'shardlog' of the release to start them on (default: this one).")
    private @Nullable Path launcher;

    @Option(
            names = "--force",
            description = "Also restart the nodes that the cluster cannot do without. Requests wait meanwhile.")
    private boolean force;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Fail if a step takes this long (default: ${DEFAULT-VALUE}).")
    private int seconds = 600;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(folder.dir, LocalCluster.Lifetime.UNTIL_DOWN);
        ClusterFile manifest = cluster.manifest();
        only.forEach(manifest::node);
        if (!cluster.isRunning()) {
            throw Failure.retryable("the cluster in " + folder.dir + " is not running; 'shardlog up' starts it");
        }
        if (launcher != null) {
            out.print("Rolling to " + launch(launcher, "--version"));
        }
        // A node that an interrupted roll has left stopped comes first, since the others may have to wait for it.
        List<String> stopped = new ArrayList<>();
        List<String> running = new ArrayList<>();
        for (ClusterFile.Entry node : manifest.nodes()) {
            if (only.isEmpty() || only.contains(node.name())) {
                (cluster.process(node.name()).isPresent() ? running : stopped).add(node.name());
            }
        }
        try (HttpApi api = new HttpApi(manifest.urls(), manifest.token(), manifest.trust())) {
            StopVerdicts verdicts = new StopVerdicts(api, out, Duration.ofSeconds(seconds));
            for (String node : stopped) {
                start(cluster, node);
            }
            for (String node : stopped) {
                awaitBack(cluster, verdicts, node, out);
            }
            for (String node : running) {
                if (force) {
                    verdicts.awaitLeastNeeded(node);
                } else {
                    verdicts.awaitDispensable(node);
                }
                cluster.stop(node);
                start(cluster, node);
                awaitBack(cluster, verdicts, node, out);
            }
        }
    }

    private void start(LocalCluster cluster, String node) throws IOException, InterruptedException {
        if (launcher == null) {
            cluster.start(node);
        } else {
            launch(launcher, "up", "--node", node, "--dir", folder.dir.toString());
        }
    }

    private static void awaitBack(LocalCluster cluster, StopVerdicts verdicts, String node, PrintWriter out)
            throws IOException, InterruptedException {
        verdicts.awaitSound(node, () -> cluster.requireRunning(node));
        out.println(node + " is back.");
    }

    private static String launch(Path launcher, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(launcher.toAbsolutePath().toString()));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().remove("CLASSPATH");
        Process process = builder.start();
        String printed = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw Failure.unknown(String.join(" ", command) + " failed: " + printed.strip());
        }
        return printed;
    }
}
