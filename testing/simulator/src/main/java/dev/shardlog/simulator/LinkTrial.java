package dev.shardlog.simulator;

import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Checks liveness while one link has failed, between two nodes or between two of three zones, in one direction or both. No get,
 * search or write through any node may fail, and none may wait for over 2 s. In odd seeds, what the link held arrives when it heals.
 */
public final class LinkTrial {
    /** Longer than a replica takes to count itself as cut off from the log. */
    private static final Duration STANDS_FOR = Duration.ofSeconds(13);

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    private LinkTrial() {}

    /** Throws an {@link AssertionError} that tells the story, if a request fails or waits too long. */
    public static PartitionTrial.Summary run(long seed) {
        World world = new World(seed);
        RandomGenerator random = world.random();
        SimCluster.Shape shape = new SimCluster.Shape(
                random.nextInt(2, 7), 3, 3, random.nextInt(1, 5), 3, 3, random.nextInt(1, 5), Duration.ofHours(1));
        boolean onBrokers = random.nextBoolean();
        SimCluster cluster = new SimCluster(world, shape, onBrokers ? SimCluster.BROKERS : SimCluster.OBJECTS, 3);
        cluster.watch(new ChainWatch());
        cluster.bucket().setSpeed(random.nextBoolean() ? SimBucket.Speed.S3 : SimBucket.Speed.LOCAL);
        cluster.awaitGreen();

        Clients clients = new Clients(cluster);
        SteadyWrites writes = new SteadyWrites(cluster, clients, Duration.ofMillis(200));
        SteadyReads reads = new SteadyReads(cluster);
        // A node that is idle when its link fails must find out with its first request.
        boolean idle = random.nextInt(4) == 0;
        world.runFor(Duration.ofMillis(random.nextInt(4500, 5500)));
        if (!idle) {
            reads.start();
        }
        world.runFor(Duration.ofSeconds(1));
        String story = "seed " + seed + ", " + shape + ", on " + (onBrokers ? SimCluster.BROKERS : SimCluster.OBJECTS);
        if (random.nextInt(3) == 0) {
            story += " and switching";
            world.await(clients.order(onBrokers ? SimCluster.OBJECTS : SimCluster.BROKERS, clients.allShards()));
            world.runFor(Duration.ofMillis(random.nextInt(400)));
        }

        NetworkPartition link = draw(cluster);
        story += ", led by " + cluster.leader() + ", " + link;
        try {
            Runnable heal = seed % 2 == 0 ? link.impose(cluster) : link.imposeAsDelay(cluster);
            writes.forgetWaits();
            if (idle) {
                world.runFor(Duration.ofSeconds(2));
                reads.start();
            }
            world.runFor(STANDS_FOR);
            heal.run();
            world.runFor(Duration.ofSeconds(2));
            Duration read = reads.finish();
            Duration write = writes.longestWait(clients.allShards());
            Duration longest = read.compareTo(write) > 0 ? read : write;
            if (longest.compareTo(LONGEST_WAIT) > 0) {
                throw new AssertionError(
                        "a request waited " + read.toMillis() + " ms, and an append " + write.toMillis());
            }
            return new PartitionTrial.Summary(story, shape.shards(), longest);
        } catch (RuntimeException | AssertionError broken) {
            throw new AssertionError(story + ": " + broken.getMessage(), broken);
        }
    }

    /** Of the links between nodes, those of writers, indexers and the metadata leader are drawn more often. */
    private static NetworkPartition draw(SimCluster cluster) {
        RandomGenerator random = cluster.world().random();
        boolean zones = random.nextBoolean();
        while (true) {
            String one = drawNode(cluster);
            String other = drawNode(cluster);
            NetworkPartition drawn = NetworkPartition.of(
                    zones ? cluster.zone(one) : List.of(one),
                    zones ? cluster.zone(other) : List.of(other),
                    random.nextBoolean());
            if (!drawn.to().isEmpty()) {
                return drawn;
            }
        }
    }

    private static String drawNode(SimCluster cluster) {
        RandomGenerator random = cluster.world().random();
        List<String> names = switch (random.nextInt(5)) {
            case 0, 1 -> cluster.names(Role.WRITER, Role.INDEXER);
            case 2 -> List.of(cluster.leader());
            default -> cluster.names();
        };
        return names.get(random.nextInt(names.size()));
    }
}
