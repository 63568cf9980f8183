package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ScoringTest {
    private static final String PROPERTIES = """
            {"title": {"type": "text"}, "about": {"type": "text", "analyzer": "english"}, "n": {"type": "integer"}}""";

    private static final List<String> WORDS =
            List.of("desk", "disk", "desks", "dusk", "oak", "oaks", "red", "the", "lamp");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'match': {'title': 'oak desk lamp'}}",
                "{'match': {'title': {'query': 'dask', 'fuzziness': 2, 'max_expansions': 2}}}",
                "{'match_phrase': {'about': {'query': 'oaks the desk', 'slop': 1}}}",
                "{'multi_match': {'query': 'red desks', 'fields': ['title^2', 'about'], 'type': 'cross_fields'}}",
                // Only one indexer has this word, but the documents of all count toward its rarity.
                "{'fuzzy': {'title': 'walnot'}}"
            })
    void manyShardsWithAHistoryScoreLikeOneWithout(String query) {
        Rig one = new Rig(1, 1, 1).startAll();
        Rig many = new Rig(2, 32, 6).startAll();
        one.create("shop", PROPERTIES);
        many.create("shop", PROPERTIES);
        RandomGenerator random = new Random(1);
        for (int round = 0; round < 3; round++) {
            for (int n = 0; n < 300; n++) {
                Write write = Write.upsert("shop", "" + n, product(random, n));
                if (round == 0 || n % 7 == 0) {
                    one.append(write);
                    many.append(write);
                }
                if (n % 9 == 0) {
                    many.append(
                            round < 2
                                    ? Write.upsert("shop", "gone" + n, "{\"title\": \"dask dask oak\"}")
                                    : Write.delete("shop", "gone" + n));
                    many.append(Write.upsert("other", round + "-" + n, product(random, n)));
                }
            }
            many.refresh("shop");
        }
        one.refresh("shop");

        String search = "{\"size\": 300, \"query\": " + query.replace('\'', '"') + "}";
        assertThat(scores(many.search("shop", search))).isNotEmpty().isEqualTo(scores(one.search("shop", search)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'match': {'title': 'oak'}}", "{'fuzzy': {'wood': 'oak'}}"})
    void deletionsFromAnotherIndexInTheSameSegmentChangeNoScore(String query) {
        Rig rig = oneLargeSegment();
        rig.create("shop", "{\"wood\": {\"type\": \"keyword\", \"doc_values\": false}}");
        for (int n = 0; n < 6000; n++) {
            rig.append(Write.upsert(
                    "shop",
                    "" + n,
                    "{\"title\": \"%s\", \"wood\": \"%s\"}"
                            .formatted(n % 2 == 0 ? "oak" : "ash", n % 10 == 0 ? "oak" : "ash")));
            rig.append(Write.upsert("other", "" + n, "{}"));
        }
        rig.world.runFor(Duration.ofSeconds(30));
        rig.refresh("shop");
        String search = "{\"query\": " + query.replace('\'', '"') + "}";
        Map<String, Float> before = scores(rig.search("shop", search));

        IntStream.range(0, 3000).forEach(n -> rig.append(Write.delete("other", "" + n)));
        rig.world.runFor(Duration.ofSeconds(10));
        rig.refresh("other");

        assertThat(scores(rig.search("shop", search))).isNotEmpty().isEqualTo(before);
    }

    @Test
    void aSmallIndexInALargeSegmentIsCountedExactly() {
        Rig shared = oneLargeSegment();
        Rig alone = new Rig(1, 1, 1).startAll();
        RandomGenerator random = new Random(1);
        List<Write> deletes = new ArrayList<>();
        for (int n = 0; n < 9000; n++) {
            shared.append(Write.upsert("other", "" + n, "{}"));
            if (n % 15 == 0) {
                Write write = Write.upsert("shop", "" + n, product(random, n));
                shared.append(write);
                if (random.nextInt(4) == 0) {
                    deletes.add(Write.delete("shop", "" + n));
                } else {
                    alone.append(write);
                }
            }
        }
        shared.world.runFor(Duration.ofSeconds(30));
        shared.refresh("shop");
        deletes.forEach(shared::append);
        shared.refresh("shop");
        alone.refresh("shop");

        String search = "{\"size\": 600, \"query\": {\"match\": {\"title\": \"oak\"}}}";
        assertThat(scores(shared.search("shop", search))).isNotEmpty().isEqualTo(scores(alone.search("shop", search)));
    }

    /** The dead documents are unlike the live ones: all of one category, and with texts of another length. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'match': {'title': 'desk lamp'}}",
                "{'match': {'about': 'w3'}}",
                "{'fuzzy': {'wood': 'oak'}}",
                "{'fuzzy': {'badge': 'sale'}}"
            })
    void deadDocumentsAndChangesOfALargeSegmentAreCountedExactly(String query) {
        Rig changed = oneLargeSegment();
        Rig fresh = oneLargeSegment();
        List<Write> changes = new ArrayList<>();
        for (Rig rig : List.of(changed, fresh)) {
            rig.create(
                    "shop",
                    "{\"wood\": {\"type\": \"keyword\", \"doc_values\": false}, \"badge\": {\"type\": \"keyword\"}}");
        }
        for (int n = 0; n < 6000; n++) {
            boolean dies = n < 1500;
            String about = n % 10 == 0 ? "w3 ".repeat(dies ? 47 : 41 + n % 13) : "";
            String product = "{\"title\":\"%s\",\"about\":\"%s\",\"wood\":%s,\"badge\":%%s}"
                    .formatted(n < 2900 ? "oak desk" : "oak lamp", about, n % 3 == 0 || dies ? "\"oak\"" : "null");
            String badge = n % 100 == 0 ? "\"sale\"" : n % 7 == 0 ? "\"new\"" : "null";
            changed.append(Write.upsert("shop", "" + n, product.formatted("\"sale\"")));
            changes.add(dies ? Write.delete("shop", "" + n) : Write.set("shop", "" + n, "{\"badge\":" + badge + "}"));
            if (!dies) {
                fresh.append(Write.upsert("shop", "" + n, product.formatted(badge)));
            }
        }
        changed.world.runFor(Duration.ofSeconds(30));
        changed.refresh("shop");
        changes.forEach(changed::append);
        for (Rig rig : List.of(changed, fresh)) {
            rig.world.runFor(Duration.ofSeconds(10));
            rig.refresh("shop");
        }

        String search = "{\"query\": " + query.replace('\'', '"') + "}";
        assertThat(scores(changed.search("shop", search))).isNotEmpty().isEqualTo(scores(fresh.search("shop", search)));
    }

    private static Rig oneLargeSegment() {
        Rig rig = new Rig(1, 1, 1);
        rig.tuning = new IndexerTuning(Duration.ofMinutes(1), 64 << 20, 1 << 20, 2, 1 << 20);
        return rig.startAll();
    }

    private static String product(RandomGenerator random, int n) {
        Supplier<String> text = () -> Stream.generate(() -> WORDS.get(random.nextInt(1 + random.nextInt(WORDS.size()))))
                .limit(random.nextInt(8))
                .collect(Collectors.joining(" "));
        return "{\"title\": \"%s\", \"about\": \"%s\", \"n\": %d}"
                .formatted(n == 5 ? "walnut" : text.get(), text.get(), n);
    }

    private static Map<String, Float> scores(JsonNode answer) {
        return answer.at("/hits/hits")
                .valueStream()
                .collect(Collectors.toMap(
                        hit -> hit.get("_id").asString(),
                        hit -> hit.get("_score").floatValue()));
    }

    @Test
    void searchAfterVisitsEveryDocumentOnceEvenWithoutTheField() {
        Rig rig = new Rig(1, 16, 4).startAll();
        rig.create("shop", "{\"added\": {\"type\": \"date\"}}");
        IntStream.range(10, 60)
                .forEach(n -> rig.append(Write.upsert("shop", "" + n, n < 30 ? "{\"added\": " + n / 4 + "}" : "{}")));
        rig.refresh("shop");

        List<String> seen = new ArrayList<>();
        String first = "{\"size\": 7, \"sort\": [\"added\", \"_id\"]";
        JsonNode hits = rig.search("shop", first + "}").at("/hits/hits");
        while (!hits.isEmpty()) {
            seen.addAll(hits.findValuesAsString("_id"));
            hits = rig.search(
                            "shop",
                            first + ", \"search_after\": "
                                    + hits.get(hits.size() - 1).get("sort") + "}")
                    .at("/hits/hits");
        }
        assertThat(seen)
                .isEqualTo(IntStream.range(10, 60).mapToObj(String::valueOf).toList());
    }

    @Test
    void pagesWithOnePreferenceFitTogetherThoughEveryHitTies() {
        Rig rig = new Rig(1, 16, 4).startAll();
        IntStream.range(0, 100).forEach(n -> rig.append(Write.upsert("shop", "" + n, "{}")));
        rig.refresh("shop");

        assertThat(IntStream.range(0, 10)
                        .mapToObj(page -> new SearchParameters(Map.of("preference", "me", "from", "" + 10 * page)))
                        .map(page -> rig.await(rig.client.searching().search("shop", page, new byte[0])))
                        .flatMap(answer -> answer.findValuesAsString("_id").stream()))
                .hasSize(100)
                .doesNotHaveDuplicates();
    }
}
