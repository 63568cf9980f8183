package dev.shardlog.simulator.resends;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shardlog.client.Router;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LastEntries;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.simulator.StoppedCluster;
import dev.shardlog.simulator.names.AliasScene;
import dev.shardlog.testkit.KnownBug;
import dev.shardlog.testkit.Wires;
import dev.shardlog.testkit.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer sends other content under a sequence that it has used. */
class ReusedSequenceTest {
    private static final int SHARDS = 6;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final AliasScene scene = new AliasScene(1);
    private final Router gateway = scene.gateway("gateway");
    private final ProducerId producer = ProducerId.issue(scene.app);
    private final Write first = writeTo(0);
    private final Write second = writeTo(1);
    private StoppedCluster away;

    private Write writeTo(int shard) {
        return scene.writes("stock", 200).stream()
                .filter(write -> write.shard(SHARDS) == shard)
                .findFirst()
                .orElseThrow();
    }

    private List<Ack> append(Write... writes) {
        return append(1, writes);
    }

    private List<Ack> append(long sequence, Write... writes) {
        return scene.world.await(scene.persist(
                () -> gateway.appendNumbered(producer, sequence, List.of(writes), Duration.ofSeconds(2))));
    }

    private void assertConflict(Write... writes) {
        assertThat(catchThrowable(() -> append(writes)))
                .as("the refusal of other content")
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.kind()).isEqualTo(Failure.Kind.CONFLICT));
    }

    @Test
    void aRequestThatSharesOneShardsPartWithTheFirstIsAConflict() {
        List<Ack> acks = append(first, second);

        assertConflict(first);
        assertConflict(second, first);
        assertConflict(first, second, writeTo(2));
        assertThat(append(first, second)).isEqualTo(acks);
    }

    @Test
    void aShardsNextOwnerStillTellsAPartFromTheWhole() {
        List<Ack> acks = append(first, second);

        // The first takeover reads the entry, and the second a checkpoint.
        for (int takeover = 0; takeover < 2; takeover++) {
            scene.cluster.reboot(scene.cluster.state().shard(0).owner());
            scene.cluster.awaitGreen();
            assertConflict(first);
            assertThat(append(first, second)).isEqualTo(acks);
        }
    }

    @Test
    void aResendCompletesARequestWhoseFirstPartWasLoggedWithNoHash() {
        Entry old = Entry.of(0, List.of(first));
        old.number(producer, 1, 0);
        ByteBuffer bytes = ByteBuffer.allocate(old.size());
        old.copyTo(bytes);
        Append.Answers logged = scene.world.await(scene.app
                .network()
                .call(
                        World.addressOf(scene.cluster.state().shard(0).owner()),
                        new Append(bytes.array(), 0),
                        Duration.ofSeconds(2)));

        assertThat(append(first, second)).hasSize(2).startsWith(new Ack(0, logged.position(0), logged.timestamp(0)));
        assertThat(scene.readLog()).hasSize(2);
    }

    @Test
    void aRequestThatSharesNoShardWithTheFirstIsAConflict() {
        List<Ack> acks = append(first);

        assertConflict(second);

        assertThat(append(first)).isEqualTo(acks);
        assertThat(scene.readLog()).hasSize(1);
    }

    @Test
    void anEarlierSequenceIsAConflictInEveryShard() {
        append(2, first);

        assertConflict(second);
    }

    @Test
    void aLateCopyStillGetsItsAcksAfterALaterRequestToAnotherShard() {
        List<Ack> acks = append(first);
        append(2, second);

        assertThat(append(first)).isEqualTo(acks);
    }

    @Test
    void aShardThatIsAwayHoldsUpNoOtherAndIsAskedAgainOnceItIsBack() {
        append(first);
        Write elsewhere = loseTheFirstShard();

        long startNs = scene.app.nowNs();
        LongStream.rangeClosed(2, 21).forEach(sequence -> append(sequence, elsewhere));
        assertThat(Duration.ofNanos(scene.app.nowNs() - startNs)).isLessThan(Duration.ofSeconds(2));

        requireNonNull(away).start();
        scene.cluster.awaitGreen();
        append(22, first);
        assertThatThrownBy(() -> append(22, elsewhere)).hasMessageContaining("other content");
    }

    @Test
    void otherContentWaitsWhileEveryShardOfTheFirstUseIsAway() {
        append(first);

        assertWaitsForTheFirstShard(loseTheFirstShard());
    }

    @Test
    void anEarlierSequenceWaitsWhileEveryShardOfTheLaterOneIsAway() {
        append(2, first);

        assertWaitsForTheFirstShard(loseTheFirstShard());
    }

    @Test
    void otherContentWaitsIfNoWriterThatHeardOfTheFirstUseIsLeft() {
        append(first);
        rebootWriters();

        assertWaitsForTheFirstShard(loseTheFirstShard());
    }

    @Test
    void oneRequestAfterARestartLetsItsProducerPassOverAShardAgain() {
        append(first);
        rebootWriters();
        append(2, first);
        scene.world.runFor(Duration.ofMillis(100));

        assertThat(append(3, loseTheFirstShard())).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200})
    void ofTwoRequestsThatAreSentAtOnceOnlyOneIsLogged(int mostMillisLate) {
        Router other = scene.gateway("other");
        append(first);
        scene.world.await(
                scene.persist(() -> other.appendNumbered(producer, 2, List.of(first), Duration.ofSeconds(2))));
        Random random = new Random(1);
        scene.world
                .wires()
                .setExtraDelay(message -> Duration.ofMillis(
                        message.request() instanceof LastEntries || message.request() instanceof Append
                                ? random.nextInt(mostMillisLate)
                                : 0));

        for (long next = 3; next < 103; next++) {
            long sequence = next;
            List<CompletableFuture<Boolean>> taken = new ArrayList<>();
            int shard = random.nextInt(SHARDS);
            for (Router router : List.of(gateway, other)) {
                List<Write> writes = List.of(writeTo(shard));
                taken.add(scene.persist(() -> router.appendNumbered(producer, sequence, writes, Duration.ofSeconds(2)))
                        .handle((acks, error) -> error == null));
                shard = (shard + 1 + random.nextInt(SHARDS - 1)) % SHARDS;
            }
            assertThat(taken.stream().map(scene.world::await))
                    .as("sequence " + sequence)
                    .containsExactlyInAnyOrder(true, false);
        }
    }

    /** With 200 ms the entry meets the bar, and with 600 ms it first comes after the next request. */
    @ParameterizedTest
    @ValueSource(ints = {200, 600})
    void anEntryThatARivalHasBarredDoesNotLandOnceAResendLiftsTheBar(int lateMillis) {
        assertThatALateEntryStaysOutAfter(
                lateMillis, other -> other.appendNumbered(producer, 2, List.of(first), PATIENCE));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 600})
    void anEntryThatARivalHasBarredDoesNotLandOnceItsProducerGoesOn(int lateMillis) {
        assertThatALateEntryStaysOutAfter(
                lateMillis, other -> other.appendNumbered(producer, 3, List.of(writeTo(3)), PATIENCE));
    }

    private void assertThatALateEntryStaysOutAfter(
            int lateMillis, Function<Router, CompletableFuture<List<Ack>>> next) {
        Router other = scene.gateway("other");
        List<Write> opening = List.of(writeTo(2));
        for (Router router : List.of(gateway, other)) {
            scene.world.await(scene.persist(() -> router.appendNumbered(producer, 1, opening, PATIENCE)));
        }
        scene.world
                .wires()
                .setExtraDelay(message -> Duration.ofMillis(
                        message.request() instanceof Append && message.from().equals("gateway") ? lateMillis : 0));

        CompletableFuture<List<Ack>> late = gateway.appendNumbered(producer, 2, List.of(first), PATIENCE);
        scene.world.runFor(Duration.ofMillis(20));
        scene.world.await(other.appendNumbered(producer, 2, List.of(second), PATIENCE));
        scene.world.runFor(Duration.ofMillis(300));
        scene.world.await(next.apply(other).handle((acks, error) -> true));

        assertThat(catchThrowable(() -> scene.world.await(late)))
                .as("the refusal of the late request")
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.kind()).isEqualTo(Failure.Kind.CONFLICT));
        assertThat(scene.readLog()).containsKey(second.id()).doesNotContainKey(first.id());
    }

    /** The writer that is left sees just what it would if the sequence were free. */
    @Test
    @KnownBug(id = "wrong-35", failsWith = "the attempt while the shard is away")
    void otherContentWaitsIfTheWritersThatAreLeftWereCutOffFromTheFirstUse() {
        String owner = scene.cluster.state().shard(0).owner();
        Wires.Rule cut = scene.world
                .wires()
                .drop(message -> message.request() instanceof LastEntries
                        && !message.answer()
                        && !message.to().equals(owner));
        append(first);
        cut.lift();

        assertWaitsForTheFirstShard(loseTheFirstShard());
    }

    private void rebootWriters() {
        scene.cluster.names(Role.WRITER).forEach(scene.cluster::reboot);
        scene.world.runFor(Duration.ofSeconds(5));
        scene.cluster.awaitGreen();
    }

    private void assertWaitsForTheFirstShard(Write other) {
        assertThat(catchThrowable(() ->
                        scene.world.await(gateway.appendNumbered(producer, 1, List.of(other), Duration.ofSeconds(2)))))
                .as("the attempt while the shard is away")
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.kind()).isEqualTo(Failure.Kind.RETRYABLE));

        requireNonNull(away).start();
        scene.cluster.awaitGreen();
        assertConflict(other);
        assertThat(scene.readLog()).hasSize(1);
    }

    /** Without the metadata, no writer takes it over. Returns a write to a shard that is left. */
    private Write loseTheFirstShard() {
        List<Shard> shards = scene.cluster.state().shards();
        String owner = shards.getFirst().owner();
        List<String> names = new ArrayList<>(scene.cluster.names(Role.METADATA));
        names.add(owner);
        away = new StoppedCluster(scene.cluster, names);
        return writeTo(shards.stream()
                .filter(shard -> !shard.owner().equals(owner))
                .findFirst()
                .orElseThrow()
                .number());
    }
}
