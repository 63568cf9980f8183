package dev.shardlog.simulator;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Role;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** One seeded run: load, faults, and then the checks that everything has converged and nothing was lost. */
public final class Simulation {
    /** What a run did. Two runs of one seed give equal summaries. */
    public record Summary(long trace, int writes, int segments, int faults) {}

    private static final Duration FAULTS_FOR = Duration.ofSeconds(8);

    private Simulation() {}

    /** Throws an {@link AssertionError} that tells the story, if any promise is broken. */
    public static Summary run(long seed) {
        World world = new World(seed);
        RandomGenerator random = world.random();
        if (seed % 16 != 0) {
            world.wires().skipEncoding();
        }
        if (seed % 3 == 0) {
            world.wires().refuseCallsToTheDead();
        }
        SimCluster.Shape shape = new SimCluster.Shape(
                random.nextInt(1, 5),
                random.nextInt(8) == 0 ? 5 : 3,
                random.nextInt(1, 3),
                random.nextInt(2, 4),
                random.nextInt(4) == 0 ? 4 : 3,
                random.nextInt(1, 3));
        List<String> story = List.of();
        try {
            SimCluster cluster =
                    new SimCluster(world, shape, random.nextBoolean() ? SimCluster.BROKERS : SimCluster.OBJECTS);
            ChainWatch chains = new ChainWatch();
            cluster.watch(chains);
            cluster.bucket().setSpeed(random.nextBoolean() ? SimBucket.Speed.S3 : SimBucket.Speed.LOCAL);
            cluster.bucket().setPageSize(random.nextInt(5, 200));
            cluster.bucket().setEmptyPages(random.nextInt(3) * 0.2);
            cluster.bucket().setListingLag(Duration.ZERO, Duration.ofSeconds(random.nextInt(3) * 5L));
            cluster.awaitGreen();
            Clients clients = new Clients(cluster);
            Nemesis nemesis = new Nemesis(cluster, clients);
            story = nemesis.story();
            exercise(cluster, clients, nemesis);
            return new Summary(world.trace(), clients.history().ackedWrites(), chains.segments(), story.size());
        } catch (RuntimeException | AssertionError broken) {
            throw new AssertionError(
                    "seed " + seed + ", " + shape + ": " + broken.getMessage() + "\n  " + String.join("\n  ", story),
                    broken);
        }
    }

    private static void exercise(SimCluster cluster, Clients clients, Nemesis nemesis) {
        RandomGenerator random = cluster.world().random();
        SimConsumer live =
                clients.consumer("live", random.nextBoolean()).follow().commit();
        // A laggard reads the whole log from the backends at the end. Without one, cleanup is eager under the faults.
        SimConsumer last = clients.consumer("last", true);
        boolean lags = random.nextBoolean();
        if (!lags) {
            last.follow().commit();
        }
        clients.pipeline(Duration.ofMillis(60), ProducerOptions.DEFAULT.withAuditFraction(0.05));
        clients.pipeline(
                Duration.ofMillis(120),
                ProducerOptions.DEFAULT
                        .withTimeout(Duration.ofMillis(random.nextInt(300, 1500)))
                        .withBackoff(Duration.ofMillis(5), Duration.ofMillis(20), false));
        clients.oneAtATime(Duration.ofMillis(40));
        clients.checkTails(Duration.ofMillis(200));

        nemesis.rage(FAULTS_FOR);

        cluster.awaitGreen();
        Map<Integer, Long> tails = clients.finish();
        if (lags) {
            surviveTheWorst(cluster);
            last.follow().commit();
        }
        cluster.world()
                .runUntil(
                        Duration.ofMinutes(2),
                        List.of(tails, live, last),
                        () -> live.hasReached(tails) && last.hasReached(tails));
        clients.history().checkComplete(tails);
    }

    /** Durable means that it survives a power loss everywhere, plus the loss of any one disk. */
    private static void surviveTheWorst(SimCluster cluster) {
        cluster.awaitGreen();
        cluster.turnOffRemoved();
        RandomGenerator random = cluster.world().random();
        List<String> candidates = cluster.names(random.nextBoolean() ? Role.BROKER : Role.METADATA);
        String wiped = candidates.get(random.nextInt(candidates.size()));
        cluster.names().forEach(name -> cluster.node(name).kill());
        for (String name : cluster.names()) {
            if (name.equals(wiped)) {
                cluster.start(name, new SimDisk(random));
            } else {
                cluster.reboot(name);
            }
        }
        cluster.awaitGreen();
    }
}
