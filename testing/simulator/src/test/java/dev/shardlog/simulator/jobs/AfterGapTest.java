package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A gap in the log takes nothing from the replays of what comes after it. */
@Tag("slow")
class AfterGapTest {
    private static final List<String> IDS =
            IntStream.range(0, 12).mapToObj(n -> "sku-" + n).toList();

    private final JobScene scene = new JobScene(1, Duration.ofDays(2));

    AfterGapTest() {
        scene.ask("PUT /_log/settings", "{'archive':'off','changes':'true'}");
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        IDS.forEach(id -> scene.ask("PUT /shop/_doc/" + id, "{'stock':1}"));
        scene.world.runFor(Duration.ofSeconds(3));
    }

    private void recover(List<String> wiped) {
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        wiped.forEach(stopped::wipe);
        var _ = stopped.recover(new Declarations(Set.of(), Set.of(), true));
        stopped.start();
        scene.cluster.awaitGreen();
        assertThat(scene.cluster.state().shards())
                .noneMatch(shard -> shard.chain().gaps().isEmpty());
    }

    /** If the snapshot is the last copy, the gap takes the first writes from the log. */
    private void leaveGap(boolean snapshotIsLastCopy) {
        if (snapshotIsLastCopy) {
            IDS.forEach(id -> scene.ask("POST /shop/_update/" + id, "{'doc':{'colour':'red'}}"));
            scene.world.runFor(Duration.ofSeconds(310));
        }
        recover(snapshotIsLastCopy ? scene.cluster.names() : scene.cluster.names(Role.METADATA));
    }

    /** Once the next snapshot has replaced the one that the replicas crossed the gap from. */
    private void forgetRecentWrites() {
        scene.world.runFor(Duration.ofSeconds(310));
        scene.cluster.names(Role.INDEXER).forEach(scene.cluster::reboot);
        scene.cluster.awaitGreen();
    }

    private List<JsonNode> changesFrom(JsonNode positions) {
        List<JsonNode> changes = new ArrayList<>();
        for (int shard : scene.cluster.state().shardNumbers()) {
            JsonNode from = positions.isArray() ? positions.get(shard) : positions.get(Integer.toString(shard));
            changes.addAll(scene.ask("GET /_log/shards/" + shard + "/changes?from=" + from, "")
                    .get("changes")
                    .values());
        }
        return changes;
    }

    /** See hang-2013. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFeedOfChangesGivesWhatTheReplicasDid(boolean snapshotIsLastCopy) {
        leaveGap(snapshotIsLastCopy);
        JsonNode positions = scene.ask("POST /v1/_export", "").get("positions");
        IDS.forEach(id -> scene.ask("POST /shop/_update/" + id, "{'doc':{'stock':2}}"));
        List<JsonNode> live = changesFrom(positions);
        forgetRecentWrites();

        assertThat(changesFrom(positions))
                .hasSameSizeAs(IDS)
                .allMatch(change -> change.get("doc").has("colour") == snapshotIsLastCopy)
                .isEqualTo(live);
    }

    /** See hang-2013. */
    @Test
    void aReloadLearnsWhetherConditionsHeld() {
        leaveGap(false);
        String order = "{'reload':'shop','since':'" + scene.now() + "','loader':'a','loaded':%b}";
        scene.ask("POST /shop/_update/sku-1", "{'doc':{'stock':2}}");
        assertThat(scene.tryTo("PUT /shop/_create/sku-2", "{'stock':2}").status())
                .isEqualTo(409);
        forgetRecentWrites();
        scene.ask("PUT /_log/jobs/v2", order.formatted(false));
        List.of("sku-1", "sku-2").forEach(id -> scene.ask("PUT /v2/_doc/" + id, "{'stock':9}"));
        scene.ask("PUT /_log/jobs/v2", order.formatted(true));
        scene.awaitDone("v2");

        assertThat(scene.found("shop")).isEqualTo(Map.of("sku-1", 2L, "sku-2", 9L));
    }

    /** The log from before the snapshot lacks the gap's writes. See loss-2540. */
    @ParameterizedTest
    @ValueSource(strings = {"reindex", "restore"})
    void aJobWaitsForTheOnlySnapshotThatHasThem(String kind) {
        leaveGap(true);
        SimBucket.Rule errors = scene.cluster
                .bucket()
                .refuse(call -> call.verb() == SimBucket.Verb.GET && call.key().startsWith(SnapshotPointers.PREFIX));
        if (kind.equals("reindex")) {
            scene.ask("PUT /v2", "");
        }
        scene.ask(
                "PUT /_log/jobs/v2",
                kind.equals("reindex") ? "{'reindex':'shop'}" : JobScene.restoring("v1", scene.now()));
        scene.world.runFor(Duration.ofMinutes(2));
        errors.lift();
        scene.awaitDone("v2");

        assertThat(errors.hits()).isPositive();
        assertThat(scene.found("v2")).containsOnlyKeys(IDS);
    }

    @Test
    void aReindexFailsIfThatSnapshotIsLost() {
        leaveGap(true);
        SimBucket bucket = scene.cluster.bucket();
        bucket.refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(SnapshotPointers.PREFIX));
        List.copyOf(bucket.keys(SnapshotPointers.PREFIX)).forEach(bucket::lose);
        scene.ask("PUT /v2", "");
        scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");

        assertThat(scene.awaitEnd("v2").toString()).contains("failed", "gap");
        assertThat(scene.found("shop")).containsOnlyKeys(IDS);
    }

    /** See wrong-1720. */
    @ParameterizedTest
    @ValueSource(strings = {"one gap", "the snapshot is the last copy", "a later gap too"})
    void aRestoreRemembersTheDeletionsOfShardsThatStayedIdle(String history) {
        leaveGap(history.contains("snapshot"));
        IDS.forEach(id -> scene.tryTo("DELETE /shop/_doc/gone-" + id + "?version=10&version_type=external", ""));
        String at = scene.now();
        scene.world.runFor(Duration.ofMinutes(3));
        // New partitions take their snapshots at once.
        scene.ask("PUT /_log/settings", "{'partitions':'4'}");
        scene.world.runFor(Duration.ofSeconds(40));
        assertThat(scene.cluster.state().layout().partitions()).hasSize(4);
        if (history.contains("later")) {
            leaveGap(false);
        }
        scene.ask("POST /shop/_refresh", "");

        scene.restoreAndCheck("v1", at, "copy", scene.found("shop"));
        assertThat(IDS)
                .map(id -> scene.tryTo("PUT /copy/_doc/gone-" + id + "?version=5&version_type=external", "{}")
                        .status())
                .containsOnly(409);
    }
}
