package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.RecoveryOwners;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A store that is well, but fails the calls of one service, or those of one kind. */
class FailingCallsTest {
    private final Scene scene = new Scene(3, Tunings.SMALL);
    private final TestAppender appender = scene.open(0);

    @Test
    void aServiceThatIsCutOffFromTheStoreHoldsUpNoSeal() {
        scene.write(3, appender);
        scene.services.kill("log-0");
        scene.pass(100);
        List<Registry.Server> line = RecoveryOwners.of(
                scene.holder(appender).incarnation(),
                scene.registry.view(scene.otherNode).servers());
        scene.bucket.refuse(call -> call.node().equals(line.getFirst().name()));

        CompletableFuture<Long> tail = scene.persist(scene.loglet(appender)::findTail);
        scene.pass(60_000);
        assertThat(tail).as("a seal by the service that reaches the store").isCompletedWithValue(3L);
    }

    @Test
    void aServiceThatIsCutOffFromTheStoreHoldsUpNoReadOfItsOwnHistory() {
        scene.write(3, appender);
        scene.end(appender);
        scene.until("it is packed", () -> scene.shared().isEmpty());
        scene.bucket.hold(call -> call.node().equals("log-0"));
        scene.assertHolds(appender, 3);
    }

    @Test
    void aPackThatCannotBeListedIsNotStoredAgainAndAgain() {
        scene.write(3, appender);
        scene.bucket.refuse(call -> call.verb() == Verb.LIST && call.key().startsWith(Keys.PACKS));
        scene.end(appender);
        scene.pass(60_000);
        assertThat(scene.bucket.keys(Keys.PACKS)).as("the packs of one segment").hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void uploadsThatHangNowAndThenHoldUpNoOther() {
        Scene wide = new Scene(1, ObjectTuning.DEFAULT);
        TestAppender busy = wide.open(0);
        wide.bucket.hold(call -> Scene.isUpload(call) && call.key().matches(".*[19]"));
        for (int round = 0; round < 150; round++) {
            assertThat(wide.millisFor(() -> wide.write(1, 1 << 20, List.of(busy))))
                    .isLessThan(1000);
            wide.pass(50);
        }
    }

    @Test
    void aBacklogGetsThroughALinkOnWhichItsUploadsWouldAllTimeOutTogether() {
        Scene narrow = new Scene(1, ObjectTuning.DEFAULT);
        TestAppender busy = narrow.open(0);
        narrow.bucket.setSharedLink(4_000_000);
        for (int block = 0; block < 60; block++) {
            busy.append(1, 1 << 20);
        }
        narrow.until("every block is stored", busy::allDurable);
        assertThat(narrow.bucket.putBytes()).isLessThan(4L * (60 << 20));
    }

    @Test
    void aPackGetsThroughALinkThatIsTooNarrowForItsTimeout() {
        Scene narrow = new Scene(1, ObjectTuning.DEFAULT);
        TestAppender busy = narrow.open(0);
        narrow.write(8, 1 << 20, List.of(busy));
        narrow.bucket.setSharedLink(1_000_000);
        narrow.end(busy);
        narrow.pass(300_000);
        assertThat(narrow.bucket.keys(Keys.PACKS))
                .as("a pack, over a narrow link")
                .isNotEmpty();
    }

    @Test
    void compactionFetchesNoMoreThanItsShareAtOnce() {
        Scene tight = new Scene(1, Tunings.SMALL.withMemory((7 * 16) << 10));
        List<TestAppender> all = IntStream.range(0, 21).mapToObj(tight::open).toList();
        for (int object = 0; object < 60; object++) {
            all.forEach(each -> each.append(1, (each.segment().shard() % 2 == 0) ? 1 : 200));
            tight.until("confirmation", () -> all.stream().allMatch(TestAppender::allDurable));
        }
        SimBucket.Rule reads = tight.bucket.holdReplies(
                call -> call.verb() == Verb.GET && call.key().contains("/o-"));
        all.stream().filter(each -> each.segment().shard() % 2 == 0).forEach(tight::end);
        tight.until("compaction", () -> reads.hits() > 0);
        tight.pass(500);
        assertThat(reads.hits()).as("ranges of about 2 KiB, within 16 KiB").isLessThanOrEqualTo(10);

        reads.lift();
        tight.until("the packs", () -> tight.bucket.keys(Keys.PACKS).size() >= 11);
    }
}
