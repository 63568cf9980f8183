package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.reader.Page;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Goes beyond what a cluster survives: it destroys every broker's copy of one acknowledged block of an open segment, and kills the
 * segment's writer. That shard must say so and give no position twice, which {@link History} checks, and the others must go on.
 */
final class LastCopy {
    private static final int SHARD = 0;

    private final FaultContext stage;
    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;

    LastCopy(FaultContext stage) {
        this.stage = stage;
        this.cluster = stage.cluster;
        this.world = cluster.world();
        this.random = world.random();
    }

    /** The cluster must be green, with sound disks and no writes under way. */
    void destroy() {
        Clients clients = stage.clients;
        world.runUntil(Duration.ofMinutes(1), "a switch to the brokers", () -> {
            world.await(
                    clients.order(SimCluster.BROKERS, clients.allShards()).exceptionally(overtaken -> cluster.state()));
            cluster.awaitGreen();
            return cluster.state().shard(SHARD).settledOn(SimCluster.BROKERS);
        });
        clients.resume();
        world.runFor(Duration.ofMillis(random.nextInt(300, 1000)));
        Segment open = requireNonNull(cluster.state().shard(SHARD).chain().open());
        long acked = clients.history().ackedUntil(SHARD);
        if (acked > open.start()) {
            long offset = open.offsetOf(random.nextLong(open.start(), acked));
            strike(open, offset);
            world.runFor(Duration.ofSeconds(10));
            check(open, offset, clients.history());
        }
    }

    private void strike(Segment segment, long offset) {
        List<String> holders = segment.placement().holders().stream()
                .map(Placement.Holder::name)
                .toList();
        String wiped = random.nextBoolean() ? stage.pick(holders) : "nobody";
        stage.tell("destroy offset " + offset + " of " + segment.storedAs() + " on " + holders + ", and wipe " + wiped);
        for (String name : holders) {
            SimDisk disk = cluster.node(name).disk();
            cluster.node(name).kill();
            Rot.destroy(disk, segment.storedAs(), offset);
            cluster.start(name, name.equals(wiped) ? new SimDisk(random) : disk);
        }
        cluster.reboot(cluster.state().shard(SHARD).owner());
    }

    private void check(Segment struck, long offset, History history) {
        List<Long> before = IntStream.range(0, history.shards())
                .mapToObj(history::ackedUntil)
                .toList();
        stage.clients.resume();
        world.runUntil(
                Duration.ofMinutes(1),
                "the other shards to take writes",
                () -> IntStream.range(SHARD + 1, history.shards())
                        .allMatch(shard -> history.ackedUntil(shard) > before.get(shard)));
        if (cluster.state().shard(SHARD).chain().isArchived(struck.id())) {
            // The bucket had a copy after all, which must be the write that was acknowledged.
            long position = struck.positionAfter(offset);
            Page page = world.await(
                    Clients.readerOn(cluster.attach("last-reader")).read(SHARD, position, 1, Duration.ofSeconds(20)));
            History.check(!page.isEmpty(), "the bucket has what has left the brokers", SHARD, position);
            history.read(SHARD, position, page, false);
            return;
        }
        History.check(
                !cluster.trouble().isEmpty()
                        || cluster.state().shard(SHARD).chain().head() > struck.start(),
                "a shard that lacks a block is not green",
                SHARD,
                struck.start());
    }
}
