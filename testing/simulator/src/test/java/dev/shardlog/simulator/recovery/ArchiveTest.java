package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Role;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the archive of the metadata holds, and what it shows an old cluster. */
final class ArchiveTest {
    private static final class Rig {
        final World world;
        final SimCluster cluster;
        final SimBucket bucket;
        final SimCluster.Running reader;
        final Archive archive;
        final Map<Long, ClusterState> committed = new HashMap<>();

        Rig(long seed, int members) {
            world = new World(seed);
            cluster = new SimCluster(world, new SimCluster.Shape(2, members, 1, 2, 3, 2), BROKERS);
            cluster.watch(state -> committed.put(state.version(), state));
            cluster.awaitGreen();
            bucket = cluster.bucket();
            reader = cluster.attach("reader");
            archive = new Archive(reader.node(), bucket.view(reader.node()));
        }

        void changeFor(int seconds) {
            for (int second = 0; second < seconds; second++) {
                Map<String, byte[]> value = Map.of("test/" + world.nowNs(), new byte[1]);
                reader.node().detach(reader.metadata().commit(new Command.Put(Map.of(), value, List.of())));
                world.runFor(Duration.ofSeconds(1));
            }
        }

        void settle() {
            world.runFor(Duration.ofSeconds(15));
        }

        Archive.Reading read() {
            return world.await(archive.read()).orElseThrow();
        }

        void assertHasWhatCountsAsArchived() {
            long promised = ArchiveState.of(cluster.state()).archivedVersion();
            Archive.Reading found = read();
            assertThat(found.whole()).isTrue();
            assertThat(found.state().version()).isGreaterThanOrEqualTo(promised);
            assertThat(found.state()).isEqualTo(committed.get(found.state().version()));
        }

        void assertStoppedByTheArchive() {
            settle();
            assertThat(cluster.condition("metadata-1").waitingFor()).contains("the archive");
            assertThat(cluster.process("writer-1").metadata().state().shards())
                    .allMatch(shard -> shard.owner().isEmpty());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theArchiveHoldsEveryArchivedVersionThroughCrashesLatePutsAndLateListings(long seed) {
        Rig rig = new Rig(seed, 3);
        Clients clients = new Clients(rig.cluster);
        rig.changeFor(2);
        rig.bucket.setListingLag(Duration.ZERO, Duration.ofSeconds(8));
        List<String> victims = rig.cluster.names(Role.OBJECT_LOG, Role.METADATA);
        for (int round = 0; round < 10; round++) {
            rig.bucket.setChaos(0.05);
            rig.reader.node().detach(clients.order(round % 2 == 0 ? OBJECTS : BROKERS, clients.allShards()));
            rig.world.runFor(Duration.ofMillis(rig.world.random().nextInt(20)));
            rig.cluster.reboot(victims.get(rig.world.random().nextInt(victims.size())));
            rig.changeFor(4);
            rig.bucket.setChaos(0);
            rig.assertHasWhatCountsAsArchived();
        }
        long latest = rig.cluster.state().version();
        rig.settle();

        assertThat(ArchiveState.of(rig.cluster.state()).covers(latest)).isTrue();
        rig.assertHasWhatCountsAsArchived();
    }

    @Test
    void anotherServiceGoesOnPastAnObjectThatNeverArrives() {
        Rig rig = new Rig(1, 3);
        rig.changeFor(2);
        rig.bucket.setListingLag(Duration.ofHours(1), Duration.ofHours(1));
        String first = ArchiveState.of(rig.cluster.state()).claim().node();
        rig.bucket.hold(call -> call.node().equals(first));
        rig.changeFor(2);
        long version = rig.cluster.state().version();
        rig.changeFor(3);

        assertThat(rig.read().state().version()).isGreaterThan(version);
        rig.assertHasWhatCountsAsArchived();
    }

    @Test
    void anIdleClusterArchivesNothing() {
        Rig rig = new Rig(1, 3);
        rig.settle();
        long version = rig.cluster.state().version();
        rig.settle();

        assertThat(rig.cluster.state().version()).isEqualTo(version);
        assertThat(ArchiveState.of(rig.cluster.state()).covers(version)).isTrue();
    }

    @Test
    void oldObjectsAreDeleted() {
        Rig rig = new Rig(1, 3);
        rig.changeFor(80);

        assertThat(rig.bucket.keys(Archive.PREFIX)).hasSizeBetween(9, 30);
        rig.assertHasWhatCountsAsArchived();
    }

    @Test
    void damageToAnyObjectGivesACommittedStateAndSaysWhetherItIsTheLast() {
        Rig rig = new Rig(1, 3);
        rig.changeFor(20);
        rig.settle();
        ClusterState last = rig.read().state();
        int shortened = 0;
        for (String key : rig.bucket.keys(Archive.PREFIX)) {
            Map<String, byte[]> sound = Map.copyOf(rig.bucket.objects().subMap(key, true, key, true));
            rig.bucket.damage(key, 5);
            Archive.Reading found = rig.read();
            rig.bucket.objects().putAll(sound);

            assertThat(found.state()).isEqualTo(rig.committed.get(found.state().version()));
            assertThat(found.whole()).isEqualTo(found.state().equals(last));
            shortened += found.whole() ? 0 : 1;
        }
        assertThat(shortened).isPositive();
    }

    @Test
    void aLaterTimelineStopsTheClusterAndLeavesItsArchiveReadable() {
        Rig rig = new Rig(1, 3);
        rig.settle();
        rig.world.await(rig.archive.claim(1));
        long found = rig.read().state().version();
        rig.changeFor(2);

        rig.assertStoppedByTheArchive();
        assertThat(ArchiveState.of(rig.cluster.state()).archivedVersion()).isEqualTo(found);
    }

    @Test
    void aLaterTimelineStopsAnIdleCluster() {
        Rig rig = new Rig(1, 3);
        rig.settle();
        rig.world.await(rig.archive.claim(1));

        rig.assertStoppedByTheArchive();
    }

    @Test
    void theArchivesEndStopsOldMetadataThatNoNodeKnowsToBeOld() {
        Rig rig = new Rig(1, 1);
        rig.changeFor(2);
        SimDisk old = rig.cluster.node("metadata-1").disk().copy();
        rig.changeFor(50);
        rig.reader.node().kill();
        List<String> names = rig.cluster.names();
        names.forEach(name -> rig.cluster.node(name).kill());
        rig.settle(); // Heartbeats that are under way would give the old disk away.
        names.forEach(rig.cluster::forgetSeenVersion);
        names.forEach(name -> rig.cluster.start(
                name, name.equals("metadata-1") ? old : rig.cluster.node(name).disk()));

        rig.assertStoppedByTheArchive();
    }
}
