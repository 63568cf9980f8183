package dev.shardlog.indexer.freshness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class StalenessTest {
    private final Rig rig = new Rig(1, 4, 4).startAll();

    @BeforeEach
    void createIndex() {
        rig.create("shop", "{}");
        rig.world.runFor(Duration.ofSeconds(2));
    }

    @Test
    void anAnswerIsAsOldAsItsOldestPartition() {
        assertThat(rig.world.await(count(Map.of())).lagMillis().orElseThrow()).isLessThan(1500);

        cutOnePairForSixSeconds();

        assertThat(rig.world.await(count(Map.of())).lagMillis().orElseThrow()).isBetween(6000L, 8000L);
    }

    @Test
    void anAnswerThatIsOlderThanItsCallerAllowsIsRefusedAtOnce() {
        cutOnePairForSixSeconds();
        long startNs = rig.world.nowNs();

        assertThatThrownBy(() -> rig.await(count(Map.of("max_staleness", "5s"))))
                .hasMessageContaining("[max_staleness]")
                .isInstanceOfSatisfying(
                        Failure.class, it -> assertThat(it.kind()).isEqualTo(Failure.Kind.RETRYABLE));
        assertThat(Duration.ofNanos(rig.world.nowNs() - startNs)).isLessThan(Duration.ofSeconds(1));
        assertThat(rig.world.await(count(Map.of("max_staleness", "10s"))).status())
                .isEqualTo(200);
    }

    @Test
    void aSearchThatAllowsNoStalenessReflectsEveryEarlierWrite() {
        for (int n = 1; n <= 10; n++) {
            rig.append(Write.upsert("shop", "id-" + n, "{}"));

            assertThat(rig.await(count(Map.of("max_staleness", "0")))
                            .get("count")
                            .intValue())
                    .isEqualTo(n);
        }
    }

    @Test
    void suggestionsAreAsNewAsTheHitsThatTheyComeWith() {
        rig.create("names", """
                {"title": {"type": "text"}, "name": {"type": "completion"}}""");
        for (char letter = 'a'; letter <= 'z'; letter++) {
            String word = String.valueOf(letter).repeat(8);
            rig.append(Write.upsert("names", word, "{\"title\": \"%s\", \"name\": \"%1$s\"}".formatted(word)));
            JsonNode answer = rig.await(rig.client.searching().search("names", allowing("0"), """
                    {"suggest": {"completed": {"prefix": "%s", "completion": {"field": "name"}},
                                 "spelled": {"text": "%1$sx", "term": {"field": "title"}}}}""".formatted(word)
                    .getBytes(UTF_8)));

            assertThat(answer.at("/suggest/completed/0/options")).as(word).hasSize(1);
            assertThat(answer.at("/suggest/spelled/0/options")).as(word).hasSize(1);
        }
    }

    @Test
    void aScrollThatAllowsNoStalenessBeginsAfterEveryEarlierWrite() {
        SearchParameters parameters = new SearchParameters(Map.of("scroll", "1m", "max_staleness", "0"));
        for (int n = 1; n <= 10; n++) {
            rig.append(Write.upsert("shop", "id-" + n, "{}"));

            assertThat(rig.await(rig.client.scrolling().start("shop", parameters, new byte[0]))
                            .at("/hits/hits"))
                    .hasSize(n);
        }
    }

    @Test
    void aPointInTimeAgesFromItsOpening() {
        JsonNode opened =
                rig.await(rig.client.pointsInTime().open("shop", new SearchParameters(Map.of("keep_alive", "1m"))));
        byte[] search =
                "{\"pit\": {\"id\": %s}}".formatted(opened.get("pit_id")).getBytes(UTF_8);
        rig.world.runFor(Duration.ofSeconds(10));

        assertThat(rig.world
                        .await(rig.client.pointsInTime().search(allowing("12s"), search))
                        .lagMillis()
                        .orElseThrow())
                .isBetween(10_000L, 11_500L);
        assertThatThrownBy(() -> rig.await(rig.client.pointsInTime().search(allowing("5s"), search)))
                .hasMessageContaining("[max_staleness]");
    }

    @Test
    void aLimitThatIsNoTimeIsRefusedByName() {
        assertThatThrownBy(() -> rig.await(count(Map.of("max_staleness", "soon"))))
                .hasMessageContaining("[max_staleness] must be a time");
    }

    private static SearchParameters allowing(String staleness) {
        return new SearchParameters(Map.of("max_staleness", staleness));
    }

    private void cutOnePairForSixSeconds() {
        rig.cutFromLog.addAll(List.of("indexer-3", "indexer-4"));
        rig.world.runFor(Duration.ofSeconds(6));
    }

    private CompletableFuture<JsonReply> count(Map<String, String> parameters) {
        return rig.client.searching().count("shop", new SearchParameters(parameters), new byte[0]);
    }
}
