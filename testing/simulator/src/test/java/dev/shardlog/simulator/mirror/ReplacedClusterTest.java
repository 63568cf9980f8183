package dev.shardlog.simulator.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.recovery.MirrorPromotion;
import dev.shardlog.recovery.MirrorPromotion.Intent;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimCluster.Shape;
import dev.shardlog.simulator.SimMirror;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a cluster whose mirror is promoted. */
@Tag("slow")
class ReplacedClusterTest {
    private static final Shape SHAPE = new Shape(2, 3, 1, 2, 3, 2);

    private final Scene scene = new Scene(1, SHAPE, SimCluster.BROKERS);
    private final SimBucket other = scene.cluster.otherBucket();
    private final SimMirror mirror = new SimMirror(scene.cluster, scene.history);

    @BeforeEach
    void mirrorAWrite() {
        scene.call(0).await();
        mirror.awaitWhole();
    }

    private MirrorPromotion.Result promote(Intent intent) {
        return mirror.promote(SHAPE, SimCluster.BROKERS, intent, false);
    }

    private boolean soonAcknowledges() {
        scene.runMillis(5000);
        CompletableFuture<?> write = scene.call(0).attempt(Duration.ofSeconds(10));
        scene.until("the write to end", write::isDone);
        return !write.isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRunningClusterIsNotReplacedUnlessTheOperatorSaysSo(boolean isCopyStuck) {
        other.refuse(call ->
                isCopyStuck && call.verb() == SimBucket.Verb.PUT && !call.node().equals("promote"));

        assertThatThrownBy(() -> promote(Intent.FAIL_OVER)).hasMessageContainingAll("--drill", "--stop-old");
        assertThat(soonAcknowledges()).isTrue();
        assertThat(mirror.progress().promoted()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {13, 25})
    void anOutageOfTheBucketIsNotTakenForSilence(int seconds) {
        String question = mirror.folder() + "/mirror/asked";
        long[] endNs = {0};
        other.refuse(call -> {
            if (endNs[0] == 0 && other.objects().containsKey(question)) {
                endNs[0] = scene.world.nowNs() + Duration.ofSeconds(seconds).toNanos();
            }
            // The cluster happens to get through a little later than the promotion.
            long delayNs =
                    call.node().equals("promote") ? 0 : Duration.ofSeconds(3).toNanos();
            return endNs[0] > 0 && scene.world.nowNs() < endNs[0] + delayNs;
        });

        assertThatThrownBy(() -> promote(Intent.FAIL_OVER)).hasMessageContaining("--drill");
        assertThat(soonAcknowledges()).isTrue();
    }

    @Test
    void aDrillStopsNothingAndLeavesTheClusterAbleToSayThatItRuns() {
        assertThat(promote(Intent.DRILL).stopsOld()).isFalse();
        assertThat(soonAcknowledges()).isTrue();
        assertThatThrownBy(() -> promote(Intent.FAIL_OVER)).hasMessageContaining("--drill");

        assertThat(promote(Intent.STOP_OLD).stopsOld()).isTrue();
        assertThat(soonAcknowledges()).isFalse();
    }

    @Test
    void aFenceAloneStopsNothing() {
        scene.world.await(new MirrorMarks(scene.app, other.view(scene.app, mirror.folder() + "/")).fence());
        scene.until("the fence to be found", () -> mirror.progress().promoted());

        assertThat(soonAcknowledges()).isTrue();
    }

    @Test
    void aClusterThatWasCutOffStopsOnceItReachesTheBucketAndStaysSoWithoutIt() {
        SimBucket.Rule cut = other.refuse(call -> !call.node().equals("promote"));
        assertThat(promote(Intent.FAIL_OVER).stopsOld()).isTrue();
        cut.lift();
        assertThat(soonAcknowledges()).isFalse();

        other.refuse(call -> true);
        scene.cluster.names().forEach(scene.cluster::reboot);
        scene.runMillis(10_000);
        assertThat(soonAcknowledges()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOrderLetsAReplacedClusterGoOn(boolean turnsOff) {
        promote(Intent.STOP_OLD);
        assertThat(soonAcknowledges()).isFalse();
        if (turnsOff) {
            scene.world.await(scene.clients.commit(Mirror.turnOff(scene.cluster.state())));
        } else {
            mirror.turnOn();
        }

        assertThat(soonAcknowledges()).isTrue();
    }
}
