package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.testkit.Ports;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a client with no producer id is promised, on real processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class StockWritesTest {
    private static final int PORT = Ports.block();

    private static final String BULK =
            "{\"index\":{}}\n{\"n\":1}\n".repeat(20) + "{\"index\":{\"_id\":\"a\"}}\n{\"n\":1}\n";

    @TempDir
    Path dir;

    private record Answer(int status, JsonNode json) {}

    @Test
    void aKeyedRequestIsLoggedOnceAndAnsweredAlikeByEveryNodeAcrossARestart() throws Exception {
        LocalCluster cluster = LocalCluster.create(
                dir,
                ClusterOptions.DEFAULT.with(Map.of("port", PORT, "shards", 4)),
                LocalCluster.Lifetime.THIS_PROCESS);
        try {
            cluster.up();
            ClusterFile manifest = cluster.manifest();
            JsonNode first = post(manifest, 0, "/shop/_bulk?timeout=60s", BULK).json();
            assertThat(first.get("errors").booleanValue()).as("%s", first).isFalse();
            assertResendsChangeNothing(manifest, first);
            cluster.down();
            cluster.up();
            assertResendsChangeNothing(manifest, first);

            Path rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"id\":1,\"n\":1}\n{\"id\":2,\"n\":\"many\"}\n");
            StringWriter printed = new StringWriter();
            assertThat(Shardlog.commandLine()
                            .setErr(new PrintWriter(printed, true))
                            .execute("load", "shop", rows.toString(), "--dir", dir.toString()))
                    .isNotZero();
            assertThat(printed.toString()).contains("line 2 is rejected: [n] needs a number", "1 of 2 rows");
            assertLoadGoesByAnAliasesWriteIndex(manifest);
        } finally {
            cluster.down();
        }
    }

    private void assertLoadGoesByAnAliasesWriteIndex(ClusterFile manifest) throws Exception {
        Path rows = Files.writeString(dir.resolve("prices.csv"), "id,price,added\n1,19.99,2026-01\n");
        StringWriter printed = new StringWriter();
        try (HttpApi api = new HttpApi(manifest.urls(), manifest.token())) {
            HttpApi.await(api.call("PUT", "/archive", "{\"aliases\":{\"both\":{}}}"));
            HttpApi.await(api.call("PUT", "/current", """
                    {"mappings":{"properties":{"price":{"type":"long"}}},"aliases":{"both":{"is_write_index":true}}}"""));
            assertThat(Shardlog.commandLine()
                            .setErr(new PrintWriter(printed, true))
                            .execute("load", "both", rows.toString(), "--dir", dir.toString()))
                    .isNotZero();
            assertThat(HttpApi.await(api.call("GET", "/current/_mapping", ""))
                            .at("/current/mappings/properties/added/type")
                            .asString())
                    .isEqualTo("text");
        }
        assertThat(printed.toString()).contains("maps 'price' as long");
    }

    private static void assertResendsChangeNothing(ClusterFile manifest, JsonNode first) throws Exception {
        for (int node = 0; node < manifest.urls().size(); node++) {
            assertThat(post(manifest, node, "/shop/_bulk?timeout=60s", BULK)
                            .json()
                            .get("items"))
                    .isEqualTo(first.get("items"));
            Answer other = post(manifest, node, "/shop/_doc/other-" + node + "?timeout=60s", "{}");
            assertThat(other.status()).isEqualTo(409);
            assertThat(other.json().at("/error/type").asString()).isEqualTo("idempotency_conflict_exception");
        }
        try (HttpApi api = new HttpApi(manifest.urls(), manifest.token())) {
            HttpApi.await(api.refresh("shop"));
            assertThat(HttpApi.await(api.count("shop", ""))).isEqualTo(21);
            assertThat(HttpApi.await(api.shards()).shards().stream()
                            .mapToLong(shard -> shard.tail())
                            .sum())
                    .as("the writes and one claim")
                    .isEqualTo(22);
        }
    }

    private static Answer post(ClusterFile manifest, int node, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(manifest.urls().get(node).resolve(path))
                .headers("Authorization", "Bearer " + manifest.token(), "Idempotency-Key", "import 7")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            return new Answer(response.statusCode(), ApiJson.MAPPER.readTree(response.body()));
        }
    }
}
