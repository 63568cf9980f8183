package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seals, fences and tails. Shards 0 and 2 are on {@code log-0}. */
class FencingTest {
    private final Scene scene = new Scene(2, Tunings.SMALL);
    private final TestAppender appender = scene.open(0);

    /** From the node that asks for the seal and from the service that it turns to, but not from the writer. */
    private void hideTheHolderFromTheSealer() {
        scene.world
                .wires()
                .drop(message ->
                        !message.from().equals("writer") && message.to().equals("log-0"));
    }

    @Test
    void aLiveServiceSealsWithoutAFenceOrARequest() {
        scene.write(3, appender);
        assertThat(scene.requestsFor(
                        Verb.LIST,
                        () -> assertThat(scene.sealAndFindTail(appender)).isEqualTo(3)))
                .isZero();
        assertThat(scene.bucket.keys("fences/")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Tag("trap-22")
    void anUploadThatSucceedsAfterFenceAndCleanupIsNotConfirmed(boolean registryAnswers) {
        scene.write(2, appender);
        SimBucket.Rule stalled = scene.bucket.hold(Scene::isUpload);
        appender.appendBlocks(1);
        scene.until("the upload stalls", () -> stalled.hits() > 0);
        hideTheHolderFromTheSealer();
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(2);
        // Each case leaves the uploader one fence to find, and no news of a trim.
        if (registryAnswers) {
            scene.bucket.objects().remove(Keys.fence(scene.holder(appender).incarnation()));
        } else {
            scene.registry.cutOff("log-0");
            scene.registry.trim(appender.segment());
            scene.until("cleanup", () -> scene.shared().isEmpty());
        }

        stalled.lift();
        scene.until("the appender breaks", () -> appender.broken() != null);
        assertThat(appender.durable()).isEqualTo(2);
        scene.registry.reconnect("log-0");
        scene.registry.trim(appender.segment());
        scene.until("the late object is deleted", scene::isClean);
        assertThat(scene.bucket.keys("fences/")).hasSize(registryAnswers ? 0 : 1);
    }

    @Test
    void aSealTurnsToAnotherServiceAsSoonAsItsHolderIsJudgedDown() {
        scene.write(1, appender);
        hideTheHolderFromTheSealer();
        CompletableFuture<Long> sealed = scene.loglet(appender).findTail();
        scene.pass(20);
        scene.services.kill("log-0");

        long waited = scene.millisFor(() -> scene.until(
                "a fence", () -> scene.registry.isFenced(scene.holder(appender).incarnation())));
        assertThat(waited).as("the wait for a fence").isLessThan(100);
        assertThat(scene.world.await(sealed)).isEqualTo(1);
    }

    @Test
    void theSealerListsOnlyAfterBothFencesAreStored() {
        scene.write(1, appender);
        hideTheHolderFromTheSealer();
        SimBucket.Rule fence =
                scene.bucket.hold(call -> call.verb() == Verb.PUT && call.key().startsWith("fences/"));
        scene.registry.cutOff("log-0");
        CompletableFuture<Long> sealed = scene.loglet(appender).findTail();
        scene.until(
                "one fence is stored",
                () -> fence.hits() > 0
                        && scene.registry.isFenced(scene.holder(appender).incarnation()));
        scene.write(3, appender);
        assertThat(sealed).isNotDone();

        fence.lift();
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(4);
    }

    @Test
    @Tag("trap-23")
    void aPutThatLandsAfterTheEndIsNeverReadAndIsDeleted() {
        scene.write(2, appender);
        SimBucket.Rule late = scene.bucket.hold(Scene::isUpload);
        appender.appendBlocks(1);
        scene.pass(SimBucket.TIMEOUT.toMillis() + 1000);
        scene.services.kill("log-0");
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(2);
        scene.end(appender);
        scene.until("the segment is packed", () -> scene.shared().isEmpty());

        late.lift();
        scene.until("the put lands", () -> !scene.shared().isEmpty());
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(2);
        scene.assertHolds(appender, 2);
        scene.until("it is deleted", () -> scene.shared().isEmpty());
        scene.assertHolds(appender, 2);
    }

    @Test
    @Tag("trap-24")
    void aPutWhoseReplyIsLostIsCarriedAgainAndReadOnce() {
        SimBucket.Rule lost = scene.bucket.holdReplies(
                call -> Scene.isUpload(call) && call.key().endsWith("0000"));
        scene.write(3, appender);
        assertThat(lost.hits()).isPositive();
        assertThat(scene.shared()).hasSize(4);

        scene.services.kill("log-0");
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(3);
        scene.assertHolds(appender, 3);
    }

    @Test
    @Tag("trap-24")
    void anObjectBeyondAGapIsNeitherConfirmedNorCounted() {
        scene.write(1, appender);
        SimBucket.Rule never = scene.bucket.hold(Scene::isUpload);
        // Too large for the budget for carrying.
        appender.append(1, 10_000);
        scene.until("the upload is on its way", () -> never.hits() > 0);
        scene.pass(30);
        never.stopMatching();
        appender.appendBlocks(1);
        scene.pass(500);
        assertThat(scene.shared()).hasSize(2);
        assertThat(appender.durable()).isEqualTo(1);

        scene.services.kill("log-0");
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(1);
    }

    @Test
    @Tag("trap-25")
    void sealingAndTrimmingOneSegmentOfAnObjectLeavesTheOther() {
        TestAppender neighbour = scene.open(2);
        SimBucket.Rule slow = scene.bucket.hold(Scene::isUpload);
        appender.appendBlocks(1);
        neighbour.appendBlocks(1);
        scene.until("the upload is on its way", () -> slow.hits() > 0);
        assertThat(scene.sealAndFindTail(appender)).isZero();
        slow.lift();
        scene.until("both hear", () -> neighbour.allDurable() && appender.broken() != null);
        assertThat(appender.durable()).isZero();
        assertThat(Table.parse(scene.bucket.objects().get(scene.shared().getFirst()), 0)
                        .runs())
                .hasSize(2);

        scene.registry.trim(appender.segment());
        scene.pass(10_000);
        scene.services.restart("log-0");
        scene.assertHolds(neighbour, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Tag("trap-41")
    void aSealedSegmentIsRefusedByEveryOtherRunOfAService(boolean sameName) {
        scene.write(2, appender);
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(2);
        scene.services.restart("log-0");
        byte[] next = Block.join(List.of(Block.of(appender.segment(), 2, 1, new byte[1])));

        assertThatThrownBy(() -> scene.world.await(scene.otherNode
                        .network()
                        .call(
                                World.addressOf(sameName ? "log-0" : "log-1"),
                                new ServiceMessages.UploadBlocks(
                                        scene.holder(appender).incarnation(), 0, next, List.of(), 2000),
                                Duration.ofSeconds(1))))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.SEALED));
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(2);
    }

    @Test
    @Tag("trap-8")
    void aFenceMayComeBeforeTheFirstAppendAndTheServiceCarriesOn() {
        hideTheHolderFromTheSealer();
        assertThat(scene.sealAndFindTail(appender)).isZero();
        appender.appendBlocks(1);
        scene.until("the appender breaks", () -> appender.broken() != null);
        assertThat(appender.durable()).isZero();

        scene.pass(50);
        TestAppender next = scene.open(new SegmentId(0, 2, 0));
        scene.write(1, next);
        assertThat(scene.holder(next).name()).isEqualTo("log-0");
        assertThat(scene.holder(next)).isNotEqualTo(scene.holder(appender));
    }

    @Test
    @Tag("trap-15")
    void anAppendAndASealFromAnEarlierRoundChangeNothing() {
        scene.write(2, appender);
        Wires.Rule delayed = scene.world
                .wires()
                .hold(message -> !message.answer()
                        && (message.request() instanceof ServiceMessages.UploadBlocks
                                || message.request() instanceof ServiceMessages.SealUploads));
        appender.appendBlocks(1);
        scene.otherNode.detach(scene.loglet(appender).findTail());
        scene.pass(10);
        scene.end(appender);
        scene.pass(1000);
        delayed.stopMatching();
        TestAppender later = scene.open(new SegmentId(0, 1, 2));
        scene.write(2, later);

        assertThat(delayed.hits()).isGreaterThanOrEqualTo(3);
        delayed.lift();
        scene.write(2, later);
        assertThat(scene.shared()).hasSize(6);
        scene.assertHolds(appender, 2);
        scene.assertHolds(later, 4);
    }

    @Test
    @Tag("trap-27")
    void recoveryReadsEveryPageFromAStoreThatThrottles() {
        scene.write(30, appender);
        scene.services.kill("log-0");
        scene.bucket.setPageSize(3);
        scene.bucket.setErrors(0.3);
        assertThat(scene.requestsFor(
                        Verb.LIST,
                        () -> assertThat(scene.sealAndFindTail(appender)).isEqualTo(30)))
                .isGreaterThan(10);
        scene.assertHolds(appender, 30);
    }

    @Test
    void aLostObjectIsAnErrorAndNotAShorterLog() {
        scene.write(3, appender);
        scene.services.kill("log-0");
        scene.bucket.objects().remove(scene.shared().get(1));
        scene.pass(10);

        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("lacks the object with offset 1");
        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).read(1, 3, 1000)))
                .hasMessageContaining("lacks offset 1");
    }

    @Test
    void aDamagedTableIsAnErrorAndNotAShorterLog() {
        scene.write(3, appender);
        scene.services.kill("log-0");
        scene.bucket.damage(scene.shared().getLast(), 30);
        scene.bucket.damage(scene.shared().getLast(), 100); // Else its block would repair the table.
        scene.pass(10);

        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("checksum");
        scene.assertHolds(appender, 2);
    }

    @Test
    void writesGoOnWithoutTheMetadata() {
        scene.registry.cutOff("log-0");
        scene.registry.cutOff("writer");
        assertThat(scene.millisFor(() -> scene.write(20, appender))).isLessThan(1000);
        assertThat(scene.bucket.count(Verb.GET)).isGreaterThanOrEqualTo(20);
    }
}
