package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Gap;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What {@code recover} brings back when every disk but the bucket's is lost. */
@Tag("slow")
class RecoverFromBucketTest extends RecoverFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBucketAloneBringsBackPositionsMappingsAliasesTokensAndConsumers(boolean fallsBack) throws Exception {
        create("--shards 1 --backend objects");
        if (!fallsBack) {
            keepToObjects();
        }
        call("PUT", "/products", "{'aliases':{'shop':{}},'mappings':{'properties':{'code':{'type':'keyword'}}}}");
        Map<Long, String> acked = fallsBack ? writeWhileFallenBack("early", 20) : write("early", 20);
        await(api.registerConsumer("audit"));
        await(api.commit("audit", Map.of(0, 7L)));
        String token = call("PUT", "/_tokens/reader", "{'rights':['read']}")
                .path("token")
                .asString();
        takeOver();
        acked.putAll(write("late", 20));
        JsonNode mapping = call("GET", "/products/_mapping", "");
        if (fallsBack) {
            awaitNoneOnBrokers();
            awaitCopyOfTheBrokersLog();
        }
        loseAllButTheBucket();

        String refusal = terminal.fails("recover");
        assertThat(refusal).contains("broker-1, broker-2, broker-3 are missing", "--accept-loss");
        assertThat(refusal.contains("shard 0: positions")).as(refusal).isEqualTo(fallsBack);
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

    /** The first write makes the shard fall back, which may take longer than one attempt, so a producer sends them. */
    private Map<Long, String> writeWhileFallenBack(String prefix, int count) throws Exception {
        // A new field would wait for the archive.
        call("PUT", "/products/_mapping", "{'properties':{'stock':{'type':'long'}}}");
        Map<Long, String> acked = new TreeMap<>();
        signalObjectLogs("STOP");
        try (ShardlogClient client = ShardlogClient.connect(
                cluster.manifest().urls(), cluster.manifest().token())) {
            Producer producer = client.newProducer(ProducerOptions.DEFAULT);
            for (int nth = 0; nth < count; nth++) {
                Write write = Write.upsert("products", prefix + "-" + nth, "{\"stock\":1}");
                acked.put(await(producer.append(List.of(write))).getFirst().position(), write.id());
            }
            while (!terminal.run("status").printed().contains(": 1 on brokers")) {
                Thread.sleep(100);
            }
        } finally {
            signalObjectLogs("CONT");
        }
        terminal.succeeds("wait");
        return acked;
    }

    private void signalObjectLogs(String signal) throws Exception {
        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            if (node.role() == Role.OBJECT_LOG) {
                shell("kill -" + signal + " "
                        + cluster.process(node.name()).orElseThrow().pid());
            }
        }
    }
}
