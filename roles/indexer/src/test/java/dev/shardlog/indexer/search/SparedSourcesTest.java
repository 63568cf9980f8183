package dev.shardlog.indexer.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Of the first 20 hits, four partitions send 9 sources each. Here the eleven cheapest products are all in one. */
class SparedSourcesTest {
    private static final String CHEAPEST =
            "{\"size\":20,\"query\":{\"range\":{\"price\":{\"lt\":1000}}},\"sort\":[{\"price\":\"asc\"}]}";

    private final Rig rig = new Rig(1, 4, 4, 1, 4).startAll();
    private final List<String> ids = IntStream.range(0, 20)
            .mapToObj(rank -> IntStream.iterate(0, n -> n + 1)
                    .mapToObj(n -> rank + "-" + n)
                    .filter(id -> Write.shardOf("shop", id, 4) == (rank < 11 ? 0 : 1 + rank % 3))
                    .findFirst()
                    .orElseThrow())
            .toList();

    @BeforeEach
    void fill() {
        rig.create("shop", "{\"price\":{\"type\":\"long\"}}");
        for (int rank = 0; rank < ids.size(); rank++) {
            rig.append(Write.upsert("shop", ids.get(rank), "{\"price\":" + rank + "}"));
        }
        rig.refresh("shop");
        rig.world.runFor(Duration.ofSeconds(1));
    }

    private JsonNode searchWhileGetsWait(Runnable meanwhile) {
        Wires.Rule gets = rig.world.wires().hold(message -> message.request() instanceof IndexerMessages.GetDocument);
        CompletableFuture<JsonReply> reply =
                rig.client.searching().search("shop", SearchParameters.NONE, CHEAPEST.getBytes(UTF_8));
        rig.world.runUntil(Duration.ofSeconds(5), "the gets of two sources", () -> gets.hits() == 2);
        meanwhile.run();
        rig.world.runFor(Duration.ofSeconds(2));
        gets.lift();
        return rig.await(reply).at("/hits/hits");
    }

    @Test
    void sourcesThatWereLeftOutAreFetched() {
        JsonNode hits = searchWhileGetsWait(() -> {});
        assertThat(hits.findValuesAsString("_id")).isEqualTo(ids);
        assertThat(hits.findValues("price").stream().map(JsonNode::intValue))
                .containsExactlyElementsOf(IntStream.range(0, 20).boxed().toList());
    }

    @Test
    void aHitThatHasChangedIsNotShownWithASourceThatDoesNotMatch() {
        JsonNode hits = searchWhileGetsWait(() -> rig.append(Write.set("shop", ids.get(10), "{\"price\":5000}")));
        assertThat(hits.findValuesAsString("_id")).hasSize(19).doesNotContain(ids.get(10));
    }

    @Test
    void aHitThatHasBeenDeletedIsNotShownWithoutASource() {
        JsonNode hits = searchWhileGetsWait(() -> rig.append(Write.delete("shop", ids.get(9))));
        assertThat(hits.findValuesAsString("_id")).hasSize(19).doesNotContain(ids.get(9));
    }
}
