package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.LogPage;
import dev.shardlog.cluster.Role;
import dev.shardlog.log.Gap;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Gives real processes old or empty disks, and goes on by {@code recover}. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class RecoverTest {
    private static final int PORT = Ports.block();
    private static final String SMALL = "--shards 1 --metadata 1 --writers 1 --object-stores 1";
    private static final Duration UNTIL_NEXT_CHECKPOINT = Duration.ofSeconds(80);

    @TempDir
    Path dir;

    private Terminal terminal;
    private LocalCluster cluster;
    private HttpApi api;

    @BeforeEach
    void openTerminal() {
        terminal = new Terminal(dir);
    }

    @AfterEach
    void down() {
        terminal.run("down");
        if (api != null) {
            api.close();
        }
    }

    @ParameterizedTest
    @CsvSource({"60, 20", "20, 60"})
    void writesOnBrokersFromTheLostTimeKeepTheirPositionsBeforeNewOnes(int lost, int anew) throws Exception {
        create(SMALL + " --indexers 0");
        Map<Long, String> acked = write("kept", 5);
        copyMetadata();
        takeOver();
        acked.putAll(write("lost", lost));
        goOn();
        acked.putAll(write("anew", anew));
        takeOver();
        assertThat(log(0)).isEqualTo(acked).hasSize(5 + lost + anew);
    }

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

    @Test
    void theBucketAloneBringsBackPositionsMappingsAliasesTokensAndConsumers() throws Exception {
        create("--shards 1 --backend objects");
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

        assertThat(terminal.fails("recover")).contains("broker-1, broker-2, broker-3 are missing", "--accept-loss");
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

    @ParameterizedTest
    @ValueSource(strings = {"objects", "brokers"})
    void manyShardsTakeWritesAgainAfterASwitchToObjects(String first) throws Exception {
        create("--shards 256 --backend " + first);
        terminal.succeeds("switch --to objects");
        loadEveryShard("before");
        loseAllButTheBucket();
        terminal.succeeds("recover --accept-loss");
        terminal.succeeds("up");
        loadEveryShard("after");
        assertThat(documents()).hasSize(8000);
    }

    @Test
    void aRunningClusterIsRefusedAndARepeatedRecoveryLosesNothing() throws Exception {
        create("--shards 1 --indexers 0");
        Map<Long, String> acked = write("before", 10);
        assertThat(terminal.fails("recover")).contains("is still running");
        acked.putAll(write("refused", 10));
        terminal.succeeds("down");
        shell("rm -r metadata-*/data broker-2/data");
        terminal.succeeds("recover");
        shell("rm -r metadata-[23]/data");
        assertThat(terminal.succeeds("recover")).contains("timeline 2", "Every acknowledged write is kept");
        terminal.succeeds("up");
        acked.putAll(write("after", 10));
        assertThat(log(0)).isEqualTo(acked).hasSize(30);
        assertThat(terminal.succeeds("history")).contains("recovered version");
    }

    @Test
    void aFolderWithoutAClusterIsRefused() {
        assertThat(terminal.fails("recover")).contains("neither a local cluster nor the folders of metadata members");
    }

    private void create(String options) throws IOException {
        terminal.succeeds("up --port " + PORT + " " + options);
        cluster = LocalCluster.open(dir, LocalCluster.Lifetime.UNTIL_DOWN);
        api = new HttpApi(cluster.manifest().urls(), cluster.manifest().token());
    }

    private void takeOver() throws Exception {
        cluster.kill("writer-1");
        terminal.succeeds("up");
    }

    private void copyMetadata() throws Exception {
        long pid = cluster.process("metadata-1").orElseThrow().pid();
        shell("trap 'kill -CONT " + pid + "' EXIT; kill -STOP " + pid + " && cp -r metadata-1/data old");
    }

    private void goOn(String... emptied) throws Exception {
        terminal.succeeds("down");
        for (String node : emptied) {
            shell("rm -r " + node + "/data");
        }
        shell("rm -r metadata-1/data && cp -r old metadata-1/data");
        assertThat(terminal.succeeds("recover")).contains("Every acknowledged write is kept");
        terminal.succeeds("up");
    }

    /** Paused nodes cannot react to the others' ends. */
    private void loseAllButTheBucket() throws Exception {
        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            shell("kill -STOP " + cluster.process(node.name()).orElseThrow().pid());
        }
        terminal.succeeds("down");
        for (ClusterFile.Entry node : cluster.manifest().nodes()) {
            if (node.role() != Role.OBJECT_STORE) {
                shell("rm -r " + node.name() + "/data");
            }
        }
    }

    /** One request for each write. Returns the ids by position. */
    private NavigableMap<Long, String> write(String prefix, int count) {
        String producer = call("POST", "/_log/producers", "").path("producer").asString();
        NavigableMap<Long, String> acked = new TreeMap<>();
        for (int nth = 0; nth < count; nth++) {
            String id = prefix + "-" + nth;
            acked.put(append(producer, nth + 1, List.of(id)).at("/0/position").asLong(), id);
        }
        return acked;
    }

    private void loadEveryShard(String prefix) {
        String producer = call("POST", "/_log/producers", "").path("producer").asString();
        JsonNode acks = append(
                producer,
                1,
                IntStream.range(0, 4000).mapToObj(nth -> prefix + nth).toList());
        assertThat(acks.valueStream().map(ack -> ack.path("shard")).distinct()).hasSize(256);
    }

    /** Resends as a producer does, since on busy cores a write may be refused for being slow. */
    private JsonNode append(String producer, long sequence, List<String> ids) {
        String writes = ids.stream()
                .map(id -> "{'op':'upsert','id':'" + id + "','doc':{'stock':1}}")
                .collect(Collectors.joining(","));
        String body = "{'producer':'%s','sequence':%d,'writes':[%s]}".formatted(producer, sequence, writes);
        long untilNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (true) {
            try {
                return call("POST", "/products/_append", body).path("acks");
            } catch (Failure failure) {
                if (!failure.isTransient() || System.nanoTime() - untilNs > 0) {
                    throw new AssertionError("the append of " + ids.getFirst() + " failed", failure);
                }
            }
        }
    }

    private Map<Long, String> log(long from) {
        return log(from, Long.MAX_VALUE);
    }

    private Map<Long, String> log(long from, long until) {
        Map<Long, String> ids = new TreeMap<>();
        for (long next = from; next < until; ) {
            LogPage page = await(api.read(0, next, 1000, Duration.ZERO));
            page.records()
                    .forEach(record -> ids.put(record.position(), record.write().id()));
            next = page.records().isEmpty() ? until : page.next();
        }
        return ids;
    }

    private List<String> documents() {
        await(api.refresh("products"));
        return await(api.search("products", "{\"size\":10000,\"_source\":false}"))
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("_id").asString())
                .toList();
    }

    private JsonNode call(String method, String path, String singleQuoted) {
        return await(api.call(method, path, singleQuoted.replace('\'', '"')));
    }

    private void shell(String script) throws Exception {
        assertThat(new ProcessBuilder("bash", "-c", script)
                        .directory(dir.toFile())
                        .start()
                        .waitFor())
                .as(script)
                .isZero();
    }
}
