package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.names.AliasScene.SHOP;
import static dev.shardlog.simulator.names.AliasScene.creating;
import static dev.shardlog.simulator.names.AliasScene.pointing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.archive.Archive;
import dev.shardlog.client.Router;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.names.AliasScene;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An alias has been swapped, and the archive of the metadata does not have that yet. */
class LostSwapTest {
    private final AliasScene scene = new AliasScene(1);
    private final ProducerId producer = ProducerId.issue(scene.app);
    private final Router gateway = scene.gateway("gateway");
    private final SimBucket.Rule stall;
    private final long swapped;

    LostSwapTest() {
        scene.change(creating("old").andThen(creating("new")).andThen(pointing("old")));
        scene.world.await(append(gateway, 1, scene.writes(SHOP, 1)));
        scene.world.runFor(Duration.ofSeconds(3));
        stall = scene.cluster
                .bucket()
                .refuse(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(Archive.PREFIX));
        swapped = scene.commit(pointing("new"));
        scene.world.runFor(Duration.ofMillis(100));
    }

    private CompletableFuture<List<Ack>> append(Router router, long sequence, List<Write> writes) {
        return scene.persist(() -> router.appendNumbered(producer, sequence, writes, Duration.ofSeconds(2)));
    }

    @Test
    void aResendAfterARecoveryThatUndidTheSwapIsLoggedOnceWhereTheAliasPoints() {
        List<Write> writes = scene.writes(SHOP, 8);
        SimNode first = scene.world.start("first");
        first.detach(scene.clients.router(first).appendNumbered(producer, 2, writes, Duration.ofSeconds(2)));
        scene.world.runFor(Duration.ofMillis(500));
        first.kill();

        recoverAndResend(writes);
    }

    @Test
    void soIsOneThatWasFirstSentWhileTheMetadataWasDown() {
        List<Write> writes = scene.writes(SHOP, 8);
        stopMetadata();
        var _ = gateway.appendNumbered(producer, 2, writes, Duration.ofSeconds(20));
        scene.world.runFor(Duration.ofSeconds(30));

        recoverAndResend(writes);
    }

    private void stopMetadata() {
        scene.cluster
                .names(Role.METADATA)
                .forEach(name -> scene.cluster.node(name).kill());
    }

    private void recoverAndResend(List<Write> writes) {
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names(Role.METADATA).forEach(stopped::wipe);
        stall.lift();
        assertThat(stopped.recover(new Declarations(Set.of(), Set.of(), false)).losses())
                .isEmpty();
        stopped.start();
        scene.reconnect();

        assertThat(scene.world.await(append(scene.gateway("second"), 2, writes)))
                .hasSameSizeAs(writes);
        assertThat(scene.readLog().values())
                .hasSize(9)
                .allMatch(place -> place.index().equals("old"));
    }

    @Test
    void aSwapThatTheMetadataLeftUnansweredHoldsOnlyItsNamesAndOnlyUntilThatIsBack() {
        stopMetadata();
        scene.world.runFor(Duration.ofSeconds(30));
        assertThat(scene.world.await(append(gateway, 2, scene.writes("old", 8))))
                .hasSize(8);

        scene.cluster.names(Role.METADATA).forEach(scene.cluster::reboot);
        assertThat(scene.world.await(append(gateway, 3, scene.writes(SHOP, 8)))).hasSize(8);
    }

    @Test
    void writesThroughTheAliasGoOnWithADebtAndOthersAtOnce() {
        scene.world.await(append(gateway, 2, scene.writes("old", 8)));
        assertThat(ArchiveState.isInDebt(scene.cluster.state())).isFalse();

        scene.world.await(append(gateway, 3, scene.writes(SHOP, 8)));
        assertThat(ArchiveState.isInDebt(scene.cluster.state())).isTrue();
    }

    @Test
    void writesThroughTheAliasGoOnWithoutTheMetadataOnceTheSwapIsAnswered() {
        scene.release(swapped);
        stopMetadata();

        assertThat(scene.world.await(append(gateway, 2, scene.writes(SHOP, 8)))).hasSize(8);
    }
}
