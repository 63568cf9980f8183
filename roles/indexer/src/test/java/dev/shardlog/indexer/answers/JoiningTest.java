package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class JoiningTest {
    private static void buildOnePartition(Rig rig, List<String> replicas) {
        Layout resized = rig.state.layout().resizedTo(1);
        Partition whole = resized.next().getFirst();
        rig.commit(new LayoutCommand.Rearrange(
                resized.withNext(List.of(new Partition(whole.id(), whole.shards(), replicas)))));
        rig.world.runUntil(Duration.ofMinutes(2), "a snapshot", () -> Snapshot.of(rig.state, whole) != null);
        rig.awaitReady();
    }

    @Test
    void aCallerThatHasNotHeardOfAJoinStillGetsEachShardOnce() {
        Rig rig = new Rig(1, 4, 2).startAll();
        for (int id = 0; id < 100; id++) {
            rig.append(Write.upsert("shop", "p" + id, "{\"n\":" + id + "}"));
        }
        rig.refresh("shop");
        rig.awaitCleanup();
        buildOnePartition(rig, List.of("indexer-1", "indexer-2"));
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(100);

        rig.confirmedEarlier.add("gateway");
        rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(100);

        rig.confirmedEarlier.clear();
        rig.world.runFor(Duration.ofSeconds(10));
        rig.assertAgreesWithModel("shop");
        assertThat(rig.goneReads).isZero();
    }

    @ParameterizedTest(name = "between its rounds: {0}, silent: {1}")
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aSearchWhoseReplicaHasLeftGoesByTheNewLayout(boolean betweenRounds, boolean silent) {
        Rig rig = new Rig(1, 4, 2, 1, 2).startAll();
        for (int id = 0; id < 100; id++) {
            rig.append(Write.upsert("shop", "p" + id, "{\"title\":\"lamp\"}"));
        }
        rig.refresh("shop");
        rig.awaitCleanup();
        Layout resized = rig.state.layout().resizedTo(1);
        Partition whole = resized.next().getFirst();
        rig.commit(new LayoutCommand.Rearrange(
                resized.withNext(List.of(new Partition(whole.id(), whole.shards(), List.of("indexer-1"))))));
        rig.world.runUntil(Duration.ofMinutes(1), "a snapshot", () -> Snapshot.of(rig.state, whole) != null);
        rig.awaitReady();

        Wires.Rule surveys = hold(rig, IndexerMessages.SurveyPartitions.class);
        Wires.Rule searches = hold(rig, IndexerMessages.SearchPartitions.class);
        CompletableFuture<JsonReply> reply = rig.client
                .searching()
                .search("shop", SearchParameters.NONE, "{\"query\":{\"fuzzy\":{\"title\":\"lamp\"}}}".getBytes(UTF_8));
        rig.world.runUntil(Duration.ofSeconds(5), "both surveys", () -> surveys.hits() == 2);
        // The search's plan is confirmed meanwhile.
        rig.world.runFor(Duration.ofMillis(200));
        if (betweenRounds) {
            // The gateway hears of it first, so the old copies still answer the survey.
            rig.cutFromMetadata.addAll(rig.nodes.keySet());
            rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        }
        rig.world.runFor(Duration.ofSeconds(1));
        surveys.lift();
        rig.world.runUntil(Duration.ofSeconds(5), "both searches", () -> searches.hits() == 2);
        rig.cutFromMetadata.clear();
        if (!betweenRounds) {
            rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        }
        if (silent) {
            rig.nodes.get("indexer-2").kill();
        } else {
            rig.restart("indexer-2", new MemoryFolders());
        }
        long leftNs = rig.world.nowNs();
        searches.lift();

        assertThat(rig.await(reply).at("/hits/total/value").intValue()).isEqualTo(100);
        assertThat(Duration.ofNanos(rig.world.nowNs() - leftNs)).isLessThan(Duration.ofSeconds(silent ? 11 : 2));
    }

    @Test
    void aQuestionOfOutcomesWhoseReplicaHasLeftGoesByTheNewLayout() {
        Rig rig = new Rig(1, 4, 2, 1, 2).startAll();
        List<Write> writes = IntStream.range(0, 20)
                .mapToObj(id -> Write.upsert("shop", "p" + id, "{}"))
                .toList();
        rig.appendAll(writes);
        rig.refresh("shop");
        rig.awaitCleanup();
        buildOnePartition(rig, List.of("indexer-1"));

        Wires.Rule questions = hold(rig, IndexerMessages.GetOutcomes.class);
        CompletableFuture<List<Outcome>> outcomes = rig.client.documents().outcomes(rig.appendAll(writes));
        rig.world.runUntil(Duration.ofSeconds(5), "both questions", () -> questions.hits() == 2);
        rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        rig.restart("indexer-2", new MemoryFolders());
        questions.lift();

        assertThat(rig.world.await(outcomes)).allMatch(Outcome::isKnown);
    }

    private static Wires.Rule hold(Rig rig, Class<?> requests) {
        return rig.world.wires().hold(message -> requests.isInstance(message.request()));
    }

    @Test
    void aJoinEndsThoughItsParentsReplaceTheirSnapshotsFasterThanItReadsThem() {
        Rig rig = new Rig(1, 8, 1, 1, 8).startAll();
        Runnable write = () -> {
            for (int id = 0; id < 40; id++) {
                rig.append(Write.upsert("shop", "p" + id, "{\"n\":" + rig.world.nowNs() + "}"));
            }
        };
        write.run();
        rig.awaitCleanup();
        Layout resized = rig.state.layout().resizedTo(1);
        Partition whole = resized.next().getFirst();
        rig.commit(new LayoutCommand.Rearrange(
                resized.withNext(List.of(new Partition(whole.id(), whole.shards(), List.of("indexer-1"))))));

        for (int step = 0; step < 50 && Snapshot.of(rig.state, whole) == null; step++) {
            SimBucket.Rule slow = rig.bucket.hold(
                    call -> call.verb() == SimBucket.Verb.GET && !call.key().endsWith("manifest"));
            write.run();
            rig.world.runFor(Duration.ofSeconds(3));
            slow.lift();
        }
        assertThat(Snapshot.of(rig.state, whole))
                .as("the joined partition's snapshot")
                .isNotNull();
        rig.awaitReady();
        rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        rig.assertAgreesWithModel("shop");
    }

    @Test
    void aMetadataStoreThatHasNoClusterDeletesNoFiles() throws IOException {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.append(Write.upsert("shop", "p", "{}"));
        rig.awaitCleanup();
        MemoryFolders disk = rig.disks.get("indexer-1");
        rig.restart("indexer-1", disk);
        rig.state = ClusterState.UNCREATED;

        rig.world.runFor(Duration.ofMinutes(2));

        assertThat(disk.open(0).listAll()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJoinStartsFromFreshSnapshotsOrElseFromTheLog(boolean parentsCanUpload) {
        Rig rig = new Rig(1, 4, 2).startAll();
        rig.commit(new SettingsCommand.Configure(null, Duration.ofDays(2).toMillis()));
        rig.world.runFor(Duration.ofSeconds(1));
        rig.bucket.refuse(call -> !parentsCanUpload && call.key().matches("snapshots/[0-3]/.*"));
        for (int id = 0; id < 2000; id++) {
            rig.append(Write.upsert("shop", "p" + id % 100, "{\"n\":" + id + "}"));
        }
        rig.refresh("shop");
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(rig.state.values(Snapshot.PREFIX)).isEmpty();
        rig.recordsRead = 0;

        buildOnePartition(rig, List.of("indexer-1", "indexer-2"));

        assertThat(rig.recordsRead > 0).isEqualTo(!parentsCanUpload);
        rig.commit(new LayoutCommand.Rearrange(rig.state.layout().cutOver()));
        rig.assertAgreesWithModel("shop");
    }
}
