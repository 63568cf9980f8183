package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bench.nodes.Folders;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.Digest;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Starts this release on the folders that earlier ones left, and expects the answers that they gave. {@code releases.py}
 * recorded both: a log on both backends, Lucene files and snapshots, a token, an alias, a consumer and a producer.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ReleaseData {
    @TempDir
    Path dir;

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    void assertOpensWhole(String release, boolean recordsOwners) throws Exception {
        unpack(release);
        JsonNode expected = ApiJson.MAPPER.readTree(dir.resolve("expected.json"));
        LocalCluster cluster = LocalCluster.open(dir, LocalCluster.Lifetime.THIS_PROCESS);
        ClusterFile nodes = cluster.manifest();
        // This replica can come only from the old snapshots and the old log.
        Folders.delete(Path.of(nodes.node("indexer-2").data()));
        try {
            for (int start = 0; start < 2; start++) {
                cluster.up();
                assertSound(nodes);
                for (JsonNode exchange : expected.get("exchanges")) {
                    assertSameAnswer(nodes, exchange);
                }
                String reader = expected.get("reader").asString();
                String commit = "/_log/consumers/warehouse/_commit";
                String positions = "{\"positions\": {\"1\": 1}}";
                if (recordsOwners) {
                    assertThat(exchange(nodes, reader, "POST", commit, positions)
                                    .statusCode())
                            .isEqualTo(403);
                }
                send(nodes, recordsOwners ? nodes.token() : reader, "POST", commit, positions);
                for (ClusterFile.Entry node : nodes.nodes()) {
                    cluster.kill(node.name());
                }
            }
            cluster.up();
            send(nodes, nodes.token(), "POST", "/shop/_update/p1-0", "{\"doc\": {\"stock\": 99}}");
            assertThat(send(nodes, nodes.token(), "GET", "/products/_doc/p1-0", "")
                            .at("/_source/stock")
                            .asInt())
                    .isEqualTo(99);
            assertSound(nodes);
        } finally {
            cluster.down();
        }
    }

    private void unpack(String release) throws IOException {
        try (TarArchiveInputStream archive = new TarArchiveInputStream(
                new GZIPInputStream(ReleaseData.class.getResourceAsStream("/releases/" + release + ".tar.gz")))) {
            for (TarArchiveEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = entry.resolveIn(dir);
                Files.createDirectories(file.getParent());
                Files.copy(archive, file);
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
            }
        }
        Path nodes = ClusterFile.file(dir);
        Files.writeString(
                nodes,
                Files.readString(nodes).replace("FOLDER", dir.toRealPath().toString()));
    }

    private static void assertSound(ClusterFile nodes) throws InterruptedException {
        try (HttpApi api = new HttpApi(nodes.urls(), nodes.token())) {
            Health health = await(api.healthOrRed());
            for (int attempt = 0; attempt < 600 && health.status() != Health.Color.GREEN; attempt++) {
                Thread.sleep(200);
                health = await(api.healthOrRed());
            }
            assertThat(health.reasons()).isEmpty();
            assertThat(await(api.status()).layout().partitions())
                    .as("the old partitions have been joined")
                    .hasSize(1);
            for (int shard = 0; shard < nodes.options().shards(); shard++) {
                Digest digest = await(api.digest(shard));
                assertThat(digest.replicas()).hasSize(2);
                assertThat(digest.agree()).as(digest.toString()).isTrue();
            }
        }
    }

    private void assertSameAnswer(ClusterFile nodes, JsonNode exchange) throws IOException, InterruptedException {
        String path = exchange.get("path").asString();
        String body = exchange.hasNonNull("body") ? exchange.get("body").toString() : "";
        // A producer that has sent nothing since the recording may have expired, which is a clear refusal too.
        if (path.endsWith("_append")
                && exchange(nodes, nodes.token(), "POST", path, body).statusCode() == 410) {
            return;
        }
        assertThat(send(nodes, nodes.token(), exchange.get("method").asString(), path, body))
                .as(path)
                .isEqualTo(withPresentTerm(exchange.get("answer")));
    }

    /** The one change that the changelog announces: the index that takes an alias's writes has its own term. */
    private static JsonNode withPresentTerm(JsonNode recorded) {
        JsonNode expected = recorded.deepCopy();
        for (JsonNode document : expected.findParents("_primary_term")) {
            if (document.path("_index").asString().equals("products")) {
                ((ObjectNode) document).put("_primary_term", Math.toIntExact(PrimaryTerms.own("products")));
            }
        }
        return expected;
    }

    private JsonNode send(ClusterFile nodes, String token, String method, String path, String body)
            throws IOException, InterruptedException {
        HttpResponse<String> answer = exchange(nodes, token, method, path, body);
        assertThat(answer.statusCode()).as("%s: %s", path, answer.body()).isEqualTo(200);
        return ApiJson.MAPPER.readTree(answer.body());
    }

    /** Every request here is safe to send again. */
    private HttpResponse<String> exchange(ClusterFile nodes, String token, String method, String path, String body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(nodes.urls().getFirst() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body, UTF_8))
                .header("Authorization", "Bearer " + token)
                .build();
        HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString(UTF_8));
        return answer.statusCode() == 503 ? exchange(nodes, token, method, path, body) : answer;
    }
}
