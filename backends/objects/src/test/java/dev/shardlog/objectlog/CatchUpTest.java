package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Speed;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One service at the default retention and S3's speed, with a 256th of the bytes: of its load, its memory and its objects.
 * So requests and times are those of the full size.
 */
@Tag("slow")
class CatchUpTest {
    private static final int SCALE = 256;

    private final Scene scene = new Scene(
                    1,
                    Tunings.withObjectBytes(
                            ObjectTuning.DEFAULT.withMemory(ObjectTuning.DEFAULT.memoryBytes() / SCALE),
                            ObjectTuning.DEFAULT.objectBytes() / SCALE))
            .withLongRetention();

    @BeforeEach
    void slowTheStore() {
        scene.world.wires().skipEncoding();
        scene.bucket.setSpeed(
                new Speed(Speed.S3.put(), Speed.S3.get(), Speed.S3.list(), Speed.S3.extraMsPerMib() * SCALE));
    }

    private List<TestAppender> stream(int shards, int number, double bytesPerSecond, int seconds) {
        List<TestAppender> appenders = IntStream.range(0, shards)
                .mapToObj(shard -> scene.open(new SegmentId(shard, 1, number)))
                .toList();
        int stepMs = shards > 64 ? 400 : 50;
        int blockBytes = (int) (bytesPerSecond / SCALE / shards * stepMs / 1000);
        for (int at = 0; at < seconds * 1000; at += 50) {
            for (int shard = at % stepMs / 50; shard < shards; shard += stepMs / 50) {
                appenders.get(shard).append(1, blockBytes - Block.HEADER_BYTES);
            }
            scene.pass(50);
        }
        scene.until("confirmation", () -> appenders.stream().allMatch(TestAppender::allDurable));
        return appenders;
    }

    private long backlogBytes() {
        return scene.registry.condition("log-0").figures().getOrDefault(ObjectLog.BACKLOG_FIGURE, 0L);
    }

    /** No cache helps a reader that takes one shard at a time. */
    @Test
    void aReaderThatIsBehindOnEveryShardPaysForWindowsAndNotForObjects() {
        List<TestAppender> appenders = stream(16, 0, 20e6, 75);
        long gets = scene.requestsFor(Verb.GET, () -> appenders.forEach(each -> scene.assertHolds(each, each.next())));
        System.out.printf(">> 75 s of 16 shards took %d GETs%n", gets);
        assertThat(gets).isLessThan(16 * 75);
    }

    /** The runbook gives 240 MB/s four services, and each 100 MB/s at most.  Each roll's segments must be packed before the next is due. */
    @ParameterizedTest
    @CsvSource({"64, 60e6", "64, 100e6", "1024, 100e6"})
    void compactionKeepsUpWithFewRequests(int shards, double bytesPerSecond) {
        int rolls = 5;
        int seconds = 60;
        List<Long> backlogs = new ArrayList<>();
        for (int number = 0; number < rolls; number++) {
            stream(shards, number, bytesPerSecond, seconds).forEach(scene::end);
            backlogs.add((backlogBytes() * SCALE) >> 20);
        }
        long gets = scene.bucket.count(Verb.GET) / ((long) rolls * seconds);
        System.out.printf(
                ">> %d shards, %.0f MB/s: %d GETs a second; MiB due at each roll: %s%n",
                shards, bytesPerSecond / 1e6, gets, backlogs);
        assertThat(backlogs).allMatch(backlog -> backlog == 0);
        assertThat(gets).isLessThan(250);
    }

    @Test
    void theBacklogIsReportedUntilItIsPacked() {
        SimBucket.Rule refused =
                scene.bucket.refuse(call -> call.key().startsWith(Keys.PACKS) && call.verb() == Verb.PUT);
        stream(4, 0, 20e6, 2).forEach(scene::end);
        scene.pass(50_000);
        assertThat(backlogBytes()).isZero();
        scene.pass(20_000);
        assertThat(backlogBytes() * SCALE).isBetween(39_000_000L, 41_000_000L);
        refused.lift();
        scene.until("compaction", () -> backlogBytes() == 0);
    }
}
