package dev.shardlog.simulator.fleet;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.archive.Archive;
import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketLabel;
import dev.shardlog.bucket.MoveMarks;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.BundledStore;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.CopyCommand;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.cluster.backends.StoredTails;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.indexer.snapshot.SnapshotCheck;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.metadata.move.BucketMove;
import dev.shardlog.objectlog.ObjectLog;
import dev.shardlog.objectlog.catalog.BucketFreeze;
import dev.shardlog.objectlog.catalog.CopyAudit;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.recovery.Declarations;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.simulator.Clients;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.SimMirror;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.Wires;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
public class BucketMoveTest {
    private static final BucketMove.Formats FORMATS =
            new BucketMove.Formats(BucketFreeze::run, CopyAudit::run, Snapshot::objectKeys, SnapshotCheck::unsoundIn);

    private final Scene scene = new Scene(2, OBJECTS);
    private final SimBucket old = scene.cluster.bucket();
    private final SimBucket fresh = new SimBucket(scene.world);
    private final SimCluster.Running operator = scene.cluster.attach("mover");

    private CompletableFuture<Done> moveTo(SimBucket target) {
        return moveTo(target, false);
    }

    private CompletableFuture<Done> moveTo(SimBucket target, boolean acceptsLoss) {
        return move(old, target, acceptsLoss);
    }

    private CompletableFuture<Done> move(SimBucket source, SimBucket target, boolean acceptsLoss) {
        return move(operator, source, target, acceptsLoss);
    }

    private static CompletableFuture<Done> move(
            SimCluster.Running operator, SimBucket source, SimBucket target, boolean acceptsLoss) {
        return new BucketMove(
                        operator.node(),
                        operator.node().network(),
                        operator.metadata(),
                        backend -> source.view(operator.node()),
                        backend -> target.view(operator.node()),
                        FORMATS,
                        acceptsLoss)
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
    void segmentsThatHaveLeftTheBrokersMoveTooAndAProofInTheOldBucketCountsForNothing() {
        scene.switchTo(BROKERS);
        scene.call(0).await();
        SegmentId moved = scene.shard(0).chain().covering(0).id();
        scene.world.await(scene.clients.commit(SettingsCommand.Configure.retainingOnBrokers(1)));
        scene.switchTo(OBJECTS);
        scene.until("it has left the brokers", () -> scene.shard(0).chain().isArchived(moved));
        Command late = new CopyCommand.AdoptSpare(moved, scene.cluster.state().version());

        scene.world.await(moveTo(fresh));
        assertThatThrownBy(() -> scene.cluster.state().apply(late)).hasMessageContaining("label has changed");
        restartOnTheNewBucket();
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void nodesExposeARecoveryFromTheOldBucket() {
        assertThat(lossesOfARecoveryFromTheOldBucket(Role.METADATA))
                .contains("lacks the end of the metadata's archive");
    }

    @Test
    void aRecoveryFromTheOldBucketAloneSaysThatItIsOld() {
        assertThat(lossesOfARecoveryFromTheOldBucket(Role.values()))
                .as("the losses that are listed")
                .contains("has left this bucket");
    }

    @Test
    void aBucketThatTheClusterCameBackToDoesNotPassForLeft() {
        scene.call(0).await();
        scene.world.await(moveTo(fresh));
        restartOnTheNewBucket();
        scene.call(0).await();
        scene.world.await(move(fresh, old, false));
        assertThat(List.of(wasLeft(old), wasLeft(fresh))).containsExactly(false, true);
    }

    @Test
    void aMoveThatFailsAfterItsMarksCanBeCancelledOrRepeated() {
        scene.call(0).await();
        for (SimBucket chosen : List.of(old, fresh)) {
            SimBucket.Rule refused =
                    fresh.refuse(call -> call.key().startsWith("_label/") && endsWithLeaving(old.keys("moves/")));
            assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("unfinished");
            assertThat(wasLeft(old)).isTrue();
            refused.lift();
            scene.world.await(moveTo(chosen));
            assertThat(wasLeft(chosen)).isFalse();
        }
        assertThat(wasLeft(old)).isTrue();
    }

    @Test
    void aMoveThatWasOvertakenSaysSoAndStoresNoEndsInTheBucketInUse() {
        scene.call(0).await();
        SimCluster.Running slow = scene.cluster.attach("slow-mover");
        SimBucket.Rule held = fresh.hold(
                call -> call.node().equals("slow-mover") && call.key().startsWith("log/"));
        CompletableFuture<Done> overtaken = move(slow, old, fresh, false);
        scene.until("it copies", () -> held.hits() > 0);
        scene.world.await(moveTo(fresh));
        restartOnTheNewBucket();
        scene.runMillis(3000);
        scene.cluster.awaitGreen();
        scene.call(0).await();
        List<String> ends = List.copyOf(fresh.keys("copied/"));

        held.lift();

        assertThatThrownBy(() -> scene.world.await(overtaken))
                .hasMessageContaining("overtaken")
                .hasMessageNotContaining("neither bucket");
        assertThat(fresh.keys("copied/")).containsExactlyElementsOf(ends);
    }

    private static boolean endsWithLeaving(Collection<String> marks) {
        return marks.stream().max(String::compareTo).orElse("").endsWith(".left");
    }

    private boolean wasLeft(SimBucket bucket) {
        return scene.world.await(new MoveMarks(operator.node(), bucket.view(operator.node())).wasLeft());
    }

    private String lossesOfARecoveryFromTheOldBucket(Role... wiped) {
        scene.call(0).await();
        scene.world.await(moveTo(fresh));
        restartOnTheNewBucket();
        scene.runMillis(3000);
        scene.cluster.awaitGreen();
        scene.call(0).await();
        StoppedCluster stopped = new StoppedCluster(scene.cluster, scene.cluster.names());
        scene.cluster.names(wiped).forEach(stopped::wipe);
        var result = stopped.recover(new Declarations(Set.of(), Set.of(), true));
        assertThat(result.gap()).isTrue();
        assertThat(wasLeft(old)).as("once the operator has chosen it").isFalse();
        return String.join("\n", result.losses());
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
    void aShardDoesNotWaitForWhatASleeperHasPutInTheOldBucket() {
        scene.call(0).await();
        String writer = scene.owner(0);
        List<String> apart =
                List.of(writer, scene.open(0).placement().holders().getFirst().name(), "app");
        scene.cluster.names(Role.OBJECT_LOG, Role.WRITER).stream()
                .filter(name -> !apart.contains(name))
                .forEach(name -> scene.cluster.node(name).kill());
        Wires.Rule slow =
                scene.world.wires().hold(message -> apart.contains(message.to()) && !apart.contains(message.from()));
        scene.world.await(moveTo(fresh));
        Map<SegmentId, Long> before =
                StoredTails.recordedIn(scene.world.await(operator.metadata().sync()));
        old.hold(call -> call.key().startsWith("fences/"));
        var _ = scene.call(0).sendTo(writer);
        scene.runMillis(200);
        scene.cluster.node(writer).kill();
        slow.lift();
        scene.runMillis(2000);
        assertThat(StoredTails.recordedIn(scene.cluster.state())).isNotEqualTo(before);

        restartOnTheNewBucket();
        scene.cluster.reboot(writer);

        assertThat(scene.call(0).await().position()).isOne();
    }

    private void packAWrite() {
        scene.call(0).await();
        scene.switchTo(SimCluster.BROKERS);
        scene.runMillis(120_000);
        assertThat(old.keys(Keys.PACKS)).isNotEmpty();
    }

    @Test
    void aMoveDoesNotFinishWithoutThePacksThatListingsLack() {
        packAWrite();
        Map<String, byte[]> packs = new TreeMap<>();
        old.keys(Keys.PACKS).forEach(key -> packs.put(key, old.objects().remove(key)));
        assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("position 0 of shard 0");

        CompletableFuture<Done> moved = moveTo(fresh);
        scene.runMillis(2000);
        old.objects().putAll(packs);
        scene.world.await(moved);
        restartOnTheNewBucket();

        assertThat(scene.verify()).isOne();
    }

    /** Two equal misreads pass a comparison of reads, so only the checksums show them. */
    private static void misread(SimBucket from, SimBucket to, String prefix, int timesEach) {
        Map<String, Integer> reads = new TreeMap<>();
        to.allowReplacing(key -> key.startsWith(prefix));
        from.setMisreads(call -> call.node().equals("mover")
                && call.key().startsWith(prefix)
                && reads.merge(call.key(), 1, Integer::sum) <= timesEach);
    }

    private static void assertEqualCopies(SimBucket from, SimBucket to, String prefix) {
        assertThat(from.keys(prefix))
                .filteredOn(to.objects()::containsKey)
                .isNotEmpty()
                .allSatisfy(key -> assertThat(to.objects().get(key))
                        .as(key)
                        .isEqualTo(from.objects().get(key)));
    }

    @ParameterizedTest
    @CsvSource({"log/packs/, 1", "log/packs/, 2", "metadata/, 1"})
    void aMisreadObjectIsCopiedAgain(String prefix, int times) {
        packAWrite();
        misread(old, fresh, prefix, times);
        scene.world.await(moveTo(fresh));

        assertEqualCopies(old, fresh, prefix);
        restartOnTheNewBucket();
        assertThat(scene.verify()).isOne();
    }

    @Test
    void aMoveDoesNotFinishWithADamagedPack() {
        packAWrite();
        old.keys(Keys.PACKS).forEach(key -> old.damage(key, old.objects().get(key).length - 1));

        assertThatThrownBy(() -> scene.world.await(moveTo(fresh)))
                .hasMessageContainingAll("of shard 0", "--accept-loss");
    }

    private static Scene shopWithASnapshot() {
        Scene shop = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofSeconds(5)), SimCluster.BROKERS);
        shop.call(0).await();
        shop.runMillis(10_000);
        return shop;
    }

    @Test
    void aMisreadSnapshotIsCopiedAgain() {
        Scene shop = shopWithASnapshot();
        SimBucket from = shop.cluster.bucket();
        SimBucket to = new SimBucket(shop.world);
        misread(from, to, Snapshot.PREFIX, 2);
        move(shop, from, to);

        String manifest = SnapshotPointers.manifests(shop.cluster.state())
                .values()
                .iterator()
                .next();
        assertEqualCopies(from, to, manifest.substring(0, manifest.lastIndexOf('/') + 1));
    }

    @Test
    void aMoveFinishesWithADamagedSnapshotOnlyIfThatIsAccepted() {
        Scene shop = shopWithASnapshot();
        SimBucket from = shop.cluster.bucket();
        SimBucket to = new SimBucket(shop.world);
        SimCluster.Running mover = shop.cluster.attach("mover");
        shop.cluster.keepOff(shop.cluster.names(Role.INDEXER));
        from.keys(Snapshot.PREFIX).forEach(key -> from.damage(key, 0));

        assertThatThrownBy(() -> move(shop, mover, from, to, false)).hasMessageContaining("fails its checksums");
        move(shop, mover, from, to, true);
    }

    @Test
    void aMoveThatIsOvertakenInItsAuditStoresNothingInTheBucketInUse() {
        scene.call(0).await();
        SimCluster.Running slow = scene.cluster.attach("slow-mover");
        SimBucket.Rule held = fresh.hold(call -> call.node().equals("slow-mover")
                && call.verb() == SimBucket.Verb.LIST
                && call.key().equals(Keys.LOG));
        CompletableFuture<Done> overtaken = move(slow, old, fresh, false);
        scene.until("it audits", () -> held.hits() > 0);
        scene.world.await(moveTo(fresh));
        SimBucket.Rule puts = fresh.hold(call -> call.node().equals("slow-mover")
                && call.verb() == SimBucket.Verb.PUT
                && !call.key().startsWith("trials/"));
        held.lift();

        assertThatThrownBy(() -> scene.world.await(overtaken)).hasMessageContaining("overtaken");
        assertThat(puts.hits()).isZero();
    }

    @Test
    void aMirrorDoesNotCountInTheClustersOwnBucketUnderAnyAddress() {
        SimBucket second = scene.cluster.otherBucket();
        SimMirror mirror = new SimMirror(scene.cluster);
        mirror.awaitWhole();
        scene.world.await(moveTo(second));
        for (String service : scene.cluster.names(Role.OBJECT_LOG)) {
            scene.cluster.setBucket(service, second);
            scene.cluster.reboot(service);
        }
        scene.runMillis(40_000);

        assertThat(mirror.progress().wholeAsOfMicros()).isZero();
        assertThat(scene.cluster.condition("object-log-1").problems()).anyMatch(words -> words.contains("own bucket"));
        assertThatThrownBy(mirror::turnOn).hasMessageContaining("own bucket");
    }

    @Test
    void anOperatorCanLeaveABucketThatHasLostAPack() {
        packAWrite();
        old.keys(Keys.PACKS).forEach(old::lose);
        scene.world.await(moveTo(fresh, true));
        restartOnTheNewBucket();
        scene.switchTo(OBJECTS);

        assertThat(scene.call(0).await().position()).isOne();
    }

    @Test
    void aReadOfAnAcceptedLossKeepsNothingOnTheBrokers() {
        packAWrite();
        old.keys(Keys.PACKS).forEach(old::lose);
        scene.world.await(moveTo(fresh, true));
        restartOnTheNewBucket();
        scene.call(0).await();
        SegmentId later = scene.open(0).id();
        scene.switchTo(OBJECTS);
        operator.node().detach(Clients.readerOn(operator).read(0, 0, 1 << 16, Duration.ZERO, false));
        scene.runMillis(20_000);

        scene.world.await(scene.clients.commit(SettingsCommand.Configure.retainingOnBrokers(1)));

        scene.until("it has left the brokers", () -> scene.shard(0).chain().isArchived(later));
    }

    @Test
    void aLossInTheNewBucketStillCountsAfterAnotherWasAccepted() {
        packAWrite();
        old.keys(Keys.PACKS).forEach(old::lose);
        scene.world.await(moveTo(fresh, true));
        restartOnTheNewBucket();
        scene.switchTo(OBJECTS);
        scene.call(0).await();
        SegmentId later = scene.open(0).id();
        scene.switchTo(BROKERS);
        scene.runMillis(120_000);
        fresh.keys(Keys.PACKS).forEach(fresh::lose);
        restartOnTheNewBucket();
        operator.node().detach(Clients.readerOn(operator).read(0, 1, 1 << 16, Duration.ZERO, false));
        scene.runMillis(20_000);
        assertThat(scene.cluster.names(Role.OBJECT_LOG))
                .flatMap(service -> scene.cluster.condition(service).problems())
                .anyMatch(problem -> problem.contains("unfit") && problem.contains("segment " + later));
    }

    @Test
    void aStrangersBucketIsRefusedAfterAMoveToo() {
        scene.call(0).await();
        scene.world.await(moveTo(fresh));
        List.copyOf(old.keys("")).forEach(old::lose);
        scene.world.await(BucketLabel.store(old.view(operator.node()), "of-a-stranger"));
        assertThatThrownBy(() -> scene.world.await(move(fresh, old, true))).hasMessageContaining("another cluster");
    }

    @Test
    void aBucketThatAnotherClusterOfTheSameIdUsesIsRefused() {
        scene.call(0).await();
        scene.world.await(BucketLabel.store(fresh.view(operator.node()), "of-a-stranger"));

        assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("another cluster");

        assertThat(fresh.keys("")).containsExactly(BucketLabel.PREFIX + "of-a-stranger");
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(2);
    }

    @Test
    void theClusterCanGoBackFromABucketThatHasLostItsEarlierLabels() {
        scene.call(0).await();
        scene.world.await(moveTo(fresh));
        old.keys(BucketLabel.PREFIX).forEach(fresh::lose);

        scene.world.await(move(fresh, old, true));

        assertThat(List.of(wasLeft(old), wasLeft(fresh))).containsExactly(false, true);
    }

    @Test
    void theClusterCanGoBackFromABucketThatHasLostItsMarksToo() {
        scene.call(0).await();
        scene.world.await(moveTo(fresh));
        old.keys(BucketLabel.PREFIX).forEach(fresh::lose);
        List.copyOf(fresh.keys("moves/")).forEach(fresh::lose);

        assertThatCode(() -> scene.world.await(move(fresh, old, true))).doesNotThrowAnyException();
    }

    @Test
    void aLifecycleRuleThatOnlyTheCopyShowsStopsTheMove() {
        scene.call(0).await();
        fresh.refuse(call -> {
            if (call.key().startsWith(ObjectLog.DATA_PREFIX)) {
                fresh.setLifecycleRule("rule-id=old-logs");
            }
            return false;
        });

        assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("old-logs");
        assertThat(wasLeft(old)).isFalse();
    }

    @Test
    void noBackendStartsInABucketThatIsBeingLeftOrWas() {
        scene.call(0).await();
        SimBucket.Rule stop = fresh.refuse(call -> call.key().startsWith(ObjectLog.DATA_PREFIX));
        assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("unfinished");
        String added = scene.cluster.add(Role.OBJECT_LOG, "east");
        scene.runMillis(10_000);
        assertThat(scene.cluster.state().values()).doesNotContainKey(BackendSpec.LABELS + "east");

        stop.lift();
        scene.world.await(moveTo(fresh));
        scene.runMillis(10_000);
        assertThat(scene.cluster.condition(added).toString()).contains("the cluster has left it");

        restartOnTheNewBucket();
        scene.switchTo("east");
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(2);
    }

    private record Named(Bucket bucket, List<String> addresses) implements BucketMove.Folders {
        @Override
        public Bucket of(@Nullable String backend) {
            return bucket;
        }
    }

    @Test
    void aMoveIntoTheMirrorsBucketIsRefused() {
        Mirror.Tried mirror = new Mirror.Tried(new Mirror("folder", "second", List.of("second")), new byte[0]);
        scene.world.await(scene.clients.commit(Mirror.turnOn(scene.cluster.state(), mirror)));
        BucketMove move = new BucketMove(
                operator.node(),
                operator.node().network(),
                operator.metadata(),
                new Named(old.view(operator.node()), List.of("first")),
                new Named(fresh.view(operator.node()), List.of("second")),
                FORMATS,
                false);

        assertThatThrownBy(() -> scene.world.await(move.run())).hasMessageContaining("holds the mirror");
        assertThat(fresh.objects()).isEmpty();
    }

    @Test
    void aMoveIntoTheMirrorsBucketByAnotherAddressIsRefused() {
        Mirror.Tried mirror = new Mirror.Tried(new Mirror("folder", "second", List.of("second")), new byte[0]);
        scene.world.await(scene.clients.commit(Mirror.turnOn(scene.cluster.state(), mirror)));
        BucketMove.Folders target = new BucketMove.Folders() {
            @Override
            public Bucket of(@Nullable String backend) {
                return scene.cluster.otherBucket().view(operator.node());
            }

            @Override
            public CompletableFuture<Boolean> listsMirror(String name) {
                return of(null).get(MirrorMarks.DIRECTORY + "/" + name).thenApply(Optional::isPresent);
            }
        };
        scene.runMillis(5000);
        BucketMove move = new BucketMove(
                operator.node(),
                operator.node().network(),
                operator.metadata(),
                backend -> old.view(operator.node()),
                target,
                FORMATS,
                false);

        assertThatThrownBy(() -> scene.world.await(move.run())).hasMessageContaining("holds the mirror");
    }

    @Test
    void aBundledStoreThatTheClusterReturnsToByAnotherAddressCannotBeRemoved() {
        Named store = new Named(old.view(operator.node()), List.of("127.0.0.1:9000/shardlog"));
        Named outside = new Named(fresh.view(operator.node()), List.of("outside:443/shardlog"));
        Named sameStore = new Named(old.view(operator.node()), List.of("localhost:9000/shardlog"));
        scene.call(0).await();
        scene.world.await(scene.clients.commit(
                BundledStore.announce(scene.cluster.state(), store.addresses()).orElseThrow()));

        move(store, outside);
        assertThatCode(this::removeAStore).doesNotThrowAnyException();
        move(outside, sameStore);
        assertThatThrownBy(this::removeAStore).hasMessageContaining("is fixed");
        move(sameStore, outside);
        assertThatCode(this::removeAStore).doesNotThrowAnyException();
    }

    /** It works on a copy of the state, since the simulator runs no store. */
    private void removeAStore() {
        Member store = new Member("store", Role.OBJECT_STORE, "a", "", new Address("store", 1), "", 1, Liveness.UP);
        var _ = operator.metadata()
                .state()
                .apply(new MemberCommand.Join(store, 0))
                .apply(new MemberCommand.Dismiss(store.name()));
    }

    private void move(Named source, Named target) {
        scene.world.await(new BucketMove(
                        operator.node(), operator.node().network(), operator.metadata(), source, target, FORMATS, false)
                .run());
    }

    @Test
    void theMetadataKnowsABucketThatWasLeftUntilTheClusterReturns() {
        Named first = new Named(old.view(operator.node()), List.of("first"));
        Named second = new Named(fresh.view(operator.node()), List.of("second"));
        scene.call(0).await();
        for (List<Named> way : List.of(List.of(first, second), List.of(second, first))) {
            scene.world.await(new BucketMove(
                            operator.node(),
                            operator.node().network(),
                            operator.metadata(),
                            way.getFirst(),
                            way.getLast(),
                            FORMATS,
                            false)
                    .run());
            ClusterState state = operator.metadata().state();
            assertThat(way)
                    .map(each -> BucketRecord.wasLeft(state, each.addresses()))
                    .containsExactly(true, false);
        }
    }

    @Test
    void aSnapshotIsCopiedAlthoughNoListingShowsIt() {
        Scene shop = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofSeconds(5)), SimCluster.BROKERS);
        SimBucket from = shop.cluster.bucket();
        SimBucket to = new SimBucket(shop.world);
        from.setListingLag(Duration.ofDays(1), Duration.ofDays(1));
        shop.call(0).await();
        shop.runMillis(10_000);
        from.setListingLag(Duration.ZERO, Duration.ZERO);

        move(shop, from, to);

        assertThat(to.keys(Snapshot.PREFIX)).isNotEmpty().isEqualTo(from.keys(Snapshot.PREFIX));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUploadToTheOldBucketIsNotPublishedAfterTheMove(boolean isFirstSnapshot) {
        Scene shop = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofSeconds(5)), SimCluster.BROKERS);
        SimBucket to = new SimBucket(shop.world);
        if (!isFirstSnapshot) {
            shop.call(0).await();
            shop.runMillis(10_000);
        }
        Wires.Rule cutOff = shop.world
                .wires()
                .hold(message -> message.request() instanceof MetadataProtocol.CommitCommand commit
                        && message.from().equals("indexer-1")
                        && commit.command() instanceof Command.Put put
                        && put.writes().containsKey(Snapshot.PREFIX + 0));
        SimBucket from = shop.cluster.bucket();
        from.setListingLag(Duration.ofDays(1), Duration.ofDays(1));
        shop.call(0).await();
        shop.until("its commit", () -> cutOff.hits() > 0);
        from.setListingLag(Duration.ZERO, Duration.ZERO);
        move(shop, from, to);

        cutOff.lift();
        shop.runMillis(10_000);

        Snapshot published =
                Snapshot.of(shop.cluster.state(), shop.cluster.state().layout().partitionOf(0));
        assertThat(Stream.ofNullable(published).map(Snapshot::manifest)).allMatch(to.objects()::containsKey);
    }

    @Test
    void anIndexersObjectOfTheArchiveThatWasNotCopiedBreaksNoLaterOne() {
        Scene shop = new Scene(1, new SimCluster.Shape(1, 1, 1, 1, 3, 1, 1, Duration.ofSeconds(5)), BROKERS);
        SimBucket to = new SimBucket(shop.world);
        shop.cluster.node("object-log-1").kill();
        shop.until(
                "the indexer archives",
                () -> ArchiveState.of(shop.cluster.state()).claim().node().equals("indexer-1"));
        shop.runMillis(2000);
        SimBucket.Rule late = shop.cluster
                .bucket()
                .hold(call -> call.verb() == SimBucket.Verb.PUT && call.key().startsWith(Archive.PREFIX));
        shop.world.await(shop.clients.commit(SettingsCommand.Configure.retainingOnBrokers(60_000)));
        shop.until("its put", () -> late.hits() > 0);
        move(shop, shop.cluster.bucket(), to);

        shop.cluster.moveBucket("indexer-1", to);
        long moved = shop.cluster.state().version();
        late.lift();
        shop.until("it goes on", () -> ArchiveState.of(shop.cluster.state()).covers(moved));

        assertThat(shop.world.await(new Archive(shop.app, to.view(shop.app)).read()))
                .hasValueSatisfying(found -> assertThat(found.state().version()).isGreaterThanOrEqualTo(moved));
    }

    private static void move(Scene shop, SimBucket from, SimBucket to) {
        move(shop, shop.cluster.attach("mover"), from, to, false);
    }

    public static void move(Scene shop, SimCluster.Running mover, SimBucket from, SimBucket to, boolean acceptsLoss) {
        shop.world.await(new BucketMove(
                        mover.node(),
                        mover.node().network(),
                        mover.metadata(),
                        backend -> from.view(mover.node()),
                        backend -> to.view(mover.node()),
                        FORMATS,
                        acceptsLoss)
                .run());
    }

    @Test
    void aBucketWithAnEndpointThatLeadsElsewhereIsNotMoved() {
        Bucket right = old.view(operator.node());
        List<Bucket.Endpoint> endpoints = List.of(
                new Bucket.Endpoint("right", right, used -> {}),
                new Bucket.Endpoint("empty", new SimBucket(scene.world).view(operator.node()), used -> {}));
        Bucket both = (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(),
                new Class<?>[] {Bucket.class},
                (self, method, arguments) ->
                        method.getName().equals("endpoints") ? endpoints : method.invoke(right, arguments));
        BucketMove move = new BucketMove(
                operator.node(),
                operator.node().network(),
                operator.metadata(),
                backend -> both,
                backend -> fresh.view(operator.node()),
                FORMATS,
                false);

        assertThatThrownBy(() -> scene.world.await(move.run())).hasMessageContaining("do not all show the same bucket");
        assertThat(scene.cluster.state().fences()).isEmpty();
    }

    @Test
    void aMoveToTheBucketInUseFencesNobody() {
        scene.call(0).await();
        scene.world.await(moveTo(old));
        assertThat(scene.cluster.state().fences()).isEmpty();
    }

    @Test
    void anUnfitTargetIsRefusedBeforeAnythingIsFenced() {
        fresh.refuse(call -> call.verb() == SimBucket.Verb.DELETE);
        assertThatThrownBy(() -> scene.world.await(moveTo(fresh))).hasMessageContaining("the new bucket is unfit");
        assertThat(scene.cluster.state().fences()).isEmpty();
    }
}
