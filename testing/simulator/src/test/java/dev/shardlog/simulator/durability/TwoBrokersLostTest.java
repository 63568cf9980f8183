package dev.shardlog.simulator.durability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.SettingsCommand;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.log.Gap;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.reader.Fetch;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimConsumer;
import dev.shardlog.testkit.SimDisk;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With two of a shard's brokers declared lost, it goes on from the third's end, after a gap, unless someone has seen more. */
public class TwoBrokersLostTest {
    private final Scene scene = new Scene(1, BROKERS);
    private final String first = scene.owner(0);

    private void commit(Command command) {
        scene.world.await(scene.clients.commit(command));
    }

    /** Positions 0 to 2 reach all three brokers. Position 3 misses the third, which cannot know. */
    private Wires.Rule missTheLastWrite() {
        List.of(0, 1, 2).forEach(write -> scene.call(0).await());
        scene.runMillis(100);
        Wires.Rule cut = scene.world.wires().drop(scene.between(first, "broker-3", false));
        scene.call(0).await();
        return cut;
    }

    private List<String> declareTwoBrokersLost() {
        List<String> lost = List.of("broker-1", "broker-2");
        lost.forEach(name -> scene.cluster.node(name).kill());
        lost.forEach(name -> commit(new MemberCommand.Judge(
                name, scene.cluster.state().members().get(name).incarnation(), Liveness.LOST)));
        return lost;
    }

    /** Returns those that take their places. */
    private List<String> loseTwoBrokers() {
        return declareTwoBrokersLost().stream()
                .map(name -> scene.cluster.add(Role.BROKER, BROKERS))
                .toList();
    }

    private void assertWaitsUntilADiskIsBack(String because) {
        scene.runMillis(20_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("positions 3-3 are gone", because);

        scene.cluster.names().stream()
                .filter(name -> !scene.cluster.node(name).alive())
                .forEach(scene.cluster::reboot);
        scene.call(0).await();
        assertThat(scene.verify()).isEqualTo(5);
    }

    @Test
    void aShardGoesOnIfItsThirdBrokerHasAllThatAnyoneSaw() {
        SimConsumer reader = scene.clients.consumer("reader", false).follow().commit();
        scene.call(0).await();
        scene.until("it is read", () -> reader.hasReached(Map.of(0, 1L)));
        scene.runMillis(100);
        scene.cluster.node(first).kill();
        loseTwoBrokers();

        scene.awaitTakeover(0, first);
        assertThat(scene.open(0).start()).isEqualTo(1 + Gap.AFTER_LOST_BROKERS);
    }

    @Test
    void thePositionOfAWriteWithNoWitnessLeftIsNotGivenAgain() {
        SimConsumer reader = scene.clients.consumer("reader", true);
        missTheLastWrite();
        scene.cluster.node(first).kill();
        loseTwoBrokers();

        long next = 3 + Gap.AFTER_LOST_BROKERS;
        assertThat(scene.call(0).await().position()).isEqualTo(next);
        reader.follow();
        scene.until("the reader is past the gap", () -> reader.hasReached(Map.of(0, next + 1)));
        assertThat(reader.toString()).contains("goes on at position " + next);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardWaitsIfItsThirdBrokerWasCutOff(boolean hearsOfItOnlyAfterwards) {
        List.of(0, 1, 2).forEach(write -> scene.call(0).await());
        scene.runMillis(100);
        Wires.Rule cut = scene.world.wires().isolate("broker-3");
        scene.call(0).await();
        scene.cluster.node(first).kill();
        List.of("broker-1", "broker-2").forEach(name -> scene.cluster.node(name).kill());
        scene.runMillis(5000);
        Wires.Rule deaf = scene.world
                .wires()
                .drop(message -> hearsOfItOnlyAfterwards
                        && message.from().equals("broker-3")
                        && !(message.request() instanceof MetadataProtocol.NodeHeartbeat));
        cut.lift();
        scene.until(
                "it is up",
                () -> scene.cluster.state().members().get("broker-3").up());
        deaf.lift();
        loseTwoBrokers();

        scene.runMillis(20_000);
        assertThat(scene.shard(0).isOpen()).as("the shard has opened short").isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("cut off");
    }

    @Test
    void aShardWaitsIfItsThirdBrokerIsSealedBeforeItHearsThatItWasCutOff() {
        List.of(0, 1, 2).forEach(write -> scene.call(0).await());
        scene.runMillis(100);
        Wires.Rule cut = scene.world.wires().isolate("broker-3");
        scene.call(0).await();
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        scene.runMillis(5000);
        Wires.Rule deaf = scene.world.wires().drop(message -> message.from().equals("broker-3") && !message.answer());
        cut.lift();
        scene.runMillis(4000);
        deaf.lift();

        scene.runMillis(20_000);
        assertThat(scene.shard(0).isOpen()).as("the shard has opened short").isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("cut off");
    }

    @Test
    void aSpareThatMayHaveATakeoversCopyStaysUntilTheSegmentHasMoved() {
        scene.call(0).await();
        scene.runMillis(100);
        scene.cluster.node(first).kill();
        Wires.Rule unmoved = scene.world
                .wires()
                .drop(message -> message.request() instanceof MetadataProtocol.CommitCommand commit
                        && commit.command() instanceof ChainCommand.Relocate relocate
                        && relocate.from().names("broker-1"));
        List<String> spares = loseTwoBrokers();
        scene.awaitTakeover(0, first);
        IntStream.range(0, 3).forEach(added -> scene.cluster.add(Role.BROKER, BROKERS));
        scene.runMillis(3000);

        spares.forEach(name -> commit(new MemberCommand.Dismiss(name)));
        scene.runMillis(15_000);
        scene.cluster.turnOffRemoved();

        scene.cluster.node("broker-3").kill();
        unmoved.lift();
        scene.cluster.start("broker-3", new SimDisk(scene.world.random()));
        scene.cluster.reboot(first);
        scene.until("they have left", () -> spares.stream().allMatch(scene.cluster.state()::hasLeft));
        scene.cluster.turnOffRemoved();
        List.of("broker-1", "broker-2").forEach(name -> commit(new MemberCommand.Dismiss(name)));
        scene.history.skip(0, new Gap(1, 1 + Gap.AFTER_LOST_BROKERS));
        assertThat(scene.verify()).isEqualTo(1 + Gap.AFTER_LOST_BROKERS);
    }

    @Test
    void aShardWaitsIfAReaderHasSeenMoreThanItsThirdBrokerHas() {
        SimConsumer reader = scene.clients.consumer("reader", false).follow();
        missTheLastWrite().lift();
        scene.until("it is read", () -> reader.hasReached(Map.of(0, 4L)));
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        assertWaitsUntilADiskIsBack("a reader has passed them");
    }

    @Test
    void aShardWaitsIfAStoppedConsumerHasCommittedMoreThanItsThirdBrokerHas() {
        scene.clients.consumer("reader", false);
        missTheLastWrite().lift();
        commit(new ConsumerCommand.Pass(
                "reader", scene.cluster.state().consumers().get("reader").generation(), new TreeMap<>(Map.of(0, 4L))));
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        assertWaitsUntilADiskIsBack("reader has committed past them");
    }

    @Test
    void aShardWaitsIfItsLastWriterLivesAndHasAcknowledgedMoreThanIsLeft() {
        Wires.Rule cut = missTheLastWrite();
        Wires.Rule links = scene.holdLinksOf(first);
        String heir = scene.cluster.names(Role.WRITER).stream()
                .filter(name -> !name.equals(first))
                .findFirst()
                .orElseThrow();
        List.of("broker-1", "broker-2").forEach(name -> scene.cluster.node(name).kill());
        commit(new MemberCommand.Assign(
                List.of(new MemberCommand.Assign.Move(0, scene.shard(0).chain().epoch(), heir))));
        loseTwoBrokers();
        scene.runMillis(15_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        links.lift();
        assertThat(cut.hits()).isPositive();
        cut.lift();
        assertWaitsUntilADiskIsBack(first + " has acknowledged them");
    }

    @Test
    void aShardWaitsIfAWriterCutOffFromTheMetadataHasAcknowledgedMoreThanIsLeft() {
        Wires.Rule cut = missTheLastWrite();
        Wires.Rule unheard = scene.world.wires().drop(scene.between(first, "metadata", false));
        List.of("broker-1", "broker-2").forEach(name -> scene.cluster.node(name).kill());
        scene.until("it is judged down", () -> !scene.owner(0).equals(first));
        loseTwoBrokers();
        scene.runMillis(15_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        unheard.lift();
        cut.lift();
        assertWaitsUntilADiskIsBack(first + " has acknowledged them");
    }

    @Test
    void aReadOfAPositionThatNeverExistedHoldsTheShardUntilItsOwnerRestarts() {
        scene.call(0).await();
        scene.runMillis(100);
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        scene.until("it has a new owner", () -> !scene.owner(0).equals(first));
        String heir = scene.owner(0);
        Fetch beyond = new Fetch(List.of(new Fetch.Cursor(0, 1000, 1024, false)), 100);
        scene.world.await(scene.app.network().call(World.addressOf(heir), beyond, Duration.ofSeconds(1)));
        scene.runMillis(20_000);
        assertThat(scene.cluster.condition(heir).waitingFor()).contains("positions 1-999", "a reader has passed them");

        scene.cluster.node(heir).kill();
        scene.cluster.reboot(heir);
        assertThat(scene.call(0).await().position()).isEqualTo(1 + Gap.AFTER_LOST_BROKERS);
    }

    @Test
    void aShardWaitsForTheBucketsCopyUntilTheArchiveIsTurnedOff() {
        scene.call(0).await();
        scene.runMillis(3000);
        scene.cluster.bucket().refuse(call -> call.key().startsWith(Keys.SPARES));
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        scene.runMillis(20_000);
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("archive=off");

        commit(SettingsCommand.Configure.archiving(false));

        assertThat(scene.call(0).await().position()).isEqualTo(1 + Gap.AFTER_LOST_BROKERS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void aWriteThatTheBucketHasACopyOfIsNotGivenUp(int listingLagSeconds) {
        SimConsumer reader = scene.clients.consumer("reader", true);
        List.of(0, 1, 2).forEach(write -> scene.call(0).await());
        scene.until(
                "a roll, and a copy of what came before",
                () -> scene.open(0).start() == 3
                        && !scene.cluster.bucket().keys(Keys.SPARES).isEmpty());
        scene.runMillis(500);
        List<String> packs = scene.cluster.bucket().keys(Keys.SPARES);
        Duration lag = Duration.ofSeconds(listingLagSeconds);
        scene.cluster.bucket().setListingLag(lag, lag);
        Wires.Rule missed = scene.world
                .wires()
                .drop(message -> message.to().equals("broker-3")
                        && (message.from().equals(first) || message.from().startsWith("broker-")));
        scene.call(0).await();
        scene.until("its copy", () -> !packs.containsAll(scene.cluster.bucket().keys(Keys.SPARES)));
        assertThat(scene.open(0).start())
                .as("the write lies in the open segment")
                .isEqualTo(3);
        scene.cluster.node(first).kill();
        loseTwoBrokers();
        missed.lift();

        scene.runMillis(30_000);
        assertThat(scene.shard(0).chain().gaps())
                .as("the first position that is given up")
                .map(Gap::from)
                .containsExactly(4L);
        long next = scene.call(0).await().position();
        reader.follow();
        scene.until("the reader is past the gap", () -> reader.hasReached(Map.of(0, next + 1)));
    }

    @Test
    void aShardGoesOnIfItsLostBrokersAreStartedAgainOnEmptyDisks() {
        scene.call(0).await();
        scene.runMillis(100);
        scene.cluster.node(first).kill();
        List<String> lost = declareTwoBrokersLost();
        scene.runMillis(10_000);
        lost.forEach(name -> scene.cluster.start(name, new SimDisk(scene.world.random())));

        assertGoesOnAfterAGapFrom(scene, 1);
    }

    private void declareLostAfterARunOnEmptyDisks() {
        List<String> lost = List.of("broker-1", "broker-2");
        scene.cluster.node(first).kill();
        lost.forEach(name -> scene.cluster.node(name).kill());
        lost.forEach(name -> scene.cluster.start(name, new SimDisk(scene.world.random())));
        scene.runMillis(10_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        declareTwoBrokersLost().forEach(scene.cluster::reboot);
    }

    @Test
    void aShardGoesOnIfItsBrokersAreDeclaredLostAfterARunOnEmptyDisks() {
        scene.call(0).await();
        scene.runMillis(100);
        declareLostAfterARunOnEmptyDisks();

        assertGoesOnAfterAGapFrom(scene, 1);
    }

    @Test
    void aLateDeclarationDoesNotFreeAShardWhoseReaderHasSeenMore() {
        SimConsumer reader = scene.clients.consumer("reader", false).follow();
        missTheLastWrite().lift();
        scene.until("it is read", () -> reader.hasReached(Map.of(0, 4L)));
        declareLostAfterARunOnEmptyDisks();

        scene.runMillis(20_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("positions 3-3 are gone");
    }

    @Test
    void emptyDisksDoNotFreeAShardWhoseReaderHasSeenMore() {
        SimConsumer reader = scene.clients.consumer("reader", false).follow();
        missTheLastWrite().lift();
        scene.until("it is read", () -> reader.hasReached(Map.of(0, 4L)));
        scene.cluster.node(first).kill();
        declareTwoBrokersLost().forEach(name -> scene.cluster.start(name, new SimDisk(scene.world.random())));

        scene.runMillis(20_000);
        assertThat(scene.shard(0).isOpen()).isFalse();
        assertThat(scene.cluster.condition(scene.owner(0)).waitingFor()).contains("positions 3-3 are gone");
    }

    @Test
    void aLostDiskThatComesBackBesideAnEmptyOneCostsNoWriteAndNoGap() {
        missTheLastWrite().lift();
        scene.cluster.node(first).kill();
        declareTwoBrokersLost();
        scene.runMillis(10_000);
        scene.cluster.reboot("broker-1");
        scene.cluster.start("broker-2", new SimDisk(scene.world.random()));
        scene.cluster.reboot(first);

        assertThat(scene.call(0).await().position()).isEqualTo(4);
        assertThat(scene.verify()).isEqualTo(5);
    }

    public static void assertGoesOnAfterAGapFrom(Scene scene, long end) {
        scene.runMillis(30_000);
        assertThat(scene.shard(0).isOpen())
                .as(
                        "the writer waits for %s",
                        scene.cluster.condition(scene.owner(0)).waitingFor())
                .isTrue();
        long next = end + Gap.AFTER_LOST_BROKERS;
        assertThat(scene.shard(0).chain().gaps()).containsExactly(new Gap(end, next));
        assertThat(scene.call(0).await().position()).isEqualTo(next);
        SimConsumer reader = scene.clients.consumer("reader", true).follow();
        scene.until("the reader is past the gap", () -> reader.hasReached(Map.of(0, next + 1)));
    }
}
