package dev.shardlog.simulator;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.Router;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Writes to every shard at a steady rate, each through a Java producer of its own, and measures how long the writes wait. */
public final class SteadyWrites {
    /** The name of the process that writes. */
    public static final String PRODUCER = "steady";

    private static final class Sender {
        final Deque<Long> sentNs = new ArrayDeque<>();
        long longestNs;
    }

    private final World world;
    private final SimNode node;
    private final List<Sender> senders = new ArrayList<>();
    private boolean writing = true;

    /** Each shard gets one write in each {@code period}. */
    public SteadyWrites(SimCluster cluster, Clients clients, Duration period) {
        this.world = cluster.world();
        this.node = world.start(PRODUCER);
        Router router = clients.router(node);
        for (int shard : clients.allShards()) {
            Sender sender = new Sender();
            senders.add(sender);
            String id = clients.idIn(shard);
            Producer producer = new Producer(node, router, ProducerOptions.DEFAULT.withPatience(Duration.ofHours(1)));
            node.every(period, () -> {
                if (writing) {
                    List<Write> writes = List.of(clients.history().newWrite(-1 - shard, id, 0));
                    sender.sentNs.addLast(world.nowNs());
                    node.when(
                            producer.append(writes),
                            acks -> {
                                clients.record(writes, acks);
                                sender.longestNs =
                                        Math.max(sender.longestNs, world.nowNs() - sender.sentNs.removeFirst());
                            },
                            failure -> {
                                throw new AssertionError("a producer failed for good", failure);
                            });
                }
            });
        }
    }

    /** The age of the shard's oldest write that is not acknowledged yet. */
    public Duration presentWait(int shard) {
        Long oldestNs = senders.get(shard).sentNs.peekFirst();
        return oldestNs == null ? Duration.ZERO : Duration.ofNanos(world.nowNs() - oldestNs);
    }

    /** Since {@link #forgetWaits}, and counting the writes that still wait. */
    public Duration longestWait(List<Integer> shards) {
        return Duration.ofNanos(shards.stream()
                .mapToLong(shard -> Math.max(
                        senders.get(shard).longestNs, presentWait(shard).toNanos()))
                .max()
                .orElse(0));
    }

    public void forgetWaits() {
        senders.forEach(sender -> sender.longestNs = 0);
    }

    public void kill() {
        node.kill();
    }

    /** Stops writing, and waits for the last answers. */
    public void finish() {
        writing = false;
        world.runUntil(
                Duration.ofMinutes(2),
                "every write to be acknowledged",
                () -> senders.stream().allMatch(sender -> sender.sentNs.isEmpty()));
    }
}
