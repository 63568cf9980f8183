package dev.shardlog.cli.operate;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.Status;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "wait", description = "Wait until the cluster is green, so that the next node may be stopped.")
public final class WaitCommand extends CliCommand {
    private static final Duration LEAST_STEADY = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration TELL_GAP = Duration.ofSeconds(10);

    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Option(names = "--seconds", paramLabel = "N", description = "Fail after this long (default: ${DEFAULT-VALUE}).")
    private int seconds = 600;

    @Override
    protected void run(PrintWriter out) throws IOException, InterruptedException {
        try (HttpApi api = cluster.connect()) {
            long startNs = System.nanoTime();
            long toldNs = startNs;
            long notGreenNs = startNs;
            Duration steady = LEAST_STEADY;
            while (true) {
                Health health = HttpApi.await(api.healthOrRed());
                long nowNs = System.nanoTime();
                if (health.status() != Health.Color.GREEN) {
                    notGreenNs = nowNs;
                    String state = health.status().label() + ": " + String.join("; ", health.reasons());
                    if (nowNs - startNs > Duration.ofSeconds(seconds).toNanos()) {
                        throw Failure.unknown("after " + seconds + " s the cluster is " + state);
                    }
                    if (nowNs - toldNs > TELL_GAP.toNanos()) {
                        out.println("  still " + state);
                        toldNs = nowNs;
                    }
                } else if (nowNs - notGreenNs > steady.toNanos()) {
                    Status status = HttpApi.await(api.status());
                    steady = steadyFor(status.nodes());
                    if (status.health().status() != Health.Color.GREEN) {
                        notGreenNs = nowNs;
                    } else if (nowNs - notGreenNs > steady.toNanos()) {
                        out.println("The cluster is green.");
                        return;
                    }
                }
                Thread.sleep(POLL);
            }
        }
    }

    /** A fifth longer than it takes to notice a stopped node, so that the green from before a restart does not count. */
    static Duration steadyFor(List<Status.NodeView> nodes) {
        long millis = nodes.stream()
                .mapToLong(node -> node.figures().getOrDefault(Condition.DOWN_AFTER_MILLIS, 0L))
                .max()
                .orElse(0);
        return Duration.ofMillis(Math.max(LEAST_STEADY.toMillis(), millis + millis / 5));
    }
}
