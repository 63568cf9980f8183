package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.BucketScan;
import dev.shardlog.objectlog.catalog.Fences;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shared objects give way to windows while their segments are open. Shards 0 and 2 are on {@code log-0}. */
class WindowTest {
    private final Scene scene = new Scene(2, Tunings.SMALL).withLongRetention();
    private final SimBucket bucket = scene.bucket;
    private final TestAppender appender = scene.open(0);
    private final TestAppender neighbour = scene.open(2);

    private void writeAndMerge(int objects) {
        scene.write(objects, appender, neighbour);
        scene.until("only windows are left", () -> bucket.keys(Keys.LOG).equals(scene.windows()));
    }

    @Test
    void anOpenSegmentIsSealedAndReadFromWindowsAlone() {
        writeAndMerge(40);
        assertThat(scene.windows()).hasSizeBetween(1, 4);
        scene.services.losePowerAndRestart();
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(40);
        assertThat(scene.requestsFor(Verb.GET, () -> scene.assertHolds(appender, 40)))
                .isLessThanOrEqualTo(4);

        List.of(appender, neighbour).forEach(scene::end);
        scene.until("compaction", () -> bucket.keys(Keys.LOG).isEmpty());
        scene.assertHolds(appender, 40);
        scene.assertHolds(neighbour, 40);
    }

    @Test
    void aShortRetentionWritesNone() {
        scene.registry.setRetention(Tunings.SMALL.packAfter());
        scene.write(40, appender);
        scene.pass(30_000);
        assertThat(scene.windows()).isEmpty();
    }

    @Test
    void sharedObjectsStayUntilTheWatermarkNamesTheirRuns() {
        scene.write(3, appender);
        scene.until("a window", () -> !scene.windows().isEmpty());
        ServiceContext context = scene.contextOnOtherNode();
        BucketScan scan = new BucketScan(
                context,
                context.queue(1),
                new Fences(context.loop(), context.bucket(), context.registry()),
                scene.holder(appender).incarnation());
        scene.shared().forEach(key -> scan.catalog().add(scene.table(key)));
        scan.catalog().addWindow(scene.table(scene.windows().getFirst())).verified = true;

        scene.world.await(scan.releaseMerged());
        assertThat(scan.catalog().garbage(Long.MAX_VALUE, 10)).isEmpty();
        scene.world.await(scan.watermark().updateSpans());
        scene.world.await(scan.releaseMerged());
        assertThat(scan.catalog().garbage(Long.MAX_VALUE, 10)).isEqualTo(scene.shared());
    }

    @Test
    void aSealerThatSeesNoWindowWaitsForIt() {
        writeAndMerge(10);
        Map<String, byte[]> whole = Map.copyOf(bucket.objects());
        scene.windows().forEach(bucket::lose);
        scene.services.losePowerAndRestart();
        scene.pass(100);
        assertThatThrownBy(() -> scene.world.await(scene.loglet(appender).findTail()))
                .hasMessageContaining("was stored up to 10");
        bucket.objects().putAll(whole);
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(10);
    }

    @Test
    void aLostOldWindowCostsOnlyItsOwnBlocks() {
        writeAndMerge(10);
        List<String> first = scene.windows();
        writeAndMerge(5);
        first.forEach(bucket::lose);
        scene.services.losePowerAndRestart();
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(15);
        scene.world.await(scene.verify(appender, 10, 15, 1000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWindowThatIsRefusedOrReadsBackWrongReplacesNothing(boolean refused) {
        Predicate<SimBucket.Call> putsWindow =
                call -> call.verb() == Verb.PUT && call.key().contains("/w-");
        SimBucket.Rule rule = refused ? bucket.refuse(putsWindow) : bucket.holdReplies(putsWindow);
        scene.write(3, appender);
        scene.until("the window is put", () -> rule.hits() > 0);
        if (!refused) {
            bucket.damage(scene.windows().getFirst(), 100);
            rule.lift();
        }
        scene.pass(30_000);
        assertThat(scene.windows()).isEmpty();
        assertThat(scene.shared()).hasSize(3);
        scene.services.restart("log-0");
        scene.assertHolds(appender, 3);
    }

    @Test
    void aWindowReplacesNothingBeforeItIsListed() {
        bucket.setListingLag(Duration.ofSeconds(25), Duration.ofSeconds(25));
        scene.write(3, appender);
        scene.pass(25_000);
        assertThat(scene.windows()).hasSize(1);
        assertThat(scene.shared()).hasSize(3);
        scene.until("only the window is left", () -> scene.shared().isEmpty());
    }

    @Test
    void aStandbyLoadsOnlyTheLastSecondsWhenItInherits() {
        for (int window = 0; window < 100; window++) {
            scene.write(1, appender);
            scene.pass(1500);
        }
        scene.pass(2500);
        assertThat(scene.windows()).hasSize(100);
        scene.services.kill("log-0");
        SimBucket.Rule unread =
                bucket.refuse(call -> call.verb() == Verb.GET && call.key().contains("/w-"));
        assertThat(scene.sealAndFindTail(appender)).isEqualTo(100);
        assertThat(unread.hits()).isZero();
    }

    @Test
    void aTakeoverDoesNotQueueBehindReadersAndTheirStaleRequestsAreNeverSent() {
        Scene roomy = new Scene(1, ObjectTuning.DEFAULT);
        TestAppender behind = roomy.open(0);
        TestAppender taken = roomy.open(1);
        TestAppender alsoBehind = roomy.open(2);
        roomy.write(250, behind);
        roomy.write(250, alsoBehind);
        roomy.write(1, taken);
        roomy.services.restart("log-0");
        assertThat(roomy.sealAndFindTail(taken)).isEqualTo(1);

        SimBucket.Rule stuck =
                roomy.bucket.hold(call -> call.verb() == Verb.GET && call.key().contains("/o-"));
        List.of(behind, alsoBehind)
                .forEach(each -> roomy.otherNode.detach(roomy.loglet(each).read(0, 250, 1 << 20)));
        roomy.pass(100);
        stuck.stopMatching();
        assertThat(roomy.millisFor(() -> roomy.assertHolds(taken, 1))).isLessThan(100);

        roomy.pass(4400);
        assertThat(roomy.requestsFor(Verb.GET, () -> {
                    stuck.lift();
                    roomy.pass(400);
                }))
                .isZero();
    }

    @Test
    void aSegmentInVeryManyWindowsAsksToEnd() {
        Loglet.Appender watched = scene.openBare(4);
        SegmentId id = new SegmentId(4, 1, 0);
        watched.append(Block.of(id, 0, 1, new byte[1]));
        scene.write(1400, 8 << 10, List.of(appender));
        watched.append(Block.of(id, 1, 1, new byte[1]));
        scene.pass(2000);
        assertThat(watched.isFull()).isFalse();
        scene.write(200, 8 << 10, List.of(appender));
        scene.pass(2000);
        watched.append(Block.of(id, 2, 1, new byte[1]));
        scene.pass(100);
        assertThat(watched.isFull()).isTrue();
    }

    /** The holder is alive and cut off from the sealers, so it goes on merging after its fence. */
    @Test
    void aSealFindsWhatGivesWayToAWindowDuringItsScan() {
        scene.refuseDirectories();
        writeAndMerge(5);
        scene.write(5, appender);
        scene.services.restart("log-1");
        scene.world
                .wires()
                .drop(message ->
                        !message.from().equals("writer") && message.to().equals("log-0"));
        SimBucket.Rule unmerged =
                bucket.hold(call -> call.verb() == Verb.PUT && call.key().contains("/w-"));
        SimBucket.Rule slow = bucket.hold(call -> call.node().equals("log-1")
                && call.verb() == Verb.GET
                && call.key().contains("/o-"));
        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.until("the fence", () -> !bucket.keys("fences/").isEmpty());
        scene.pass(100);
        assertThat(slow.hits()).isPositive();
        SimBucket.Rule blind = bucket.hold(call -> call.node().equals("log-1") && call.verb() == Verb.LIST);
        unmerged.lift();
        scene.until("the shared objects are gone", () -> scene.shared().isEmpty());
        slow.lift();
        scene.pass(200);
        assertThat(tail).isNotDone();
        blind.lift();
        assertThat(scene.world.await(tail)).isEqualTo(10);
        scene.assertHolds(appender, 10);
    }

    @Test
    void aStandbyWhoseListingsLackTheNewestWindowsGivesNoShortTail() {
        writeAndMerge(5);
        scene.pass(2500);
        SimBucket.Rule blind = bucket.refuse(call -> call.node().equals("log-1") && call.verb() == Verb.LIST);
        writeAndMerge(5);
        scene.services.kill("log-0");
        bucket.setLaggingSite(1, Duration.ofDays(1));
        blind.lift();
        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.pass(10_000);
        assertThat(tail).isNotDone();
        bucket.setLaggingSite(0, Duration.ZERO);
        assertThat(scene.world.await(tail)).isEqualTo(10);
        scene.assertHolds(appender, 10);
    }

    /** Fills the queue of {@code log-0} with a block that takes too long to store. Small objects still pass. */
    private TestAppender clogQueue() {
        SimBucket.Latency quick = new SimBucket.Latency(1, 2);
        bucket.setSpeed(new SimBucket.Speed(quick, quick, quick, 60_000));
        TestAppender large = scene.open(100);
        large.append(1, 100_000);
        scene.pass(100);
        return large;
    }

    @Test
    void windowsAndPacksWaitWhileAppendsQueue() {
        TestAppender large = clogQueue();
        scene.write(10, appender);
        scene.end(appender);
        scene.pass(20_000);
        assertThat(scene.windows()).isEmpty();
        assertThat(bucket.keys(Keys.PACKS)).isEmpty();

        scene.end(large);
        scene.until("a pack", () -> !bucket.keys(Keys.PACKS).isEmpty());
    }

    @Test
    void windowsAndPacksGoOnUnderOverloadOnceTheCatalogIsFull() {
        List<TestAppender> many =
                IntStream.range(2, 22).mapToObj(nth -> scene.open(2 * nth)).toList();
        TestAppender large = clogQueue();
        scene.write(100, 1, many);
        scene.until("a window", () -> !scene.windows().isEmpty());
        many.forEach(scene::end);
        scene.until("a pack", () -> !bucket.keys(Keys.PACKS).isEmpty());
        assertThat(large.durable()).isZero();
    }
}
