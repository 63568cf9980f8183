package dev.shardlog.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.BackendSpec;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Settings;
import dev.shardlog.cluster.backends.Witness;
import dev.shardlog.cluster.client.Membership;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.gateway.Gateway;
import dev.shardlog.host.HttpServer;
import dev.shardlog.indexer.Indexer;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexFolders;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.reader.LogReader;
import dev.shardlog.runtime.Codecs;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.testkit.OddInput;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import dev.shardlog.writer.Writer;
import dev.shardlog.writer.WriterTuning;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends odd input through a real gateway and writer to real indexers, in simulated time. One replica applies each write as
 * it comes, and is then restarted from a snapshot. The other starts late, when the mappings have moved on. No node may stop,
 * no request may meet a bug, and the replicas must end equal. {@code -Dshardlog.fuzz.seeds=N} runs more seeds.
 */
@Tag("slow")
class GatewayFuzzTest {
    private static final int SHARDS = 2;
    private static final int ROUNDS = 150;
    private static final List<String> INDEXES =
            List.of("declared", "deep", "detailed", "dynamic", "dressed", "short-lived");
    private static final JsonMapper JSON = Codecs.mapper().build();

    private final Map<String, SimNode> indexers = new HashMap<>();
    private final Set<String> rejected = new TreeSet<>();
    private World world;
    private SimBucket bucket;
    private Gateway gateway;
    private OddInput odd;
    private int applied;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("shardlog.fuzz.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingStopsANodeOrSplitsItsReplicas(long seed) {
        start(seed);
        startIndexer("indexer-1", 1 << 20);
        world.runFor(Duration.ofSeconds(3));
        send("PUT /declared", """
                {"mappings":{"properties":{"n":{"type":"integer"},"price":{"type":"float"},"c":{"type":"date"},
                "t":{"type":"keyword"},"b":{"type":"text","index":false}}}}""");
        send("PUT /detailed", """
                {"settings":{"mapping.ignore_malformed":true},"mappings":{"_source":{"excludes":"n"},"properties":{
                "a":{"type":"completion"},"c":{"type":"completion","contexts":{"name":"k","path":"t"}},"b":{"type":"search_as_you_type"},
                "n":{"type":"integer","null_value":0,"store":true},"price":{"type":"date"},
                "t":{"type":"keyword","null_value":"none","fields":{"hint":{"type":"completion","analyzer":"english"}}}}}}""");
        send("PUT /dressed", """
                {"settings":{"analysis":{"normalizer":{"plain":{"filter":["lowercase","asciifolding"]}},
                "filter":{"same":{"type":"synonym_graph","synonyms":["7, oak lamp","true, 24"]}},
                "analyzer":{"default":{"tokenizer":"whitespace","char_filter":"html_strip","filter":["word_delimiter","kstem","edge_ngram"]},
                "pairs":{"tokenizer":"standard","filter":["stop","shingle"]},"default_search":{"tokenizer":"standard","filter":"same"}}}},
                "mappings":{"dynamic_templates":[{"prices":{"match":"group_*","mapping":{"type":"scaled_float","scaling_factor":100}}}],
                "properties":{"a":{"enabled":false},"b":{"type":"text","fields":{"pairs":{"type":"text","analyzer":"pairs"}}},
                "n":{"type":"half_float"},"c":{"type":"date","format":"yyyy-MM-dd||epoch_second"},
                "t":{"type":"keyword","normalizer":"plain","copy_to":"b"}}}}""").required("acknowledged");
        send("PUT /deep", """
                {"mappings":{"properties":{"a":{"type":"nested","properties":{"k":{"type":"keyword"},
                "b":{"type":"nested","include_in_root":true}}},"b":{"type":"nested","include_in_parent":true}}}}""");
        rounds();
        startIndexer("indexer-2", 16 << 10);
        assertReplicasAgree();
        rounds();
        world.runUntil(
                Duration.ofMinutes(6), "a snapshot", () -> !bucket.objects().isEmpty());
        world.runFor(Duration.ofSeconds(2));
        startIndexer("indexer-1", 1 << 20);
        rounds();
        assertReplicasAgree();

        assertThat(applied).isGreaterThan(ROUNDS / 2);
        assertThat(rejected).hasSizeGreaterThan(ROUNDS / 2);
        for (String stopped : List.of("indexer-1", "indexer-2")) {
            indexers.get(stopped).pause();
            assertThat(send("GET /_log/rejections?index=d*&limit=1000", "").get("rejections"))
                    .map(rejection -> rejection.get("shard") + ":" + rejection.get("position"))
                    .containsExactlyInAnyOrderElementsOf(rejected);
            indexers.get(stopped).resume();
        }
    }

    private void rounds() {
        for (int round = 0; round < ROUNDS; round++) {
            String index = odd.oneOf(INDEXES);
            switch (world.random().nextInt(23)) {
                case 0 -> send("DELETE /short-lived", "");
                case 1 ->
                    send("PUT /" + index + "/_mapping", "{\"properties\":{" + odd.name() + ":{\"type\":\"long\"}}}");
                case 2 -> send("POST /" + index + "/_mget", "{\"ids\":[" + odd.id() + "]}");
                case 20 ->
                    send("POST /dressed/_analyze", "{\"field\":" + odd.name() + ",\"text\":" + odd.scalar() + "}");
                case 21 ->
                    send(
                            "PUT /dressed/_settings",
                            "{\"analysis.filter.same.synonyms\":[\"7, oak lamp\"," + odd.scalar() + "]}");
                case 22 -> send("POST /" + index + "/_search?scroll=1s", odd.search());
                case 3, 4, 5, 6 -> send("POST /" + index + "/_bulk?refresh=true", several(this::action, ""));
                case 7, 8, 9, 10, 11, 12, 13 -> append(index);
                default -> send("POST /" + odd.oneOf(List.of(index, "*")) + "/_search", odd.search());
            }
        }
    }

    private String action() {
        String op = odd.oneOf(List.of("index", "create", "update", "update"));
        String body = op.equals("update")
                ? "{\"doc\":" + odd.document() + ",\"doc_as_upsert\":"
                        + world.random().nextBoolean() + "}"
                : odd.document();
        return "{\"" + op + "\":{\"_id\":" + odd.id() + "}}\n" + body + "\n";
    }

    private void append(String index) {
        String writes = several(
                () -> {
                    String op = odd.oneOf(List.of(
                            "upsert", "upsert", "set", "set", "add", "add", "delete", "set_nested", "add_nested"));
                    String values = op.startsWith("add")
                            ? odd.amounts()
                            : op.equals("upsert") && world.random().nextBoolean() ? odd.parent() : odd.document();
                    String doc = op.equals("delete")
                            ? ""
                            : ",\"doc\":" + (op.endsWith("nested") ? odd.nested(values) : values);
                    return "{\"op\":\"" + op + "\",\"id\":" + odd.id() + doc + "}";
                },
                ",");
        JsonNode producer = send("POST /_log/producers", "").get("producer");
        JsonNode acks = send(
                        "POST /" + index + "/_append",
                        "{\"producer\":" + producer + ",\"sequence\":1,\"writes\":[" + writes + "]}")
                .path("acks");
        if (acks.isArray() && index.startsWith("d")) {
            JsonNode refusals =
                    send("POST /_log/_rejections", "{\"acks\":" + acks + "}").get("rejected");
            applied += acks.size() - refusals.size();
            for (JsonNode refusal : refusals) {
                JsonNode ack = acks.get(refusal.get("ack").intValue());
                rejected.add(ack.get("shard") + ":" + ack.get("position"));
            }
        }
    }

    private String several(Supplier<String> each, String between) {
        return Stream.generate(each).limit(world.random().nextInt(1, 6)).collect(Collectors.joining(between));
    }

    private void assertReplicasAgree() {
        world.runFor(Duration.ofSeconds(5));
        for (int shard = 0; shard < SHARDS; shard++) {
            JsonNode digest = send("GET /_log/shards/" + shard + "/_digest", "");
            assertThat(digest.get("agree").booleanValue()).as("%s", digest).isTrue();
        }
    }

    private JsonNode send(String route, String body) {
        String[] words = route.split(" ", 2);
        HttpServer.Reply reply = world.await(gateway.answer(new HttpServer.Call(
                words[0],
                words[1],
                new DefaultHttpHeaders().set("Authorization", "Bearer fuzz"),
                body.getBytes(UTF_8))));
        String answer = new String(reply.body(), UTF_8);
        String exchange = "%s %.600s gave %.600s".formatted(route, body, answer);
        assertThat(reply.status()).as(exchange).isLessThan(500);
        assertThat(answer.contains("internal error") || answer.contains("\"status\":50"))
                .as(exchange)
                .isFalse();
        return JSON.readTree(reply.body());
    }

    private void start(long seed) {
        world = new World(seed);
        bucket = new SimBucket(world);
        odd = new OddInput(world.random());
        Map<String, Role> roles = Map.of("writer", Role.WRITER, "indexer-1", Role.INDEXER, "indexer-2", Role.INDEXER);
        SimNode store = world.start("metadata");
        new LoneMetadata(store, store.network())
                .commit(new Command.Create(
                        new Settings("fuzz", SHARDS, 2, Duration.ofDays(1).toMillis(), new TreeMap<>(roles)),
                        List.of(new BackendSpec("memory", Role.BROKER)),
                        "memory"));
        SimNode node = world.start("writer");
        MetadataClient metadata = metadataOf(node);
        Backend backend = new ForgetfulBackend(node);
        var _ = new Writer(
                node,
                node.network(),
                metadata,
                join(node, metadata, Role.WRITER),
                name -> backend,
                ends -> Done.now(),
                WriterTuning.DEFAULT);
        gateway = Gateway.connect(
                node, node.network(), metadata, name -> backend, "writer", "fuzz"::equals, HeapPool.unlimited());
    }

    /** On an empty disk. The size of its buffers decides how its writes fall into pages and refreshes. */
    private void startIndexer(String name, long bufferBytes) {
        if (indexers.containsKey(name)) {
            indexers.get(name).kill();
        }
        SimNode node = world.start(name);
        indexers.put(name, node);
        MetadataClient metadata = metadataOf(node);
        Backend backend = new ForgetfulBackend(node);
        var _ = new Indexer(
                node,
                node.network(),
                metadata,
                join(node, metadata, Role.INDEXER),
                LogSource.of(
                        node,
                        node.network(),
                        metadata,
                        name,
                        new LogReader(node, node.network(), metadata, any -> backend, Duration.ofMillis(5))),
                bucket.view(node),
                new IndexFolders() {
                    @Override
                    public Directory open(int partition) {
                        return new ByteBuffersDirectory();
                    }
                },
                new IndexerTuning(Duration.ofMillis(300), bufferBytes, 1 << 20, 1, 1 << 16));
    }

    private static MetadataClient metadataOf(SimNode node) {
        return new MetadataClient(node, node.network(), List.of(World.addressOf("metadata")));
    }

    private static Membership join(SimNode node, MetadataClient metadata, Role role) {
        // The writer releases nothing without a quorum of witnesses.
        node.network().serve(Witness.Note.class, note -> completedFuture(new Witness.Synced()));
        return new Membership(
                node, metadata, new Member(node.name(), role, "", "", node.address(), "", 0, Liveness.UP));
    }
}
