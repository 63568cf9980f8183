package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A new cluster of three members and a client in this JVM, on real sockets and disks. */
final class RealMembers implements AutoCloseable {
    private static final Credentials CREDENTIALS =
            Credentials.node("test", "a-secret-for-these-tests", "a-token-for-these-tests");

    final EventLoop[] loops = new EventLoop[3];
    final MetadataClient client;
    private final CompletableFuture<ClusterState> fatal = new CompletableFuture<>();
    private final EventLoop clientLoop = new EventLoop("client", fatal::completeExceptionally);
    private final List<Address> addresses = new ArrayList<>();
    private final List<Disk> disks = new ArrayList<>();
    private final SocketNetwork[] networks = new SocketNetwork[3];
    private final MetadataMember[] members = new MetadataMember[3];

    RealMembers(Path folder, BiFunction<Integer, Disk, Disk> decorate) throws IOException {
        for (int member = 0; member < 3; member++) {
            addresses.add(listen(member, new Address("127.0.0.1", 0)));
            disks.add(decorate.apply(member, new FolderDisk(Files.createDirectories(folder.resolve("m" + member)))));
        }
        MetadataMember.create(disks.getFirst(), Rig.CREATE);
        IntStream.range(0, 3).forEach(this::start);
        SocketNetwork network = new SocketNetwork(clientLoop, CREDENTIALS);
        client = clientLoop.call(() -> new MetadataClient(clientLoop, network, addresses));
    }

    /** Starts a member whose loop was closed. */
    void restart(int member) {
        listen(member, addresses.get(member));
        start(member);
    }

    /** -1 while there is none. */
    int leader() {
        return IntStream.range(0, 3)
                .filter(member -> loops[member].call(members[member]::leads))
                .findFirst()
                .orElse(-1);
    }

    /** Repeats a call until it succeeds, for at most a minute. */
    ClusterState await(Supplier<CompletableFuture<ClusterState>> call) {
        CompletableFuture<ClusterState> result = clientLoop.call(() -> clientLoop.within(
                Duration.ofMinutes(1), "the call", clientLoop.retry(Duration.ZERO, () -> true, call)));
        return result.applyToEither(fatal, state -> state).join();
    }

    @Override
    public void close() {
        clientLoop.close();
        Arrays.stream(loops).forEach(EventLoop::close);
    }

    private Address listen(int member, Address address) {
        loops[member] = new EventLoop("m" + member, fatal::completeExceptionally);
        networks[member] = new SocketNetwork(loops[member], CREDENTIALS);
        return networks[member].listen(address);
    }

    private void start(int member) {
        members[member] = loops[member].call(() -> new MetadataMember(
                loops[member],
                networks[member],
                disks.get(member),
                addresses.get(member),
                addresses,
                MetadataTuning.DEFAULT));
    }
}
