package dev.shardlog.cli.differential;

import static dev.shardlog.cli.differential.Requests.object;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Write;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Searches a one-shard OpenSearch and a cluster of many shards alike, and expects the same answers. */
@Tag("outside")
@Tag("longest")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class SearchDifferentialTest {
    static final long SEED = Long.getLong("differential.seed", 1);
    static final int SEARCHES = Integer.getInteger("differential.searches", 1500);

    @Test
    void generatedSearchesAgreeEvenAfterUpdatesAndDeletes(Servers servers) {
        RandomGenerator random = new Random(SEED);
        Catalog catalog = Catalog.generate(random, 2000);
        servers.load("generated", catalog);
        // Only shardlog gets this history. It leaves the same documents, among many dead ones that must not count.
        for (int round = 0; round < 3; round++) {
            List<String> ids = catalog.documents().keySet().stream()
                    .filter(id -> random.nextInt(8) == 0)
                    .toList();
            servers.write(
                    "generated",
                    ids.stream()
                            .flatMap(id -> Stream.of(id, "gone-" + id))
                            .map(id -> Write.upsert(
                                    "generated", id, Catalog.product(random).toString()))
                            .toList());
            servers.write(
                    "generated",
                    ids.stream()
                            .flatMap(id -> Stream.of(
                                    Write.delete("generated", "gone-" + id),
                                    Write.upsert(
                                            "generated",
                                            id,
                                            catalog.documents().get(id).toString())))
                            .toList());
        }
        Twins twins = servers.twins();
        searchAtRandom(twins, "generated", catalog, SEARCHES);
        twins.assertAgreed();
    }

    @Test
    void generatedStorefrontSearchesAgreeAfterChangesInPlace(Servers servers) {
        RandomGenerator random = new Random(SEED);
        Catalog catalog = Catalog.generate(random, 1000).withLines(random);
        servers.load("storefront", catalog);
        // Only shardlog's copy has had other values.
        for (boolean restores : List.of(false, true)) {
            servers.write(
                    "storefront",
                    catalog.documents().entrySet().stream()
                            .limit(300)
                            .map(entry -> Write.upsert(
                                    "storefront",
                                    entry.getKey(),
                                    (restores
                                                    ? entry.getValue()
                                                    : entry.getValue()
                                                            .deepCopy()
                                                            .put("price", 9999)
                                                            .put("line", "gone")
                                                            .put("brand", "Brand 1x"))
                                            .toString()))
                            .toList());
        }
        Twins twins = servers.twins();
        StorefrontRequests requests = new StorefrontRequests(random, mappingOf(twins, "storefront"), catalog);
        for (int i = 0; i < SEARCHES / 2; i++) {
            twins.send(
                    "POST",
                    "/storefront/_search?typed_keys=" + (i % 2 == 0),
                    requests.search().toString());
            // Unless it has to count, OpenSearch can miss matches of a range within these.
            twins.search(
                    "/storefront/_search",
                    object("query", requests.scored(), "track_total_hits", true, "_source", false));
        }
        twins.assertAgreed();
    }

    @Test
    void searchesOfSeveralIndexesAgree(Servers servers) {
        Catalog catalog = Catalog.generate(new Random(SEED), 300);
        servers.load("several-a", catalog);
        servers.load("several-b", Catalog.generate(new Random(-SEED), 40));
        Twins twins = servers.twins();
        RandomGenerator random = new Random(SEED);
        Requests requests = new Requests(random, mappingOf(twins, "several-a"), catalog);
        for (int i = 0; i < SEARCHES / 5; i++) {
            // With two shards, OpenSearch's terms aggregations are estimates.
            ObjectNode search = requests.search();
            twins.search(
                    i % 2 == 0 ? "/several-a,several-b/_search" : "/several-*/_search",
                    search.toString().contains("\"terms\":{\"field\"") ? search.without("aggs") : search);
        }
        twins.assertAgreed();
    }

    /** Each file has requests to an index of its name. */
    @ParameterizedTest
    @ValueSource(strings = {"edges", "spellings", "defaults", "queries", "facets", "hits", "nested"})
    void theEdgesOfTheApiAgree(String name, Servers servers) throws IOException {
        Catalog catalog = Catalog.generate(new Random(1), 200);
        servers.load(name, name.equals("hits") ? catalog.withLines(new Random(1)) : catalog);
        Twins twins = servers.twins();
        try (InputStream file = requireNonNull(getClass().getResourceAsStream(name + ".txt"))) {
            new String(file.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .forEach(line -> {
                        String[] parts = (line + " ").split(" ", 3);
                        if (parts[0].equals("QUERY")) {
                            twins.send(
                                    "POST",
                                    parts[1] + "?size=300&sort=_id&track_scores=true&_source=false",
                                    "{\"query\":" + parts[2] + "}");
                        } else {
                            twins.send(parts[0], parts[1], parts[2].strip().replace("\\n", "\n"));
                        }
                    });
        }
        twins.assertAgreed();
    }

    /** The queries are in files of JSON with {@code queryText} members, or with tabs and the query in the second column. */
    @Test
    @EnabledIfEnvironmentVariable(named = "SHARDLOG_TEST_CATALOG", matches = ".+")
    void aRealCatalogRanksAlike(Servers servers) throws IOException {
        Catalog catalog = Catalog.read(Path.of(System.getenv("SHARDLOG_TEST_CATALOG")));
        servers.load("real", catalog);
        Twins twins = servers.twins();
        for (String file : System.getenv("SHARDLOG_TEST_QUERIES").split(File.pathSeparator, -1)) {
            String text = Files.readString(Path.of(file));
            List<String> queries = text.startsWith("{")
                    ? Api.JSON.readTree(text).findValuesAsString("queryText")
                    : text.lines().skip(1).map(line -> line.split("\t", -1)[1]).toList();
            assertThat(queries).as(file).isNotEmpty();
            queries.forEach(query -> shopFor(twins, query));
        }
        searchAtRandom(twins, "real", catalog, SEARCHES / 2);
        twins.assertAgreed();
    }

    private static void shopFor(Twins twins, String text) {
        List<String> fields = List.of("title^3", "title.en^2", "brand^2", "bullet_points", "description");
        JsonNode facets = Api.JSON.readTree("""
                {"brands": {"terms": {"field": "brand.keyword"}, "aggs": {"rating": {"stats": {"field": "rating"}}}},
                 "categories": {"terms": {"field": "category", "size": 20}},
                 "prices": {"range": {"field": "price", "ranges": [{"to": 20}, {"from": 20, "to": 50}, {"from": 50}]}},
                 "stars": {"histogram": {"field": "rating", "interval": 0.5}}}""");
        for (ObjectNode search : List.of(
                object("query", object("match", object("title", text))),
                object(
                        "query",
                        object("match", object("title", object("query", text, "fuzziness", "AUTO"))),
                        "size",
                        0),
                object(
                        "query",
                        object(
                                "match",
                                object(
                                        "title",
                                        object("query", text, "fuzziness", "AUTO", "minimum_should_match", 2)))),
                object("query", object("match_phrase", object("title.en", object("query", text, "slop", 2)))),
                object(
                        "query",
                        object("multi_match", object("query", text, "fields", fields, "tie_breaker", 0.3)),
                        "aggs",
                        facets),
                object(
                        "query",
                        object(
                                "multi_match",
                                object(
                                        "query",
                                        text,
                                        "fields",
                                        fields,
                                        "type",
                                        "cross_fields",
                                        "minimum_should_match",
                                        "2<75%"))),
                object(
                        "query",
                        object("match", object("bullet_points", text)),
                        "sort",
                        List.of(object("price", "desc"), "_id")))) {
            twins.search("/real/_search", search);
        }
    }

    /** The mappings must agree, except that a dynamic fraction is a double here and a float there. */
    static JsonNode mappingOf(Twins twins, String index) {
        JsonNode theirs = twins.theirs.succeed("GET", "/" + index + "/_mapping", "");
        assertThat(widened(twins.ours.succeed("GET", "/" + index + "/_mapping", "")))
                .isEqualTo(widened(theirs));
        return theirs.get(index).get("mappings");
    }

    private static JsonNode widened(JsonNode mapping) {
        return Api.JSON.readTree(mapping.toString().replace("\"float\"", "\"double\""));
    }

    private static void searchAtRandom(Twins twins, String index, Catalog catalog, int searches) {
        assertThat(twins.ours
                        .succeed("GET", "/" + index + "/_mapping", "")
                        .at("/" + index + "/mappings/properties/price/type")
                        .asString())
                .as("a declared float stays one")
                .isEqualTo("float");
        Requests requests = new Requests(new Random(SEED), mappingOf(twins, index), catalog);
        int withHits = 0;
        for (int i = 0; i < searches; i++) {
            ObjectNode search = requests.search();
            JsonNode hits = twins.search("/" + index + "/_search?typed_keys=" + (i % 2 == 0), search)
                    .json()
                    .at("/hits/hits");
            if (!hits.isEmpty()) {
                withHits++;
                if (search.has("sort") && !search.get("sort").toString().contains("_score")) {
                    // Unless it has to count them, OpenSearch can skip hits that lack the field.
                    twins.search(
                            "/" + index + "/_search",
                            search.put("from", 0)
                                    .put("track_total_hits", true)
                                    .set(
                                            "search_after",
                                            hits.get(hits.size() - 1).get("sort")));
                }
            }
            if (i % 5 == 0) {
                twins.send(
                        "POST",
                        "/" + index + "/_count",
                        object("query", search.get("query")).toString());
            }
        }
        assertThat(withHits).as("searches that find something").isGreaterThan(searches / 2);
    }

    @Test
    void aPatternThatMatchesNoIndexReportsNoShards(Servers servers) {
        Twins twins = servers.twins();
        for (String path : List.of("/absent*/_refresh", "/absent*/_search", "/absent*/_count")) {
            assertThat(twins.ours.succeed("POST", path, "").get("_shards"))
                    .as(path)
                    .isEqualTo(twins.theirs.succeed("POST", path, "").get("_shards"));
        }
    }
}
