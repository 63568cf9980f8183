package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.log.Gap;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import java.util.NavigableMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What {@code recover} brings back when every disk but the bucket's is lost. */
@Tag("slow")
class RecoverFromBucketTest extends RecoverFixture {
    @Test
    void theBucketAloneBringsBackPositionsMappingsAliasesTokensAndConsumers() throws Exception {
        create("--shards 1 --backend objects");
        keepToObjects();
        call("PUT", "/products", "{'aliases':{'shop':{}},'mappings':{'properties':{'code':{'type':'keyword'}}}}");
        Map<Long, String> acked = write("early", 20);
        await(api.registerConsumer("audit"));
        await(api.commit("audit", Map.of(0, 7L)));
        String token = call("PUT", "/_tokens/reader", "{'rights':['read']}")
                .path("token")
                .asString();
        takeOver();
        acked.putAll(write("late", 20));
        JsonNode mapping = call("GET", "/products/_mapping", "");
        loseAllButTheBucket();

        assertThat(terminal.fails("recover"))
                .contains("broker-1, broker-2, broker-3 are missing", "--accept-loss")
                .doesNotContain("shard 0: positions");
        assertThat(terminal.succeeds("recover --accept-loss")).contains("from the archive", "after a gap");
        terminal.succeeds("up");

        assertThat(call("GET", "/products/_mapping", "")).isEqualTo(mapping);
        assertThat(await(api.consumers()).consumers())
                .filteredOn(consumer -> consumer.name().equals("audit"))
                .singleElement()
                .satisfies(consumer -> assertThat(consumer.positions()).isEqualTo(Map.of(0, 7L)));
        assertThat(log(0, 40)).isEqualTo(acked);
        assertThatThrownBy(() -> log(40))
                .isInstanceOfSatisfying(
                        Failure.class, gap -> assertThat(gap.kind()).isEqualTo(Failure.Kind.GONE));
        NavigableMap<Long, String> anew = write("anew", 5);
        assertThat(log(40 + Gap.AFTER_RECOVERY)).isEqualTo(anew);
        assertThat(documents()).hasSize(45);
        try (HttpApi reader = new HttpApi(cluster.manifest().urls(), token)) {
            assertThat(await(reader.count("shop", ""))).isEqualTo(45);
        }
    }
}
