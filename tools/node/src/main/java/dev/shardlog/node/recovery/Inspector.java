package dev.shardlog.node.recovery;

import dev.shardlog.cluster.Member;
import dev.shardlog.node.AskReport;
import dev.shardlog.recovery.NodeReport;
import dev.shardlog.recovery.NodeReport.Activity;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what is left of nodes, from their folders and over the network.
 *
 * @param configured the addresses in the configurations at hand, by name
 * @param folders what the data folders at hand hold, by name
 */
record Inspector(Loop loop, Network network, Map<String, Address> configured, Map<String, NodeReport.Stored> folders) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** A node that has been given another address may still run at the one where it last {@code joined}. */
    CompletableFuture<NodeReport> inspect(String name, @Nullable Member joined) {
        return Futures.all(Stream.of(joined == null ? null : joined.address(), configured.get(name))
                        .filter(Objects::nonNull)
                        .distinct()
                        .map(address -> ask(name, address))
                        .toList())
                .thenApply(answers -> merge(answers, folders.get(name)));
    }

    private static NodeReport merge(List<NodeReport> answers, NodeReport.@Nullable Stored folder) {
        return new NodeReport(
                answers.stream()
                        .map(NodeReport::activity)
                        .max(Comparator.naturalOrder())
                        .orElse(Activity.SILENT),
                answers.stream()
                        .map(NodeReport::disk)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(folder));
    }

    private CompletableFuture<NodeReport> ask(String name, Address address) {
        return network.call(address, new AskReport(name), PATIENCE)
                .exceptionallyCompose(error -> Failure.of(error).kind() == Failure.Kind.NOT_FOUND
                        ? CompletableFuture.completedFuture(new NodeReport(Activity.STOPPED, null))
                        : loop.worker("probe-" + name).run(() -> new NodeReport(probe(address), null)));
    }

    /** Only a machine that refuses the connection shows that no process has the port. A paused one accepts it. */
    private static Activity probe(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), (int) PATIENCE.toMillis());
            return Activity.LISTENING;
        } catch (ConnectException refused) {
            return Activity.STOPPED;
        } catch (IOException unreachable) {
            return Activity.SILENT;
        }
    }
}
