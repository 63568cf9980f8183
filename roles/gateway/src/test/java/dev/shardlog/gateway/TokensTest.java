package dev.shardlog.gateway;

import static dev.shardlog.client.api.HttpApi.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.TokenList;
import dev.shardlog.cluster.Command;
import dev.shardlog.runtime.Principal.Right;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TokensTest {
    @AutoClose
    private final Served served = new Served(0, Gateway.LIMITS);

    private String create(String name, Right... rights) {
        return await(served.api.createToken(name, List.of(rights))).token();
    }

    private int status(String token, String request, String body) {
        String[] words = request.split(" ", 2);
        return served.start(words[0], words[1], body.getBytes(UTF_8), "Authorization", "Bearer " + token)
                .join()
                .status();
    }

    @Test
    void eachRightOpensOnlyItsOwnRequests() {
        String table = """
                GET /                              | read write operate
                GET /_log/routes                   | read write operate
                GET /_cluster/health               | read operate
                GET /metrics                       | read operate metrics
                GET /_log/shards?tails=false       | read operate
                GET /_log/shards/0/records         | read
                GET /products/_doc/1               | read
                POST /products/_search             | read
                PUT /_log/consumers/audit          |
                POST /_log/consumers/audit/_commit | read
                PUT /_log/producers/feed/_owner    | operate
                POST /_log/producers               | write
                PUT /_log/producers/feed           | write
                DELETE /_log/producers/feed        | write
                POST /products/_append             | write
                PUT /products                      | write
                POST /_bulk                        | write
                DELETE /products/_doc/1            | write
                POST /_msearch                     | read
                DELETE /products                   | operate
                POST /_aliases                     | operate
                POST /_log/switch/_rollback        | operate
                DELETE /_log/consumers/audit       | operate
                POST /_log/switch                  | operate
                POST /_cluster/nodes/x/_declare_lost | operate
                POST /_cluster/_accept_loss        | operate
                GET /_tokens                       | operate
                DELETE /_tokens/other              | operate
                """;
        for (Right right : Right.values()) {
            String token = create(right.label(), right);
            table.lines().map(line -> line.split("\\|", 2)).forEach(row -> {
                int status = status(token, row[0].strip(), "");
                assertThat(status).isNotEqualTo(401);
                assertThat(status != 403).as("%s with %s", row[0], right).isEqualTo(row[1].contains(right.label()));
            });
        }
    }

    @Test
    void aRevokedTokenStaysDeadWhenItsNameIsUsedAgain() {
        String first = create("shop", Right.READ);
        assertThat(status(first, "GET /", "")).isEqualTo(200);
        await(served.api.revokeToken("shop"));
        assertThat(status(first, "GET /", "")).isEqualTo(401);
        String second = create("shop", Right.READ);
        assertThat(status(first, "GET /", "")).isEqualTo(401);
        assertThat(status(second, "GET /", "")).isEqualTo(200);
        assertThat(await(served.api.history()).history())
                .extracting(event -> event.by() + " " + event.what())
                .containsExactly(
                        "cluster created the token shop for read",
                        "cluster revoked the token shop",
                        "cluster created the token shop for read");
    }

    private String createBy(String maker, String name) {
        byte[] grant = "{\"rights\": [\"read\", \"operate\"]}".getBytes(UTF_8);
        return served.start("PUT", "/_tokens/" + name, grant, "Authorization", "Bearer " + maker)
                .join()
                .json()
                .get("token")
                .asString();
    }

    @Test
    void theTokensThatARevokedOneMadeGoWithIt() {
        String ana = createBy(Served.TOKEN, "ana");
        String sibling = createBy(Served.TOKEN, "bo");
        String child = createBy(ana, "child");
        String grandchild = createBy(child, "a-grandchild");

        assertThat(await(served.api.revokeToken("ana", false)).tokens())
                .containsExactly("ana", "child", "a-grandchild");
        assertThat(List.of(ana, child, grandchild)).allMatch(token -> status(token, "GET /", "") == 401);
        assertThat(status(sibling, "GET /", "")).isEqualTo(200);
    }

    @Test
    void aTokenThatOutlivedItsMakerInAnEarlierReleaseIsNoChildOfANamesake() {
        String child = createBy(createBy(Served.TOKEN, "ana"), "child");
        served.look(cluster -> cluster.commit(new Command.Put(Map.of(), Map.of(), List.of("token/ana"))))
                .join();
        createBy(Served.TOKEN, "ana");
        await(served.api.revokeToken("ana"));

        assertThat(status(child, "GET /", "")).isEqualTo(200);
    }

    @Test
    void aTokenThatOnlyReadsHoldsBackCleanupOnlyIfAnOperatorLetsIt() {
        String reader = create("reader", Right.READ);
        assertThat(status(reader, "PUT /_log/consumers/audit", "")).isEqualTo(403);
        assertThat(served.get("/_log/consumers").text()).doesNotContain("audit");

        served.send("PUT", "/_log/consumers/audit", "");
        served.send("PUT", "/_log/consumers/audit/_owner", "{'token': 'reader'}");
        assertThat(status(reader, "PUT /_log/consumers/audit", "")).isEqualTo(200);
        assertThat(status(reader, "POST /_log/consumers/audit/_commit", "{\"positions\": {}}"))
                .isEqualTo(200);

        served.send("DELETE", "/_log/consumers/audit", "");
        assertThat(status(reader, "PUT /_log/consumers/audit", "")).isEqualTo(403);
    }

    @Test
    void aRevokedTokensConsumerIsDroppedOnOrderAndOtherwiseNamed() {
        status(create("gone", Right.READ, Right.WRITE), "PUT /_log/consumers/dropped", "");
        status(createBy(createBy(Served.TOKEN, "ana"), "child"), "PUT /_log/consumers/kept", "");

        assertThat(await(served.api.revokeToken("gone", true)).keptConsumers()).isEmpty();
        assertThat(await(served.api.revokeToken("ana", false)).keptConsumers()).containsExactly("kept");
        assertThat(served.get("/_log/consumers").text()).contains("kept").doesNotContain("dropped");
        assertThat(served.get("/_log/history").text())
                .contains("dropped the consumers dropped", "kept the consumers kept");
        assertThat(served.get("/_cluster/status").text()).contains("cleanup waits for the consumer kept");

        served.send("PUT", "/_log/consumers/kept/_owner", "{'token': 'cluster'}");
        assertThat(served.get("/_cluster/status").text()).doesNotContain("cleanup waits");
    }

    @Test
    void aConsumerIsNamedUntilATokenOfItsOwnersNameCanMoveIt() {
        status(create("feed", Right.READ, Right.WRITE), "PUT /_log/consumers/kept", "");
        for (String grant : List.of("['read'], 'indexes': ['b']", "['write', 'operate']", "['read']")) {
            await(served.api.revokeToken("feed"));
            served.send("PUT", "/_tokens/feed", "{'rights': " + grant + "}");
            assertThat(served.get("/_cluster/status").text().contains("cleanup waits for the consumer kept"))
                    .as(grant)
                    .isEqualTo(!grant.equals("['read']"));
        }
    }

    @Test
    void aMirrorDoesNotLetAnOperatorRead() {
        String operator = create("operator", Right.OPERATE);
        assertThat(List.of(
                        operator,
                        create("reader", Right.OPERATE, Right.READ),
                        create("writer", Right.OPERATE, Right.WRITE),
                        create("shop", Right.READ, Right.WRITE)))
                .allMatch(token -> status(token, "PUT /_cluster/mirror", "{}") == 403);
        assertThat(status(create("all", Right.OPERATE, Right.READ, Right.WRITE), "PUT /_cluster/mirror", "{}"))
                .isEqualTo(503);
        assertThat(status(operator, "DELETE /_cluster/mirror", "")).isEqualTo(200);
    }

    @Test
    void anUpdateDoesNotLetAWriterRead() {
        byte[] update = "{\"doc\": {}, \"_source\": true}".getBytes(UTF_8);
        String authorization = "Bearer " + create("feed", Right.WRITE);
        assertThat(served.start("POST", "/products/_update/1", update, "Authorization", authorization)
                        .join()
                        .json()
                        .toString())
                .contains("lacks the right 'read'");
    }

    @Test
    void aLimitedTokenReachesNoOtherIndexByPathOrByBody() {
        String token = await(served.api.createToken(
                        "shop",
                        new TokenList.Grant(List.of(Right.READ, Right.WRITE), List.of("products", "shop-*"), null)))
                .token();
        String table = """
GET /NAME/_doc/1 |
POST /NAME/_search |
POST /products,NAME*/_count |
POST /NAME/_append |
POST /NAME/_delete_by_query |
POST /products/_mget | {"docs": [{"_index": "NAME", "_id": "1"}]}
POST /products/_msearch | {"index": ["products", "NAME"]};{};
POST /_bulk | {"delete": {"_index": "NAME", "_id": "1"}};
""";
        table.lines().map(line -> line.split("\\|", 2)).forEach(row -> {
            for (String name : List.of("shop-1", "shop", "products-2")) {
                int status = status(
                        token,
                        row[0].strip().replace("NAME", name),
                        row[1].strip().replace("NAME", name).replace(';', '\n'));
                assertThat(status == 403)
                        .as("%s with %s: %d", row[0], name, status)
                        .isEqualTo(!name.equals("shop-1"));
            }
        });
        assertThat(List.of(
                        "POST /_search",
                        "POST /_all/_search",
                        "POST /products*/_search",
                        "POST /,/_search",
                        "GET /_mapping",
                        "POST /_reindex",
                        "GET /_log/shards/0/records",
                        "GET /_log/rejections",
                        "PUT /_log/producers/feed",
                        "GET /_cluster/status",
                        "GET /metrics"))
                .allMatch(request -> status(token, request, "") == 403);
        assertThat(status(token, "POST /_msearch", "{}\n{}\n")).isEqualTo(403);
        assertThat(status(token, "POST /_msearch", "{\"index\": []}\n{}\n")).isEqualTo(403);
    }

    @Test
    void aLimitedTokenCannotTakeAnotherNameAsItsIndexsAlias() {
        try (Served searchable = new Served()) {
            String token = await(searchable.api.createToken(
                            "shop", new TokenList.Grant(List.of(Right.WRITE), List.of("shop"), null)))
                    .token();
            searchable
                    .start(
                            "PUT",
                            "/shop",
                            "{\"aliases\": {\"other\": {}}}".getBytes(UTF_8),
                            "Authorization",
                            "Bearer " + token)
                    .join()
                    .isRefusal(403, "is limited");
        }
    }

    @Test
    void aTokenExpiresAndSoDoThoseThatItMakes() {
        String brief = await(served.api.createToken("brief", new TokenList.Grant(List.of(Right.READ), null, "1ms")))
                .token();
        while (status(brief, "GET /", "") == 200) {
            Thread.onSpinWait();
        }
        assertThat(status(brief, "GET /", "")).isEqualTo(401);

        String operator = await(served.api.createToken("day", new TokenList.Grant(List.of(Right.OPERATE), null, "1d")))
                .token();
        assertThat(status(operator, "PUT /_tokens/ever", "{\"rights\": [\"metrics\"]}"))
                .isEqualTo(200);
        assertThat(status(operator, "PUT /_tokens/week", "{\"rights\": [\"metrics\"], \"expires_in\": \"7d\"}"))
                .isEqualTo(200);
        List<TokenList.Token> made = await(served.api.tokens()).tokens().subList(1, 4);
        assertThat(made)
                .extracting(TokenList.Token::expiresAt)
                .doesNotContainNull()
                .containsOnly(made.getFirst().expiresAt());
    }

    @Test
    void aNodeThatHasOnlyItsOwnClockTakesNoTokenThatMayHaveExpired() {
        String day = await(served.api.createToken("day", new TokenList.Grant(List.of(Right.READ), null, "1d")))
                .token();

        served.cluster.knowsTime = false;
        assertThat(status(day, "GET /", "")).isEqualTo(503);
        assertThatThrownBy(() -> await(
                        served.api.call("PUT", "/_tokens/brief", "{\"rights\":[\"read\"],\"expires_in\":\"20s\"}")))
                .hasMessageContaining("the cluster's time");
        served.cluster.knowsTime = true;
        assertThat(status(day, "GET /", "")).isEqualTo(200);
    }

    @Test
    void aTokenOfAnEarlierReleaseHasNoLimits() {
        record Earlier(String name, List<Right> rights, String createdBy) {}

        assertThat(Wire.decode(Wire.encode(new Earlier("shop", List.of(Right.READ), "ana")), TokenList.Token.class))
                .isEqualTo(new TokenList.Token("shop", List.of(Right.READ), "ana", List.of(), null));
    }

    @Test
    void limitsThatCannotHoldAreRefused() {
        assertThat(List.of(
                        "['read'], 'indexes': []",
                        "['read'], 'indexes': ['*']",
                        "['read'], 'indexes': ['_*']",
                        "['read'], 'indexes': ['a*b']",
                        "['read'], 'indexes': ['a,b']",
                        "['operate'], 'indexes': ['a']",
                        "['read'], 'expires_in': '999999999d'"))
                .allMatch(grant -> served.send("PUT", "/_tokens/a", "{'rights': " + grant + "}")
                                .status()
                        == 400);
    }

    @Test
    void onlyAHashIsStored() {
        String token = create("shop", Right.WRITE, Right.READ);
        String secret = token.substring(token.lastIndexOf('.') + 1);
        byte[] stored = served.look(
                cluster -> cluster.state().values().get("token/shop").bytes());
        assertThat(new String(stored, ISO_8859_1)).doesNotContain(secret);
        assertThat(await(served.api.tokens()).tokens())
                .containsExactly(
                        new TokenList.Token("shop", List.of(Right.READ, Right.WRITE), "cluster", List.of(), null));
    }

    @Test
    void aTokenGrantsOnlyWhatItHas() {
        String operator = create("ana", Right.OPERATE, Right.READ);
        assertThat(status(operator, "PUT /_tokens/more", "{\"rights\": [\"write\"]}"))
                .isEqualTo(403);
        assertThat(status(operator, "PUT /_tokens/less", "{\"rights\": [\"read\"]}"))
                .isEqualTo(200);
        assertThat(await(served.api.tokens()).tokens().getLast().createdBy()).isEqualTo("ana");
    }

    @Test
    void aNodeThatIsBehindAsksForPatience() {
        String token = create("shop", Right.READ);
        try (Served starting = new Served(-1, Gateway.LIMITS)) {
            assertThat(starting.start("GET", "/", new byte[0], "Authorization", "Bearer " + token)
                            .join()
                            .status())
                    .isEqualTo(503);
        }
    }

    @Test
    void wrongRequestsAreRefused() {
        String token = create("shop", Right.READ);
        assertThat(served.send("PUT", "/_tokens/shop", "{'rights': ['read']}").status())
                .isEqualTo(409);
        assertThat(served.send("PUT", "/_tokens/cluster", "{'rights': ['read']}")
                        .status())
                .isEqualTo(400);
        assertThat(served.send("PUT", "/_tokens/a", "{'rights': ['all']}").status())
                .isEqualTo(400);
        assertThat(served.send("PUT", "/_tokens/a", "{'rights': []}").status()).isEqualTo(400);
        assertThat(served.send("DELETE", "/_tokens/a", "").status()).isEqualTo(404);
        assertThat(served.send("DELETE", "/_tokens/" + token, "").json().toString())
                .doesNotContain(token);
    }

    @Test
    void aTokenThatIsGivenInPlaceOfItsNameIsNotPrinted() {
        String secret =
                served.api.createToken("warehouse", List.of(Right.READ)).join().token();
        served.api.registerConsumer("warehouse").join();
        Served.Answer answer = served.send("PUT", "/_log/consumers/warehouse/_owner", "{'token': '" + secret + "'}");
        assertThat(answer.status()).isBetween(400, 404);
        assertThat(answer.text()).as("an error that could hold a secret").doesNotContain(secret);
        for (String path : List.of("/_log/consumers/", "/_cluster/nodes/", "/_tokens/", "/no/such/path/")) {
            assertThat(served.send("DELETE", path + secret, "").text())
                    .contains("error")
                    .doesNotContain(secret);
        }
    }
}
