package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Indexes after {@code recover} from an old disk of the metadata. */
@Tag("slow")
class RecoverIndexesTest extends RecoverFixture {
    private static final Duration UNTIL_NEXT_CHECKPOINT = Duration.ofSeconds(80);

    @Test
    void anIndexerThatSavedWritesOfTheLostTimeSkipsNoNewOnes() throws Exception {
        create(SMALL + " --indexers 1 --backend objects");
        Map<Long, String> acked = write("kept", 10);
        assertThat(documents()).hasSize(10);
        copyMetadata();
        takeOver();
        acked.putAll(write("lost", 100));
        Thread.sleep(UNTIL_NEXT_CHECKPOINT);
        goOn();
        acked.putAll(write("anew", 150));
        assertThat(log(0)).isEqualTo(acked).hasSize(260);
        assertThat(documents()).containsExactlyInAnyOrderElementsOf(acked.values());
    }

    @Test
    void anIndexThatWasDeletedAndLoadedInTheLostTimeTakesMoreWrites() throws Exception {
        create(SMALL + " --indexers 1");
        write("first", 10);
        assertThat(documents()).hasSize(10);
        copyMetadata();
        call("DELETE", "/products", "");
        Map<Long, String> acked = write("reloaded", 10);
        goOn("indexer-1");
        acked.putAll(write("anew", 10));
        assertThat(documents())
                .containsExactlyInAnyOrderElementsOf(acked.values())
                .hasSize(20);
        assertThat(await(api.get("products", "anew-0"))).isPresent();
    }

    @Test
    void aReplayKnowsAFieldThatWasDeclaredInTheLostTime() throws Exception {
        create(SMALL + " --indexers 1");
        call("PUT", "/products", "{}");
        copyMetadata();
        call("PUT", "/products/_mapping", "{'properties':{'code':{'type':'keyword'}}}");
        call("PUT", "/products/_doc/0", "{'code':4711}");
        IntStream.range(1, 10).forEach(id -> call("PUT", "/products/_doc/" + id, "{'code':'A-" + id + "'}"));
        goOn("indexer-1");
        assertThat(documents()).hasSize(10);
        assertThat(call("GET", "/_log/rejections", "").path("total").asInt()).isZero();
    }
}
