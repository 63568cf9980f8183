package dev.shardlog.simulator.availability;

import static dev.shardlog.simulator.SimCluster.BROKERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.feed.MetadataProtocol.AskSeen;
import dev.shardlog.cluster.feed.MetadataProtocol.FollowCommands;
import dev.shardlog.cluster.feed.MetadataProtocol.RelayCommands;
import dev.shardlog.cluster.feed.MetadataProtocol.SyncState;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's searches share their reads of the metadata. */
class SharedReadsTest {
    private static final String GATEWAY = "writer-2";
    private static final String SWAP = """
            {"actions":[{"remove":{"index":"old","alias":"shop"}},{"add":{"index":"new","alias":"shop"}}]}""";

    private final Scene scene = new Scene(1, new SimCluster.Shape(2, 1, 1, 2, 3, 1, 1, Duration.ofDays(1)), BROKERS);
    private final Wires wires = scene.world.wires();
    private final Http http = new Http(scene.cluster, "shopper");

    SharedReadsTest() {
        http.await("PUT /old/_doc/a?refresh=true", "{}");
        http.await("PUT /new/_doc/a?refresh=true", "{}");
        http.await("PUT /old/_alias/shop", "");
        scene.runMillis(2000);
    }

    private CompletableFuture<String> search() {
        CompletableFuture<String> index = new CompletableFuture<>();
        http.sendTo(
                GATEWAY,
                "GET /shop/_search",
                "",
                null,
                answer -> index.complete(answer.json().at("/hits/hits/0/_index").asString("")));
        return index;
    }

    private static boolean isForGateway(Wires.Message message, Class<?> type) {
        return message.answer() && message.to().startsWith(GATEWAY) && type.isInstance(message.request());
    }

    @ParameterizedTest(name = "the leader is silent: {0}")
    @ValueSource(booleans = {false, true})
    void aSearchJoinsNoReadThatHasBeenAskedFor(boolean silent) {
        if (silent) {
            wires.drop(message -> isForGateway(message, SyncState.class));
            // These take all the reads that may be under way, so no later one leaves.
            for (int i = 0; i < 5; i++) {
                assertThat(scene.world.await(search())).isEqualTo("old");
            }
        }
        Wires.Rule feed = wires.hold(
                message -> isForGateway(message, FollowCommands.class) || isForGateway(message, RelayCommands.class));
        Wires.Rule answers = wires.hold(message -> isForGateway(message, silent ? AskSeen.class : SyncState.class));
        CompletableFuture<String> early = search();
        scene.world.runUntil(Duration.ofSeconds(1), "an answer", () -> answers.hits() > 0);
        http.sendTo("writer-1", "POST /_aliases", SWAP, null, answer -> {});
        scene.runMillis(40);
        CompletableFuture<Http.Answer> elsewhere = new CompletableFuture<>();
        http.sendTo("writer-1", "GET /shop/_search", "", null, elsewhere::complete);
        assertThat(scene.world.await(elsewhere).json().at("/hits/hits/0/_index").asString())
                .isEqualTo("new");

        CompletableFuture<String> late = search();
        scene.runMillis(1);
        assertThat(early).isNotDone();
        answers.lift();
        scene.runMillis(20);
        feed.lift();
        assertThat(scene.world.await(late)).isEqualTo("new");
    }

    @Test
    void whileAllNodesAreSlowTheyAreAskedInTheLeadersPlaceOnlySeldom() {
        List<Wires.Message> asked = new ArrayList<>();
        wires.drop(message ->
                isForGateway(message, AskSeen.class) && message.from().startsWith("indexer-1") && !asked.add(message));
        wires.setExtraDelay(message -> isForGateway(message, SyncState.class) || isForGateway(message, AskSeen.class)
                ? Duration.ofMillis(300)
                : Duration.ZERO);
        List<CompletableFuture<String>> searches = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            searches.add(search());
            scene.runMillis(10);
        }
        scene.runMillis(1500);

        assertThat(searches).allSatisfy(index -> assertThat(index).isCompletedWithValue("old"));
        assertThat(asked).hasSizeBetween(1, 30);
    }
}
