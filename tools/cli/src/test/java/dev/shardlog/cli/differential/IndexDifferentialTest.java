package dev.shardlog.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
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
                twins.sendTyped(parts[0], parts[1], parts[2].isBlank() ? "" : parts[2].strip() + "\n");
            }
        }
        twins.assertAgreed();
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
