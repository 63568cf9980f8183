package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.testkit.SimBucket.Speed;
import dev.shardlog.testkit.TestAppender;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 20 MB/s in 32 shards on one service, whose puts share a link of 250 MB/s. It moves a sixty-fourth of those bytes. */
class PackingPaceTest {
    private static final int SCALE = 64;
    private static final int SHARDS = 32;
    private static final int STEP_MS = 20;
    private static final int PAYLOAD_BYTES = 20_000 * STEP_MS / SHARDS / SCALE - 33;

    private final ObjectTuning usual = ObjectTuning.DEFAULT;
    private final Scene scene = new Scene(
            1, Tunings.withObjectBytes(usual.withMemory(usual.memoryBytes() / SCALE), usual.objectBytes() / SCALE));

    @Test
    void writesDoNotQueueBehindPacks() {
        scene.world.wires().skipEncoding();
        scene.bucket.setSpeed(
                new Speed(Speed.S3.put(), Speed.S3.get(), Speed.S3.list(), Speed.S3.extraMsPerMib() * SCALE));
        scene.bucket.setSharedLink(250_000_000 / SCALE);
        List<TestAppender> ended = open(0);
        longestWaitMs(ended, 20);
        ended.forEach(scene::end);
        List<TestAppender> open = open(1);
        int beforeMs = longestWaitMs(open, 58);
        assertThat(scene.bucket.keys(Keys.PACKS)).isEmpty();

        int meanwhileMs = longestWaitMs(open, 20);

        System.out.printf(">> the longest wait is %d ms before packing, and %d during it%n", beforeMs, meanwhileMs);
        assertThat(meanwhileMs).isLessThan(beforeMs + 50);
        assertThat(scene.registry.condition("log-0").figures()).containsEntry(ObjectLog.BACKLOG_FIGURE, 0L);
        assertThat(scene.bucket.keys(Keys.PACKS)).hasSizeGreaterThanOrEqualTo(SHARDS);
    }

    private List<TestAppender> open(int number) {
        return IntStream.range(0, SHARDS)
                .mapToObj(shard -> scene.open(new SegmentId(shard, 1, number)))
                .toList();
    }

    private int longestWaitMs(List<TestAppender> appenders, int seconds) {
        List<Long> unconfirmed = new ArrayList<>();
        for (int at = 0; at < seconds * 1000; at += STEP_MS) {
            appenders.forEach(appender -> appender.append(1, PAYLOAD_BYTES));
            scene.pass(STEP_MS);
            unconfirmed.add(appenders.getFirst().next() - appenders.getFirst().durable());
        }
        return STEP_MS * unconfirmed.stream().mapToInt(Math::toIntExact).max().orElseThrow();
    }
}
