package dev.shardlog.simulator.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A token that may only read never gets what a mapping's {@code _source} hides. */
class HiddenFieldsTest {
    private static final String EXCLUDES = "{'excludes':['note','cost','parts.note']}";
    private static final String KETTLE =
            "{'title':'kettle','note':'cheap secret','typed':'kettle','parts':[{'name':'kettle lid','note':'cheap secret'}],'kind':'pot'}";

    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 1, Duration.ofDays(1)), "brokers");
    private final Http http = new Http(scene.cluster, "shop");
    private final String reader = token("storefront", "'read'");
    private final String editor = token("editor", "'read','write'");

    private String token(String name, String rights) {
        String token = must("PUT /_tokens/" + name, "{'rights':[" + rights + "]}");
        scene.runMillis(500);
        return token.replaceAll(".*\"token\":\"([^\"]+)\".*", "$1");
    }

    private String must(String route, String body) {
        return http.await(route, body.replace('\'', '"')).toString();
    }

    /** The request is a route, and then a body if it has one. */
    private Http.Answer ask(String token, String request) {
        String[] words = (request + " ").split(" ", 3);
        CompletableFuture<Http.Answer> answer = new CompletableFuture<>();
        http.deliver(
                "writer-1",
                words[0] + " " + words[1],
                words[2].replace('\'', '"').stripLeading().replaceAll(" $", ""),
                Map.of("Authorization", "Bearer " + token),
                answer::complete);
        return scene.world.await(answer);
    }

    private void assertHides(String token, String request) {
        Http.Answer answer = ask(token, request);
        assertThat(answer.isOk()).as("%s", answer).isTrue();
        assertThat(answer.json().toString()).as(request).contains("kettle").doesNotContain("secret");
    }

    private void assertNeedsWrite(String request) {
        assertThat(ask(reader, request).status()).as(request).isEqualTo(403);
        assertThat(ask(editor, request).json().toString()).as(request).contains("secret");
    }

    private void fill(String source) {
        must(
                "PUT /shop",
                "{'mappings':{'_source':" + source
                        + ",'properties':{'typed':{'type':'completion'},'parts':{'type':'nested'},'cost':{'type':'long'},'kind':{'type':'keyword'}}}}");
        must("PUT /shop/_doc/1?refresh", KETTLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {EXCLUDES, "{'includes':['title','typed','parts.name']}"})
    void noReadShowsThem(String source) {
        fill(source);
        String details = "'fields':['*'],'highlight':{'fields':{'*':{'no_match_size':99}}}";
        for (String request : List.of(
                "GET /shop/_doc/1",
                "GET /shop/_doc/1?_source=title,note",
                "GET /shop/_source/1",
                "POST /shop/_mget {'ids':['1']}",
                "POST /shop/_search {'query':{'match':{'note':'cheap'}}," + details + "}",
                "POST /shop/_search?scroll=1m {" + details + "}",
                "POST /shop/_search {'query':{'nested':{'path':'parts','query':{'match_all':{}},'inner_hits':{"
                        + details + "}}}}",
                "POST /shop/_search {'collapse':{'field':'kind','inner_hits':{'name':'all'," + details + "}}}",
                "POST /shop/_search {'aggs':{'top':{'top_hits':{" + details + "}}}}",
                "POST /shop/_search {'aggs':{'in':{'nested':{'path':'parts'},'aggs':{'top':{'top_hits':{}}}}}}",
                "POST /shop/_search {'suggest':{'s':{'prefix':'ke','completion':{'field':'typed'}}}," + details
                        + "}")) {
            assertHides(reader, request);
        }
        assertHides(editor, "GET /shop/_doc/1?whole_source=false");
        assertThat(ask(reader, "POST /shop/_update/1?_source=true {'doc':{}}").status())
                .isEqualTo(403);
        assertThat(ask(editor, "PUT /shop/_mapping {'_source':{'enabled':true}}")
                        .status())
                .isEqualTo(400);
        must("PUT /shop/_mapping", "{'_source':" + source + "}");
        assertNeedsWrite("GET /shop/_doc/1?whole_source");
        assertNeedsWrite("GET /shop/_source/1?whole_source");
        assertNeedsWrite("POST /shop/_mget?whole_source {'ids':['1']}");
        assertNeedsWrite("POST /shop/_search {'whole_source':true}");
        assertNeedsWrite("POST /shop/_search?scroll=1m {'whole_source':'true'}");
        assertThat(ask(reader, "POST /_msearch {}\n{'whole_source':true}\n")
                        .json()
                        .at("/responses/0/status")
                        .intValue())
                .isEqualTo(403);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        GET /shop/_doc/1                                     | /_source
        GET /shop/_source/1                                  | ``
        POST /shop/_mget {'ids':['1']}                       | /docs/0/_source
        POST /shop/_update/1?_source=true {'doc':{'cost':1}} | /get/_source
        """)
    void aWriterThatPutsBackWhatItGotKeepsThem(String request, String source) {
        fill(EXCLUDES);
        must("PUT /shop/_doc/1", ask(editor, request).json().at(source).toString());
        assertNeedsWrite("GET /shop/_doc/1?whole_source");
    }

    /** With several partitions, a source that the first round has left out is fetched by a get. */
    @Test
    void norDoesASearchWhoseFirstIndexHidesNothing() {
        Scene wide = new Scene(1, new SimCluster.Shape(4, 3, 1, 2, 3, 1, 4, Duration.ofDays(1)), "brokers");
        Http shop = new Http(wide.cluster, "shop");
        shop.await("PUT /a", "{}");
        shop.await("PUT /b", "{\"mappings\":{\"_source\":{\"excludes\":[\"note\"]}}}");
        shop.await(
                "POST /b/_bulk?refresh",
                IntStream.range(0, 400)
                        .mapToObj(n -> "{\"index\":{\"_id\":\"" + n + "\"}}\n{\"n\":" + n + ",\"note\":\"secret\"}\n")
                        .collect(Collectors.joining()));
        for (int from = 0; from < 400; from += 4) {
            assertThat(shop.await("GET /a,b/_search?size=4&q=n:%3E%3D" + from, "")
                            .toString())
                    .contains("_source")
                    .doesNotContain("secret");
        }
    }

    @Test
    void theLogAndWhatIsMadeFromItNeedTheRightToWrite() {
        must("PUT /_log/settings", "{'changes':'true'}");
        scene.runMillis(2000);
        must("PUT /open/_doc/1", "{'title':'kettle'}");
        assertHides(reader, "GET /_log/shards/0/records");
        assertHides(reader, "GET /_log/shards/0/changes");
        assertThat(ask(reader, "POST /open/_export").status()).isEqualTo(200);
        fill(EXCLUDES);

        assertNeedsWrite("GET /_log/shards/0/records");
        assertNeedsWrite("GET /_log/shards/0/changes");
        assertThat(ask(reader, "POST /shop/_export").status()).isEqualTo(403);
        assertNeedsWrite("GET /_log/exports/"
                + ask(editor, "POST /shop/_export").json().at("/parts/0").asString());

        must(
                "POST /shop/_append",
                "{'producer':" + http.await("POST /_log/producers", "").get("producer")
                        + ",'sequence':1,'writes':[{'op':'upsert','id':'kettle','doc':{'cost':'secret'}}]}");
        assertHides(reader, "GET /_log/rejections");
        assertThat(ask(editor, "GET /_log/rejections").json().toString()).contains("secret");

        must("DELETE /shop", "");
        must("PUT /shop", "{}");
        scene.runMillis(2000);
        assertThat(scene.cluster.state().values()).containsKey("hidden/shop");
        assertNeedsWrite("GET /_log/shards/0/records");
    }

    @Test
    void writesByQueryKeepThemAndDoNotMoveThemIntoViewUnasked() {
        fill(EXCLUDES);
        must("POST /shop/_update_by_query?refresh", "");
        must("PUT /alike", "{'mappings':{'_source':" + EXCLUDES + "}}");
        must("POST /_reindex", "{'source':{'index':'shop'},'dest':{'index':'alike'}}");
        assertNeedsWrite("GET /alike/_doc/1?whole_source");

        assertThat(ask(editor, "POST /_reindex {'source':{'index':'shop'},'dest':{'index':'plain'}}")
                        .status())
                .isEqualTo(400);
        must("POST /_reindex", "{'source':{'index':'shop','whole_source':false},'dest':{'index':'plain'}}");
        assertHides(reader, "GET /plain/_doc/1");
        must("POST /_reindex", "{'source':{'index':'shop','whole_source':true},'dest':{'index':'plain'}}");
        assertThat(must("GET /plain/_doc/1", "")).contains("secret");
    }
}
