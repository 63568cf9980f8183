package dev.shardlog.simulator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the users of an index knew before the swap of a reindex does not mislead them after it. */
class ReindexSwapTest {
    private final JobScene scene = new JobScene(1, Duration.ofHours(1));

    ReindexSwapTest() {
        scene.ask("PUT /v1", "{'aliases':{'shop':{}}}");
        scene.ask("PUT /v2", "");
    }

    private void reindex() {
        scene.ask("PUT /_log/jobs/v2", "{'reindex':'shop'}");
        scene.awaitDone("v2");
    }

    @Test
    void everyAliasOfTheOldIndexMoves() {
        scene.ask("PUT /other", "");
        scene.ask("PUT /v1/_alias/feed", "");
        scene.ask("PUT /v1/_alias/reading", "{'is_write_index':false}");
        scene.ask("PUT /v1,other/_alias/all", "");
        scene.ask("PUT /v1/_alias/both", "");
        scene.ask("PUT /v2/_alias/both", "{'is_write_index':true}");
        scene.startFeed("feed");
        scene.awaitRequests(5);

        reindex();
        scene.awaitRequests(5);
        Map<String, Long> ledger = scene.stopFeed();

        scene.ask("POST /_refresh", "");
        for (String alias : List.of("shop", "feed", "reading", "all", "both")) {
            assertThat(scene.found(alias)).as(alias).isEqualTo(ledger);
        }
        JsonNode aliases = scene.ask("GET /_alias", "");
        assertThat(aliases.at("/v1/aliases")).isEmpty();
        assertThat(aliases.at("/other/aliases").propertyNames()).containsExactly("all");
        assertThat(aliases.at("/v2/aliases/reading/is_write_index")).hasToString("false");
        assertThat(aliases.at("/v2/aliases/both/is_write_index")).hasToString("true");
    }

    private static String ifStill(JsonNode read) {
        return "?if_seq_no=" + read.get("_seq_no") + "&if_primary_term=" + read.get("_primary_term");
    }

    @Test
    void aSeqNoFromTheOldIndexMatchesNothingInTheNew() {
        int shards = scene.cluster.state().shards().size();
        String id = IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .filter(each -> Write.shardOf("v1", each, shards) != Write.shardOf("v2", each, shards))
                .findFirst()
                .orElseThrow();
        String put = "PUT /shop/_doc/" + id;
        IntStream.range(0, 5).forEach(earlier -> scene.ask(put, "{'stock':9}"));
        JsonNode written = scene.ask(put + "?refresh=true", "{'stock':9}");
        JsonNode found = scene.ask(
                "POST /shop/_search",
                "{'seq_no_primary_term':true,'aggs':{'top':{'top_hits':{'seq_no_primary_term':true}}}}");
        List<JsonNode> reads = List.of(
                written,
                scene.ask("GET /shop/_doc/" + id, ""),
                scene.ask("GET /v1/_doc/" + id, ""),
                found.at("/hits/hits/0"),
                found.at("/aggregations/top/hits/hits/0"));

        reindex();
        JsonNode sold;
        do {
            sold = scene.ask(put, "{'stock':0}");
        } while (sold.get("_seq_no").asLong() < written.get("_seq_no").asLong());

        for (JsonNode read : reads) {
            assertThat(read.get("_seq_no")).isEqualTo(sold.get("_seq_no"));
            assertThat(ifStill(read)).isEqualTo(ifStill(scene.ask("GET /v1/_doc/" + id, "")));
            assertThat(scene.tryTo(put + ifStill(read), "{'stock':8}").status()).isEqualTo(409);
        }
        JsonNode next = scene.ask(put + ifStill(sold), "{'stock':1}");
        assertThat(scene.tryTo(put + "?if_primary_term=1&if_seq_no=" + next.get("_seq_no"), "{'stock':2}")
                        .status())
                .isEqualTo(409);
        assertThat(scene.ask("PUT /plain/_doc/1", "{}").get("_primary_term").asLong())
                .isEqualTo(1);
    }
}
