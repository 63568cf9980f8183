package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.NO_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.losing;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.start;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.archive.Archive;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand.Configure;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.jobs.JobScene;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Old segments leave the brokers once the bucket is proved to have them, and are read from there. */
@Tag("slow")
final class BrokerRetentionTest {
    /** Its first segment has four writes, in as many packs, and has ended. */
    private static Scene withAnEndedSegment() {
        Scene scene = ClusterRecoveryTest.written(BROKERS, 0);
        for (int call = 0; call < 3; call++) {
            scene.call(0).await();
            scene.runMillis(2500);
        }
        endSegment(scene);
        return scene;
    }

    private static void endSegment(Scene scene) {
        scene.cluster.reboot("writer-1");
        scene.cluster.awaitGreen();
        scene.call(0).await();
        scene.runMillis(3000);
    }

    private static void commit(Scene scene, Command command) {
        scene.world.await(scene.clients.commit(command));
    }

    private static Segment first(Scene scene) {
        return scene.shard(0).chain().segments().getFirst();
    }

    private static List<String> packsOfFirst(Scene scene) {
        return scene.cluster.bucket().keys(Keys.sparesOf(first(scene).id()));
    }

    private static boolean isOnADisk(Scene scene) {
        SegmentId id = first(scene).id();
        return scene.cluster.names(Role.BROKER).stream()
                .flatMap(broker -> Rot.soundBlocks(scene.cluster.node(broker).disk()).stream())
                .anyMatch(block -> block.segment().equals(id));
    }

    /** Until each broker says that the first segment is gone. So few bytes are not worth rewriting a file. */
    private static void awaitFreed(Scene scene) {
        scene.until("the move", () -> first(scene).backend().equals(OBJECTS));
        scene.runMillis(8000);
        for (String broker : scene.cluster.names(Role.BROKER)) {
            Loglet copy = scene.cluster
                    .process("writer-1")
                    .backends()
                    .apply(BROKERS)
                    .loglet(first(scene).id(), new Placement(List.of(new Placement.Holder(broker, 0))));
            assertThatThrownBy(() -> scene.world.await(copy.read(0, 1, 1))).hasMessageContaining("was trimmed");
        }
        assertThat(first(scene).placement()).isEqualTo(Placement.SPARE);
    }

    @Test
    void aSegmentLeavesTheBrokersAtItsAgeAndNotBefore() {
        Scene scene = withAnEndedSegment();
        commit(scene, Configure.retainingOnBrokers(40_000));
        scene.runMillis(20_000);
        assertThat(first(scene).backend()).isEqualTo(BROKERS);

        awaitFreed(scene);
        assertThat(first(scene).label()).isEqualTo(first(scene).id() + "-archived");
        assertThat(packsOfFirst(scene)).as("small packs are merged").hasSize(1);
        assertThat(scene.verify()).isEqualTo(5);
    }

    @ParameterizedTest
    @EnumSource(names = {"PUT", "GET", "LIST"})
    void whileTheBucketFailsBrokersKeepAllAndTakeWrites(Verb failing) {
        Scene scene = withAnEndedSegment();
        SimBucket.Rule outage = scene.cluster.bucket().refuse(call -> call.verb() == failing);
        commit(scene, Configure.retainingOnBrokers(1));
        scene.runMillis(30_000);
        scene.call(0).await();
        assertThat(scene.cluster.state().isInUse(OBJECTS)).isFalse();
        assertThat(scene.cluster.condition("object-log-1").problems())
                .anyMatch(problem -> problem.contains("cannot leave the brokers"));

        outage.lift();
        awaitFreed(scene);
        assertThat(scene.verify()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void nothingLeavesTheBrokersForABucketWithALifecycleRule(boolean drains, boolean ruleComesInMidCopy) {
        Scene scene = withAnEndedSegment();
        SimBucket bucket = scene.cluster.bucket();
        if (drains) {
            commit(scene, Configure.retainingOnBrokers(3_000_000));
            scene.switchTo(OBJECTS);
            scene.runMillis(3000);
        }
        SimBucket.Rule trigger = bucket.refuse(call -> {
            if (!ruleComesInMidCopy
                    || (call.verb() == Verb.PUT
                            && call.key().startsWith(drains ? ObjectLog.DATA_PREFIX : Keys.SPARES))) {
                bucket.setLifecycleRule("rule-id=tidy");
            }
            return false;
        });
        commit(scene, drains ? new CopyCommand.StartDrain(BROKERS, OBJECTS, 1 << 20) : Configure.retainingOnBrokers(1));
        scene.runMillis(60_000);
        assertThat(first(scene).backend()).isEqualTo(BROKERS);
        assertThat(scene.cluster
                        .condition(drains ? "coordinator-1" : "object-log-1")
                        .toString())
                .contains("says that the bucket is unfit: a lifecycle rule");
        trigger.lift();
        bucket.setLifecycleRule(null);
        scene.until("the move", () -> first(scene).backend().equals(OBJECTS));
        assertThat(scene.verify()).isEqualTo(5);
    }

    @Test
    void noShardFallsBackToABucketWithALifecycleRule() {
        Scene scene = new Scene(1, BROKERS);
        scene.cluster.bucket().setLifecycleRule("rule-id=tidy");
        scene.call(0).await();
        scene.runMillis(60_000);
        assertThat(scene.cluster.condition("object-log-1").toString()).contains("a lifecycle rule");

        scene.cluster
                .names(Role.BROKER)
                .forEach(broker -> scene.cluster.node(broker).kill());
        var write = scene.call(0).attempt(Duration.ofSeconds(10));
        scene.until("the write ends", write::isDone);
        assertThat(write).as("acknowledged by a bucket that will delete it").isCompletedExceptionally();

        scene.cluster.bucket().setLifecycleRule(null);
        scene.runMillis(10_000);
        scene.call(0).await();
        assertThat(scene.open(0).backend()).isEqualTo(OBJECTS);
    }

    @Test
    void aShardThatWasOrderedToObjectsTakesNoWriteUnderALifecycleRule() {
        Scene scene = new Scene(1, OBJECTS);
        scene.cluster
                .names(Role.BROKER)
                .forEach(broker -> scene.cluster.node(broker).kill());
        scene.call(0).await();
        scene.cluster.bucket().setLifecycleRule("rule-id=tidy");

        var write = scene.call(0).attempt(Duration.ofSeconds(10));
        scene.until("the write ends", write::isDone);
        assertThat(write).as("acknowledged by a bucket that will delete it").isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLogIsSavedFromALifecycleRuleAndReturnsOnceThatIsRemoved(boolean isIdle) {
        Scene scene = new Scene(1, OBJECTS);
        SimBucket bucket = scene.cluster.bucket();
        scene.call(0).await();
        endSegment(scene);
        bucket.setLifecycleRule("rule-id=tidy");
        if (!isIdle) {
            scene.call(0).await();
            assertThat(scene.open(0).backend()).isEqualTo(BROKERS);
        }
        scene.runMillis(30_000);
        assertThat(scene.shard(0).chain().segments())
                .extracting(Segment::backend)
                .containsOnly(BROKERS);

        bucket.keys(ObjectLog.DATA_PREFIX).forEach(bucket::lose);
        bucket.setLifecycleRule(null);
        scene.until("the return", () -> scene.open(0).backend().equals(OBJECTS));
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(isIdle ? 3 : 4);
    }

    @Test
    void aServiceThatCannotReadTheRulesTakesNoWriteAndStopsNoOther() {
        Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 2, 0, Duration.ofHours(1)), OBJECTS);
        String blind = scene.open(0).placement().holders().getFirst().name();
        scene.cluster.bucket().hideRulesFrom(blind);
        scene.call(0).await();
        assertThat(scene.open(0).placement().holders())
                .noneMatch(holder -> holder.name().equals(blind));
        assertThat(scene.cluster.condition(blind).toString()).contains("its lifecycle rules are unknown");

        scene.switchTo(BROKERS);
        scene.call(0).await();
        SegmentId written = scene.open(0).id();
        commit(scene, Configure.retainingOnBrokers(1));
        scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);
        scene.until("the move", () -> scene.shard(0).chain().isArchived(written));
    }

    @Test
    void nothingLeavesTheBrokersForABucketThatFailsItsTrial() {
        Scene scene = withAnEndedSegment();
        SimBucket.Rule flaw = scene.cluster.bucket().refuse(call -> call.verb() == Verb.DELETE);
        scene.runMillis(30_000);
        commit(scene, Configure.retainingOnBrokers(1));
        scene.runMillis(30_000);
        assertThat(first(scene).backend()).isEqualTo(BROKERS);
        flaw.lift();
        awaitFreed(scene);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aServiceThatTheBucketRefusesLeavesItsShardsToTheOthers(boolean onlyPuts) {
        Scene scene = new Scene(1, new SimCluster.Shape(3, 3, 1, 2, 3, 2, 0, Duration.ofHours(1)), BROKERS);
        scene.cluster
                .bucket()
                .refuse(call -> call.node().equals("object-log-2") && (!onlyPuts || call.verb() == Verb.PUT));
        scene.clients.allShards().forEach(shard -> scene.call(shard).await());
        List<SegmentId> written = scene.clients.allShards().stream()
                .map(shard -> scene.open(shard).id())
                .toList();
        scene.until(
                "every shard's copy",
                () -> written.stream()
                        .noneMatch(id ->
                                scene.cluster.bucket().keys(Keys.sparesOf(id)).isEmpty()));
        scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);
        commit(scene, Configure.retainingOnBrokers(1));
        scene.until(
                "every shard's move",
                () -> written.stream()
                        .allMatch(id -> scene.shard(id.shard()).chain().isArchived(id)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainGoesRoundAServiceThatTheBucketRefuses(boolean onlyDeletes) {
        Scene scene = new Scene(1, new SimCluster.Shape(3, 3, 1, 2, 3, 2, 0, Duration.ofHours(1)), BROKERS);
        commit(scene, Configure.retainingOnBrokers(3_000_000));
        scene.clients.allShards().forEach(shard -> scene.call(shard).await());
        scene.switchTo(OBJECTS);
        scene.runMillis(3000);
        scene.cluster
                .bucket()
                .refuse(call -> call.node().equals("object-log-2") && (!onlyDeletes || call.verb() == Verb.DELETE));
        scene.runMillis(30_000);

        commit(scene, new CopyCommand.StartDrain(BROKERS, OBJECTS, 1 << 20));

        scene.until("the drain", () -> !scene.cluster.state().isInUse(BROKERS));
    }

    @Test
    void aTakeoverNeedsNoBucketAfterSegmentsHaveMovedThere() {
        Scene scene = withAnEndedSegment();
        Scene.Call call = scene.call(0);
        call.await();
        commit(scene, Configure.retainingOnBrokers(1));
        awaitFreed(scene);
        SimBucket.Rule outage = scene.cluster.bucket().refuse(any -> true);
        scene.cluster.reboot("writer-1");
        assertThat(call.await().position()).isEqualTo(5);
        assertThat(scene.call(0).await().position()).isEqualTo(6);
        outage.lift();
        assertThat(scene.verify()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost", "table", "block"})
    void aPackThatIsNoLongerSoundIsCopiedAgainFirst(String harm) {
        Scene scene = withAnEndedSegment();
        SimBucket bucket = scene.cluster.bucket();
        // A refused move leaves one merged pack, on which the next attempt would rely.
        var commits = scene.world
                .wires()
                .drop(message -> String.valueOf(message.request()).contains("AdoptSpare"));
        commit(scene, Configure.retainingOnBrokers(1));
        scene.runMillis(8000);
        scene.cluster.node("object-log-1").kill();
        commits.lift();
        assertThat(first(scene).backend()).isEqualTo(BROKERS);
        for (String key : packsOfFirst(scene)) {
            switch (harm) {
                case "lost" -> bucket.lose(key);
                case "table" -> bucket.damage(key, 30);
                default -> bucket.damage(key, bucket.objects().get(key).length - 1);
            }
        }

        scene.cluster.reboot("object-log-1");
        awaitFreed(scene);
        assertThat(scene.verify()).isEqualTo(5);
    }

    @Test
    void aPackThatNoListingShowsReplacesNothing() {
        Scene scene = ClusterRecoveryTest.written(BROKERS, 0);
        scene.cluster.bucket().setListingLag(Duration.ofSeconds(50), Duration.ofSeconds(50));
        scene.call(0).await();
        SegmentId unlisted = scene.shard(0).chain().covering(1).id();
        endSegment(scene);
        commit(scene, Configure.retainingOnBrokers(1));
        scene.runMillis(25_000);
        assertThat(scene.shard(0).chain().isArchived(unlisted)).isFalse();

        scene.cluster.bucket().setListingLag(Duration.ZERO, Duration.ZERO);
        scene.until("the move", () -> scene.shard(0).chain().isArchived(unlisted));
        assertThat(scene.verify()).isEqualTo(3);
    }

    @Test
    void aMoveThatTheMetadatasArchiveLacksIsUndoneByARecoveryWithNoLoss() {
        Scene scene = withAnEndedSegment();
        commit(scene, Configure.retainingOnBrokers(30_000));
        scene.runMillis(3000);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(Archive.PREFIX));
        scene.until("the move", () -> first(scene).backend().equals(OBJECTS));
        scene.runMillis(30_000);

        StoppedCluster stopped = losing(scene, Role.METADATA);
        stalled.lift();
        stopped.recover(NO_LOSS);
        start(scene, stopped);
        assertThat(scene.verify()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryFindsWhatHasMoved(boolean losesBrokers) {
        Scene scene = withAnEndedSegment();
        commit(scene, Configure.retainingOnBrokers(1));
        awaitFreed(scene);

        StoppedCluster stopped = losesBrokers ? losing(scene, Role.values()) : losing(scene, Role.METADATA);
        stopped.recover(losesBrokers ? ANY_LOSS : NO_LOSS);
        start(scene, stopped);
        assertThat(scene.shard(0).chain().gaps()).map(Gap::from).isEqualTo(losesBrokers ? List.of(5L) : List.of());
        SimConsumer late = scene.clients.consumer("late", true);
        assertThat(late.position(0)).isZero();
        late.follow();
        scene.until("it has read all", () -> late.position(0) >= 5);
    }

    @Test
    void aDrainBringsItBackForGoodSoThatTheLastServiceCanGo() {
        Scene scene = withAnEndedSegment();
        commit(scene, Configure.retainingOnBrokers(1));
        awaitFreed(scene);
        Command dismiss = new MemberCommand.Dismiss("object-log-1");
        assertThatThrownBy(() -> commit(scene, dismiss)).hasMessageContaining("drain it first");

        commit(scene, new CopyCommand.StartDrain(OBJECTS, BROKERS, 1 << 20));
        scene.until(
                "the drain's end", () -> scene.cluster.state().backend(OBJECTS).drain() == null);
        scene.runMillis(10_000);
        commit(scene, dismiss);
        scene.until("it has left", () -> scene.cluster.state().hasLeft("object-log-1"));
        scene.cluster.turnOffRemoved();
        assertThat(scene.verify()).isEqualTo(5);
    }

    /** Each crash follows a request for a spare pack, so it falls into a copy, a proof or a deletion. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void crashesInTheMiddleOfMovesLoseNothing(long seed) {
        Scene scene = new Scene(seed, new SimCluster.Shape(3, 3, 1, 2, 3, 2, 0, Duration.ofHours(1)), BROKERS);
        RandomGenerator random = scene.world.random();
        scene.cluster.bucket().setSpeed(SimBucket.Speed.S3);
        commit(scene, Configure.retainingOnBrokers(1));
        scene.clients.pipeline(Duration.ofMillis(50), ProducerOptions.DEFAULT);
        int[] requests = {0};
        scene.cluster.bucket().refuse(call -> {
            requests[0] += call.key().startsWith(Keys.SPARES) ? 1 : 0;
            return false;
        });
        for (int crash = 0; crash < 16; crash++) {
            int goal = requests[0] + random.nextInt(1, 40);
            scene.until("work on packs", () -> requests[0] >= goal);
            scene.runMillis(random.nextInt(100));
            List<String> victims = crash % 2 == 0 ? scene.cluster.names(Role.OBJECT_LOG) : scene.cluster.names();
            scene.cluster.reboot(victims.get(random.nextInt(victims.size())));
        }
        assertThat(scene.verify()).isGreaterThan(200);
        awaitFreed(scene);
        assertThat(isOnADisk(scene)).isFalse();
    }

    @Test
    void aRestoreAndTheFeedOfChangesOutliveTheBrokersCopy() {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        scene.ask("PUT /_log/settings", "{'broker_retention':'1s','changes':'true'}");
        Map<String, Long> early = scene.feedFor("shop", 10);
        String earlyAt = scene.now();
        Map<String, Long> last = scene.feedFor("shop", 10);
        String route = "GET /_log/shards/0/changes?from=0";
        var changes = scene.ask(route, "").get("changes");
        List<Segment> written = scene.cluster.state().shards().stream()
                .map(shard -> shard.chain().open())
                .toList();
        scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);
        scene.world.runUntil(
                Duration.ofMinutes(1),
                "the moves",
                () -> written.stream()
                        .allMatch(segment -> scene.cluster
                                .state()
                                .shard(segment.id().shard())
                                .chain()
                                .isArchived(segment.id())));
        scene.world.runFor(Duration.ofSeconds(5));

        scene.restoreAndCheck("shop", earlyAt, "early", early);
        assertThat(scene.ask(route, "").get("changes"))
                .isNotEmpty()
                .startsWith(changes.valueStream().toArray(JsonNode[]::new));
        assertThat(scene.found("shop")).isEqualTo(last);
    }
}
