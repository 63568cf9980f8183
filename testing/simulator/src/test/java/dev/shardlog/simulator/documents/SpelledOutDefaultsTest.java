package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Clients and exporters send parameters that change nothing. */
class SpelledOutDefaultsTest {
    private static final String INDEXES = "?ignore_throttled=false&ignore_unavailable=false&expand_wildcards=";

    private final World world = new World(1);
    private final SimCluster cluster =
            new SimCluster(world, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 2, Duration.ofDays(1)), SimCluster.BROKERS);
    private final Http http = new Http(cluster, "tool");

    private JsonNode ask(int status, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.send(route, body.replace('\'', '"'), answer::complete);
        assertThat(world.await(answer).status()).as("%s", answer.join()).isEqualTo(status);
        return answer.join().json();
    }

    @Test
    void anIndexIsFilledCountedEmptiedAndDeletedWithThem() {
        cluster.awaitGreen();
        ask(201, "PUT /shop/_doc/1?wait_for_active_shards=1&require_alias=false", "{'price':1}");
        ask(200, "POST /shop/_refresh" + INDEXES + "open&allow_no_indices=true", "");
        ask(
                200,
                "POST /shop/_search",
                "{'sort':[{'price':{'order':'asc','mode':'min'}},{'price':{'order':'asc','mode':'min'}}]}");
        assertThat(ask(200, "GET /shop,absent/_stats?ignore_unavailable=true", "")
                        .at("/_all/primaries/docs/count")
                        .intValue())
                .isOne();
        assertThat(ask(200, "GET /absent/_stats?ignore_unavailable=true", "").get("indices"))
                .isEmpty();
        String byQuery = "/_delete_by_query" + INDEXES
                + "none&allow_no_indices=false&slices=1&requests_per_second=-1&wait_for_completion=true&timeout=1m";
        String all = "{'size':1000,'query':{'match_all':{}},'_source':false}";
        ask(400, "POST /sh*" + byQuery, all);
        assertThat(ask(200, "POST /shop" + byQuery, all).get("deleted").intValue())
                .isOne();
        ask(
                200,
                "DELETE /shop" + INDEXES
                        + "open%2Cclosed&allow_no_indices=true&timeout=30s&cluster_manager_timeout=30s",
                "");
    }
}
