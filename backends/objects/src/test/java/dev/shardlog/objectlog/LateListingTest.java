package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.Watermark;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Listings that are late, or have empty pages. Shards 0 and 2 are on {@code log-0}. */
class LateListingTest {
    private static final Duration FOR_GOOD = Duration.ofDays(1);
    private static final int MANY = 2 * (Watermark.STRAGGLERS + Watermark.STRIDE);

    private final Scene scene = new Scene(2, Tunings.SMALL);
    private final TestAppender appender = scene.open(0);

    private void lag(Duration lag) {
        scene.bucket.setListingLag(lag, lag);
    }

    private void leaveWideGap() {
        TestAppender earlier = scene.open(2);
        scene.write(MANY, earlier);
        scene.registry.trim(earlier.segment());
        scene.until("cleanup", scene::isClean);
    }

    private void assertRecovers(long tail) {
        scene.services.kill("log-0");
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(tail);
        scene.assertHolds(appender, tail);
    }

    @Test
    void aTakeoverReadsPastTheLastObjectListed() {
        scene.write(3, appender);
        lag(FOR_GOOD);
        scene.write(100, appender);
        assertRecovers(103);
    }

    @Test
    void aTakeoverFindsAnObjectThatLaterOnesWereListedBefore() {
        scene.refuseDirectories();
        lag(FOR_GOOD);
        scene.write(1, appender);
        lag(Duration.ZERO);
        TestAppender neighbour = scene.open(2);
        scene.write(MANY, neighbour);
        scene.registry.trim(neighbour.segment());
        scene.pass(5000);
        assertRecovers(1);
    }

    @Test
    void aTakeoverFindsObjectsBeyondAllThatCleanupHasDeleted() {
        leaveWideGap();
        lag(FOR_GOOD);
        scene.write(2, appender);
        assertRecovers(2);
    }

    @Test
    void aTakeoverFindsObjectsBeyondDeletedOnesThatAreStillListed() {
        TestAppender earlier = scene.open(2);
        scene.write(MANY, earlier);
        lag(FOR_GOOD);
        scene.registry.trim(earlier.segment());
        scene.pass(5000);
        scene.write(2, appender);
        assertRecovers(2);
    }

    @Test
    void aSiteThatLagsHidesNoObjectBeyondAGapOfCleanup() {
        leaveWideGap();
        scene.write(2, appender);
        scene.bucket.setLaggingSite(1, FOR_GOOD);
        assertRecovers(2);
    }

    @Test
    void aSiteThatLagsShortensNoSegmentThatHasLongBeenIdle() {
        scene.write(2, appender);
        TestAppender earlier = scene.open(2);
        scene.write(MANY, earlier);
        scene.registry.trim(earlier.segment());
        scene.until("cleanup", () -> scene.shared().size() == 2);
        TestAppender later = scene.open(new SegmentId(2, 1, 1));
        scene.write(2, later);
        scene.bucket.setLaggingSite(1, FOR_GOOD);
        scene.services.kill("log-0");
        scene.sealAndFindTail(later);
        scene.registry.trim(later.segment());
        scene.until(
                "a service that never saw the segment raises the watermark",
                () -> scene.shared().size() == 2);

        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.pass(1000);
        scene.bucket.setLaggingSite(0.5, FOR_GOOD);
        assertThat(scene.millisFor(() -> assertThat(scene.world.await(tail)).isEqualTo(2)))
                .isLessThan(1000);
        scene.assertHolds(appender, 2);
    }

    @Test
    void aSealerThatKnewAnOldWatermarkStartsAgain() {
        scene.pass(100);
        scene.registry.cutOff("log-1");
        leaveWideGap();
        lag(FOR_GOOD);
        scene.write(2, appender);
        scene.bucket.refuse(call -> {
            if (call.key().startsWith("fences/")) {
                scene.registry.reconnect("log-1"); // The news arrives just after the scan has begun.
            }
            return false;
        });
        assertRecovers(2);
    }

    @Test
    void aScanStartsAgainIfCleanupOvertakesIt() {
        TestAppender earlier = scene.open(2);
        scene.write(MANY, earlier);
        lag(FOR_GOOD);
        scene.write(2, appender);
        lag(Duration.ZERO);
        scene.world
                .wires()
                .drop(message ->
                        !message.from().equals("writer") && message.to().equals("log-0"));
        SimBucket.Rule slow = scene.bucket.hold(call -> call.node().equals("log-1")
                && call.verb() == Verb.LIST
                && call.key().contains("shared/")
                && !call.key().equals(Keys.LOG));
        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.until("the scan has begun", () -> slow.hits() > 0);
        scene.registry.trim(earlier.segment());
        scene.until("cleanup", () -> scene.shared().size() == 2);
        slow.lift();
        assertThat(scene.world.await(tail)).isEqualTo(2);
    }

    @Test
    void anObjectThatIsConfirmedWhileTheFenceIsOnItsWayIsFound() {
        scene.write(1, appender);
        scene.world
                .wires()
                .drop(message ->
                        !message.from().equals("writer") && message.to().equals("log-0"));
        // The uploader then asks the bucket, where the fence is slow to arrive.
        scene.registry.cutOff("log-0");
        SimBucket.Rule slow =
                scene.bucket.hold(call -> call.verb() == Verb.PUT && call.key().startsWith("fences/"));
        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.until("the fence is on its way", () -> slow.hits() > 0);
        scene.pass(100);
        scene.write(2, appender);
        slow.lift();
        assertThat(scene.world.await(tail)).isEqualTo(3);
    }

    @Test
    void anObjectThatIsListedBeforeAGetFindsItIsAskedForAgainAfterTheFence() {
        scene.write(2, appender);
        scene.services.kill("log-0");
        Map<String, byte[]> whole = Map.copyOf(scene.bucket.objects());
        lag(FOR_GOOD); // So that the key stays listed, as if its put were under way.
        scene.world.await(
                scene.bucket.view(scene.otherNode).delete(List.of(scene.shared().getLast())));
        SimBucket.Rule slow =
                scene.bucket.hold(call -> call.verb() == Verb.PUT && call.key().startsWith("fences/"));
        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.until("the fence is on its way", () -> slow.hits() > 0);
        scene.pass(100);
        scene.bucket.objects().putAll(whole);
        slow.lift();
        assertThat(scene.world.await(tail)).isEqualTo(2);
    }

    @Test
    void failedUploadsLeaveNoGapThatHidesLaterOnes() {
        lag(FOR_GOOD);
        SimBucket.Rule outage = scene.bucket.refuse(Scene::isUpload);
        appender.appendBlocks(1);
        scene.until("many uploads fail", () -> outage.hits() > 4 * Watermark.STRIDE);
        outage.lift();
        scene.until("confirmation", appender::allDurable);
        assertRecovers(1);
    }

    @Test
    void anUploadThatVeryManyHaveOvertakenConfirmsNothing() {
        SimBucket.Rule slow = scene.bucket.hold(Scene::isUpload);
        appender.append(1, 10_000); // Too large to be carried again.
        scene.until("the upload is on its way", () -> slow.hits() > 0);
        scene.pass(15);
        slow.stopMatching();
        TestAppender neighbour = scene.open(2);
        while (scene.shared().size() < Watermark.STRAGGLERS + 2) {
            neighbour.appendBlocks(1);
            scene.pass(5);
        }
        scene.registry.trim(neighbour.segment());
        scene.until("cleanup", scene::isClean);
        assertThat(appender.durable()).isZero();

        lag(FOR_GOOD);
        slow.lift();
        scene.until("confirmation", appender::allDurable);
        assertRecovers(1);
    }

    @Test
    void sharedObjectsStayUntilTheirPackIsListed() {
        scene.write(3, appender);
        scene.bucket.setListingLag(Duration.ofSeconds(20), Duration.ofSeconds(20));
        scene.end(appender);
        scene.until("a pack is stored", () -> !scene.bucket.keys(Keys.PACKS).isEmpty());
        lag(Duration.ZERO);
        scene.pass(10_000);
        assertThat(scene.millisFor(() -> scene.assertHolds(appender, 3))).isLessThan(1000);

        scene.until("compaction", () -> scene.shared().isEmpty());
        assertThat(scene.bucket.keys(Keys.PACKS)).hasSize(1);
        scene.assertHolds(appender, 3);
    }

    @Test
    void aReaderFindsUnlistedObjectsOfAnEndedSegment() {
        lag(FOR_GOOD);
        scene.write(3, appender);
        scene.services.kill("log-0");
        scene.end(appender);
        scene.assertHolds(appender, 3);
    }

    @Test
    void emptyPagesStopNeitherRecoveryNorReadsNorCleanup() {
        scene.bucket.setEmptyPages(1);
        scene.bucket.setPageSize(3);
        scene.write(10, appender);
        assertRecovers(10);
        scene.end(appender);
        scene.until("compaction", () -> scene.shared().isEmpty());
        scene.services.losePowerAndRestart();
        scene.assertHolds(appender, 10);
        scene.registry.trim(appender.segment());
        scene.until("cleanup", scene::isClean);
    }

    @Test
    void theWatermarkKeepsNothingOfSegmentsThatHaveEnded() {
        scene.write(1, appender);
        for (int number = 0; number < 3; number++) {
            TestAppender next = scene.open(new SegmentId(2, 1, number));
            scene.write(2, next);
            scene.registry.trim(next.segment());
            scene.until("cleanup", () -> scene.shared().size() == 1);
        }
        Registry view = scene.registry.view(scene.otherNode);
        long incarnation = scene.holder(appender).incarnation();
        assertThat(Watermark.decode(view.note(incarnation)))
                .isEqualTo(new Watermark(7, 7, List.of(new Watermark.Span(appender.segment(), 0, 1))));
        scene.services.kill("log-0");
        scene.end(appender);
        scene.pass(15_000);
        assertThat(Watermark.decode(view.note(incarnation))).isEqualTo(new Watermark(7, 7, List.of()));
    }

    @Test
    void theWatermarkPassesNoObjectThatCouldNotBeReadWhileASegmentIsOpen() {
        scene.refuseDirectories();
        scene.write(1, appender);
        String only = scene.shared().getFirst();
        TestAppender neighbour = scene.open(2);
        scene.write(Watermark.STRAGGLERS + 10, neighbour);
        SimBucket.Rule unread = scene.bucket.refuse(call -> call.key().equals(only));
        scene.services.kill("log-0");
        scene.registry.judge("log-0", Registry.Liveness.DOWN);
        scene.registry.trim(neighbour.segment());
        scene.until("the heir cleans up", () -> scene.shared().size() < Watermark.STRAGGLERS);

        unread.lift();
        scene.bucket.setLaggingSite(1, FOR_GOOD);
        scene.services.restart("log-1");
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(1);
    }

    /** A writer stores blocks first, and releases them once the segment's link or announcement has committed. */
    @Test
    void theWatermarkPassesNoUnreadObjectOfASegmentThatIsLinkedOnlyLater() {
        scene.refuseDirectories();
        scene.registry.trim(appender.segment());
        TestAppender late = scene.openUnlinked(new SegmentId(2, 1, 0));
        scene.write(1, late);
        String only = scene.shared().getFirst();
        TestAppender neighbour = scene.open(new SegmentId(2, 1, 1));
        scene.write(Watermark.STRAGGLERS + 10, neighbour);
        assertThat(scene.holder(neighbour)).isEqualTo(scene.holder(late));
        SimBucket.Rule unread = scene.bucket.refuse(call -> call.key().equals(only));
        scene.services.kill("log-0");
        scene.registry.judge("log-0", Registry.Liveness.DOWN);
        scene.registry.trim(neighbour.segment());
        scene.until("the heir cleans up", () -> scene.shared().size() < Watermark.STRAGGLERS);

        scene.link(late);
        unread.lift();
        scene.bucket.setLaggingSite(1, FOR_GOOD);
        scene.services.restart("log-1");
        assertThat(scene.sealAndFindTail(late)).isEqualTo(1);

        scene.bucket.setLaggingSite(0, Duration.ZERO);
        scene.registry.trim(late.segment());
        scene.until("cleanup", scene::isClean);
    }
}
