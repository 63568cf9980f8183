package dev.shardlog.simulator;

import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.cluster.backends.LostWrites;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** One seeded run: load, faults, and then the checks that everything has converged and nothing was lost. */
public final class Simulation {
    /**
     * What a run did. Two runs of one seed give equal summaries.
     *
     * @param waits whether it ended early, with a shard that rightly waits for a block of which no copy is left
     */
    public record Summary(long trace, int writes, int segments, int faults, boolean waits) {}

    /** From this seed on, addresses also change hands, and the metadata members change. */
    public static final long FIRST_WITH_MOVES = 1_000_000_000;

    /** From this seed on, the members change by command instead. */
    public static final long FIRST_WITH_SEATS = 1_500_000_000;

    /** From this seed on, the cluster starts at the previous level, and is upgraded amid the faults. */
    public static final long FIRST_WITH_UPGRADES = 1_750_000_000;

    /** From this seed on, the metadata is destroyed or rewound, and recovered. */
    public static final long FIRST_WITH_DISASTERS = 2_000_000_000;

    /** From this seed on, a mirror is kept and promoted. */
    public static final long FIRST_WITH_MIRRORS = 9_000_000_000L;

    private static final Duration FAULTS_FOR = Duration.ofSeconds(8);

    private static final List<Duration> RETENTIONS = List.of(
            Duration.ofSeconds(1),
            Duration.ofSeconds(1),
            Duration.ofSeconds(1),
            Duration.ofSeconds(8),
            Duration.ofHours(1));

    /** Enough for every scrubber to come round, and for the repairs. */
    private static final int SECONDS_TO_MEND = 60;

    private Simulation() {}

    /** Whether the seed has indexers, gateways and clients of the HTTP API. */
    public static boolean hasIndexers(long seed) {
        return seed % 5 == 1;
    }

    /** In half the seeds the indexers share a zone, and so their segments and their reading of the log. A service there follows the others for them. */
    private static String zoneOf(String name, long seed) {
        return seed / 10 % 2 == 0 && (name.startsWith("indexer-") || name.equals("object-log-2")) ? "search" : name;
    }

    /** Throws an {@link AssertionError} that tells the story, if any promise is broken. */
    public static Summary run(long seed) {
        return run(seed, false);
    }

    /** The same, with or without feeds that crash and resume, and readers of the changes where there are indexers. They make another run of the same seed. */
    public static Summary run(long seed, boolean feeds) {
        return run(seed, feeds, Archiving.of(seed));
    }

    /** The same, with this archiving in place of the seed's own. */
    public static Summary run(long seed, boolean feeds, Archiving archiving) {
        World world = new World(seed);
        RandomGenerator random = world.random();
        boolean upgrades = extraOf(seed) == Nemesis.Extra.UPGRADE;
        if (!upgrades && seed % (hasIndexers(seed) ? 4 : 16) != 0) {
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
                random.nextInt(1, 3),
                hasIndexers(seed) ? random.nextInt(2, 4) : 0,
                RETENTIONS.get(random.nextInt(RETENTIONS.size())));
        List<String> story = List.of();
        try {
            String backend = random.nextBoolean() ? SimCluster.BROKERS : SimCluster.OBJECTS;
            SimCluster cluster = upgrades
                    ? SimCluster.ofPreviousLevel(world, shape, backend, name -> zoneOf(name, seed))
                    : new SimCluster(world, shape, backend, name -> zoneOf(name, seed));
            ChainWatch chains = new ChainWatch();
            cluster.watch(chains);
            cluster.watch(Simulation::requireNoAlarm);
            cluster.bucket().setSpeed(random.nextBoolean() ? SimBucket.Speed.S3 : SimBucket.Speed.LOCAL);
            cluster.bucket().setPageSize(random.nextInt(5, 200));
            cluster.bucket().setEmptyPages(random.nextInt(3) * 0.2);
            cluster.bucket().setListingLag(Duration.ZERO, Duration.ofSeconds(random.nextInt(3) * 5L));
            cluster.awaitGreen();
            Clients clients = new Clients(cluster);
            archiving.setting().ifPresent(setting -> world.await(clients.commit(setting)));
            if (feeds) {
                clients.namedFeed();
                clients.namedFeed();
            }
            if (seed >= FIRST_WITH_MIRRORS) {
                MirrorTrial trial = new MirrorTrial(cluster, clients, shape);
                story = trial.story();
                trial.run();
                return new Summary(
                        world.trace(), clients.history().ackedWrites(), chains.segments(), story.size(), false);
            }
            if (seed >= FIRST_WITH_DISASTERS) {
                DisasterTrial trial = new DisasterTrial(cluster, clients, Disasters.Kind.of(seed));
                story = trial.story();
                trial.run();
                return new Summary(
                        world.trace(), clients.history().ackedWrites(), chains.segments(), story.size(), false);
            }
            Nemesis nemesis = new Nemesis(cluster, clients, extraOf(seed));
            story = nemesis.story();
            boolean waits = false;
            try {
                exercise(cluster, clients, nemesis);
            } catch (SimCluster.NotGreen stuck) {
                waits = nemesis.rotsDisks() && Copies.aShardRightlyWaits(cluster, clients.history());
                if (!waits) {
                    throw stuck;
                }
            }
            if (!world.wires().tooNew().isEmpty()) {
                throw new AssertionError(
                        "a change lacks its gate: " + world.wires().tooNew());
            }
            return new Summary(world.trace(), clients.history().ackedWrites(), chains.segments(), story.size(), waits);
        } catch (RuntimeException | AssertionError broken) {
            throw new AssertionError(
                    "seed " + seed + ", " + archiving + ", " + shape + ": " + broken.getMessage() + "\n  "
                            + String.join("\n  ", story),
                    broken);
        }
    }

    private static Nemesis.Extra extraOf(long seed) {
        if (seed < FIRST_WITH_MOVES || seed >= FIRST_WITH_DISASTERS) {
            return Nemesis.Extra.NONE;
        }
        return seed >= FIRST_WITH_UPGRADES
                ? Nemesis.Extra.UPGRADE
                : seed >= FIRST_WITH_SEATS ? Nemesis.Extra.SEATS : Nemesis.Extra.MOVES;
    }

    /** Whatever a takeover cuts off here was never durable, or lies in a gap. */
    private static void requireNoAlarm(ClusterState state) {
        List<String> losses = LostWrites.of(state).describe();
        if (!losses.isEmpty()) {
            throw new AssertionError("a witness reports " + losses);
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

        Registrar registrar = new Registrar(cluster);
        cluster.watch(new TimeWatch(cluster.node("operator")::wallMicros, nemesis.keepsTrueTime()));
        Optional<ApiClients> shop = cluster.names(Role.INDEXER).isEmpty()
                ? Optional.empty()
                : Optional.of(new ApiClients(cluster).readingFeedsIf(clients.hasFeeds()));

        nemesis.rage(FAULTS_FOR);

        registrar.stop();
        cluster.awaitGreen();
        shop.ifPresent(ApiClients::close);
        Map<Integer, Long> tails = clients.finish();
        checkCopies(cluster, nemesis.rotsDisks() ? SECONDS_TO_MEND : 1);
        if (lags) {
            nemesis.doTheWorst();
            cluster.awaitGreen();
            last.follow();
        }
        cluster.world()
                .runUntil(
                        Duration.ofMinutes(2),
                        List.of(tails, live, last),
                        () -> live.hasReached(tails) && last.hasReached(tails));
        clients.history().checkComplete(tails);
        shop.ifPresent(closed -> closed.audit(clients.history()));
        cluster.state().values().keySet().forEach(Simulation::requireDeclared);
        if (shop.isEmpty() && !nemesis.rotsDisks() && random.nextInt(4) == 0) {
            nemesis.destroyALastCopy();
        }
    }

    private static void requireDeclared(String key) {
        if (!key.startsWith(Registrar.PREFIX)
                && Arrays.stream(ValueKey.values()).noneMatch(kind -> kind.covers(key))) {
            throw new AssertionError("no ValueKey covers " + key);
        }
    }

    /** Green means that every copy exists. A segment that has only just ended may take a moment. */
    private static void checkCopies(SimCluster cluster, int seconds) {
        cluster.awaitGreen();
        for (int left = seconds; !Copies.missing(cluster).isEmpty(); left--) {
            if (left == 0) {
                throw new AssertionError("green, with " + Copies.missing(cluster));
            }
            cluster.world().runFor(Duration.ofSeconds(1));
            cluster.awaitGreen();
        }
    }
}
