package dev.shardlog.objectlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.runtime.Presence;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.TestAppender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deletion and compaction. Shards 0 and 2 are on {@code log-0}. */
class CleanupTest {
    private final Scene scene = new Scene(2, Tunings.SMALL);
    private final TestAppender laggard = scene.open(0);
    private final TestAppender neighbour = scene.open(2);

    @Test
    void deadSegmentsAreDeletedWithinSeconds() {
        scene.write(10, laggard, neighbour);
        scene.registry.trim(laggard.segment());
        scene.registry.trim(neighbour.segment());
        assertThat(scene.millisFor(() -> scene.until("cleanup", scene::isClean)))
                .isLessThan(1500);
    }

    @ParameterizedTest
    @CsvSource({"DELETE, log/shared/", "DELETE, log/packs/", "LIST, log/shared/", "LIST, log/packs/"})
    void cleanupThatKeepsFailingIsReportedUntilItWorks(Verb verb, String prefix) {
        scene.write(20, 1000, List.of(laggard));
        scene.end(laggard);
        scene.until("compaction", () -> scene.shared().isEmpty());
        scene.write(2, neighbour);
        SimBucket.Rule refusal =
                scene.bucket.refuse(call -> call.verb() == verb && call.key().startsWith(prefix));
        scene.registry.trim(laggard.segment());
        scene.registry.trim(neighbour.segment());
        scene.pass(10_000);
        assertThat(scene.registry.condition("log-0").problems()).isEmpty();
        scene.pass(30_000);
        assertThat(scene.registry.condition("log-0").problems())
                .singleElement()
                .asString()
                .startsWith("cleanup cannot");

        refusal.lift();
        scene.until(
                "cleanup",
                () -> scene.isClean()
                        && scene.registry.condition("log-0").problems().isEmpty());
    }

    @Test
    @Tag("trap-25")
    void aLaggardPinsOnlyItsOwnData() {
        scene.write(20, 1000, List.of(laggard, neighbour));
        scene.end(laggard);
        scene.registry.trim(neighbour.segment());
        scene.until("compaction", () -> scene.bucket.keys(Keys.LOG).isEmpty());
        assertThat(scene.services.storedBytes()).isBetween(20_000L, 22_000L);
        scene.assertHolds(laggard, 20);

        scene.registry.trim(laggard.segment());
        assertThat(scene.millisFor(() -> scene.until("cleanup", scene::isClean)))
                .isLessThan(1500);
    }

    @Test
    void aLaggardPinsOnlyItsOwnDataInAStoreThatIsTooFullForTheUploadsThatWait() {
        scene.write(20, 1000, List.of(laggard, neighbour));
        scene.bucket.setCapacity(30_000, key -> key.contains("/o-"));
        TestAppender waiting = scene.open(4);
        for (long bytes = 0; bytes < Tunings.SMALL.shareBytes(); bytes += 1000) {
            waiting.append(1, 1000);
        }
        scene.pass(1000);
        scene.end(laggard);
        scene.registry.trim(neighbour.segment());
        scene.until("room for an upload", () -> waiting.durable() > 0);
        scene.assertHolds(laggard, 20);
    }

    @Test
    void onePackHoldsSeveralSegmentsOfAShardAndStaysUntilTheLastIsDead() {
        TestAppender second = scene.open(new SegmentId(0, 1, 1));
        scene.write(3, laggard, second);
        scene.end(laggard);
        scene.end(second);
        scene.until("compaction", () -> scene.shared().isEmpty());
        assertThat(scene.bucket.keys(Keys.PACKS)).hasSize(1);

        scene.registry.trim(laggard.segment());
        scene.services.losePowerAndRestart();
        scene.pass(5000);
        scene.assertHolds(second, 3);
        scene.registry.trim(second.segment());
        scene.until("cleanup", scene::isClean);
    }

    @Test
    void aPackStaysWhileASegmentBetweenTwoDeadOnesLives() {
        TestAppender middle = scene.open(new SegmentId(0, 1, 1));
        TestAppender last = scene.open(new SegmentId(0, 1, 2));
        scene.write(3, laggard, middle, last);
        List.of(laggard, middle, last).forEach(scene::end);
        scene.until("compaction", () -> scene.shared().isEmpty());
        assertThat(scene.bucket.keys(Keys.PACKS)).hasSize(1);

        scene.registry.trim(laggard.segment());
        scene.registry.trim(last.segment());
        scene.pass(5000);
        scene.assertHolds(middle, 3);
        scene.registry.trim(middle.segment());
        scene.until("cleanup", scene::isClean);
    }

    @Test
    @Tag("trap-26")
    void sweepsLeaveAnOpenSegmentAloneThoughItsUploadIsUnanswered() {
        SimBucket.Rule slow = scene.bucket.holdReplies(Scene::isUpload);
        laggard.appendBlocks(1);
        scene.until("the object lands", () -> slow.hits() > 0);
        String first = scene.shared().getFirst();
        assertThat(scene.requestsFor(Verb.LIST, () -> scene.pass(20_000))).isPositive();
        assertThat(scene.shared()).contains(first);

        slow.lift();
        scene.until("confirmation", laggard::allDurable);
        scene.assertHolds(laggard, 1);
    }

    @Test
    @Tag("trap-26")
    void aSlowReaderFollowsItsBlocksIntoAPack() {
        scene.write(3, laggard);
        scene.end(laggard);
        scene.services.kill("log-0");
        scene.pass(1500);
        SimBucket.Rule slow = scene.bucket.hold(call -> call.verb() == Verb.GET);
        CompletableFuture<List<Block>> read = scene.loglet(laggard).read(0, 3, 1000);
        scene.until("the read is on its way", () -> slow.hits() == 3);
        slow.stopMatching();
        scene.until("compaction", () -> scene.shared().isEmpty());
        assertThat(read).isNotDone();

        slow.lift();
        assertThat(Block.join(scene.world.await(read))).isEqualTo(Block.join(laggard.sentBelow(3)));
    }

    @ParameterizedTest
    @CsvSource({
        "GET, log/shared/, false",
        "PUT, log/packs/, false",
        "PUT, log/packs/, true",
        "DELETE, log/shared/, false",
        "DELETE, log/shared/, true"
    })
    @Tag("trap-26")
    void compactionSurvivesACrashAtEachStep(Verb verb, String prefix, boolean afterItActs) {
        scene.write(12, 1000, List.of(laggard, neighbour));
        scene.pass(100);
        Predicate<SimBucket.Call> step = call -> call.verb() == verb
                && call.key().startsWith(prefix)
                && call.node().equals("log-0");
        SimBucket.Rule stuck = afterItActs ? scene.bucket.holdReplies(step) : scene.bucket.hold(step);
        scene.end(laggard);
        scene.end(neighbour);
        scene.until("the step is reached", () -> stuck.hits() > 0);
        scene.services.kill("log-0");
        scene.until(
                "another service finishes", () -> scene.bucket.keys(Keys.LOG).isEmpty());
        stuck.lift();
        scene.assertHolds(laggard, 12);
        scene.assertHolds(neighbour, 12);

        scene.registry.trim(laggard.segment());
        scene.registry.trim(neighbour.segment());
        scene.until("cleanup", scene::isClean);
    }

    @Test
    @Tag("trap-26")
    void sharedObjectsStayUntilTheirPackIsStored() {
        scene.write(3, laggard);
        SimBucket.Rule refused = scene.bucket.refuse(
                call -> call.verb() == Verb.PUT && call.key().startsWith(Keys.PACKS));
        scene.end(laggard);
        scene.pass(20_000);
        assertThat(refused.hits()).isPositive();
        assertThat(scene.bucket.count(Verb.DELETE)).isZero();

        refused.lift();
        scene.until("compaction", () -> scene.shared().isEmpty());
        scene.assertHolds(laggard, 3);
    }

    @Test
    @Tag("trap-36")
    void aServiceWithStaleMetadataDeletesNothing() {
        scene.services.kill("log-0");
        scene.pass(10);
        scene.registry.cutOff("log-1");
        scene.services.restart("log-0");
        scene.pass(10);
        TestAppender unheardOf = scene.open(new SegmentId(0, 2, 0));
        scene.write(3, unheardOf);
        SimBucket.Rule surveys = scene.bucket.holdReplies(
                call -> call.node().equals("log-1") && call.key().contains("/o-"));
        scene.until("the stale service surveys them", () -> surveys.hits() > 0);
        surveys.lift();

        assertThat(scene.requestsFor(Verb.DELETE, () -> scene.pass(20_000))).isZero();
    }

    @Test
    @Tag("trap-27")
    void anotherClusterInTheBucketIsLeftAlone() {
        SimNode node = scene.world.start("stranger");
        FakeRegistry theirs = new FakeRegistry(scene.world);
        Presence presence = theirs.join(node, "zone");
        new ObjectLog(
                node, node.network(), scene.bucket.view(node, "theirs/"), theirs.view(node), presence, Tunings.SMALL);
        Backend backend = new ObjectBackend(node, node.network(), theirs.view(node));
        TestAppender sameId = new TestAppender(
                laggard.segment(),
                backend.loglet(laggard.segment(), backend.place(0).orElseThrow()));
        scene.write(3, laggard, sameId);

        scene.registry.trim(laggard.segment());
        scene.pass(20_000);
        assertThat(scene.isClean()).isTrue();
        assertThat(scene.bucket.keys("theirs/log/shared/"))
                .as("three objects and their directory")
                .hasSize(4);
    }

    @Test
    void aDamagedBlockIsNeitherServedNorPacked() {
        scene.write(1, laggard);
        scene.services.restart("log-0");
        byte[] object = requireNonNull(scene.bucket.objects().get(scene.shared().getFirst()));
        object[object.length - 1] ^= 1;
        scene.end(laggard);
        scene.pass(10_000);

        assertThat(scene.bucket.keys(Keys.PACKS)).isEmpty();
        assertThatThrownBy(() -> scene.world.await(scene.loglet(laggard).read(0, 1, 1000)))
                .hasMessageContaining("is damaged");
    }
}
