package dev.shardlog.metadata;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Measures commit, sync and failover on {@link RealMembers}. The argument is an empty folder. */
final class Timings {
    private static final Duration SETTLE = Duration.ofMillis(1500);

    private Timings() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (RealMembers cluster = new RealMembers(Path.of(arguments[0]), (member, disk) -> disk)) {
            Runnable commit = () -> cluster.await(() -> cluster.client.commit(new MemberCommand.Fence(1)));
            Runnable sync = () -> cluster.await(cluster.client::sync);
            for (String pass : List.of("cold", "warm")) {
                print("commit, " + pass, LongStream.generate(() -> time(commit)).limit(5000));
                print("sync, " + pass, LongStream.generate(() -> time(sync)).limit(5000));
            }
            LongStream.Builder closed = LongStream.builder();
            LongStream.Builder paused = LongStream.builder();
            for (int round = 0; round < 10; round++) {
                Thread.sleep(SETTLE);
                int leader = cluster.leader();
                cluster.loops[leader].close();
                closed.add(time(commit));
                cluster.restart(leader);

                Thread.sleep(SETTLE);
                CompletableFuture<Done> resumed = new CompletableFuture<>();
                cluster.loops[cluster.leader()].execute(resumed::join);
                paused.add(time(commit));
                resumed.complete(Done.DONE);
            }
            print("commit after the leader is closed", closed.build());
            print("commit after the leader is paused", paused.build());
        }
    }

    private static long time(Runnable call) {
        long startNs = System.nanoTime();
        call.run();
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
