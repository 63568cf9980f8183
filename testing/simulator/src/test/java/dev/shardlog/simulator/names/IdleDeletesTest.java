package dev.shardlog.simulator.names;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.simulator.Http;
import dev.shardlog.simulator.Scene;
import dev.shardlog.simulator.SimCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A feed's delete finds no index. */
class IdleDeletesTest {
    private final Scene scene = new Scene(1, new SimCluster.Shape(1, 3, 1, 2, 3, 1, 1, Duration.ofDays(1)), "brokers");
    private final Http http = new Http(scene.cluster, "shop");
    private final String producer =
            http.await("POST /_log/producers", "").get("producer").asString();
    private int sequence;

    @Test
    void itMakesNoneAndBringsNoneBack() {
        http.await("PUT /gone/_doc/1", "{}");
        http.await("DELETE /gone", "");

        append("gone", "{'op':'delete','id':'1'}");
        append("never", "{'op':'delete','id':'1'}");

        // The shard is applied in order, so this answer follows both.
        http.await("PUT /other/_doc/1", "{}");
        assertThat(http.await("GET /_mapping", "").propertyNames()).containsExactly("other");
    }

    @Test
    void itStillDeletesWhatItsOwnRequestHasJustMade() {
        append(
                "fresh",
                "{'op':'delete','id':'2'},{'op':'upsert','id':'1','doc':{}},{'op':'upsert','id':'2','doc':{}},{'op':'delete','id':'1'}");

        http.await("POST /fresh/_refresh", "");
        assertThat(http.await("GET /fresh/_search", "").findValuesAsString("_id"))
                .containsExactly("2");
    }

    private void append(String index, String writes) {
        String body = "{'producer':'%s','sequence':%d,'writes':[%s]}".formatted(producer, ++sequence, writes);
        http.await("POST /" + index + "/_append", body.replace('\'', '"'));
    }
}
