package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.Watermark;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Speed;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What appends and reads cost in requests, bytes and simulated time. */
class CostTest {
    private static List<TestAppender> open(Scene scene, int shards) {
        return IntStream.range(0, shards).mapToObj(scene::open).toList();
    }

    private static void stream(Scene scene, List<TestAppender> appenders, int millis, int payloadBytes) {
        for (int at = 0; at < millis; at += 10) {
            appenders.forEach(appender -> appender.append(1, payloadBytes));
            scene.pass(10);
        }
        scene.until("confirmation", () -> appenders.stream().allMatch(TestAppender::allDurable));
    }

    private static void readAll(Scene scene, List<TestAppender> appenders) {
        scene.world.await(Futures.all(appenders.stream()
                .map(appender -> scene.verify(appender, 0, appender.next(), 1 << 20))
                .toList()));
    }

    @Test
    void aLoneWriteLeavesAtOnceAndIdleShardsCostNothing() {
        Scene scene = new Scene(1, ObjectTuning.DEFAULT);
        List<TestAppender> appenders = open(scene, 256);
        scene.write(1, 100, appenders);
        scene.pass(2000);
        assertThat(scene.requestsFor(Verb.PUT, () -> scene.pass(60_000))).isZero();

        long before = scene.bucket.count(Verb.PUT);
        appenders.getFirst().appendBlocks(1);
        assertThat(scene.millisFor(() -> scene.until("a put", () -> scene.bucket.count(Verb.PUT) > before)))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"100, 33", "54000, 40", "100000, 48", "500000, 83"})
    void aLightLoadMakesFewerPuts(int payloadBytes, int putsPerSecond) {
        Scene scene = new Scene(1, ObjectTuning.DEFAULT);
        scene.world.wires().skipEncoding();
        scene.bucket.setSpeed(Speed.S3);
        List<TestAppender> appenders = open(scene, 1);
        assertThat(scene.requestsFor(Verb.PUT, () -> stream(scene, appenders, 5000, payloadBytes)) / 5)
                .isBetween(putsPerSecond - 2L, putsPerSecond + 2L);
    }

    @ParameterizedTest
    @CsvSource({"10, 3", "40, 1"})
    void onlyABacklogOfAWholeObjectStopsHedging(int blocks, int puts) {
        Scene scene = new Scene(1, Tunings.withObjectBytes(ObjectTuning.DEFAULT, 80_000));
        TestAppender appender = scene.open(0);
        scene.write(1, appender);
        scene.pass(1000);
        SimBucket.Rule held =
                scene.bucket.hold(call -> Scene.isUpload(call) && call.key().endsWith("1"));
        for (int block = 0; block < blocks; block++) {
            appender.append(1, 10_000);
        }
        scene.pass(50);
        assertThat(held.hits()).isEqualTo(puts);
    }

    @Test
    void aBrownoutStopsSecondPutsAndLimitsCarrying() {
        Scene scene = new Scene(1, Tunings.withObjectBytes(ObjectTuning.DEFAULT, 256 << 10));
        SimBucket.Latency slow = new SimBucket.Latency(600, 1500);
        scene.bucket.setSpeed(new Speed(slow, slow, slow, 0));
        List<TestAppender> appenders = open(scene, 4);
        stream(scene, appenders, 2000, 2000);

        long before = scene.bucket.putBytes();
        stream(scene, appenders, 10_000, 2000);
        assertThat((scene.bucket.putBytes() - before) / (4 * 1000 * 2033.0)).isBetween(1.0, 1.35);
    }

    @Test
    @Tag("trap-32")
    void anOutageFillsABoundedQueueAndThenDrains() {
        Scene scene = new Scene(1, Tunings.SMALL);
        SimBucket.Rule outage = scene.bucket.refuse(call -> true);
        TestAppender appender = scene.open(0);
        for (int block = 0; block < 300; block++) {
            appender.append(1, 4000);
            scene.pass(10);
        }
        assertThat(outage.hits()).as("attempts slow down").isBetween(10, 100);
        ServiceMessages.UploadBlocks more =
                new ServiceMessages.UploadBlocks(scene.holder(appender).incarnation(), 0, new byte[0], List.of(), 2000);
        assertThatThrownBy(() -> scene.world.await(
                        scene.otherNode.network().call(World.addressOf("log-0"), more, Duration.ofSeconds(1))))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.OVERLOADED));

        outage.lift();
        scene.until("confirmation", appender::allDurable);
        scene.assertHolds(appender, 300);
    }

    @Test
    void aWriterThatWasRefusedSendsItsNextBacklogLittleMoreThanOnce() {
        Scene scene = new Scene(1, ObjectTuning.DEFAULT.withMemory(64 << 20));
        scene.world.wires().skipEncoding();
        scene.bucket.setSpeed(Speed.S3);
        long[] sentBytes = {0};
        scene.world.wires().drop(message -> {
            if (!message.answer() && message.request() instanceof ServiceMessages.UploadBlocks upload) {
                sentBytes[0] += upload.blocks().length;
            }
            return false;
        });
        List<TestAppender> appenders = open(scene, 16);
        Runnable drainBacklog = () -> {
            sentBytes[0] = 0;
            appenders.forEach(appender -> IntStream.range(0, 20).forEach(block -> appender.append(1, 100_000)));
            scene.until("confirmation", () -> appenders.stream().allMatch(TestAppender::allDurable));
        };
        drainBacklog.run();
        assertThat(sentBytes[0] / 32e6).as("the first meets refusals").isGreaterThan(1.3);
        long millis = scene.millisFor(drainBacklog);
        System.out.printf(">> a backlog of 32 MB took %d ms, and %.0f MB of messages%n", millis, sentBytes[0] / 1e6);
        assertThat(sentBytes[0] / 32e6).isBetween(1.0, 1.3);
    }

    @Test
    void aReadLoadsFewWholeObjectsAtOnce() {
        Scene scene = new Scene(1, ObjectTuning.DEFAULT.withMemory(7 * 50_000));
        TestAppender appender = scene.open(0);
        scene.write(100, 10_000, List.of(appender));
        SimBucket.Rule slow = scene.bucket.hold(call -> call.verb() == Verb.GET);
        var read = scene.verify(appender, 0, 100, 1 << 20);
        scene.pass(100);
        assertThat(slow.hits()).isEqualTo(5);
        slow.lift();
        scene.world.await(read);
    }

    @Test
    void aTakeoverReadsFromMemory() {
        Scene scene = new Scene(1, ObjectTuning.DEFAULT);
        scene.bucket.setSpeed(Speed.S3);
        List<TestAppender> appenders = open(scene, 85);
        stream(scene, appenders, 1000, 2560);
        long gets = scene.bucket.count(Verb.GET);
        assertThat(scene.millisFor(() -> readAll(scene, appenders))).isLessThan(10);
        assertThat(scene.bucket.count(Verb.GET)).isEqualTo(gets);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 64})
    void readersCatchUpAtTenTimesTheWriteRate(int lagging) {
        Scene scene = new Scene(1, ObjectTuning.DEFAULT);
        scene.world.wires().skipEncoding();
        scene.bucket.setSpeed(Speed.S3);
        List<TestAppender> appenders = open(scene, 64);
        stream(scene, appenders, 10_000, 2300);
        scene.services.restart("log-0");
        scene.pass(3000);

        long gets = scene.bucket.count(Verb.GET);
        long millis = scene.millisFor(() -> readAll(scene, appenders.subList(0, lagging)));
        double getsPerObject =
                (scene.bucket.count(Verb.GET) - gets) / (double) scene.shared().size();
        System.out.printf(
                ">> %d shards read 10 s of writes in %d ms, with %.1f GETs an object%n",
                lagging, millis, getsPerObject);
        assertThat(millis).isLessThan(1000);
        assertThat(getsPerObject).isLessThan(Math.min(lagging, 6) + 0.1);
    }

    @Test
    void aSurveyReadsDirectoriesRatherThanEveryObject() {
        Scene scene = new Scene(1, ObjectTuning.DEFAULT);
        TestAppender appender = scene.open(0);
        scene.write(520, appender);
        scene.services.restart("log-0");
        scene.pass(10);
        assertThat(scene.requestsFor(
                        Verb.GET,
                        () -> assertThat(scene.sealAndFindTail(appender)).isEqualTo(520)))
                .isEqualTo(4 + 8 + Watermark.STRIDE);
    }

    @Test
    void aRandomOldPositionTakesThreeRequests() {
        Scene scene = new Scene(1, Tunings.SMALL);
        TestAppender appender = scene.open(0);
        scene.write(200, 1000, List.of(appender));
        scene.end(appender);
        scene.until("compaction", () -> scene.bucket.keys(Keys.LOG).isEmpty());
        scene.bucket.setPageSize(5);
        for (long offset : new long[] {137, 0, 199, 4, 3, 64}) {
            scene.services.restart("log-0");
            scene.pass(10);
            long lists = scene.bucket.count(Verb.LIST);
            long gets =
                    scene.requestsFor(Verb.GET, () -> scene.world.await(scene.verify(appender, offset, offset + 1, 1)));
            assertThat(gets + scene.bucket.count(Verb.LIST) - lists).isEqualTo(3);
        }
    }

    /** 128 shards and 30 MB/s on one service, at a sixty-fourth of the bytes, with segments that roll every 30 s. */
    @Test
    void compactionKeepsUpWithSteadyWrites() {
        int scale = 64;
        ObjectTuning usual = ObjectTuning.DEFAULT;
        Scene scene = new Scene(
                1, Tunings.withObjectBytes(usual.withMemory(usual.memoryBytes() / scale), usual.objectBytes() / scale));
        scene.world.wires().skipEncoding();
        scene.bucket.setSpeed(
                new Speed(Speed.S3.put(), Speed.S3.get(), Speed.S3.list(), Speed.S3.extraMsPerMib() * scale));
        List<Integer> unpacked = new ArrayList<>();
        int rolls = 8;
        for (int number = 0; number < rolls; number++) {
            List<TestAppender> appenders = new ArrayList<>();
            for (int shard = 0; shard < 128; shard++) {
                appenders.add(scene.open(new SegmentId(shard, 1, number)));
            }
            for (int step = 0; step < 600; step++) {
                appenders.forEach(appender -> appender.append(1, 150));
                scene.pass(50);
            }
            appenders.forEach(scene::end);
            unpacked.add(scene.shared().size());
        }
        int packs = scene.bucket.keys(Keys.PACKS).size();
        System.out.printf(
                ">> shared objects at each roll: %s; %d packs, %d GETs%n",
                unpacked, packs, scene.bucket.count(Verb.GET));
        assertThat(unpacked.getLast()).isLessThan(5 * unpacked.getFirst());
        assertThat(packs).isLessThan(5 * 30 * rolls);
    }

    @Test
    void aSegmentInVeryManyObjectsAsksToEnd() {
        Scene scene = new Scene(1, Tunings.SMALL);
        SegmentId id = new SegmentId(0, 1, 0);
        Loglet.Appender appender = scene.openBare(0);
        int objects = 0;
        while (!appender.isFull() && objects < 5000) {
            appender.append(Block.of(id, objects++, 1, new byte[1]));
            scene.pass(50);
        }
        assertThat(objects).isBetween(1400, 1600);
    }
}
