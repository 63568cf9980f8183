package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Role;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotCheck;
import dev.shardlog.metadata.move.BucketMove;
import dev.shardlog.objectlog.catalog.BucketFreeze;
import dev.shardlog.objectlog.catalog.CopyAudit;
import dev.shardlog.runtime.Done;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Moves the bucket under load while nodes are killed, paused and cut off. Indexers follow as they run, each at a time of its own. */
@Tag("slow")
class FollowedMoveTest {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private World world;
    private SimCluster cluster;
    private FaultContext stage;
    private SimBucket fresh;
    private final List<Runnable> faults = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.range(Long.getLong("firstSeed", 0), Long.getLong("endSeed", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theNewBucketAloneHoldsEveryWriteSnapshotAndTheArchive(long seed) {
        world = new World(seed);
        world.wires().skipEncoding();
        cluster = new SimCluster(
                world,
                new SimCluster.Shape(2, 3, 1, 2, 3, 2, 2, Duration.ofSeconds(5)),
                seed % 4 == 0 ? BROKERS : OBJECTS);
        fresh = new SimBucket(world);
        cluster.awaitGreen();
        Clients clients = new Clients(cluster);
        stage = new FaultContext(cluster, clients);
        faults.addAll(new ProcessFaults(stage).all());
        faults.addAll(new NetworkFaults(stage).all());
        SimConsumer laggard = clients.consumer("laggard", true);
        clients.pipeline(Duration.ofMillis(100), ProducerOptions.DEFAULT);
        ApiClients shop = new ApiClients(cluster);
        world.runFor(Duration.ofSeconds(5));

        SimCluster.Running mover = cluster.attach("mover");
        moveAmidFaults(mover);
        List<String> behind = new ArrayList<>(cluster.names(Role.INDEXER, Role.OBJECT_LOG));
        while (!behind.isEmpty()) {
            strike();
            String name = stage.pick(behind);
            if (!stage.holds(name)) {
                follow(name);
                behind.remove(name);
            }
        }
        world.runUntil(PATIENCE, "the faults to end", () -> stage.isCalmFor(Duration.ZERO));
        cluster.bucket().objects().clear();
        cluster.awaitGreen();
        shop.close();
        Map<Integer, Long> tails = clients.finish();

        ClusterState state = world.await(mover.metadata().sync());
        assertThat(world.await(Snapshot.objectKeys(state, fresh.view(mover.node()))))
                .filteredOn(key -> !key.endsWith(".twin"))
                .isNotEmpty()
                .allMatch(fresh.objects()::containsKey);
        assertThat(world.await(new Archive(mover.node(), fresh.view(mover.node())).read()))
                .hasValueSatisfying(found -> assertThat(found.whole()).isTrue());
        for (String indexer : cluster.names(Role.INDEXER)) {
            cluster.node(indexer).kill();
            cluster.start(indexer, new SimDisk(world.random()));
        }
        cluster.awaitGreen();
        laggard.follow();
        world.runUntil(PATIENCE, laggard, () -> laggard.hasReached(tails));
        clients.history().checkComplete(tails);
        shop.audit(clients.history());
    }

    /** A move that a fault has ended is repeated, as an operator would. */
    private void moveAmidFaults(SimCluster.Running mover) {
        SimBucket old = cluster.bucket();
        for (int attempt = 0; ; attempt++) {
            CompletableFuture<Done> moved = new BucketMove(
                            mover.node(),
                            mover.node().network(),
                            mover.metadata(),
                            backend -> old.view(mover.node()),
                            backend -> fresh.view(mover.node()),
                            new BucketMove.Formats(
                                    BucketFreeze::run, CopyAudit::run, Snapshot::objectKeys, SnapshotCheck::unsoundIn),
                            false)
                    .run();
            while (attempt < 2 && !moved.isDone()) {
                strike();
            }
            world.runUntil(PATIENCE, "the move", moved::isDone);
            if (!moved.isCompletedExceptionally() || attempt == 3) {
                world.await(moved);
                return;
            }
            world.runUntil(PATIENCE, "the faults to end", () -> stage.isCalmFor(Duration.ofSeconds(1)));
        }
    }

    private void strike() {
        world.runFor(Duration.ofMillis(world.random().nextInt(600)));
        stage.pick(faults).run();
    }

    /** A real service starts over within its process. */
    private void follow(String name) {
        if (cluster.roleOf(name) == Role.INDEXER) {
            cluster.moveBucket(name, fresh);
        } else {
            cluster.node(name).kill();
            cluster.setBucket(name, fresh);
            cluster.reboot(name);
        }
    }
}
