package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class RepeatedBooleansTest {
    private static final String SEARCH = """
            {"size":0,"aggs":{"all":{"stats":{"field":"stocked"}},"kinds":{"terms":{"field":"stocked","order":{"_key":"desc"}}}}}""";

    @Test
    void metricsCountEachValueAndBucketsEachDocumentThroughChangesInPlace() {
        Rig rig = new Rig(1, 2, 2).startAll();
        Random random = new Random(1);
        Map<String, List<Boolean>> products = new HashMap<>();
        for (int round = 0; round < 20; round++) {
            for (int write = 0; write < 20; write++) {
                String id = "" + random.nextInt(60);
                List<Boolean> stocked = Stream.generate(random::nextBoolean)
                        .limit(round == 0 ? 1 : random.nextInt(5))
                        .toList();
                String doc = "{\"stocked\":" + (stocked.size() == 1 ? stocked.getFirst() : stocked) + "}";
                rig.append(
                        products.put(id, stocked) == null ? Write.upsert("shop", id, doc) : Write.set("shop", id, doc));
            }
            rig.world.runFor(Duration.ofSeconds(round));
            rig.refresh("shop");

            JsonNode found = rig.search("shop", SEARCH).get("aggregations");

            List<Boolean> all = products.values().stream().flatMap(List::stream).toList();
            assertThat(all).hasSize(found.at("/all/count").intValue());
            assertThat(all)
                    .filteredOn(each -> each)
                    .hasSize(found.at("/all/sum").asInt());
            assertThat(products.values())
                    .filteredOn(each -> each.contains(true))
                    .hasSize(found.at("/kinds/buckets/0/doc_count").intValue());
        }
    }
}
