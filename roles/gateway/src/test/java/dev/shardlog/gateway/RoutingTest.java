package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.Health;
import dev.shardlog.gateway.http.RequestTarget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RoutingTest {
    @AutoClose
    private final Served served = new Served();

    private Served.Answer as(String authorization) {
        return served.start("GET", "/metrics", new byte[0], "Authorization", authorization)
                .join();
    }

    private static String basic(String pair) {
        return "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8));
    }

    @Test
    void takesTheTokenAsBearerOrAsPassword() {
        for (String right : List.of("Bearer s3cret", "bearer  s3cret", basic("anyone:s3cret"), basic(":s3cret"))) {
            assertThat(as(right).status()).as(right).isEqualTo(200);
        }
    }

    @Test
    void refusesEverythingElseBeforeItLooksAtThePath() {
        for (String wrong : List.of(
                "Bearer", "Bearer s3cre", "Bearer s3cret1", "s3cret", "Basic !", basic("s3cret"), basic("s3cret:"))) {
            as(wrong).isRefusal(401, "token");
        }
        served.start("POST", "/no/such/path", new byte[100_000], "Accept", "*/*")
                .join()
                .isRefusal(401, "token");
    }

    @Test
    void aLoadBalancersCheckNeedsNoToken() {
        assertThat(served.start("GET", "/", new byte[0], "Accept", "*/*").join().status())
                .isEqualTo(200);
        served.start("GET", "/_cluster/health", new byte[0], "Accept", "*/*")
                .join()
                .isRefusal(401, "token");
    }

    @Test
    void namesWhatIsNotSupported() {
        served.get("/_cat/shards").isRefusal(400, "GET /_cat/shards is not supported");
        served.send("PUT", "/_snapshot", "").isRefusal(400, "not supported");
        served.get("/_log/shards?colour=red").isRefusal(400, "'colour'");
        served.get("/_log/shards?tails=true&tails=false").isRefusal(400, "twice");
        served.get("/things/_doc/%ff").isRefusal(400, "UTF-8");
        served.send("PUT", "/_log/consumers/a", "{'from': 5}").isRefusal(400, "unknown field 'from'");
        served.start("POST", "/things/_search", new byte[9], "Authorization", "Bearer s3cret", "Content-Encoding", "br")
                .join()
                .isRefusal(400, "Content-Encoding 'br'");
        Served.Answer wrongMethod = served.get("/products/_append");
        wrongMethod.isRefusal(405, "POST");
        assertThat(wrongMethod.response().headers().firstValue("Allow")).contains("POST");
    }

    @Test
    void keepsEscapedSlashesAndPlusesInsideAPart() {
        assertThat(RequestTarget.parse("/things/_doc/a%2Fb+c%20%C3%A9/?x=1+2"))
                .isEqualTo(new RequestTarget(List.of("things", "_doc", "a/b+c é"), Map.of("x", "1 2")));
    }

    @Test
    void indentsOnRequestAndAnswersHead() {
        assertThat(served.get("/?pretty").text()).contains("\n  \"name\" : \"writer-1\"");
        assertThat(served.send("HEAD", "/", "").status()).isEqualTo(200);
    }

    @Test
    void aNodeThatKnowsNothingYetAsksForPatience() {
        try (Served early = new Served(-1, Gateway.LIMITS)) {
            for (String path : List.of("/_log/routes", "/_log/shards", "/_log/shards/0/records", "/things/_count")) {
                early.get(path).isRefusal(503, "metadata");
            }
            assertThat(early.api.health().join().status()).isEqualTo(Health.Color.RED);
        }
    }

    @Test
    void aPlainLogSaysThatItHasNoDocuments() {
        try (Served plain = new Served(0, Gateway.LIMITS)) {
            for (String path : List.of("_doc/1", "_mapping", "_refresh", "_count", "_search")) {
                plain.get("/things/" + path).isRefusal(400, "no indexers");
            }
            plain.send("PUT", "/things", "{}").isRefusal(400, "no indexers");
            plain.get("/_log/shards/0/_digest").isRefusal(400, "no indexers");
            assertThat(plain.api.health().join().status()).isEqualTo(Health.Color.GREEN);
        }
    }

    @Test
    void documentCallsCheckTheirNames() {
        served.get("/Things/_search").isRefusal(400, "invalid index name");
        served.send("POST", "/things/_mget", "{'ids': [[]]}").isRefusal(400, "needs a string");
        served.send("POST", "/things/_mget", "{'ids': []}").isRefusal(400, "1 to 10000");
        served.get("/_log/shards/9/_digest").isRefusal(404, "no shard 9");
    }

    @Test
    void theCallersIdComesBackAlsoWithARefusal() {
        for (String token : List.of(Served.TOKEN, "wrong")) {
            assertThat(served.start(
                                    "GET",
                                    "/",
                                    new byte[0],
                                    "Authorization",
                                    "Bearer " + token,
                                    "X-Opaque-Id",
                                    "page-7")
                            .join()
                            .response()
                            .headers()
                            .firstValue("X-Opaque-Id"))
                    .contains("page-7");
        }
    }

    @Test
    void anOddIdIsReturnedOrRefusedAndStopsNoNode() throws IOException {
        for (String id : List.of("", "\r\n folded", "a\r\n\tb", "a\rb", "a\1", "\177", "caf\351", "a".repeat(15_000))) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), served.url.getPort())) {
                socket.getOutputStream()
                        .write(("GET /a HTTP/1.1\r\nConnection: close\r\nX-Opaque-Id:" + id + "\r\n\r\n")
                                .getBytes(UTF_8));
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                        .startsWith("HTTP/1.1 40");
            }
        }
    }
}
