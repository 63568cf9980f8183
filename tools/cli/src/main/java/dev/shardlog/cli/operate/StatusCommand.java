package dev.shardlog.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.shardlog.cli.common.CliCommand;
import dev.shardlog.cli.common.ClusterAccess;
import dev.shardlog.cli.common.TextTable;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.LayoutView;
import dev.shardlog.client.api.LayoutView.PartitionView;
import dev.shardlog.client.api.LayoutView.ReplicaView;
import dev.shardlog.client.api.Sizes;
import dev.shardlog.client.api.Status;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Condition;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show the shards on each backend, the partitions, the nodes and the consumers' lag.")
public final class StatusCommand extends CliCommand {
    @Mixin
    private ClusterAccess cluster = new ClusterAccess();

    @Option(names = "--json", description = "Print the answer of GET /_cluster/status.")
    private boolean json;

    @Override
    protected void run(PrintWriter out) throws IOException {
        Status status = cluster.ask(HttpApi::status);
        if (json) {
            printJson(status, out);
            return;
        }
        printShards(status, out);
        out.println();
        printBackends(status, out);
        out.println();
        printLayout(status.layout(), out);
        TextTable nodes =
                new TextTable("NODE", "ZONE", "STATE", "RELEASE", "FORMAT", "SHARDS", "STORED", "API", "WAITING FOR");
        status.nodes()
                .forEach(node -> nodes.add(
                        node.name(),
                        node.zone(),
                        node.liveness(),
                        node.release(),
                        node.format() == 0 ? "" : node.format(),
                        node.shards() == 0 ? "" : node.shards(),
                        size(node.figures().get(Condition.STORED_BYTES)),
                        node.http(),
                        node.waitingFor()));
        nodes.print(out);
        if (!status.consumers().isEmpty()) {
            out.println();
            ConsumersCommand.print(status.consumers(), out);
        }
    }

    private static void printShards(Status status, PrintWriter out) {
        out.printf(
                "Cluster %s is %s.%n",
                status.cluster(), status.health().status().label());
        status.health().reasons().forEach(reason -> out.println("  " + reason));
        if (!status.confirmed()) {
            out.println("The metadata store does not answer, so this is one node's last view of it.");
        }
        out.printf(
                "%d shards: %s.%n",
                status.shards(),
                status.backends().entrySet().stream()
                        .map(backend -> backend.getValue() + " on " + backend.getKey())
                        .collect(joining(", ")));
        status.switching()
                .plans()
                .forEach(plan -> out.println(
                        "Order " + plan.order() + " to " + plan.to() + ": " + Progress.describe(plan) + "."));
        Optional.ofNullable(status.mirror()).map(MirrorCommand::describe).ifPresent(out::println);
        printUnlessEmpty("Moving", status.moving(), out);
        printUnlessEmpty("Fallen back", status.switching().fallenBack(), out);
        printUnlessEmpty("Unwritable", status.unwritable(), out);
        printUnlessEmpty("Unsearchable", status.unsearchable(), out);
        if (status.layout().isPartial()) {
            out.println(
                    "It is not known how many acknowledged writes were not applied, since a partition has not reported.");
        } else if (status.rejectedWrites() > 0) {
            out.printf(
                    Locale.ROOT,
                    "Acknowledged writes that were not applied: %,d. GET /_log/rejections lists them.%n",
                    status.rejectedWrites());
        }
    }

    private static void printBackends(Status status, PrintWriter out) {
        TextTable backends = new TextTable("BACKEND", "SHARDS", "WRITES/S", "REFUSED/S", "P99", "ROOM", "FALLBACK");
        status.switching()
                .backends()
                .forEach(backend -> backends.add(
                        backend.name(),
                        status.backends().getOrDefault(backend.name(), 0),
                        String.format(Locale.ROOT, "%,d", backend.writes()),
                        String.format(Locale.ROOT, "%,d", backend.refused()),
                        backend.p99Micros() == 0 ? "" : Sizes.ofWait(backend.p99Micros()),
                        size(backend.freeBytes()),
                        backend.excluded() ? "excluded" : "allowed"));
        backends.print(out);
    }

    private static void printLayout(LayoutView layout, PrintWriter out) {
        if (layout.partitions().isEmpty()) {
            return;
        }
        TextTable partitions = new TextTable("PARTITION", "SHARDS", "DOCUMENTS", "SIZE", "READY", "ZONES", "CHANGE");
        for (PartitionView partition : Stream.concat(layout.partitions().stream(), layout.next().stream())
                .toList()) {
            partitions.add(
                    partition.id(),
                    partition.shards().size(),
                    partition.unreported() ? "unknown" : String.format(Locale.ROOT, "%,d", partition.documents()),
                    partition.unreported() ? "unknown" : size(partition.bytes()),
                    partition.ready() + " of " + partition.replicas().size(),
                    partition.replicas().stream()
                            .map(ReplicaView::zone)
                            .distinct()
                            .count(),
                    layout.next().contains(partition) ? "being built" : moves(partition));
        }
        partitions.print(out);
        out.println();
    }

    private static String moves(PartitionView partition) {
        return partition.replicas().stream()
                .filter(replica -> !replica.state().equals(LayoutView.SERVING))
                .map(replica -> replica.indexer() + " " + replica.state())
                .collect(joining(", "));
    }

    private static void printUnlessEmpty(String label, List<Integer> shards, PrintWriter out) {
        if (!shards.isEmpty()) {
            out.println(label + ": " + ShardSet.format(shards));
        }
    }

    private static String size(@Nullable Long bytes) {
        return bytes == null ? "" : Sizes.of(bytes);
    }
}
