package dev.shardlog.simulator.fleet;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static dev.shardlog.simulator.SimCluster.OBJECTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import dev.shardlog.protocol.Append;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator copies the bucket while nodes run, and later starts every service on that copy. */
class LiveCopyTest {
    private static final String LACKS_MARK = "lacks the cluster's latest mark";

    private final Scene scene = new Scene(1, OBJECTS);
    private final SimBucket real = scene.cluster.bucket();
    private final SimBucket copy = new SimBucket(scene.world);

    /** Without this, the copy takes the bucket's place at its address. */
    private void giveEachAnAddress() {
        real.setAddress("old-host/log");
        copy.setAddress("new-host/log");
        restartOn(real);
    }

    @Test
    void aCopyElsewhereThatLacksOnlyTheLastSecondOfALoadIsRefused() {
        giveEachAnAddress();
        scene.until("the shard is on objects", () -> scene.open(0).backend().equals(OBJECTS));
        for (int write = 0; write < 30; write++) {
            scene.call(0).await();
        }
        assertACopyOfNowDoesNotDisplaceTheBucket(31, "has not used it at new-host/log");
    }

    @Test
    void aCopyElsewhereFencesNobodyThatIsCutOff() {
        giveEachAnAddress();
        List<String> apart = writerAndService();
        isolate(apart);
        List<String> others = scene.cluster.names(Role.OBJECT_LOG).stream()
                .filter(service -> !apart.contains(service))
                .toList();
        copy.objects().putAll(real.objects());
        restartOn(copy, others);

        assertThat(copy.keys("fences/")).isEqualTo(real.keys("fences/"));
        assertThat(scene.cluster.state().shard(0).isOpen()).isFalse();
        assertThat(scene.cluster.condition(others.getFirst()).toString()).contains("so it may be a copy");
    }

    @Test
    void servicesTakeAnotherAddressOfTheBucketOneByOne() {
        giveEachAnAddress();
        real.setAddress("other-host/log");
        scene.cluster.names(Role.OBJECT_LOG).forEach(service -> restartOn(real, List.of(service)));
        restartOn(real);
        assertWritesReachObjects();
    }

    @Test
    void anOperatorVouchesForAnAddressThatNoRunningServiceCan() {
        giveEachAnAddress();
        scene.call(0).await();
        scene.runMillis(5000);
        copy.objects().putAll(real.objects());
        restartOn(copy);

        Matcher named = Pattern.compile("store any file as ([\\w/-]+)")
                .matcher(scene.cluster.condition("object-log-1").toString());
        assertThat(named.find()).as("health names the way out").isTrue();
        scene.world.await(copy.view(scene.world.start("s3-tool")).put(named.group(1), new byte[1]));
        assertWritesReachObjects();
        assertThat(scene.verify()).isEqualTo(2);
    }

    private void assertWritesReachObjects() {
        scene.cluster.awaitGreen();
        scene.until("the shard is on objects", () -> scene.open(0).backend().equals(OBJECTS));
        scene.call(0).await();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void aCopyThatLacksWritesDoesNotDisplaceTheBucket(int restMillis) {
        scene.call(0).await();
        scene.runMillis(restMillis);
        assertACopyOfNowDoesNotDisplaceTheBucket(2, LACKS_MARK);
    }

    /** No write waits for a mark, and steady writes get one a second. The copy is at the bucket's own address. */
    @Test
    @KnownBug(id = "loss-858", failsWith = "lacks the cluster's latest mark")
    void norDoesOneThatLacksOnlyTheLastSecondOfALoad() {
        for (int write = 0; write < 30; write++) {
            scene.call(0).await();
        }
        assertACopyOfNowDoesNotDisplaceTheBucket(31, LACKS_MARK);
    }

    private void assertACopyOfNowDoesNotDisplaceTheBucket(long writes, String refusal) {
        copy.objects().putAll(real.objects());
        scene.call(0).await();
        scene.switchTo(BROKERS);

        restartOn(copy);
        scene.order(OBJECTS);
        scene.runMillis(5000);
        scene.until("the write ends", scene.call(0).attempt(Duration.ofSeconds(5))::isDone);
        assertThat(scene.cluster.condition("object-log-1").toString()).contains(refusal);

        restartOn(real);
        assertThat(scene.cluster.condition("object-log-1").toString())
                .as("the only bucket with the second write")
                .doesNotContain("lacks the cluster's", "may be a copy");
        assertThat(scene.verify()).isBetween(writes, writes + 1);
    }

    @Test
    void aWholeCopyIsUsedAndMarksDoNotPileUp() {
        for (int second = 0; second < 40; second++) {
            scene.call(0).await();
            scene.runMillis(1500);
        }
        scene.runMillis(30_000);
        // An idle shard starts a new segment now and then, which puts data. The rest between two is what counts.
        var idle = scene.open(0).id();
        scene.world.runUntil(
                Duration.ofMinutes(2),
                "a new segment",
                () -> !scene.open(0).id().equals(idle));
        scene.runMillis(20_000);
        List<String> atRest = real.keys("_label/");
        scene.runMillis(20_000);
        assertThat(real.keys("_label/"))
                .isEqualTo(atRest)
                .filteredOn(key -> key.contains("."))
                .hasSizeBetween(2, 18);
        copy.objects().putAll(real.objects());
        restartOn(copy);
        scene.call(0).await();
        scene.until("the shard is on objects", () -> scene.open(0).backend().equals(OBJECTS));
        assertThat(scene.verify()).isEqualTo(41);
    }

    @Test
    void aServiceThatSleptWhileAnotherStartedOnACopyConfirmsNothing() {
        List<String> sleepers = writerAndService();
        isolate(sleepers);
        sleepers.forEach(name -> scene.cluster.node(name).pause());
        startTheOthersOnACopy(sleepers);
        sleepers.forEach(name -> scene.cluster.node(name).resume());

        assertNoWriteIsAcknowledged(sleepers.getFirst());
    }

    @Test
    void aSleepLongBeforeAnOutageOfTheMetadataHoldsUpNoWrite() {
        Scene lone = new Scene(1, new SimCluster.Shape(1, 3, 1, 1, 3, 1, 0, Duration.ofHours(1)), OBJECTS);
        lone.call(0).await();
        lone.runMillis(120_000);
        lone.cluster.node("object-log-1").pause();
        lone.runMillis(2500);
        lone.cluster.node("object-log-1").resume();
        lone.runMillis(20_000);
        lone.cluster
                .names(Role.METADATA)
                .forEach(member -> lone.cluster.node(member).kill());

        var write = lone.call(0).attempt(Duration.ofSeconds(10));
        lone.until("the write ends", write::isDone);
        assertThat(write).isCompleted();
    }

    /** The address leads the others to the copy, and these two still to the bucket. */
    @Test
    @KnownBug(id = "loss-858", failsWith = "acknowledged in the bucket that was left")
    void norDoesOneThatWasCutOff() {
        List<String> apart = new ArrayList<>(writerAndService());
        apart.addAll(scene.cluster.names(Role.COORDINATOR)); // A write needs a quorum of witnesses.
        isolate(apart);
        startTheOthersOnACopy(apart);

        assertNoWriteIsAcknowledged(apart.getFirst());
    }

    private List<String> writerAndService() {
        scene.call(0).await();
        scene.runMillis(3000);
        return List.of(
                scene.owner(0), scene.open(0).placement().holders().getFirst().name());
    }

    /** The client stays with them. */
    private void isolate(List<String> nodes) {
        Predicate<String> isApart = name -> nodes.contains(name) || name.equals("app");
        scene.world.wires().drop(message -> isApart.test(message.from()) != isApart.test(message.to()));
    }

    private void startTheOthersOnACopy(List<String> apart) {
        copy.objects().putAll(real.objects());
        restartOn(
                copy,
                scene.cluster.names(Role.OBJECT_LOG).stream()
                        .filter(service -> !apart.contains(service))
                        .toList());
        assertThat(copy.keys("fences/")).isNotEmpty();
    }

    private void assertNoWriteIsAcknowledged(String writer) {
        CompletableFuture<Boolean> isLogged =
                scene.call(0).sendTo(writer).thenApply(answers -> answers.verdict(0) == Append.Verdict.LOGGED);
        scene.runMillis(10_000);
        assertThat(isLogged.getNow(false))
                .as("acknowledged in the bucket that was left")
                .isFalse();
    }

    private void restartOn(SimBucket bucket) {
        restartOn(bucket, scene.cluster.names(Role.OBJECT_LOG));
    }

    private void restartOn(SimBucket bucket, List<String> services) {
        services.forEach(service -> scene.cluster.node(service).kill());
        for (String service : services) {
            scene.cluster.setBucket(service, bucket);
            scene.cluster.reboot(service);
        }
        scene.runMillis(10_000);
    }
}
