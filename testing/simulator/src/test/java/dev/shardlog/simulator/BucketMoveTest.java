package dev.shardlog.simulator;

import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Role;
import dev.shardlog.metadata.move.BucketMove;
import dev.shardlog.objectlog.catalog.BucketFreeze;
import dev.shardlog.runtime.Done;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BucketMoveTest {
    private final Scene scene = new Scene(2, OBJECTS);
    private final SimBucket old = scene.cluster.bucket();
    private final SimBucket fresh = new SimBucket(scene.world);
    private final SimCluster.Running operator = scene.cluster.attach("mover");

    private CompletableFuture<Done> moveTo(SimBucket target) {
        return new BucketMove(
                        operator.node(),
                        operator.metadata(),
                        backend -> old.view(operator.node()),
                        backend -> target.view(operator.node()),
                        BucketFreeze::run)
                .run();
    }

    private void restartOnTheNewBucket() {
        for (String service : scene.cluster.names(Role.OBJECT_LOG)) {
            scene.cluster.node(service).kill();
            scene.cluster.setBucket(service, fresh);
            scene.cluster.reboot(service);
        }
    }

    @Test
    void aWriterAndItsServiceThatHearNothingOfTheMoveAcknowledgeNothingInTheOldBucket() {
        scene.call(0).await();
        String writer = scene.owner(0);
        List<String> apart =
                List.of(writer, scene.open(0).placement().holders().getFirst().name(), "app");
        Wires.Rule cut =
                scene.world.wires().drop(message -> apart.contains(message.from()) != apart.contains(message.to()));
        List<String> others = new ArrayList<>(scene.cluster.names(Role.OBJECT_LOG));
        others.removeAll(apart);
        others.forEach(service -> scene.cluster.node(service).kill());
        scene.world.await(moveTo(fresh));

        CompletableFuture<?> late = scene.call(0).attempt(Duration.ofSeconds(5));
        scene.until("the write ends", late::isDone);
        assertThat(late).isCompletedExceptionally();
        cut.lift();
        restartOnTheNewBucket();
        scene.call(0).await();
        assertThat(scene.verify()).isBetween(2L, 3L);
    }

    @Test
    void writesThatGoOnDuringTheMoveAreAllInTheNewBucket() {
        old.setListingLag(Duration.ofDays(1), Duration.ofDays(1));
        scene.call(0).await();
        old.setListingLag(Duration.ZERO, Duration.ZERO);
        CompletableFuture<Done> moved = moveTo(fresh);
        List<CompletableFuture<?>> writes = new ArrayList<>();
        while (!moved.isDone()) {
            writes.add(scene.call(writes.size() % 2).send());
            scene.runMillis(5);
        }
        scene.world.await(moved);
        restartOnTheNewBucket();
        scene.until("the writes end", () -> writes.stream().allMatch(CompletableFuture::isDone));
        assertThat(scene.verify()).isEqualTo(1 + writes.size());

        old.objects().put("log/stale", new byte[1]);
        scene.world.await(moveTo(fresh));
        assertThat(fresh.objects()).as("after a repeat").doesNotContainKey("log/stale");
        assertThatThrownBy(() -> scene.world.await(moveTo(old))).hasMessageContaining("neither bucket");
    }

    @Test
    void aMoveThatFailsLeavesTheBucketClosedUntilItIsCancelled() {
        scene.call(0).await();
        fresh.refuse(call -> call.key().startsWith("log/"));
        assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("unfinished");
        scene.runMillis(11_000);
        assertThat(scene.cluster
                        .condition(scene.cluster.names(Role.OBJECT_LOG).getFirst())
                        .problems()
                        .toString())
                .contains("'move-bucket' has closed it");

        scene.world.await(moveTo(old));
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void anUnfitTargetIsRefusedBeforeAnythingIsFenced() {
        fresh.refuse(call -> call.verb() == SimBucket.Verb.DELETE);
        assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("the new bucket is unfit");
        assertThat(scene.cluster.state().fences()).isEmpty();
    }
}
