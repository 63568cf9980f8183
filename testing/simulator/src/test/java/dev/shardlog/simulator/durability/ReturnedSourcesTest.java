package dev.shardlog.simulator.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ReturnedSourcesTest {
    private static final int UPDATES = 80;

    /** The items of a bulk whose updates each ask for this of a large document. */
    private static JsonNode updates(String source) {
        Scene scene = new Scene(1, new SimCluster.Shape(2, 3, 1, 2, 3, 2, 2, Duration.ofDays(1)), "brokers");
        Http http = new Http(scene.cluster, "shop");
        http.await("PUT /shop", "{\"mappings\":{\"properties\":{\"manual\":{\"type\":\"text\",\"index\":false}}}}");
        http.await("PUT /shop/_doc/a", "{\"manual\":\"" + "boil ".repeat(100_000) + "\",\"n\":0}");

        JsonNode items = http.await(
                        "POST /shop/_bulk",
                        IntStream.rangeClosed(1, UPDATES)
                                .mapToObj(n -> "{\"update\":{\"_id\":\"a\"}}\n{\"doc\":{\"n\":" + n + "},\"_source\":"
                                        + source + "}\n")
                                .collect(Collectors.joining()))
                .get("items");

        assertThat(http.await("GET /shop/_doc/a", "").at("/_source/n").intValue())
                .isEqualTo(UPDATES);
        return items;
    }

    @Test
    void onlyWhatIsReturnedCountsTowardTheLimit() {
        JsonNode items = updates("\"n\"");
        assertThat(items.findValuesAsString("status")).as("a small answer").containsOnly("200");
        assertThat(items.findValues("_source"))
                .map(JsonNode::toString)
                .isEqualTo(IntStream.rangeClosed(1, UPDATES)
                        .mapToObj(n -> "{\"n\":" + n + "}")
                        .toList());
    }

    @Test
    void updatesPastTheLimitOnSourcesAreAppliedAndSaySo() {
        JsonNode items = updates("true");
        for (int n = 1; n <= UPDATES; n++) {
            JsonNode item = items.get(n - 1).get("update");
            assertThat(item.get("status").intValue()).isEqualTo(200);
            assertThat(item.get("result").asString()).isEqualTo("updated");
            assertThat(item.get("_version").intValue()).isEqualTo(1 + n);
            if (item.get("get").has("_source")) {
                assertThat(item.at("/get/_source/n").intValue()).isEqualTo(n);
            } else {
                assertThat(item.at("/get/error/reason").asString()).contains("is applied", "[_source] is left out");
            }
        }
        assertThat(items.findValues("_source")).hasSizeBetween(1, UPDATES - 1);
    }
}
