package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.Role;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Checks liveness while one partition stands. A shard must take writes again if some writer reaches the producer, a majority of
 * the metadata, the open segment's backend, and a backend to write to.
 */
public final class PartitionTrial {
    /**
     * What a run did.
     *
     * @param live how many shards had to take writes
     * @param longestWait of a write to one of those, from the start of the partition until it was healed
     */
    public record Summary(String story, int live, Duration longestWait) {}

    private static final Duration STANDS_FOR = Duration.ofSeconds(16);

    /** At the end no write to a live shard may be older than this. */
    private static final Duration LONGEST_LAST_WAIT = Duration.ofSeconds(4);

    private PartitionTrial() {}

    /** Throws an {@link AssertionError} that tells the story, if a live shard takes no writes or any promise is broken. */
    public static Summary run(long seed) {
        World world = new World(seed);
        RandomGenerator random = world.random();
        world.wires().skipEncoding();
        SimCluster.Shape shape = new SimCluster.Shape(
                random.nextInt(2, 7), random.nextInt(8) == 0 ? 5 : 3, random.nextInt(1, 3), random.nextInt(2, 5), 3, 2);
        boolean onBrokers = random.nextBoolean();
        SimCluster cluster = new SimCluster(world, shape, onBrokers ? SimCluster.BROKERS : SimCluster.OBJECTS, 3);
        cluster.watch(new ChainWatch());
        cluster.bucket().setSpeed(random.nextBoolean() ? SimBucket.Speed.S3 : SimBucket.Speed.LOCAL);
        cluster.awaitGreen();
        Clients clients = new Clients(cluster);
        SimConsumer checker = clients.consumer("checker", true);
        SteadyWrites writes = new SteadyWrites(cluster, clients, Duration.ofMillis(100));
        world.runFor(Duration.ofMillis(random.nextInt(5500, 6500)));

        String story = "seed " + seed + ", on " + (onBrokers ? SimCluster.BROKERS : SimCluster.OBJECTS);
        if (random.nextBoolean()) {
            story += " and switching";
            world.await(clients.order(onBrokers ? SimCluster.OBJECTS : SimCluster.BROKERS, clients.allShards()));
            world.runFor(Duration.ofMillis(random.nextInt(400)));
        }
        NetworkPartition partition = NetworkPartition.draw(cluster, SteadyWrites.PRODUCER);
        story += ", led by " + cluster.leader() + ", " + partition;
        try {
            Runnable heal = partition.impose(cluster);
            writes.forgetWaits();
            world.runFor(STANDS_FOR);
            List<Integer> live = clients.allShards().stream()
                    .filter(shard -> mustBeLive(cluster, partition, shard))
                    .toList();
            for (int shard : live) {
                if (writes.presentWait(shard).compareTo(LONGEST_LAST_WAIT) > 0) {
                    throw new AssertionError(
                            "a write has waited " + writes.presentWait(shard).toMillis() + " ms for "
                                    + cluster.state().shard(shard));
                }
            }
            Summary summary = new Summary(story, live.size(), writes.longestWait(live));

            heal.run();
            cluster.awaitGreen();
            writes.finish();
            Map<Integer, Long> tails = clients.finish();
            checker.follow();
            world.runUntil(Duration.ofMinutes(2), checker, () -> checker.hasReached(tails));
            clients.history().checkComplete(tails);
            return summary;
        } catch (RuntimeException | AssertionError broken) {
            throw new AssertionError(story + ": " + broken.getMessage(), broken);
        }
    }

    private static boolean mustBeLive(SimCluster cluster, NetworkPartition partition, int shard) {
        Segment open = requireNonNull(cluster.state().shard(shard).chain().open());
        List<String> holders =
                open.placement().holders().stream().map(Placement.Holder::name).toList();
        return cluster.names(Role.WRITER).stream().anyMatch(writer -> {
            // Any service that reaches the bucket can seal and read any segment there.
            boolean objects = cluster.names(Role.OBJECT_LOG).stream()
                    .anyMatch(service -> partition.connects(writer, service)
                            && partition.connects(service, NetworkPartition.BUCKET));
            return partition.connects(writer, SteadyWrites.PRODUCER)
                    && reachesMost(partition, writer, cluster.names(Role.METADATA))
                    && (open.backend().equals(SimCluster.OBJECTS) ? objects : reachesMost(partition, writer, holders))
                    && (objects || reachesMost(partition, writer, cluster.names(Role.BROKER)));
        });
    }

    private static boolean reachesMost(NetworkPartition partition, String writer, List<String> servers) {
        return 2
                        * servers.stream()
                                .filter(server -> partition.connects(writer, server))
                                .count()
                > servers.size();
    }
}
