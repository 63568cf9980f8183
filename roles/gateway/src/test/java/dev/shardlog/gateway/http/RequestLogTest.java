package dev.shardlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.EndedSearch;
import dev.shardlog.runtime.Principal;
import dev.shardlog.testkit.World;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestLogTest {
    private final World world = new World(1);
    private final List<String> lines = new ArrayList<>();
    private final RequestLog log = new RequestLog(world.start("writer"), lines::add);

    private void note(String uri, int status, long millis) {
        log.note(
                new HttpServer.Call(
                        "POST",
                        uri,
                        new DefaultHttpHeaders().set("x-opaque-id", "page-7"),
                        "red\nshoes".getBytes(UTF_8)),
                new Principal("shop", List.of()),
                Reply.of(status, "application/json", "{\"error\": {\"reason\": \"busy\"}}".getBytes(UTF_8)),
                Duration.ofMillis(millis).toNanos());
    }

    @Test
    void onlySlowAndRefusedRequestsAreLoggedAndNoDocumentOrSecret() {
        note("/products/_search", 200, 999);
        note("/products/_doc/1", 404, 1);
        note("/_log/shards/0/records?from=0&wait=5s", 200, 5000);
        note("/products/_search?size=1", 200, 1500);
        note("/products/_doc/1", 200, 1500);
        note("/_tokens/" + "a".repeat(48), 429, 0);

        assertThat(lines)
                .map(line -> line.replace("\"", ""))
                .containsExactly(
                        "slow {status:200,millis:1500,token:shop,request:POST /products/_search,opaque_id:page-7,body:red\\nshoes}",
                        "slow {status:200,millis:1500,token:shop,request:POST /products/_doc/1,opaque_id:page-7}",
                        "refused {status:429,millis:0,token:shop,request:POST /_tokens/(hidden),opaque_id:page-7,reason:busy}");
    }

    @Test
    void aSearchIsLoggedAtTheGravestThresholdOfItsIndexThatItReaches() {
        String settings = "{'settings':{'search.slowlog.threshold.query':{'warn':'1s','info':'50ms','debug':-1}}}";
        Mapping watched = new Mapping(
                "shop",
                1,
                Map.of(),
                Declaration.ofNewIndex(Json.read(settings.replace('\'', '"').getBytes(UTF_8)))
                        .definition());
        for (long millis : new long[] {49, 50, 1000}) {
            log.note(new EndedSearch(
                    List.of(new Mapping("other", 1, Map.of()), watched),
                    "till",
                    "{}".getBytes(UTF_8),
                    Duration.ofMillis(millis).toNanos(),
                    false));
        }

        assertThat(lines)
                .map(line -> line.replace("\"", ""))
                .containsExactly(
                        "slowlog {level:info,index:shop,millis:50,token:till,failed:false,body:{}}",
                        "slowlog {level:warn,index:shop,millis:1000,token:till,failed:false,body:{}}");
    }

    @Test
    void aFloodOfRefusalsIsCountedAndHidesNoSlowRequest() {
        for (int request = 0; request < 100; request++) {
            note("/_search", 429, 0);
        }
        note("/_search", 200, 2000);
        world.runFor(Duration.ofSeconds(2));
        note("/_search", 503, 0);

        assertThat(lines.subList(RequestLog.LINES_PER_SECOND, lines.size()))
                .map(line -> line.replaceAll(" \\{.*", ""))
                .containsExactly("slow", "95 more requests were refused in that second", "refused");
    }
}
