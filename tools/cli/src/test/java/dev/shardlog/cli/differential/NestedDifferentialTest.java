package dev.shardlog.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.NestedCatalog;
import dev.shardlog.testkit.NestedSearches;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.node.ObjectNode;

/** Nested objects, in a one-shard OpenSearch and in a cluster of many partitions. */
@Tag("outside")
@Tag("longest")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class NestedDifferentialTest {
    @Test
    void generatedSearchesAgreeAfterChangesInPlace(Servers servers) {
        Random random = new Random(SearchDifferentialTest.SEED);
        NestedCatalog catalog = new NestedCatalog(random, "variants", 600);
        Twins twins = servers.twins();
        twins.send("PUT", "/variants", "{\"mappings\":{\"properties\":" + NestedCatalog.PROPERTIES + "}}");
        servers.write("variants", catalog.load());
        // Only shardlog gets this history, since OpenSearch scores by its dead documents too.
        for (int round = 0; round < 12; round++) {
            servers.write(
                    "variants", Stream.generate(catalog::change).limit(150).toList());
        }
        StringBuilder bulk = new StringBuilder();
        catalog.products()
                .forEach((id, product) -> bulk.append("{\"index\":{\"_id\":\"%s\"}}\n%s\n".formatted(id, product)));
        assertThat(twins.theirs
                        .succeed("POST", "/variants/_bulk?refresh", bulk.toString())
                        .get("errors")
                        .booleanValue())
                .isFalse();

        twins.send("GET", "/variants/_mapping", "");
        NestedSearches searches = new NestedSearches(random);
        for (int i = 0; i < SearchDifferentialTest.SEARCHES; i++) {
            twins.search(
                    "/variants/_search?typed_keys=" + (i % 2 == 0), (ObjectNode) Api.JSON.readTree(searches.next()));
        }
        twins.assertAgreed();
    }
}
