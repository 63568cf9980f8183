package dev.shardlog.indexer.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.hits.PackedSource;
import dev.shardlog.query.messages.IndexerMessages.SearchPartitions;
import dev.shardlog.query.messages.IndexerMessages.Searched;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Sources travel as they are stored once the gateway has their tables, and are shown byte for byte as a get shows them. */
class PackedSourcesTest {
    private static final int PARTITIONS = 2;
    private static final int PRODUCTS = 1200;
    private static final String CHEAPEST = "{'size':20,'sort':[{'price':'asc'}]}";
    private static final List<String> SEARCHES = List.of(
            CHEAPEST,
            "{'size':100}",
            "{'from':15,'size':10,'query':{'match':{'about':'?'}}}",
            "{'size':20,'query':{'match':{'about':'? ?'}},'aggs':{'b':{'terms':{'field':'brand','size':3,'shard_size':3}}}}",
            "{'size':20,'query':{'match':{'about':'?'}},'aggs':{'t':{'top_hits':{'size':2}}}}",
            "{'size':5,'query':{'match':{'about':'?'}},'highlight':{'fields':{'about':{}}}}",
            "{'size':5,'collapse':{'field':'brand'}}");

    private final RandomGenerator random = new Random(1);
    private final Rig rig = new Rig(1, PARTITIONS, PARTITIONS, 1, PARTITIONS).startAll();
    private final SearchClient client = rig.watchedClient();
    private final List<SearchPartitions> requests = new ArrayList<>();
    private final List<Searched> answers = new ArrayList<>();

    @BeforeEach
    void fill() {
        rig.create("shop", """
                {"about":{"type":"text"},"brand":{"type":"keyword"},"price":{"type":"long"}}""");
        rig.appendAll(IntStream.range(0, PRODUCTS)
                .mapToObj(id -> Write.upsert("shop", "" + id, product()))
                .toList());
        rig.refresh("shop");
        rig.tamper = (from, answer) -> {
            if (answer instanceof Searched searched) {
                answers.add(searched);
            }
        };
        rig.losesRequest = request -> request instanceof SearchPartitions search && !requests.add(search);
    }

    @Test
    void answersShrinkOnceTheTablesAreKnownAndEachTableComesOnce() {
        JsonNode first = search(CHEAPEST);
        long whole = takeBytes();
        repeat(100);
        assertThat(answers).filteredOn(answer -> answer.table() != null).hasSize(PARTITIONS);
        takeBytes();

        assertThat(search(CHEAPEST).get("hits")).isEqualTo(first.get("hits"));
        assertThat(takeBytes()).isLessThan(whole / 2);
    }

    @Test
    void sourcesAreThoseOfGetsWhileDocumentsChange() {
        repeat(20);
        for (int round = 0; round < 6; round++) {
            for (int i = 0; i < 100; i++) {
                String id = "" + random.nextInt(PRODUCTS);
                rig.append(
                        i % 5 == 0
                                ? Write.upsert("shop", id, product())
                                : Write.set("shop", id, "{\"price\":" + random.nextInt(10_000) + "}"));
            }
            rig.refresh("shop");
            for (String request : SEARCHES) {
                List<JsonNode> hits = search(request).findParents("_id");
                assertThat(hits).isNotEmpty();
                for (JsonNode hit : hits) {
                    assertThat(hit.get("_source"))
                            .isEqualTo(
                                    rig.get("shop", hit.get("_id").asString()).get("_source"));
                }
            }
        }
        assertThat(answers.stream()
                        .flatMap(answer -> answer.found().parts().getFirst().best().stream())
                        .filter(hit -> hit.packed() != null))
                .hasSizeGreaterThan(1000);
    }

    @Test
    void tablesThatGoUnusedAreForgotten() {
        repeat(20);
        assertThat(requests.getLast().packing().tables()).hasSize(1);

        rig.world.runFor(Duration.ofSeconds(31));
        for (int i = 0; i < 20; i++) {
            search("{'query':{'term':{'brand':'none'}}}");
        }

        assertThat(requests.getLast().packing().tables()).isEmpty();
    }

    @Test
    void anIndexerOfTheLevelBeforeSendsWholeSources() {
        repeat(20);
        JsonNode usual = search(CHEAPEST);
        rig.world.wires().setLevels(node -> node.equals("indexer-1") ? PackedSource.LEVEL - 1 : PackedSource.LEVEL);
        answers.clear();

        assertThat(search(CHEAPEST).get("hits")).isEqualTo(usual.get("hits"));
        assertThat(answers)
                .extracting(answer ->
                        answer.found().parts().getFirst().best().getFirst().packed() != null)
                .containsExactlyInAnyOrder(true, false);
    }

    private void repeat(int searches) {
        for (int i = 0; i < searches; i++) {
            search(CHEAPEST);
        }
    }

    private JsonNode search(String request) {
        String body = request.replace('\'', '"').replace("?", word(1 + random.nextInt(20)));
        return rig.await(client.searching().search("shop", SearchParameters.NONE, body.getBytes(UTF_8)));
    }

    private long takeBytes() {
        long bytes =
                answers.stream().mapToLong(answer -> Wire.encode(answer).length).sum();
        answers.clear();
        return bytes;
    }

    private String product() {
        String about = Stream.generate(() -> word((int) Math.pow(1000, random.nextDouble())))
                .limit(50 + random.nextInt(200))
                .collect(Collectors.joining(" "));
        return "{\"about\":\"%s\", \"price\":%d,\"brand\":\"b%d\"}"
                .formatted(about, random.nextInt(10_000), random.nextInt(100));
    }

    private static String word(int number) {
        return "é" + Integer.toString((number + 1) * 48_271, Character.MAX_RADIX);
    }
}
