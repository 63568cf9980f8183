package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.SimBucket.Speed;
import dev.shardlog.testkit.TestAppender;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How long a dead service's tail takes to find, in simulated time at S3's speed. {@code -Dtrials=200} is steadier. */
class RecoveryTimeTest {
    @Test
    void theFenceAndTheScanOverlap() {
        double[] waitsMs = LongStream.range(0, Integer.getInteger("trials", 20))
                .mapToDouble(RecoveryTimeTest::recoveryMs)
                .sorted()
                .toArray();
        double median = LatencyTrial.quantile(waitsMs, 0.5);
        System.out.printf(">> recovery: p50 %.0f ms, p99 %.0f ms%n", median, LatencyTrial.quantile(waitsMs, 0.99));
        assertThat(median).isLessThan(300);
    }

    private static long recoveryMs(long seed) {
        Scene scene = new Scene(seed, 2, ObjectTuning.DEFAULT);
        scene.bucket.setSpeed(Speed.S3);
        TestAppender appender = scene.open(0);
        for (int left = scene.world.random().nextInt(1400, 1800); left > 0; left--) {
            appender.append(1, 100);
            scene.pass(10);
        }
        scene.services.kill("log-0");
        scene.pass(10);
        return scene.millisFor(
                () -> assertThat(scene.sealAndFindTail(appender)).isGreaterThanOrEqualTo(appender.durable()));
    }
}
