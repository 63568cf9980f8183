package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a token gets of {@code terms} look-ups and profiles, with two partitions. */
class LookupsAndTimingsTest {
    private static final String WISHED = "{'query':{'terms':{'n':{'index':'%s','id':'ann','path':'%s'}}}}";

    private final Scene scene = new Scene(1, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 4, Duration.ofDays(1)), "brokers");
    private final Http http = new Http(scene.cluster, "shop");

    @BeforeEach
    void fill() {
        must("PUT /shop-wishes", "{'mappings':{'_source':{'excludes':['secret']}}}");
        must("PUT /shop-wishes/_doc/ann", "{'open':[1,2],'secret':[3]}");
        must("PUT /other/_doc/ann", "{'open':[1]}");
        for (int n = 0; n < 24; n++) {
            must("PUT /shop/_doc/" + n + "?refresh", "{'n':" + n + ",'title':'oak lamp'}");
        }
    }

    private JsonNode must(String route, String body) {
        return http.await(route, body.replace('\'', '"'));
    }

    private String token(String rights) {
        String token = must("PUT /_tokens/storefront", "{'rights':[" + rights + "],'indexes':['shop*']}")
                .get("token")
                .asString();
        scene.runMillis(500);
        return token;
    }

    private Http.Answer ask(String token, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.deliver(
                "writer-1",
                route,
                body.replace('\'', '"'),
                Map.of("Authorization", "Bearer " + token),
                answer::complete);
        return scene.world.await(answer);
    }

    @Test
    void aLookupReadsNoIndexThatItsTokenMayNotUse() {
        String token = token("'read','write'");
        String foreign = WISHED.formatted("other", "open");
        for (String route : List.of(
                "_search", "_search?scroll=1m", "_count", "_explain/1", "_delete_by_query", "_update_by_query")) {
            assertThat(ask(token, "POST /shop/" + route, foreign).status())
                    .as(route)
                    .isEqualTo(403);
        }
        JsonNode both = ask(
                        token,
                        "POST /shop/_msearch",
                        "{}\n" + foreign + "\n{}\n" + WISHED.formatted("shop-wishes", "open") + "\n")
                .json();
        assertThat(both.at("/responses/0/status").intValue()).isEqualTo(403);
        assertThat(both.at("/responses/1/hits/total/value").intValue()).isEqualTo(2);
    }

    @Test
    void aLookupSeesTheLatestWriteAndNoHiddenField() {
        String token = token("'read'");
        must("POST /shop-wishes/_update/ann", "{'doc':{'open':[4,5,6]}}");

        assertThat(ask(token, "POST /shop/_count", WISHED.formatted("shop-wishes", "open"))
                        .json()
                        .get("count")
                        .intValue())
                .isEqualTo(3);
        assertThat(ask(token, "POST /shop/_count", WISHED.formatted("shop-wishes", "secret"))
                        .json()
                        .get("count")
                        .intValue())
                .isZero();
        assertThat(ask(token, "POST /shop/_explain/4", WISHED.formatted("shop-wishes", "open"))
                        .json()
                        .get("matched")
                        .booleanValue())
                .isTrue();
    }

    @Test
    void aProfileHasEachIndexersClausesAndAggregationsAndChangesNoAnswer() {
        String search =
                "{'query':{'bool':{'must':{'match':{'title':'oak'}},'filter':{'range':{'n':{'gt':0}}}}},'aggs':{'sum':{'sum':{'field':'n'}}}%s}";
        ObjectNode profiled = (ObjectNode) must("POST /shop/_search", search.formatted(",'profile':true"));
        JsonNode shards = profiled.remove("profile").get("shards");

        assertThat(profiled.without("took").toString())
                .isEqualTo(((ObjectNode) must("POST /shop/_search", search.formatted("")))
                        .without("took")
                        .toString());
        assertThat(shards).hasSize(2).allSatisfy(shard -> {
            assertThat(shard.get("id").asString()).matches("\\[indexer-.]\\[shop]\\[\\d+]");
            assertThat(shard.at("/searches/0/query/0/children").findValuesAsString("description"))
                    .containsExactly("title:oak", "n");
            assertThat(shard.at("/searches/0/query/0/children/0/breakdown/score_count")
                            .longValue())
                    .isPositive();
            assertThat(shard.at("/aggregations/0/description").asString()).isEqualTo("sum");
        });
    }
}
