package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Backend;
import dev.shardlog.objectlog.client.Uploaders;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Futures;
import dev.shardlog.testkit.Cpu;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.TestAppender;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
    private final Scene scene = new Scene(3, ObjectTuning.DEFAULT);

    private Map<String, Integer> spread() {
        Map<String, Integer> counts = new TreeMap<>();
        IntStream.range(0, 256).forEach(shard -> counts.merge(scene.placed(shard), 1, Integer::sum));
        return counts;
    }

    @Test
    void shardsAreSpreadEvenlyAndOnlyADeadServicesMove() {
        assertThat(spread().values()).containsExactly(86, 85, 85);
        scene.services.kill("log-1");
        scene.pass(10);
        assertThat(spread().values()).containsExactly(129, 127);
        assertThat(IntStream.range(0, 256).filter(shard -> shard % 3 != 1))
                .allMatch(shard -> scene.placed(shard).equals(Services.name(shard % 3)));
    }

    @Test
    void aWriterKeepsToOneServiceOfItsZoneAndLeavesTheZoneOnlyWhileAllThereAreDown() {
        Scene zoned = new Scene(9, ObjectTuning.DEFAULT);
        IntStream.range(0, 9)
                .forEach(service -> zoned.services.restartIn(Services.name(service), "zone-" + service % 3));
        SimNode node = zoned.world.start("near");
        Backend near = new ObjectBackend(node, node.network(), zoned.registry.view(node), "zone-1");
        Supplier<Map<String, Long>> everyThirdShard = () -> {
            zoned.pass(100);
            return IntStream.iterate(1, shard -> shard < 256, shard -> shard + 3)
                    .mapToObj(shard ->
                            near.place(shard).orElseThrow().holders().getFirst().name())
                    .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        };
        Map<String, Long> atFirst = everyThirdShard.get();
        assertThat(atFirst).containsOnlyKeys("log-1");

        zoned.services.kill("log-1");
        assertThat(everyThirdShard.get()).containsOnlyKeys("log-4");

        List.of("log-4", "log-7").forEach(zoned.services::kill);
        assertThat(everyThirdShard.get()).containsOnlyKeys("log-0", "log-2", "log-3", "log-5", "log-6", "log-8");

        List.of("log-1", "log-4", "log-7").forEach(name -> zoned.services.restartIn(name, "zone-1"));
        assertThat(everyThirdShard.get()).isEqualTo(atFirst);
    }

    @Test
    void severalUploadersOfAZoneShareEveryThirdShardEvenly() {
        scene.pass(10);
        Uploaders three = new Uploaders(scene.registry.view(scene.otherNode).servers(), 3, true);
        assertThat(IntStream.iterate(1, shard -> shard < 256, shard -> shard + 3)
                        .mapToObj(three::firstChoice)
                        .collect(Collectors.groupingBy(server -> server, Collectors.counting()))
                        .values())
                .hasSize(3)
                .allMatch(shards -> shards >= 26 && shards <= 31);
    }

    @ParameterizedTest
    @CsvSource({"false, 6", "true, 3"})
    void standbysUploadTooAfterAnOverloadButNotAfterAnOutage(boolean isOutage, int uploaders) {
        Scene six = new Scene(6, Tunings.SMALL);
        Supplier<Long> inUse =
                () -> IntStream.range(0, 60).mapToObj(six::placed).distinct().count();
        TestAppender appender = six.open(0);
        assertThat(inUse.get()).isEqualTo(3);
        six.bucket.setSpeed(SimBucket.Speed.S3);
        SimBucket.Rule outage = six.bucket.refuse(call -> isOutage);
        IntStream.range(0, isOutage ? 60 : 1000).forEach(block -> appender.append(1, 4000));
        six.pass(5000);
        outage.lift();
        six.until("confirmation", appender::allDurable);
        six.pass(30_000);
        assertThat(inUse.get()).isEqualTo(uploaders);
    }

    @ParameterizedTest
    @CsvSource({"0, false, 3", "140, false, 3", "240, false, 5", "240, true, 3", "900, false, 6"})
    void theBytesDecideHowManyUpload(int megabytesPerS, boolean isThrifty, int uploaders) {
        Scene six = new Scene(6, ObjectTuning.DEFAULT);
        six.registry.setThrifty(isThrifty);
        six.writer.expect(megabytesPerS * 1e6);
        assertThat(IntStream.range(0, 60).mapToObj(six::placed).distinct()).hasSize(uploaders);
    }

    @ParameterizedTest
    @CsvSource({"150, 2", "250, 0"})
    void rivalsOfALateServiceAreTriedOnlyIfTheyCouldCarryTheLoad(int megabytesPerS, int trials) {
        scene.writer.expect(megabytesPerS * 1e6);
        TestAppender appender = scene.open(0);
        scene.write(1, appender);
        scene.bucket.hold(call -> call.node().equals("log-0"));
        appender.appendBlocks(1);
        scene.pass(250);
        assertThat(scene.writer.compareServers()).hasSize(trials);
    }

    @Test
    void aWriterLeavesASilentServiceWithin400MillisAndReturnsSlowly() {
        TestAppender appender = scene.open(0);
        scene.write(1, appender);
        scene.services.node("log-0").pause();
        appender.appendBlocks(1);
        assertThat(scene.millisFor(
                        () -> scene.until("a move", () -> !scene.placed(0).equals("log-0"))))
                .isBetween(250L, 400L);
        appender.close();

        scene.pass(5000);
        scene.services.node("log-0").resume();
        assertThat(scene.millisFor(
                        () -> scene.until("a return", () -> scene.placed(0).equals("log-0"))))
                .isBetween(1000L, 4000L);
    }

    @Test
    void aWriterLeavesAServiceWhoseProcessIsGoneWithoutWaitingForSilence() {
        TestAppender appender = scene.open(0);
        scene.write(1, appender);
        scene.services.node("log-0").kill();
        scene.world.start("log-0"); // It serves nothing, so it refuses every call at once.
        appender.appendBlocks(1);
        assertThat(scene.millisFor(
                        () -> scene.until("a move", () -> !scene.placed(0).equals("log-0"))))
                .isLessThan(200L);
    }

    @Test
    void aNodeThatIsCutOffFromALiveServiceDoesNotGetItFenced() {
        TestAppender sealed = scene.open(0);
        TestAppender bystander = scene.open(3);
        scene.write(3, sealed, bystander);
        var cut = scene.world
                .wires()
                .drop(message -> message.from().equals("other") && message.to().equals("log-0"));

        assertThat(scene.sealAndFindTail(sealed)).isEqualTo(3);
        assertThat(cut.hits()).isPositive();
        assertThat(scene.bucket.keys("fences/")).isEmpty();
        sealed.appendBlocks(1);
        scene.write(1, bystander);
        assertThat(sealed.broken()).isNotNull();
    }

    @Test
    void aServiceThatIsBehindMayBeSilentForLongerAndLongerStillAfterAMistake() {
        SimBucket.Latency slow = new SimBucket.Latency(800, 900);
        scene.bucket.setSpeed(new SimBucket.Speed(slow, slow, slow, 0));
        TestAppender appender = scene.open(0);
        List<Long> patience = new ArrayList<>();
        for (int pause = 0; pause < 2; pause++) {
            scene.write(1, appender);
            scene.services.node("log-0").pause();
            appender.appendBlocks(1);
            patience.add(scene.millisFor(
                    () -> scene.until("a move", () -> !scene.placed(0).equals("log-0"))));
            scene.services.node("log-0").resume();
            scene.until("a return", () -> scene.placed(0).equals("log-0"));
        }
        assertThat(patience.getFirst()).isBetween(600L, 900L);
        assertThat(patience.getLast()).isBetween(2500L, 3000L);
    }

    @Test
    void aHolderThatWorksThroughAQueueOfSealsIsNotFenced() {
        List<TestAppender> appenders =
                IntStream.range(0, 30).mapToObj(nth -> scene.open(3 * nth)).toList();
        scene.write(1, 100, appenders);
        scene.world
                .wires()
                .drop(message -> message.from().equals("other") && message.to().equals("log-0"));
        scene.services.node("log-0").cpu().setCosts(new Cpu.Costs(0, 20_000_000, 0, 0));
        assertThat(scene.world.await(Futures.all(appenders.stream()
                        .map(appender -> scene.persist(scene.loglet(appender)::findTail))
                        .toList())))
                .containsOnly(1L);
        assertThat(scene.bucket.keys("fences/")).isEmpty();
    }

    @Test
    void aSlowStoreIsNotADeadService() {
        SimBucket.Latency slow = new SimBucket.Latency(1500, 2000);
        scene.bucket.setSpeed(new SimBucket.Speed(slow, slow, slow, 0));
        TestAppender appender = scene.open(0);
        scene.world.always(() -> assertThat(scene.placed(0)).isEqualTo("log-0"));
        scene.write(10, appender);
        assertThat(appender.broken()).isNull();
    }

    @Test
    void aWriterLeavesAServiceThatCannotReachTheStoreUntilItCan() {
        SimBucket.Rule cut = scene.bucket.refuse(call -> call.node().equals("log-0"));
        TestAppender appender = scene.open(0);
        appender.appendBlocks(1);
        scene.until("a move", () -> !scene.placed(0).equals("log-0"));
        appender.close();
        scene.pass(20_000);
        assertThat(scene.placed(0)).isNotEqualTo("log-0");
        assertThat(scene.registry.condition("log-0").waitingFor()).contains("object store");

        cut.lift();
        scene.until(
                "a return",
                () -> scene.placed(0).equals("log-0")
                        && scene.registry.condition("log-0").ready());
    }

    @Test
    void thereIsNoPlaceWhileEveryServiceIsDown() {
        IntStream.range(0, 3).forEach(index -> scene.services.kill(Services.name(index)));
        scene.pass(10);
        assertThat(scene.writer.place(0)).isEmpty();
    }
}
