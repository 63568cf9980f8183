package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.host.HttpServer;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AppendTest {
    private static final String PRODUCER = "0123456789abcdef0123456789abcdef";
    private static final String GOOD = "{'op': 'upsert', 'id': 'good', 'doc': {}}";

    @AutoClose
    private final Served served = new Served();

    private static String request(String writes) {
        return "{'producer': '" + PRODUCER + "', 'sequence': 1, 'writes': [" + writes + "]}";
    }

    /** Its deadline runs on the real clock, so on busy cores it is sent again, as a client would. */
    private Served.Answer append(String body) {
        Served.Answer answer = served.send("POST", "/things/_append", body);
        for (int resend = 0; resend < 30 && answer.text().contains("too busy to read the request in time"); resend++) {
            answer = served.send("POST", "/things/_append", body);
        }
        return answer;
    }

    private static CompletableFuture<Served.Answer> start(Served to, byte[] body) {
        return to.start("POST", "/things/_append", body, "Authorization", "Bearer " + Served.TOKEN);
    }

    private static byte[] bytes(String body) {
        return body.replace('\'', '"').getBytes(UTF_8);
    }

    private static String upsertOf(int bytes) {
        return "{'op': 'upsert', 'id': 'big', 'doc': {'a': '" + "x".repeat(bytes - 9) + "'}}";
    }

    @Test
    void issuesDistinctProducersWithoutTheMetadata() {
        served.change(cluster -> cluster.metadataDown = true);
        Supplier<ProducerId> issue = () -> ProducerId.parse(served.send("POST", "/_log/producers", "")
                .json()
                .required("producer")
                .stringValue());
        assertThat(issue.get()).isNotEqualTo(issue.get());
    }

    @Test
    void logsEachDocumentByteForByteAndAcksInOrder() {
        String exact =
                "{ 'price':24.50, 'n': 123456789012345678901234567890, 'e': 1E+2, 't': 'é😀\\u00e9}', 'o': {'a': [{}]} }";
        JsonNode acks = append(request("{'doc': " + exact + ", 'id': 'k', 'op': 'upsert'},"
                        + "{'op': 'add', 'id': 'k', 'doc': {'stock': -1}}, {'op': 'delete', 'id': 'k', 'doc': null}"))
                .json()
                .required("acks");

        int shard = Write.shardOf("things", "k", FakeCluster.SHARDS);
        assertThat(ApiJson.MAPPER.treeToValue(acks, Ack[].class))
                .containsExactly(new Ack(shard, 0, 1000), new Ack(shard, 1, 1001), new Ack(shard, 2, 1002));
        List<Write> logged = served.look(FakeCluster::logged);
        assertThat(logged).extracting(Write::op).containsExactly(Op.UPSERT, Op.ADD, Op.DELETE);
        assertThat(logged.getFirst().doc()).isEqualTo(bytes(exact));
        assertThat(served.<Duration>look(cluster -> cluster.lastPatience))
                .isBetween(Duration.ofMillis(200), Duration.ofSeconds(1));
    }

    @Test
    void oneBadWriteKeepsTheWholeRequestOutOfTheLog() {
        String[][] writes = {
            {"{'op': 'merge', 'id': 'a', 'doc': {}}", "writes[1]: unknown op 'merge'"},
            {"{'op': 'upsert', 'id': 'a'}", "'doc' is missing"},
            {"{'op': 'upsert', 'doc': {}}", "'id' is missing"},
            {"{'id': 'a', 'doc': {}}", "'op' is missing"},
            {"{'op': 'upsert', 'id': 7, 'doc': {}}", "'id' must be a string"},
            {"{'op': 'upsert', 'id': '', 'doc': {}}", "an id must have"},
            {"{'op': 'upsert', 'id': '\\ud800', 'doc': {}}", "valid Unicode"},
            {"{'op': 'upsert', 'id': 'a', 'doc': [1]}", "'doc' must be an object"},
            {"{'op': 'upsert', 'id': 'a', 'doc': {}, 'ttl': 1}", "unknown field 'ttl'"},
            {"{'op': 'upsert', 'id': 'a', 'doc': {'x': 1, 'x': 2}}", "Duplicate"},
            {"{'op': 'upsert', 'id': 'a', 'doc': {'x': NaN}}", "malformed JSON at line 1"},
            {"{'op': 'upsert', 'id': 'a', 'doc': {'x': '\\q'}}", "malformed JSON"},
            {"{'op': 'upsert', 'id': 'a', 'doc': {'x': " + "[".repeat(20) + "]".repeat(20) + "}}", "depth"},
            {"{'op': 'upsert', 'id': 'a', 'doc': {'x': " + "[".repeat(100_000), "depth"},
            {"{'op': 'add', 'id': 'a', 'doc': {'x': '1'}}", "add needs a number"},
            {"{'op': 'delete', 'id': 'a', 'doc': {}}", "a delete takes no doc"},
            {"7", "a write must be an object"},
        };
        for (String[] bad : writes) {
            append(request(GOOD + "," + bad[0])).isRefusal(400, bad[1]);
        }
        assertThat(served.look(FakeCluster::logged)).isEmpty();
    }

    @Test
    void refusesAMalformedEnvelope() {
        String good = request(GOOD);
        append("").isRefusal(400, "must be a JSON object");
        append(good.substring(0, good.length() - 1)).isRefusal(400, "ends too soon");
        append(good + "{}").isRefusal(400, "more follows");
        append(request("")).isRefusal(400, "'writes' is empty");
        append("{'sequence': 1, 'writes': [" + GOOD + "]}").isRefusal(400, "'producer' is missing");
        append(good.replace(PRODUCER, "me")).isRefusal(400, "is not a producer");
        append(good.replace("'writes'", "'write'")).isRefusal(400, "unknown field 'write'");
        for (String sequence : List.of("0", "-1", "1.5", "'1'", "null", "9223372036854775808")) {
            append(good.replace("'sequence': 1", "'sequence': " + sequence)).isRefusal(400, "'sequence'");
        }
        served.send("POST", "/Things/_append", good).isRefusal(400, "invalid index name");
        byte[] overlong = bytes(request("{'op': 'upsert', 'id': 'a', 'doc': {'x': '@@'}}"));
        int at = new String(overlong, UTF_8).indexOf('@');
        overlong[at] = (byte) 0xC0;
        overlong[at + 1] = (byte) 0xAF;
        start(served, overlong).join().isRefusal(400, "not UTF-8 at byte " + at);
        assertThat(served.look(FakeCluster::logged)).isEmpty();
    }

    @Test
    void refusesWhatPassesALimitAndTakesWhatMeetsIt() {
        append(request(GOOD + "," + upsertOf(Limits.DOCUMENT_BYTES + 1))).isRefusal(413, "document 'big'");
        append(request((GOOD + ",").repeat(Limits.REQUEST_WRITES) + GOOD)).isRefusal(413, "writes");
        start(served, new byte[Limits.REQUEST_BYTES + 1]).join().isRefusal(413, "body");
        assertThat(served.look(FakeCluster::logged)).isEmpty();

        assertThat(append(request(upsertOf(Limits.DOCUMENT_BYTES))).status()).isEqualTo(200);
        assertThat(append(request((GOOD + ",").repeat(Limits.REQUEST_WRITES - 1) + GOOD))
                        .json()
                        .required("acks"))
                .hasSize(Limits.REQUEST_WRITES);
    }

    @Test
    void theLogsVerdictsReachTheClientAsTheSameKindOfFailure() {
        Map<Failure.Kind, Integer> statuses = Map.of(
                Failure.Kind.CONFLICT,
                409,
                Failure.Kind.GONE,
                410,
                Failure.Kind.OVERLOADED,
                429,
                Failure.Kind.RETRYABLE,
                503,
                Failure.Kind.UNKNOWN,
                503);
        statuses.forEach((kind, status) -> {
            served.change(cluster -> cluster.appendFailure = new Failure(kind, "the cause"));
            append(request(GOOD)).isRefusal(status, "the cause");
            assertThatThrownBy(() -> HttpApi.await(served.api.call(
                            "POST", "/things/_append", request(GOOD).replace('\'', '"'))))
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(kind));
        });
    }

    @Test
    void refusesMoreBytesWhileEarlierOnesWaitAndThenRecovers() {
        try (Served small = new Served(0, new HttpServer.Limits(100_000, 150_000))) {
            byte[] body = bytes(request(upsertOf(90_000)));
            small.change(cluster -> cluster.holdAppends = true);
            CompletableFuture<Served.Answer> first = start(small, body);
            while (small.look(cluster -> cluster.heldAppends.isEmpty())) {
                assertThat(first).isNotDone();
            }

            start(small, body).join().isRefusal(429, "again");
            assertThat(small.look(FakeCluster::logged)).hasSize(1);

            small.change(cluster -> {
                cluster.holdAppends = false;
                cluster.heldAppends.getFirst().run();
            });
            assertThat(first.join().status()).isEqualTo(200);
            assertThat(start(small, body).join().status()).isEqualTo(200);
        }
    }
}
