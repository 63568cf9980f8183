package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.Router;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.UsedNames;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Request;
import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.simulator.resends.EarlierClaims;
import dev.shardlog.testkit.SimNode;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens that are limited to different indexes learn nothing of each other. */
class TenantsTest {
    private static final String EARLIER_DIGEST = "7fa5075bf19058324198f8299132038bb3adabf2207e50aed8dd995321828aef";
    private static final String SALE = "{\"n\":1}";

    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 1, Duration.ofDays(1)), "brokers");
    private final Http http = new Http(scene.cluster, "shop");
    private final SimNode app = scene.world.start("feed");

    @Test
    void eachHasItsOwnIdempotencyKeys() {
        String a = token("a", "a");
        String b = token("b", "b");
        String operator = token("all", null);
        Http.Answer first = send(a, "POST /a/_doc", "{\"n\":1}");

        assertThat(first.status()).isEqualTo(201);
        assertThat(send(operator, "POST /c/_doc", "{\"n\":1}").status()).isEqualTo(201);
        Http.Answer other = send(b, "POST /b/_doc", "{\"n\":1}");
        assertThat(other.status()).isEqualTo(201);
        assertThat(send(b, "POST /b/_doc", "{\"n\":1}").json()).isEqualTo(other.json());
        assertThat(send(a, "POST /a/_doc", "{\"n\":2}").status()).isEqualTo(409);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "a")
    void twoTokensWithTheSameLimitsBothStoreEqualWritesUnderOneKey(String index) {
        List<Http.Answer> sales = Stream.of("till", "kiosk")
                .map(name -> send(token(name, index), "POST /a/_doc?refresh", SALE))
                .toList();

        assertThat(sales).extracting(Http.Answer::status).containsOnly(201);
        assertThat(http.await("GET /a/_count", "").get("count").asInt()).isEqualTo(2);
    }

    @Test
    void aTokenThatIsMadeAgainUnderItsNameResendsWhateverItsLimits() {
        Http.Answer first = send(token("till", "a"), "POST /a/_doc", SALE);

        for (String index : Arrays.asList("a", "a*", null)) {
            http.await("DELETE /_tokens/till", "");
            assertThat(send(token("till", index), "POST /a/_doc", SALE).json()).isEqualTo(first.json());
        }
    }

    @Test
    void equalActionsOfAnUnlimitedTokenAreNotTakenForALimitedOnesOwn() {
        String till = token("till", "a");
        Http.Answer foreign = send(token("all", null), "POST /a/_doc", "{\"n\":1}");
        Http.Answer own = send(till, "POST /a/_doc", "{\"n\":1}");

        assertThat(List.of(foreign.status(), own.status())).containsOnly(201);
        assertThat(own.json().get("_id")).isNotEqualTo(foreign.json().get("_id"));
        assertThat(send(till, "POST /a/_doc", "{\"n\":2}").status()).isEqualTo(409);
        assertThat(send(till, "POST /a/_doc", "{\"n\":1}").json()).isEqualTo(own.json());
    }

    /** The first column has the indexes that 0.6.0 scoped the claim by. Earlier releases scoped none. */
    @ParameterizedTest
    @CsvSource({"'',", "'',a", "a,a"})
    void aKeyThatWasClaimedBeforeTheUpgradeHasAnUnknownOutcomeUntilItExpires(String scope, String index) {
        EarlierClaims.log(scene.world, scene.cluster, "order-1", scope);
        String till = token("till", index);

        for (String token : List.of(till, token("kiosk", index))) {
            assertOutcomeIsUnknown(token);
        }
        // The first takeover reads the claim, and the second a checkpoint.
        for (int takeover = 0; takeover < 2; takeover++) {
            scene.cluster.reboot(scene.cluster.state().shard(0).owner());
            scene.cluster.awaitGreen();
            assertOutcomeIsUnknown(till);
        }
        assertThat(http.await("GET /_log/shards/0/records", "").findValuesAsString("op"))
                .containsExactly("claim");

        scene.world.runFor(Limits.KEY_LIFETIME.plusSeconds(20));
        assertThat(send(till, "POST /a/_doc", SALE).status()).isEqualTo(201);
    }

    private void assertOutcomeIsUnknown(String token) {
        Http.Answer answer = send(token, "POST /a/_doc", SALE);
        assertThat(answer.status()).isEqualTo(500);
        assertThat(answer.json().at("/error/type").asString()).isEqualTo("outcome_unknown_exception");
    }

    @Test
    void aClaimFromBeforeTheUpgradeHoldsUpNoOtherKey() {
        EarlierClaims.log(scene.world, scene.cluster, "order-1", "a");
        EarlierClaims.log(scene.world, scene.cluster, "order-2", "");

        assertThat(send(token("other", "b"), "POST /b/_doc", SALE).status()).isEqualTo(201);
        token("kiosk", "a");
        assertOutcomeIsUnknown(token("till", "a"));
    }

    @Test
    void aClaimFromBeforeTheUpgradeIsJoinedOnlyWhileNoOtherTokenCanHaveMadeIt() {
        String till = token("till", "a");
        EarlierClaims.log(scene.world, scene.cluster, "order-1", "a", EARLIER_DIGEST);

        Http.Answer first = send(till, "POST /a/_doc", SALE);
        assertThat(first.status()).isEqualTo(201);
        assertThat(send(till, "POST /a/_doc", SALE).json()).isEqualTo(first.json());
        assertThat(send(till, "POST /a/_doc", "{}").status()).isEqualTo(409);

        assertOutcomeIsUnknown(token("kiosk", "a"));
        http.await("DELETE /_tokens/kiosk", "");
        assertOutcomeIsUnknown(till);
    }

    @Test
    void aTokenOfARevokedOnesNameScrollsOnlyWhatItMayName() {
        http.await("PUT /a", "{\"aliases\":{\"live\":{}}}");
        String id = send(token("shop", null), "POST /live/_search?scroll=5m", "{}")
                .json()
                .get("_scroll_id")
                .asString();

        for (String index : List.of("b", "live")) {
            http.await("DELETE /_tokens/shop", "");
            assertThat(send(token("shop", index), "POST /_search/scroll", "{\"scroll_id\":\"" + id + "\"}")
                            .status())
                    .isEqualTo(index.equals("live") ? 200 : 404);
        }
    }

    @Test
    void aProducerLearnsThatAnAliasOfItsIndexesHasNoWriteIndex() {
        for (String index : List.of("a-1", "a-2", "b-1", "b-2")) {
            http.await("PUT /" + index, "{\"aliases\":{\"" + index.charAt(0) + "\":{}}}");
        }
        Aliases.Page shown = aliasesShownTo("a-*");
        assertThat(shown.part().byName()).containsOnlyKeys("a");
        assertThat(shown.part().indexOf("a")).isNull();
        assertThat(shown.toString()).doesNotContain("b-");
    }

    @Test
    void aProducerLearnsNoForeignIndexThatItsAliasOnceHad() {
        http.await("PUT /secret-1", "{\"aliases\":{\"moved\":{}}}");
        http.await("PUT /a-1", "");
        http.await("POST /_aliases", """
                {"actions": [{"remove": {"index": "secret-1", "alias": "moved"}},
                  {"add": {"index": "a-1", "alias": "moved"}}]}""");
        scene.runMillis(500);

        Aliases.Page shown = aliasesShownTo("a-*");

        assertThat(shown.part().indexOf("moved")).isEqualTo("a-1");
        assertThat(shown.toString()).as("the names that the token is sent").doesNotContain("secret-1");
        assertThat(aliasesShownTo("moved").toString()).doesNotContain("secret-1");

        http.await("PUT /a-2", "");
        http.await("POST /_aliases", """
                {"actions": [{"remove": {"index": "a-1", "alias": "moved"}},
                  {"add": {"index": "a-2", "alias": "moved"}}]}""");
        scene.runMillis(500);
        assertThat(aliasesShownTo("a-*").part().mayStay("moved", "a-1")).isTrue();
    }

    @Test
    void aProducerLearnsThatItsIndexStillExistsOnceItsAliasHasLeftForAForeignOne() {
        http.await("PUT /a-1", "{\"aliases\":{\"moved\":{}}}");
        http.await("PUT /secret-1", "");
        http.await("POST /_aliases", """
                {"actions": [{"remove": {"index": "a-1", "alias": "moved"}},
                  {"add": {"index": "secret-1", "alias": "moved"}}]}""");
        scene.runMillis(500);

        Aliases.Page shown = aliasesShownTo("a-*");

        assertThat(shown.part().mayStay("moved", "a-1")).isTrue();
        assertThat(shown.part().indexOf("moved")).isNull();
        assertThat(shown.toString()).doesNotContain("secret-1");
    }

    private Aliases.Page aliasesShownTo(String pattern) {
        Aliases.Lookup lookup = new Aliases.Lookup("", UsedNames.NONE);
        Aliases.Page all = scene.world.await(
                app.network().call(scene.cluster.addressOf("writer-1"), lookup, Duration.ofSeconds(1)));
        return lookup.shownTo(new Principal("feed", List.of(), List.of(pattern), null), all);
    }

    @Test
    void aBarredAppendIsNeverLoggedAndIsDeniedOnlyOnceItsSenderKnowsTheAliases() {
        http.await("PUT /a-1", "{\"aliases\":{\"a\":{}}}");
        http.await("PUT /b", "");

        for (String foreign : List.of("b", "absent")) {
            assertThatThrownBy(() -> appendByANewClientOfA1(foreign)).hasMessageContaining("is limited");
        }
        appendByANewClientOfA1("a");
        assertThat(http.await("GET /_log/shards/0/records", "").findValuesAsString("index"))
                .containsExactly("a-1");
    }

    /** The simulator's connections know no tokens, so this network bars what a real one would. */
    private void appendByANewClientOfA1(String name) {
        Network limited = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (proxy, method, args) -> {
                    if (args[1] instanceof Request.FromClient asked && asked.writesTo(index -> !index.equals("a-1"))) {
                        args[1] = asked.barred();
                    }
                    return method.invoke(app.network(), args);
                });
        Router router = new Router(app, limited, scene.cluster.state().routes());
        scene.world.await(
                new Producer(app, router, ProducerOptions.DEFAULT).append(List.of(Write.upsert(name, "1", "{}"))));
    }

    @Test
    void anIndexShowsOnlyTheAliasesThatTheTokenMayUse() {
        http.await("PUT /a", "{\"aliases\":{\"a-live\":{},\"b-secret\":{}}}");

        assertThat(send(token("a", "a*"), "GET /a", "").json().toString())
                .contains("a-live")
                .doesNotContain("b-secret");
    }

    private String token(String name, String index) {
        String limit = index == null ? "" : ",\"indexes\":[\"" + index + "\"]";
        String token = http.await("PUT /_tokens/" + name, "{\"rights\":[\"read\",\"write\"]" + limit + "}")
                .get("token")
                .asString();
        scene.runMillis(500);
        return token;
    }

    private Http.Answer send(String token, String route, String body) {
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.deliver(
                "writer-1",
                route,
                body,
                Map.of("Authorization", "Bearer " + token, "Idempotency-Key", "order-1"),
                answer::complete);
        return scene.world.await(answer);
    }
}
