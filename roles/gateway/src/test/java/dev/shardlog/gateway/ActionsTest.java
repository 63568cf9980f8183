package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Limits;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Failure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The document API up to the log. What applying does is tested with real indexers. */
@Tag("slow")
class ActionsTest {
    private static final String LARGE_ACTION = "{'index':{'_id':'a'}}\n{'text':'" + "x".repeat(40_000) + "'}\n";
    private static final String BULK = "{'index':{'_id':'a'}}\n{}\n{'index':{'_id':'b'}}\n{\n";

    @AutoClose
    private final Served served = new Served();

    private static byte[] gzip(byte[] body) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(compressed)) {
            out.write(body);
        }
        return compressed.toByteArray();
    }

    private Served.Answer postGzipped(byte[] compressed) {
        return served.start(
                        "POST",
                        "/things/_bulk",
                        compressed,
                        "Authorization",
                        "Bearer " + Served.TOKEN,
                        "Content-Encoding",
                        "gzip")
                .join();
    }

    private List<String> statusesOfBulk(String... headers) {
        Served.Answer answer = served.start(
                        "POST",
                        "/things/_bulk",
                        BULK.replace('\'', '"').getBytes(UTF_8),
                        Stream.concat(Stream.of("Authorization", "Bearer " + Served.TOKEN), Stream.of(headers))
                                .toArray(String[]::new))
                .join();
        assertThat(answer.status()).isEqualTo(200);
        return answer.json().findValuesAsString("status");
    }

    @Test
    void aWriteThatMayStillLandGetsNoStatusThatClientsResend() {
        served.change(cluster -> cluster.appendFailure = new Failure(Failure.Kind.OVERLOADED, "full"));

        assertThat(statusesOfBulk()).containsExactly("500", "400");
        served.send("PUT", "/things/_doc/a?timeout=1ms", "{}").isRefusal(500, "the outcome is unknown");
        List<String> numbers = served.look(cluster -> List.copyOf(cluster.numbersSent));
        String[] first = numbers.getFirst().split("/", -1);
        String[] last = numbers.getLast().split("/", -1);
        assertThat(last[0]).isEqualTo(first[0]);
        assertThat(Long.parseLong(last[1])).isGreaterThan(Long.parseLong(first[1]));
    }

    @Test
    void aWriteThatCanNoLongerLandMayBeResent() {
        served.change(cluster -> {
            cluster.appendFailure = new Failure(Failure.Kind.OVERLOADED, "full");
            cluster.appendsMayLand = false;
        });
        assertThat(statusesOfBulk()).containsExactly("429", "400");

        served.change(cluster -> cluster.appendFailure = Failure.retryable("no writer"));
        served.send("PUT", "/things/_doc/a", "{}").isRefusal(503, "is not in the log");
    }

    @Test
    void aDurableWriteThatNoReplicaTellsOfGetsA500() {
        served.send("POST", "/things/_doc", "{}").isRefusal(500, "is durable at position 0");
    }

    @Test
    void onlyAWriteWithoutAKeyIsHeldFor8Seconds() {
        served.change(cluster -> cluster.appendFailure = Failure.retryable("delayed"));
        statusesOfBulk();
        assertThat(served.<Duration>look(cluster -> cluster.lastPatience))
                .isBetween(Duration.ofSeconds(4), Duration.ofSeconds(8));

        served.start(
                        "POST",
                        "/things/_doc",
                        "{}".getBytes(UTF_8),
                        "Authorization",
                        "Bearer " + Served.TOKEN,
                        "Idempotency-Key",
                        "k")
                .join()
                .isRefusal(503, "delayed");
        assertThat(served.<Duration>look(cluster -> cluster.lastPatience)).isLessThanOrEqualTo(Duration.ofMillis(1800));
    }

    @Test
    void anItemWithAnEmptyOrGarbledIdOrDocumentFailsAlone() {
        served.change(cluster -> cluster.appendFailure = Failure.retryable("delayed"));
        String bulk = """
                {"index":{"_id":""}}
                {}
                {"index":{"_id":"half \\ud83d"}}
                {}
                {"index":{"_id":"latin"}}
                {"name":"caf\u00e9"}
                {"delete":{"_id":"%s"}}
                {"index":{"_id":"sound"}}
                {}
                """.formatted("x".repeat(513));
        Served.Answer answer = served.start(
                        "POST", "/things/_bulk", bulk.getBytes(ISO_8859_1), "Authorization", "Bearer " + Served.TOKEN)
                .join();

        assertThat(answer.json().findValuesAsString("status")).containsExactly("400", "400", "400", "400", "500");
    }

    @Test
    void aProducerThatHasExpiredIsReplaced() {
        served.change(cluster -> cluster.appendFailure = new Failure(Failure.Kind.GONE, "forgotten"));
        served.send("PUT", "/things/_doc/a", "{}").isRefusal(500, "forgotten");
        served.send("PUT", "/things/_doc/a", "{}").isRefusal(500, "forgotten");

        assertThat(served.<List<String>>look(cluster -> cluster.numbersSent))
                .hasSize(2)
                .extracting(number -> number.split("/", -1)[0])
                .doesNotHaveDuplicates();
    }

    @Test
    void whatIsOutsideTheSubsetIsNamedAndNothingIsLogged() {
        served.send("PUT", "/things/_doc/a?routing=x", "{}").isRefusal(400, "'routing'");
        served.send("POST", "/things/_update/a", "{'script':'x'}").isRefusal(400, "[script]");
        served.send("POST", "/things/_bulk", BULK + "{'index':{'pipeline':'p'}}\n{}\n")
                .isRefusal(400, "line 5: [pipeline]");
        served.send("POST", "/things/_bulk", BULK + "{'index':{}}\n").isRefusal(400, "document is missing");
        served.send("PUT", "/things", "{'settings':{'sort.field':'n'}}").isRefusal(400, "[sort.field]");
        served.send("DELETE", "/thing*", "").isRefusal(400, "pattern");
        served.send("POST", "/_log/_rejections", "{'acks':[{'shard':0}]}").isRefusal(400, "'position'");
        served.send("POST", "/_log/_rejections", "{'acks':[{'shard':0,'position':" + Long.MAX_VALUE + "}]}")
                .isRefusal(400, "'position'");

        assertThat(served.<List<String>>look(cluster -> cluster.numbersSent)).isEmpty();
    }

    @Test
    void aGzippedBodyIsBoundedOnceInflated() throws IOException {
        postGzipped(gzip("{\"merge\":{}}\n".getBytes(UTF_8))).isRefusal(400, "[merge]");
        postGzipped(gzip(new byte[Limits.REQUEST_BYTES + 1])).isRefusal(413, "inflates");
        postGzipped(Arrays.copyOf(gzip(new byte[100_000]), 40)).isRefusal(400, "gzip");
        byte[] member = gzip("{\"delete\":{\"_index\":\"shop\",\"_id\":\"1\"}}\n".getBytes(UTF_8));
        byte[] cutInSecondHeader = Arrays.copyOf(member, member.length + 5);
        System.arraycopy(member, 0, cutInSecondHeader, member.length, 5);
        postGzipped(cutInSecondHeader).isRefusal(400, "gzip");
    }

    @Test
    void onlyAClientThatAcceptsGzipGetsIt() {
        for (String accepted : List.of("gzip", "br, gzip;q=0.5", "gzip;q=0", "identity")) {
            Served.Answer answer = served.start(
                            "GET",
                            "/metrics",
                            new byte[0],
                            "Authorization",
                            "Bearer " + Served.TOKEN,
                            "Accept-Encoding",
                            accepted)
                    .join();
            assertThat(answer.response()
                            .headers()
                            .firstValue("Content-Encoding")
                            .isPresent())
                    .as(accepted)
                    .isEqualTo(accepted.equals("gzip") || accepted.startsWith("br"));
        }
    }

    @Test
    void bulksOfManySmallActionsTakeTurnsAtTheMemory() {
        assertTakeTurns(
                1,
                1 << 20,
                "{\"index\":{\"_id\":\"a\"}}\n{}\n".repeat(2000),
                late -> assertThat(late.json().path("items").valueStream())
                        .hasSize(2000)
                        .allMatch(item -> item.at("/index/status").intValue() == 429));
    }

    @Test
    void aBulkOfFiveMegabytesOfDeletesIsTaken() {
        assertLoggedInTwoParts("{'delete':{'_index':'things','_id':'1'}}\n", 125_000);
    }

    @Test
    void aBulkOfFiveHundredLargeDocumentsIsTaken() {
        assertLoggedInTwoParts(LARGE_ACTION, 500);
    }

    @Test
    void aBulkOfFiveHundredLargeUpsertsIsTaken() {
        assertLoggedInTwoParts(
                "{'update':{'_id':'a'}}\n{'doc':{},'upsert':{'text':'" + "x".repeat(40_000) + "'}}\n", 500);
    }

    private void assertLoggedInTwoParts(String action, int count) {
        served.change(cluster -> cluster.tellsOutcomes = true);
        served.send("PUT", "/things", "{}");

        Served.Answer answer = served.send("POST", "/things/_bulk?timeout=60s", action.repeat(count));

        assertThat(answer.json().path("items").size()).isEqualTo(count);
        assertThat(served.<List<String>>look(cluster -> cluster.numbersSent)).hasSize(2);
    }

    @Test
    void theRestOfALargeBulkIsNotSentAfterAPartThatMayStillLand() {
        served.change(cluster -> {
            cluster.appendFailure = Failure.retryable("no answer");
            cluster.appendsMayLand = true;
        });

        JsonNode answer = served.send("POST", "/things/_bulk?timeout=60s", LARGE_ACTION.repeat(500))
                .json();

        assertThat(answer.at("/items/0/index/status").intValue()).isEqualTo(500);
        assertThat(answer.at("/items/499/index/status").intValue()).isEqualTo(429);
        assertThat(served.<List<String>>look(cluster -> cluster.numbersSent)).hasSize(1);
    }

    @Test
    void updatesThatReturnTheirSourceTakeTurnsForMemory() {
        assertTakeTurns(
                2,
                12 << 20,
                "{\"update\":{\"_id\":\"a\"}}\n{\"doc\":{},\"_source\":true}\n",
                late -> late.isRefusal(429, "fill the memory"));
    }

    private static void assertTakeTurns(
            int fitting, long searchBytes, String bulk, Consumer<Served.Answer> assertRefused) {
        try (Served small = new Served(2, Gateway.LIMITS, new SearchMemory(searchBytes))) {
            small.change(cluster -> cluster.tellsOutcomes = true);
            small.change(cluster -> cluster.holdAppends = true);
            List<CompletableFuture<Served.Answer>> open = Stream.generate(() -> small.start(
                            "POST", "/things/_bulk", bulk.getBytes(UTF_8), "Authorization", "Bearer " + Served.TOKEN))
                    .limit(fitting)
                    .toList();
            while (small.look(cluster -> cluster.heldAppends.size() < fitting)) {
                assertThat(open).noneMatch(CompletableFuture::isDone);
            }
            small.change(cluster -> cluster.holdAppends = false);

            CompletableFuture<Served.Answer> patient = small.start(
                    "POST",
                    "/things/_bulk?timeout=60s",
                    bulk.getBytes(UTF_8),
                    "Authorization",
                    "Bearer " + Served.TOKEN);
            assertRefused.accept(small.send("POST", "/things/_bulk?timeout=100ms", bulk));
            assertThat(patient).isNotDone();

            small.change(cluster -> cluster.heldAppends.forEach(Runnable::run));
            assertThat(open).allMatch(answer -> answer.join().status() == 200);
            assertThat(patient.join().text()).contains("items").doesNotContain("fill the memory");
            assertThat(small.send("POST", "/things/_bulk", bulk).status()).isEqualTo(200);
        }
    }
}
