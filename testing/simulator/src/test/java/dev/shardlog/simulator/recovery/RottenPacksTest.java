package dev.shardlog.simulator.recovery;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.ANY_LOSS;
import static dev.shardlog.simulator.recovery.ClusterRecoveryTest.losing;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Gap;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.durability.TwoBrokersLostTest;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spare pack that is not its segment's last goes bad after it was read back, and then brokers' disks are lost. */
@Tag("slow")
final class RottenPacksTest {
    private static Scene written(int indexers) {
        Scene scene = ClusterRecoveryTest.written(BROKERS, indexers);
        scene.runMillis(3000);
        return scene;
    }

    /** Gives the key of the write's pack. */
    static String packed(Scene scene, Runnable write) {
        List<String> earlier = scene.cluster.bucket().keys(Keys.SPARES);
        write.run();
        scene.runMillis(4000);
        return scene.cluster.bucket().keys(Keys.SPARES).stream()
                .filter(key -> !earlier.contains(key))
                .toList()
                .getLast();
    }

    static String packedWrite(Scene scene) {
        return packed(scene, () -> scene.call(0).await());
    }

    static void rot(Scene scene, String pack) {
        SimBucket bucket = scene.cluster.bucket();
        bucket.damage(pack, bucket.objects().get(pack).length - 1);
    }

    private static void acceptLoss(Scene scene, StoppedCluster stopped) {
        stopped.recover(ANY_LOSS);
        stopped.start();
        scene.clients.reconnect();
        scene.runMillis(30_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBrokersShorterCopyMendsThePacksBeforeTheyTakeItsPlace(boolean isMissing) {
        Scene scene = written(0);
        String pack = packedWrite(scene);
        packedWrite(scene);
        SimDisk old = scene.cluster.node("broker-1").disk().copy();
        packedWrite(scene);
        StoppedCluster stopped = losing(scene, Role.METADATA, Role.BROKER);
        if (isMissing) {
            scene.cluster.bucket().lose(pack);
        } else {
            rot(scene, pack);
        }
        stopped.replaceDisk("broker-1", old);
        acceptLoss(scene, stopped);

        assertThat(scene.shard(0).chain().gaps())
                .as("where the recovered log ends")
                .map(Gap::from)
                .containsExactly(4L);
        scene.history.skip(0, new Gap(4, 4 + Gap.AFTER_RECOVERY));
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(5 + Gap.AFTER_RECOVERY);
    }

    @Test
    void theThirdBrokerMendsThePacksAfterTwoAreDeclaredLost() {
        Scene scene = written(0);
        String writer = scene.owner(0);
        String pack = packedWrite(scene);
        packedWrite(scene);
        Wires.Rule missed = scene.world
                .wires()
                .drop(message -> message.to().equals("broker-3")
                        && (message.from().equals(writer) || message.from().startsWith("broker-")));
        List<String> packs = scene.cluster.bucket().keys(Keys.SPARES);
        scene.call(0).await();
        scene.until("its copy", () -> !packs.containsAll(scene.cluster.bucket().keys(Keys.SPARES)));
        rot(scene, pack);
        List<String> lost = List.of("broker-1", "broker-2");
        scene.cluster.node(writer).kill();
        lost.forEach(name -> scene.cluster.node(name).kill());
        for (String name : lost) {
            long run = scene.cluster.state().members().get(name).incarnation();
            scene.world.await(scene.clients.commit(new MemberCommand.Judge(name, run, Liveness.LOST)));
        }
        lost.forEach(name -> scene.cluster.add(Role.BROKER, BROKERS));
        missed.lift();
        scene.cluster.reboot(writer);

        TwoBrokersLostTest.assertGoesOnAfterAGapFrom(scene, 4);
    }

    @Test
    void aLostBlockThatTheTakeoverNeedsBecomesAGap() {
        Scene scene = written(0);
        String pack = packedWrite(scene);
        packedWrite(scene);
        rot(scene, pack);
        acceptLoss(scene, losing(scene, Role.values()));

        assertThat(scene.shard(0).isOpen())
                .as(
                        "the writer waits for %s",
                        scene.cluster.condition("writer-1").waitingFor())
                .isTrue();
        assertThat(scene.shard(0).chain().gaps().getFirst()).isEqualTo(new Gap(1, 2));
        assertThat(scene.call(0).await().position()).isEqualTo(3 + Gap.AFTER_RECOVERY);
    }

    @Test
    @KnownBug(id = "loss-2780", failsWith = "[Gap[from=1, to=1099511627777]]")
    void aPackThatIsGoneCostsNoLaterWrite() {
        Scene scene = written(0);
        String pack = packedWrite(scene);
        packedWrite(scene);
        scene.cluster.bucket().lose(pack);
        acceptLoss(scene, losing(scene, Role.values()));

        assertThat(scene.shard(0).chain().gaps()).containsExactly(new Gap(1, 2), new Gap(3, 3 + Gap.AFTER_RECOVERY));
        assertThat(scene.call(0).await().position()).isEqualTo(3 + Gap.AFTER_RECOVERY);
    }

    @Test
    @KnownBug(id = "loss-2780", failsWith = "[Gap[from=0, to=1099511627776]]")
    void norDoesThePackWithTheOpening() {
        Scene scene = written(0);
        List<String> first =
                scene.cluster.bucket().keys(Keys.sparesOf(scene.open(0).id()));
        packedWrite(scene);
        packedWrite(scene);
        first.forEach(scene.cluster.bucket()::lose);
        acceptLoss(scene, losing(scene, Role.values()));

        assertThat(scene.shard(0).isOpen()).isTrue();
        assertThat(scene.shard(0).chain().gaps()).containsExactly(new Gap(0, 1), new Gap(3, 3 + Gap.AFTER_RECOVERY));
    }

    @Test
    void aResendOfAWriteBeyondTheGapGetsItsFirstPosition() {
        Scene scene = written(0);
        String pack = packedWrite(scene);
        Scene.Call later = scene.call(0);
        packed(scene, later::await);
        rot(scene, pack);
        acceptLoss(scene, losing(scene, Role.values()));

        assertThat(later.await().position()).isEqualTo(2);
    }

    @Test
    void aPackThatTheBucketOnlyRefusesForNowBecomesNoGap() {
        Scene scene = written(0);
        String pack = packedWrite(scene);
        packedWrite(scene);
        SimBucket.Rule refused =
                scene.cluster.bucket().refuse(call -> call.key().equals(pack));
        acceptLoss(scene, losing(scene, Role.values()));
        assertThat(scene.shard(0).isOpen()).isFalse();

        refused.lift();
        scene.until("the takeover", () -> scene.shard(0).isOpen());
        assertThat(scene.shard(0).chain().gaps()).map(Gap::from).containsExactly(3L);
    }

    private static void rotOpening(Scene scene) {
        SimBucket bucket = scene.cluster.bucket();
        String first = bucket.keys(Keys.sparesOf(scene.open(0).id())).getFirst();
        bucket.damage(first, Table.parse(bucket.objects().get(first), 0).bytes() + Block.HEADER_BYTES);
    }

    @Test
    void aSegmentThatNeitherTheArchiveNorItsOpeningPlacesBecomesAGap() {
        Scene scene = written(0);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith("metadata/"));
        scene.cluster.reboot("writer-1");
        packedWrite(scene);
        packedWrite(scene);
        rotOpening(scene);
        StoppedCluster stopped = losing(scene, Role.values());
        stalled.lift();
        acceptLoss(scene, stopped);

        assertThat(scene.shard(0).chain().gaps()).map(Gap::from).containsExactly(1L);
        assertThat(scene.call(0).await().position()).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }

    @Test
    void aLostCheckpointCostsNoWrite() {
        Scene scene = written(0);
        packedWrite(scene);
        packedWrite(scene);
        rotOpening(scene);
        acceptLoss(scene, losing(scene, Role.values()));

        assertThat(scene.shard(0).isOpen()).isTrue();
        assertThat(scene.shard(0).chain().gaps()).map(Gap::from).containsExactly(3L);
    }

    @Test
    void aLostBlockThatHoldsUpOnlyItsReadersCostsNoOtherWrite() {
        Scene scene = written(0);
        String pack = packedWrite(scene);
        byte[] sound = scene.cluster.bucket().objects().get(pack).clone();
        packedWrite(scene);
        scene.switchTo(OBJECTS);
        scene.call(0).await();
        scene.runMillis(4000);
        rot(scene, pack);
        acceptLoss(scene, losing(scene, Role.values()));

        assertThat(scene.shard(0).chain().gaps())
                .as("where the recovered log ends")
                .map(Gap::from)
                .containsExactly(4L);
        scene.cluster.bucket().replace(pack, sound);
        scene.history.skip(0, new Gap(4, 4 + Gap.AFTER_RECOVERY));
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(5 + Gap.AFTER_RECOVERY);
    }

    @Test
    void aLostBlockThatTheIndexersNeedBecomesAGap() {
        Scene scene = written(2);
        SimBucket.Rule stalled =
                scene.cluster.bucket().refuse(call -> call.key().startsWith(SnapshotPointers.PREFIX));
        Http shop = new Http(scene.cluster, "shop");
        packed(scene, () -> shop.await("PUT /products/_doc/before", "{}"));
        String pack = packed(scene, () -> shop.await("PUT /products/_doc/rotten", "{}"));
        packed(scene, () -> shop.await("PUT /products/_doc/after", "{}"));
        scene.switchTo(OBJECTS);
        shop.await("PUT /products/_doc/later", "{}");
        scene.runMillis(4000);
        rot(scene, pack);
        StoppedCluster stopped = losing(scene, Role.values());
        stalled.lift();
        acceptLoss(scene, stopped);

        shop.await("PUT /products/_doc/new", "{}");
        shop.await("POST /_refresh", "");
        assertThat(shop.await("GET /products/_search", "").at("/hits/hits").findValuesAsString("_id"))
                .containsExactlyInAnyOrder("before", "after", "later", "new");
    }
}
