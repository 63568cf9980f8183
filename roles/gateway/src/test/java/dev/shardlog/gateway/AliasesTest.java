package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.AliasHistory;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AliasesTest {
    private static final String SWAP = """
            {'actions': [{'remove': {'index': 'shop-1', 'alias': 'live', 'must_exist': true}},
                         {'add': {'index': 'shop-2', 'alias': 'live'}}]}""";

    @AutoClose
    private final Served served = new Served();

    AliasesTest() {
        served.send("PUT", "/shop-1", "{'aliases':{'live':{}}}");
        served.send("PUT", "/shop-2", "{}");
    }

    private List<String> indexesOf(String alias) {
        return List.copyOf(served.get("/_alias/" + alias).json().propertyNames());
    }

    private CompletableFuture<Served.Answer> start(String method, String path, String body) {
        return start(Served.TOKEN, method, path, body);
    }

    private CompletableFuture<Served.Answer> start(String token, String method, String path, String body) {
        return served.start(method, path, body.replace('\'', '"').getBytes(UTF_8), "Authorization", "Bearer " + token);
    }

    @Test
    void aSwapToAPatternThatMatchesNothingChangesNothing() {
        served.send(
                        "POST",
                        "/_aliases",
                        "{'actions':[{'add':{'index':'next-*','alias':'live'}},{'remove_index':{'index':'shop-1'}}]}")
                .isRefusal(404, "[next-*]");

        assertThat(indexesOf("live")).containsExactly("shop-1");
    }

    @Test
    void aPatternInAnActionMatchesNoAlias() {
        served.send("PUT", "/withdrawn", "{'aliases':{'shop-archive':{}}}");
        served.send("POST", "/_aliases", "{'actions':[{'add':{'index':'shop-*','alias':'front'}}]}");

        assertThat(indexesOf("front")).containsExactly("shop-1", "shop-2");
        served.send("PUT", "/shop-archive/_alias/front", "").isRefusal(400, "is an alias");
    }

    @Test
    void theHistorySaysWhoChangedAnAliasOrDeletedAnIndex() {
        String token = served.send("PUT", "/_tokens/nightly", "{'rights':['operate']}")
                .json()
                .required("token")
                .stringValue();
        start(token, "POST", "/_aliases", SWAP).join();
        served.send("DELETE", "/shop-1,shop-2", "");

        assertThat(served.get("/_log/history").json().required("history"))
                .map(event -> event.required("by").stringValue() + ": "
                        + event.required("what").stringValue())
                .endsWith(
                        "nightly: pointed the alias live at shop-2",
                        "cluster: deleted the indexes shop-1, shop-2, removed the alias live");
    }

    @Test
    void aNewIndexJoinsAnAliasThatExistsOnlyWithTheRightToOperate() {
        String token = served.send("PUT", "/_tokens/feed", "{'rights':['write']}")
                .json()
                .required("token")
                .stringValue();

        start(token, "PUT", "/shop-3", "{'aliases':{'live':{'is_write_index':true}}}")
                .join()
                .isRefusal(403, "lacks the right 'operate'");
        assertThat(indexesOf("live")).containsExactly("shop-1");

        start(token, "PUT", "/shop-3", "{'aliases':{'fresh':{}}}").join();
        assertThat(indexesOf("fresh")).containsExactly("shop-3");
        served.send("PUT", "/shop-4", "{'aliases':{'live':{}}}");
        assertThat(indexesOf("live")).containsExactly("shop-1", "shop-4");
    }

    @Test
    void aTokenThatOnlyWritesSeesTheFieldsThatItWritesTo() {
        served.send("PUT", "/shop-1/_mapping", "{'properties':{'price':{'type':'long'}}}");
        String token = served.send("PUT", "/_tokens/feed", "{'rights':['write']}")
                .json()
                .required("token")
                .stringValue();

        assertThat(start(token, "GET", "/_log/mappings/live", "")
                        .join()
                        .json()
                        .at("/shop-1/mappings/properties/price/type")
                        .asString())
                .isEqualTo("long");
        start(token, "GET", "/_log/mappings/*", "").join().isRefusal(400, "invalid index name");
    }

    @Test
    void aDeletionWhoseOutcomeIsUnknownIsNotPlannedAgain() {
        // Its first commit only reserves the name.
        served.change(cluster -> cluster.beforeCommits.add(() -> {}));
        served.change(cluster -> cluster.beforeCommits.add(() -> {
            throw Failure.unknown("the answer was lost");
        }));

        served.send("DELETE", "/shop-2", "").isRefusal(503, "the answer was lost");
        assertThat(served.get("/shop-2").status()).isEqualTo(200);
    }

    @Test
    void aKeyedRequestMakesTheSameClaimAfterASwap() {
        for (int attempt = 0; attempt < 2; attempt++) {
            // Its only item is refused, so it waits for no replica.
            served.start(
                            "PUT",
                            "/live/_doc/a",
                            "[]".getBytes(UTF_8),
                            "Authorization",
                            "Bearer " + Served.TOKEN,
                            "Idempotency-Key",
                            "k")
                    .join();
            served.send("POST", "/_aliases", SWAP);
        }

        List<Write> claims = served.look(FakeCluster::logged);
        assertThat(claims).hasSize(2);
        assertThat(claims.getLast().doc()).isEqualTo(claims.getFirst().doc());
    }

    @Test
    void anAliasThatWasStoredWithNoVersionIsNewsToEverySender() {
        served.change(cluster ->
                cluster.apply(new Command.Put(Map.of(), Map.of(), List.of("aliases-version", "former/live"))));
        AliasHistory history = new AliasHistory();
        Aliases stored = served.look(cluster -> history.of(cluster.state));
        served.send("POST", "/_aliases", SWAP);
        Aliases swapped = served.look(cluster -> history.of(cluster.state));

        assertThat(stored.version()).isGreaterThan(Aliases.NONE.version()).isLessThan(swapped.version());
        assertThat(stored.indexOf("live")).isEqualTo("shop-1");
        assertThat(swapped.indexOf("live")).isEqualTo("shop-2");
        assertThat(swapped.indexAt("live", stored.version())).isEqualTo("shop-1");
    }

    @Test
    void aSwapIsRefusedAndNotStoredWhileAWriterIsSilent() {
        served.change(cluster -> cluster.silent.add("writer-2"));

        List<CompletableFuture<Served.Answer>> copies =
                List.of(start("POST", "/_aliases", SWAP), start("POST", "/_aliases", SWAP));
        copies.forEach(copy -> copy.join().isRefusal(503, "nothing was deleted or changed"));

        served.change(cluster -> cluster.silent.clear());
        assertThat(served.send("POST", "/_aliases", SWAP).status()).isEqualTo(200);
        served.send("POST", "/_aliases", SWAP).isRefusal(404, "missing");
    }

    @Test
    void noReadIsAnsweredWhileTheMetadataCannotConfirmItsName() {
        served.change(cluster -> {
            cluster.gets = get -> completedFuture(new IndexerMessages.Found(true, null, -1, Long.MAX_VALUE));
            cluster.metadataDown = true;
        });

        List.of(
                        start("GET", "/live/_doc/a", ""),
                        start("GET", "/shop-1/_doc/a", ""),
                        start("POST", "/live/_mget", "{'ids':['a']}"),
                        start("GET", "/live/_count", ""),
                        start("GET", "/li*/_search", ""),
                        start("GET", "/perhaps-new/_search", ""))
                .forEach(read -> read.join().isRefusal(503, "the metadata"));

        served.change(cluster -> cluster.metadataDown = false);
        assertThat(served.get("/shop-1/_doc/a").json().required("found").booleanValue())
                .isFalse();
    }
}
