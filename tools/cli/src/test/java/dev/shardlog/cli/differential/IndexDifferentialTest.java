package dev.shardlog.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Declares settings, mappings and templates, and writes by query, in OpenSearch and in shardlog alike. */
@Tag("outside")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class IndexDifferentialTest {
    static String resource(String name) throws IOException {
        try (InputStream file = requireNonNull(IndexDifferentialTest.class.getResourceAsStream(name))) {
            return new String(file.readAllBytes(), UTF_8);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"indexes.txt", "typing.txt", "platforms.txt", "ranking.txt"})
    void scriptedRequestsAgree(String script, Servers servers) throws IOException {
        Twins twins = servers.twins();
        play(script, twins, true);
        twins.assertAgreed();
    }

    /** @param typed whether errors must have the same types */
    static void play(String script, Twins twins, boolean typed) throws IOException {
        for (String request : resource(script).replace('\'', '"').split("\n(?! )", -1)) {
            String[] parts = (request + " ").split(" ", 3);
            if (request.startsWith("REFUSED ")) {
                assertThat(twins.theirs.send("POST", parts[1], parts[2]).status())
                        .as(request)
                        .isEqualTo(200);
                assertThat(twins.ours.send("POST", parts[1], parts[2]).status())
                        .as(request)
                        .isEqualTo(400);
            } else if (!request.isBlank() && !request.startsWith("#")) {
                String body = parts[2].isBlank() ? "" : parts[2].strip() + "\n";
                if (typed) {
                    twins.sendTyped(parts[0], parts[1], body);
                } else {
                    twins.send(parts[0], parts[1], body);
                }
            }
        }
    }

    /** The high-level Java client sends this with every deletion. */
    @Test
    void aDeletionWithTheUsualBatchSizeTakesEveryMatch(Servers servers) {
        Twins twins = servers.twins();
        String bulk = IntStream.range(0, 2500)
                .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n{}\n")
                .collect(Collectors.joining());
        String all = "{\"size\":1000,\"query\":{\"match_all\":{}},\"_source\":false}";
        for (Api server : List.of(twins.theirs, twins.ours)) {
            server.succeed("POST", "/batched/_bulk?refresh=true", bulk);
            JsonNode answer = server.succeed("POST", "/batched/_delete_by_query", all);
            assertThat(answer.get("deleted").intValue()).isEqualTo(2500);
            assertThat(answer.get("batches").intValue()).isEqualTo(3);
            server.succeed("DELETE", "/batched", "");
        }
    }

    @Test
    void healthHasEveryFieldOfOpenSearchs(Servers servers) {
        Twins twins = servers.twins();
        assertThat(twins.ours.succeed("GET", "/_cluster/health", "").propertyNames())
                .containsAll(twins.theirs.succeed("GET", "/_cluster/health", "").propertyNames());
    }

    @Test
    void eachAddressThatSniffingFindsIsThatOfItsNode(Servers servers) {
        JsonNode nodes =
                servers.twins().ours.succeed("GET", "/_nodes/_all/http", "").get("nodes");
        assertThat(nodes).hasSize(5);
        nodes.forEachEntry((name, node) -> assertThat(servers.twins()
                        .ours
                        .succeed(
                                "GET",
                                "http://" + node.at("/http/publish_address").asString() + "/",
                                "")
                        .get("name")
                        .asString())
                .isEqualTo(name));
    }
}
