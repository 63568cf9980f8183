package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MetadataClient;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/**
 * Measures commit, sync and failover with three members in one JVM, on real sockets and disks. The arguments are an
 * empty folder and the first of three free ports.
 */
final class Timings {
    private static final Credentials CREDENTIALS =
            Credentials.node("test", "timings-secret-0123456789", "timings-token-0123456789");

    private final Path folder;
    private final List<Address> addresses;
    private final EventLoop[] loops = new EventLoop[3];
    private final MetadataMember[] members = new MetadataMember[3];
    private final EventLoop loop = newLoop("client");
    private final MetadataClient client;

    private Timings(Path folder, int port) {
        this.folder = folder;
        this.addresses = IntStream.range(port, port + 3)
                .mapToObj(each -> new Address("127.0.0.1", each))
                .toList();
        SocketNetwork network = new SocketNetwork(loop, CREDENTIALS);
        this.client = loop.call(() -> new MetadataClient(loop, network, addresses));
    }

    public static void main(String[] arguments) throws Exception {
        new Timings(Path.of(arguments[0]), Integer.parseInt(arguments[1])).measure();
    }

    private void measure() throws Exception {
        MetadataMember.create(disk(0), Rig.CREATE);
        for (int member = 0; member < 3; member++) {
            start(member);
        }
        Supplier<CompletableFuture<ClusterState>> commit = () -> client.commit(new Command.Fence(1));
        for (String pass : List.of("cold", "warm")) {
            print("commit, " + pass, LongStream.generate(() -> time(commit)).limit(5000));
            print("sync, " + pass, LongStream.generate(() -> time(client::sync)).limit(5000));
        }
        LongStream.Builder closed = LongStream.builder();
        LongStream.Builder paused = LongStream.builder();
        for (int round = 0; round < 10; round++) {
            int leader = awaitLeader();
            loops[leader].close();
            closed.add(time(commit));
            start(leader);
            EventLoop next = loops[awaitLeader()];
            CompletableFuture<Done> resumed = new CompletableFuture<>();
            next.execute(resumed::join);
            paused.add(time(commit));
            resumed.complete(Done.DONE);
        }
        print("commit after the leader is closed", closed.build());
        print("commit after the leader is paused", paused.build());
        loop.close();
        Arrays.stream(loops).forEach(EventLoop::close);
    }

    private static EventLoop newLoop(String name) {
        return new EventLoop(name, fatal -> {
            LoggerFactory.getLogger(Timings.class).error("{} failed", name, fatal);
            System.exit(1);
        });
    }

    private Disk disk(int member) throws IOException {
        return new FolderDisk(Files.createDirectories(folder.resolve("m" + member)));
    }

    private void start(int member) throws IOException {
        EventLoop own = newLoop("m" + member);
        SocketNetwork network = new SocketNetwork(own, CREDENTIALS);
        Address address = network.listen(addresses.get(member));
        Disk disk = disk(member);
        loops[member] = own;
        members[member] =
                own.call(() -> new MetadataMember(own, network, disk, address, addresses, MetadataTuning.DEFAULT));
    }

    private int awaitLeader() throws InterruptedException {
        Thread.sleep(1500);
        return IntStream.range(0, 3)
                .filter(member -> loops[member].call(members[member]::leads))
                .findFirst()
                .orElseThrow();
    }

    private long time(Supplier<CompletableFuture<ClusterState>> call) {
        long startNs = System.nanoTime();
        loop.call(() -> loop.retry(Duration.ZERO, () -> true, call)).join();
        return System.nanoTime() - startNs;
    }

    private static void print(String what, LongStream samplesNs) {
        long[] sorted = samplesNs.sorted().toArray();
        System.out.printf(
                "%-36s p50 %8.2f  p99 %8.2f  max %8.2f ms%n",
                what,
                sorted[sorted.length / 2] / 1e6,
                sorted[sorted.length * 99 / 100] / 1e6,
                sorted[sorted.length - 1] / 1e6);
    }
}
