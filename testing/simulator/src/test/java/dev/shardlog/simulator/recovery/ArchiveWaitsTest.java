package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What waits for the archive of the metadata, and what goes on without it. */
final class ArchiveWaitsTest {
    private static final class Rig {
        final World world = new World(1);
        final SimCluster cluster;
        final SimBucket bucket;
        final Http http;

        Rig(String backend) {
            cluster = new SimCluster(world, new SimCluster.Shape(1, 3, 1, 1, 3, 2, 2, Duration.ofSeconds(1)), backend);
            cluster.awaitGreen();
            bucket = cluster.bucket();
            http = new Http(cluster, "app");
            write();
        }

        void write() {
            http.await("PUT /shop/_doc/1", "{\"price\":1}");
        }

        SimBucket.Rule stallArchive() {
            return bucket.refuse(
                    call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(Archive.PREFIX));
        }

        ClusterState archived() {
            return world.await(new Archive(http.node, bucket.view(http.node)).read())
                    .orElseThrow()
                    .state();
        }

        String backend() {
            return requireNonNull(cluster.state().shard(0).chain().open()).backend();
        }

        void until(String what, BooleanSupplier condition) {
            world.runUntil(Duration.ofMinutes(2), what, condition);
        }
    }

    @Test
    void aProducersNameIsArchivedWithoutWaitingForTheNextSecond() {
        Rig rig = new Rig(BROKERS);
        long startNs = rig.world.nowNs();
        for (String verb : List.of("PUT", "PUT", "DELETE")) {
            rig.http.await(verb + " /_log/producers/feed", "");
        }
        assertThat(Duration.ofNanos(rig.world.nowNs() - startNs)).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PUT /other       | {}                                                 | indexes/
            PUT /shop/_doc/2 | {"color":"red"}                                    | fields/
            POST /_aliases   | {"actions":[{"add":{"index":"shop","alias":"a"}}]} | names/
            DELETE /shop     | ''                                                 | names/
            PUT /_index_template/t | {"index_patterns":["t*"]}                    | templates/
            PUT /_tokens/app | {"rights":["read"]}                                | token/
            """)
    void aChangeOfNamesIsArchivedBeforeItIsAnswered(String route, String body, String prefix) {
        Rig rig = new Rig(BROKERS);
        rig.bucket.setSpeed(SimBucket.Speed.S3);
        ClusterState before = rig.cluster.state();

        rig.http.await(route, body);
        rig.stallArchive();

        ClusterState after = rig.cluster.state();
        assertThat(ArchiveState.namesVersion(after))
                .isGreaterThan(before.version())
                .isLessThanOrEqualTo(ArchiveState.of(after).archivedVersion());
        assertThat(rig.archived().values(prefix))
                .isEqualTo(after.values(prefix))
                .isNotEqualTo(before.values(prefix));
        assertThat(ArchiveState.debt(after)).isZero();
    }

    @Test
    void withoutTheArchiveAnAnswerLeavesADebtAndWritesLeaveTheBucketUntilItIsPaid() {
        Rig rig = new Rig(OBJECTS);
        SimBucket.Rule stall = rig.stallArchive();
        rig.write();
        assertThat(rig.backend()).isEqualTo(OBJECTS);

        rig.http.await("PUT /other", "{}");
        assertThat(ArchiveState.isInDebt(rig.cluster.state())).isTrue();
        rig.write();
        assertThat(rig.backend()).isEqualTo(BROKERS);

        stall.lift();
        rig.cluster.awaitGreen();
        assertThat(ArchiveState.isInDebt(rig.cluster.state())).isFalse();
    }

    @Test
    void withoutTheArchiveADeletionGoesOnByADebt() {
        Rig rig = new Rig(BROKERS);
        rig.stallArchive();

        rig.http.await("DELETE /shop", "");

        assertThat(ArchiveState.isInDebt(rig.cluster.state())).isTrue();
        assertThat(rig.http.await("PUT /shop/_doc/1", "{}").get("result").asString())
                .isEqualTo("created");
    }

    @Test
    void aServiceStoresNothingUntilItsJoinIsArchived() {
        Rig rig = new Rig(OBJECTS);
        SimBucket.Rule stall = rig.stallArchive();
        rig.cluster.names(Role.OBJECT_LOG).forEach(rig.cluster::reboot);
        rig.world.runFor(Duration.ofMillis(100));
        List<String> before = rig.bucket.keys(ObjectLog.DATA_PREFIX);

        rig.write();

        assertThat(rig.bucket.keys(ObjectLog.DATA_PREFIX)).isEqualTo(before);
        stall.lift();
        rig.cluster.awaitGreen();
    }

    @Test
    void logAndOldSnapshotsAreKeptUntilANewSnapshotsPointerIsArchived() {
        Rig rig = new Rig(BROKERS);
        rig.until("the first snapshot frees log", () -> rig.cluster.state().needed(0) > 0);
        long needed = rig.cluster.state().needed(0);
        List<String> first = rig.bucket.keys(SnapshotPointers.PREFIX);
        SimBucket.Rule stall = rig.stallArchive();

        rig.write();
        rig.world.runFor(Duration.ofSeconds(30));

        assertThat(rig.bucket.keys(SnapshotPointers.PREFIX)).containsAll(first).hasSizeGreaterThan(first.size());
        assertThat(rig.cluster.state().needed(0)).isEqualTo(needed);
        stall.lift();
        rig.until("log is freed", () -> rig.cluster.state().needed(0) > needed);
        rig.until(
                "the first snapshot is swept",
                () -> !rig.bucket.keys(SnapshotPointers.PREFIX).containsAll(first));
    }

    @Test
    void aBucketThatIsTooFullForTheArchiveIsCleanedWithADebt() {
        Rig rig = new Rig(BROKERS);
        rig.until("the first snapshot frees log", () -> rig.cluster.state().needed(0) > 0);
        List<String> first = rig.bucket.keys(SnapshotPointers.PREFIX);
        ClusterState before = rig.cluster.state();
        rig.write();
        rig.until(
                "a second snapshot",
                () -> !rig.cluster
                        .state()
                        .values(SnapshotPointers.PREFIX)
                        .equals(before.values(SnapshotPointers.PREFIX)));

        rig.bucket.setQuota(1);

        rig.until(
                "the first snapshot is swept",
                () -> !rig.bucket.keys(SnapshotPointers.PREFIX).containsAll(first));
        assertThat(ArchiveState.isInDebt(rig.cluster.state())).isTrue();
    }
}
