package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.testkit.Cpu;
import dev.shardlog.testkit.OverloadTrial;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three services whose loops are twenty times slower than real ones, at S3's speed. */
@Tag("slow")
class OverloadTest {
    private static final double CALM = 4e6;

    private final Scene scene = new Scene(
                    3, Tunings.withObjectBytes(ObjectTuning.DEFAULT.withMemory(64 << 20), 1 << 20))
            .withLongRetention();
    private final OverloadTrial trial = new OverloadTrial(scene.world, scene.registry, scene.services);

    private int sealedShard = 100;
    private long normalWaitMs;

    /** Returns the most that the services confirm in a second. Meanwhile another node keeps sealing, as takeovers do. */
    private double findBestGoodput() {
        scene.bucket.setSpeed(SimBucket.Speed.S3);
        IntStream.range(0, 3)
                .forEach(
                        index -> scene.services.node(Services.name(index)).cpu().setCosts(Cpu.Costs.TYPICAL.times(20)));
        List<Placement> services = IntStream.range(0, 3)
                .mapToObj(shard -> scene.writer.place(shard).orElseThrow())
                .toList();
        scene.otherNode.every(Duration.ofMillis(300), () -> {
            SegmentId segment = new SegmentId(sealedShard++, 1, 0);
            scene.otherNode.detach(scene.other
                    .loglet(segment, services.get(segment.shard() % 3))
                    .findTail());
        });
        normalWaitMs = trial.run(CALM, Duration.ofSeconds(15)).longestWaitMs();
        return DoubleStream.of(15e6, 20e6, 25e6, 30e6)
                .map(rate -> trial.run(rate, Duration.ofSeconds(4)).bytesPerSecond())
                .max()
                .orElseThrow();
    }

    private long longestWaitMsOnceCalm() {
        trial.run(CALM, Duration.ofSeconds(5));
        return trial.run(CALM, Duration.ofSeconds(3)).longestWaitMs();
    }

    private void assertRecovers() {
        long waitMs = longestWaitMsOnceCalm();
        System.out.printf(">> the longest wait was %d ms before, and %d after%n", normalWaitMs, waitMs);
        assertThat(waitMs).isLessThan(normalWaitMs * 3 / 2);
    }

    @Test
    void twiceTheLoadCostsLittleGoodputAndFencesNobody() {
        double best = findBestGoodput();
        assertThat(trial.run(2 * best, Duration.ofSeconds(10)).bytesPerSecond()).isGreaterThan(0.85 * best);
        assertRecovers();
        assertThat(scene.bucket.keys("fences/")).isEmpty();
    }

    @Test
    void noWaitPassesHalfASecondOnceTheOverloadIsOver() {
        trial.run(2 * findBestGoodput(), Duration.ofSeconds(10));

        assertThat(longestWaitMsOnceCalm())
                .as("the longest wait after the overload")
                .isLessThan(500);
    }

    @Test
    void twoServicesCarryTheirShareWhenTheThirdDiesAtPeak() {
        double best = findBestGoodput();
        Placement.Holder dead = scene.writer.place(1).orElseThrow().holders().getFirst();
        scene.services.kill(dead.name());
        assertThat(trial.run(best, Duration.ofSeconds(10)).bytesPerSecond()).isGreaterThan(0.85 * best * 2 / 3);
        assertRecovers();
        assertThat(scene.bucket.keys("fences/")).containsExactly(Keys.fence(dead.incarnation()));
    }
}
