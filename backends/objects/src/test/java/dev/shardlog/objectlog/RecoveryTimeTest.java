package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Futures;
import dev.shardlog.testkit.SimBucket.Speed;
import dev.shardlog.testkit.TestAppender;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a dead service's tail takes to find, in simulated time at S3's speed. {@code -Dtrials=200} is steadier. */
@Tag("slow")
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

    /** A third of 4,096 shards, in a sixteenth of the bytes. Each is sealed, and then read as a takeover would. */
    @ParameterizedTest
    @ValueSource(ints = {23, 244})
    void manyShardsAndALongRunCostLittleMore(int seconds) {
        ObjectTuning usual = ObjectTuning.DEFAULT;
        Scene scene = new Scene(2, Tunings.withObjectBytes(usual, usual.objectBytes() / 16)).withLongRetention();
        scene.world.wires().skipEncoding();
        scene.bucket.setSpeed(
                new Speed(Speed.S3.put(), Speed.S3.get(), Speed.S3.list(), Speed.S3.extraMsPerMib() * 16));
        List<TestAppender> appenders =
                IntStream.range(0, 1365).mapToObj(nth -> scene.open(2 * nth)).toList();
        for (int step = 0; step < seconds * 50; step++) {
            for (int nth = step % 20; nth < appenders.size(); nth += 20) {
                appenders.get(nth).append(1, 300);
            }
            scene.pass(20);
        }
        scene.services.kill("log-0");
        scene.pass(10);
        long sealMs = scene.millisFor(() -> scene.world.await(Futures.all(appenders.stream()
                .map(appender -> scene.loglet(appender)
                        .findTail()
                        .thenAccept(tail -> assertThat(tail).isGreaterThanOrEqualTo(appender.durable())))
                .toList())));
        long readMs = scene.millisFor(() -> scene.world.await(Futures.all(appenders.stream()
                .map(appender -> scene.verify(appender, appender.durable() - 12, appender.durable(), 256 << 10))
                .toList())));
        System.out.printf(
                ">> after %d s: all sealed in %d ms, and their last 5 s read in %d ms%n", seconds, sealMs, readMs);
        assertThat(sealMs).isLessThan(600);
        assertThat(readMs).isLessThan(600);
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
