package dev.shardlog.indexer.resources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.FakeMetadata;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.testkit.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A page takes the memory of its own sources, and not of those before it. */
class LatePagesTest {
    private static final int PRODUCTS = 1200;

    /** With {@code skewed}, the first shard has all the first hits, so that no group has its likely share. */
    @ParameterizedTest
    @CsvSource({"1, false, 1", "3, false, 1", "3, true, 1", "1, false, 2", "3, false, 2"})
    void aLatePageHasItsSources(int groups, boolean skewed, int indexes) {
        Rig rig = new Rig(1, 3, groups, 1, groups).startAll();
        for (String index : List.of("shop", "shop-b")) {
            rig.create(index, "{\"pad\":{\"type\":\"text\",\"index\":false}}");
        }
        String pad = "x".repeat(8000);
        int[] ids = IntStream.range(0, PRODUCTS)
                .map(n -> skewed ? Write.shardOf("shop", "" + n, 3) * PRODUCTS + n : n)
                .sorted()
                .map(key -> key % PRODUCTS)
                .toArray();
        for (int rank = 0; rank < PRODUCTS; rank++) {
            rig.append(Write.upsert(
                    rank % 10 == 0 && indexes > 1 ? "shop-b" : "shop",
                    "" + ids[rank],
                    "{\"rank\":%d,\"pad\":\"%s\"}".formatted(rank, pad)));
        }
        rig.refresh("shop");
        SimNode gateway = rig.world.start("small-gateway");
        SearchClient client = new SearchClient(
                gateway,
                gateway.network(),
                new FakeMetadata(rig, gateway),
                (shards, sought, claimed) -> CompletableFuture.completedFuture(Map.of()),
                new SearchMemory(8 << 20),
                "");
        rig.world.runFor(Duration.ofSeconds(1));

        for (int from : new int[] {95, 395, 700, 1190}) {
            byte[] search = ("{\"from\":" + from + ",\"sort\":[\"rank\"]}").getBytes(UTF_8);
            JsonNode hits = rig.await(client.searching().search("shop*", SearchParameters.NONE, search))
                    .at("/hits/hits");
            assertThat(hits)
                    .map(hit -> hit.at("/_source/rank").intValue())
                    .isEqualTo(IntStream.range(from, from + 10).boxed().toList());
        }
    }
}
