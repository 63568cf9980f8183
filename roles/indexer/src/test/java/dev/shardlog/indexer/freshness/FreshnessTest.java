package dev.shardlog.indexer.freshness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreshnessTest {
    private static final String ALL = "{\"match_all\":{}}";

    private final Rig rig = new Rig(1, 4, 2).startAll();

    @BeforeEach
    void writeOneDocument() {
        rig.append(Write.upsert("shop", "a", "{\"n\":1}"));
        rig.refresh("shop");
        rig.world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void replicasThatAreBothSlowDoNotGetEverySearchTwice() {
        Wires.Rule asked = rig.world
                .wires()
                .hold(message ->
                        message.from().equals("gateway") && message.to().startsWith("indexer"));
        List<CompletableFuture<JsonReply>> counts = Stream.generate(
                        () -> rig.client.searching().count("shop", SearchParameters.NONE, new byte[0]))
                .limit(400)
                .toList();
        rig.world.runFor(Duration.ofMillis(800));
        assertThat(asked.hits()).isBetween(401, 500);
        asked.lift();
        assertThat(counts)
                .allSatisfy(count ->
                        assertThat(rig.await(count).get("count").intValue()).isOne());
    }

    @Test
    void aReplicaThatWarmsUpIsNotReadyAndAnswersOnlyIfNoOtherCan() {
        CompletableFuture<Done> warm = new CompletableFuture<>();
        rig.indexers.get("indexer-1").holdBackUntil(warm);
        rig.world.runFor(Duration.ofSeconds(1));
        assertThat(rig.conditions.get("indexer-1").waitingFor()).isEqualTo("warming up");

        rig.nodes.get("indexer-2").pause();
        CompletableFuture<JsonReply> count = rig.client.searching().count("shop", SearchParameters.NONE, new byte[0]);
        rig.world.runFor(Duration.ofMillis(90));
        assertThat(count).isNotDone();
        assertThat(rig.await(count).get("count").intValue()).isOne();

        warm.complete(Done.DONE);
        rig.awaitReady();
    }

    @Test
    void aGetDoesNotKeepAnEarlyAnswerThatLacksAWrite() {
        rig.unclaimedWrites = 1;
        for (int get = 0; get < 3; get++) {
            assertThat(rig.get("shop", "a").at("/_source/n").intValue()).isOne();
        }
        rig.cutFromLog.addAll(List.of("indexer-1", "indexer-2"));
        rig.append(Write.upsert("shop", "a", "{\"n\":2}"));
        rig.world.after(Duration.ofMillis(500), rig.cutFromLog::clear);
        assertThat(rig.get("shop", "a").at("/_source/n").intValue()).isEqualTo(2);
    }

    @Test
    void replicasThatCannotReachARefreshDoNotCountAsServing() {
        rig.cutFromLog.addAll(List.of("indexer-1", "indexer-2"));
        rig.append(Write.upsert("other", "b", "{}"));
        long[] tails = rig.log.stream().mapToLong(List::size).toArray();
        rig.commit(Command.Put.replacing(rig.state, "refreshed", Wire.encode(tails)));
        rig.world.runFor(Duration.ofSeconds(7));
        assertThat(rig.conditions.get("indexer-1").figures()).containsEntry("serving", 0L);

        rig.cutFromLog.clear();
        rig.awaitReady();
        assertThat(rig.conditions.get("indexer-1").figures()).containsEntry("serving", 1L);
    }

    @Test
    void aSearchSentByAnOutdatedStateIsSentAgain() {
        rig.cutFromLog.addAll(List.of("indexer-1", "indexer-2"));
        rig.append(Write.upsert("shop", "b", "{\"n\":2}"));
        // Another node's refresh, which has not reached this one's copy of the metadata.
        long[] tails = rig.log.stream().mapToLong(List::size).toArray();
        long version = rig.state.values().get("refreshed/shop").version();
        rig.commit(new Command.Put(
                Map.of("refreshed/shop", version), Map.of("refreshed/shop", Wire.encode(tails)), List.of()));
        rig.world.after(Duration.ofMillis(500), rig.cutFromLog::clear);
        assertThat(rig.count("shop", ALL)).isEqualTo(2);
    }

    /** Health takes the figure for whether a replica that is not ready answers searches. */
    @Test
    void aReplicaThatRefusesEverySearchDoesNotReportThatItServes() {
        rig.nodes.get("indexer-2").pause();
        rig.cutFromLog.add("indexer-2");
        rig.world.runFor(Duration.ofSeconds(4));
        rig.nodes.get("indexer-2").resume();
        rig.world.runFor(Duration.ofSeconds(1));
        assertThat(rig.conditions.get("indexer-2").figures()).containsEntry("serving", 0L);

        rig.cutFromLog.clear();
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(rig.conditions.get("indexer-2").figures()).containsEntry("serving", 1L);
    }

    @Test
    void replicasThatBothLagAreAskedAgainOneAtATime() {
        rig.cutFromLog.addAll(List.of("indexer-1", "indexer-2"));
        rig.world.runFor(Duration.ofSeconds(5));
        AtomicInteger asked = new AtomicInteger();
        rig.world.wires().drop(message -> {
            if (message.from().equals("gateway") && message.to().startsWith("indexer")) {
                asked.incrementAndGet();
            }
            return false;
        });
        assertThat(rig.count("shop", ALL)).isOne();
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(asked).as("two refusals and one answer").hasValue(3);
    }

    @Test
    @Tag("trap-48")
    void aReplicaThatSleptThroughARefreshDoesNotAnswerFromBeforeIt() {
        rig.nodes.get("indexer-2").pause();
        rig.cutFromLog.add("indexer-2");
        rig.cutFromMetadata.add("indexer-2");
        rig.append(Write.upsert("shop", "b", "{\"n\":2}"));
        Wires.Rule unheard = rig.world.wires().drop(message -> message.to().equals("indexer-2"));
        rig.refresh("shop");
        unheard.lift();
        rig.nodes.get("indexer-1").kill();
        rig.nodes.get("indexer-2").resume();

        Wires.Rule asked = rig.world.wires().hold(message -> message.to().equals("indexer-2"));
        CompletableFuture<JsonReply> count = rig.client.searching().count("shop", SearchParameters.NONE, new byte[0]);
        rig.world.runUntil(Duration.ofSeconds(1), "the sleeper to be asked", () -> asked.hits() > 0);
        asked.lift();
        rig.world.runFor(Duration.ofSeconds(5));
        assertThat(count).isNotDone();
        rig.cutFromLog.clear();
        assertThat(rig.await(count).get("count").intValue()).isEqualTo(2);
    }

    @Test
    @Tag("trap-40")
    void aGetPassesOverAReplicaThatIsCutOffOrPaused() {
        for (boolean paused : List.of(false, true)) {
            rig.cutFromLog.add("indexer-1");
            if (paused) {
                rig.nodes.get("indexer-1").pause();
            }
            for (int i = 0; i < 20; i++) {
                rig.append(Write.add("shop", "a", "{\"n\":1}"));
                long startNs = rig.world.nowNs();
                rig.model.assertHolds("a", rig.get("shop", "a"));
                assertThat(Duration.ofNanos(rig.world.nowNs() - startNs)).isLessThan(Duration.ofMillis(200));
                rig.world.runFor(Duration.ofMillis(300));
            }
        }
    }

    @Test
    void searchesPreferTheReplicaThatIsUpToDateButTakeTheOtherIfTheyMust() {
        rig.cutFromLog.add("indexer-1");
        rig.append(Write.upsert("shop", "b", "{\"n\":2}"));
        rig.world.runFor(Duration.ofSeconds(5));
        assertThat(rig.conditions.get("indexer-1").waitingFor()).contains("catching up");
        assertThat(rig.conditions.get("indexer-1").figures().get("lag_millis")).isGreaterThan(3000);
        for (int i = 0; i < 10; i++) {
            assertThat(rig.count("shop", ALL)).isEqualTo(2);
            rig.world.runFor(Duration.ofSeconds(1));
        }
        rig.nodes.get("indexer-2").kill();
        assertThat(rig.count("shop", ALL)).isOne();
    }

    @Test
    void aRestartedIndexerAnswersNothingBeforeItHasCaughtUp() {
        rig.append(Write.upsert("shop", "b", "{\"n\":2}"));
        rig.world.runFor(Duration.ofSeconds(2));
        rig.awaitCleanup();
        rig.append(Write.upsert("shop", "c", "{\"n\":3}"));
        rig.nodes.get("indexer-2").kill();
        rig.cutFromLog.add("indexer-1");
        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        assertThatThrownBy(() -> rig.count("shop", ALL))
                .isInstanceOfSatisfying(
                        Failure.class, it -> assertThat(it.isTransient()).isTrue());
        rig.cutFromLog.clear();
        assertThat(rig.count("shop", ALL)).isEqualTo(3);
    }

    @Test
    void aGatewayThatMayHaveMissedARefreshRefusesSearches() {
        rig.cutFromMetadata.add("gateway");
        rig.cutFromLog.addAll(List.of("indexer-1", "indexer-2"));
        rig.append(Write.upsert("shop", "b", "{\"n\":2}"));
        long[] tails = rig.log.stream().mapToLong(List::size).toArray();
        rig.commit(Command.Put.replacing(rig.state, "refreshed", Wire.encode(tails)));
        assertThatThrownBy(() -> rig.count("shop", ALL))
                .hasMessageContaining("metadata")
                .isInstanceOfSatisfying(
                        Failure.class, it -> assertThat(it.isTransient()).isTrue());

        rig.cutFromLog.clear();
        rig.world.after(Duration.ofSeconds(3), rig.cutFromMetadata::clear);
        assertThat(rig.count("shop", ALL)).isEqualTo(2);
    }

    /** The pause begins at each point of the replica's own measurement. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800, 1000})
    void aReplicaThatWakesAnswersNothingFromBeforeItsPause(int millis) {
        rig.world.runFor(Duration.ofMillis(millis));
        rig.nodes.get("indexer-2").pause();
        rig.append(Write.upsert("shop", "b", "{\"n\":2}"));
        rig.world.runFor(Duration.ofSeconds(20));
        rig.nodes.get("indexer-1").kill();
        rig.cutFromLog.add("indexer-2");
        rig.nodes.get("indexer-2").resume();
        rig.world.after(Duration.ofSeconds(5), rig.cutFromLog::clear);
        assertThat(rig.count("shop", ALL)).isEqualTo(2);
    }

    @Test
    void aReplicaThatLagsDoesNotAnswerForOneThatIsOnlySlow() {
        rig.cutFromLog.add("indexer-1");
        rig.append(Write.upsert("shop", "b", "{\"n\":2}"));
        rig.world.runFor(Duration.ofSeconds(20));
        Wires.Rule slow = rig.world.wires().hold(message -> message.from().equals("indexer-2"));
        rig.world.after(Duration.ofMillis(1500), slow::lift);
        assertThat(rig.count("shop", ALL)).isEqualTo(2);
    }

    @Test
    void aSearchThatCannotCoverEveryShardFails() {
        Rig wide = new Rig(1, 4, 4).startAll();
        wide.create("shop", "{}");
        wide.nodes.get("indexer-3").kill();
        wide.nodes.get("indexer-4").kill();
        assertThatThrownBy(() -> wide.count("shop", ALL)).hasMessageContaining("indexer-3");
    }
}
