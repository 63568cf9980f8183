package dev.shardlog.cli.differential;

import static dev.shardlog.cli.differential.Requests.object;
import static dev.shardlog.cli.differential.SearchDifferentialTest.SEARCHES;
import static dev.shardlog.cli.differential.SearchDifferentialTest.SEED;
import static dev.shardlog.cli.differential.SearchDifferentialTest.mappingOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads random searches page by page, of one index and of several with different mappings. Each page must agree with
 * OpenSearch's, and the pages together must be the hits of one large page, in its order.
 */
@Tag("outside")
@Tag("longest")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class PagingDifferentialTest {
    private static final int PAGES = 6;

    private final RandomGenerator random = new Random(SEED);

    @Test
    void pagesOfOneIndexAgree(Servers servers) {
        Catalog catalog = Catalog.generate(random, 600);
        servers.load("paged", catalog);
        // Writing some again moves them to other segments, in shardlog alone.
        servers.write(
                "paged",
                catalog.documents().entrySet().stream()
                        .filter(entry -> random.nextInt(3) == 0)
                        .map(entry -> Write.upsert(
                                "paged", entry.getKey(), entry.getValue().toString()))
                        .toList());
        pageAtRandom(servers.twins(), "paged", catalog, List.of("paged"), List.of("_score"));
    }

    /** They share ids. One is empty, one is too small to reach every partition, and one has wider types. */
    @Test
    void pagesOfSeveralIndexesAgree(Servers servers) {
        Catalog catalog = Catalog.generate(random, 200);
        ObjectNode wider = (ObjectNode) catalog.properties().deepCopy();
        wider.set("price", object("type", "double"));
        wider.set("sizes", object("type", "integer"));
        servers.load("mixed-a", catalog);
        servers.load("mixed-b", new Catalog(wider, Catalog.generate(random, 150).documents()));
        servers.load("mixed-c", Catalog.generate(random, 3));
        Twins twins = servers.twins();
        twins.send(
                "PUT",
                "/mixed-empty",
                object("mappings", mappingOf(twins, "mixed-a")).toString());
        for (String index : List.of("mixed-a", "mixed-empty")) {
            twins.send("PUT", "/" + index + "/_alias/mixture", "");
        }
        pageAtRandom(
                twins,
                "mixed-a",
                catalog,
                List.of("mixed-*", "mixed-b,mixed-a", "mixture", "mixture,mixed-c,mixed-a", "mixed-empty"),
                List.of("_score", "price"));
    }

    /** @param inexact fields whose sort values differ in their last digits, so that one server's cursor does not fit the other */
    private void pageAtRandom(Twins twins, String model, Catalog catalog, List<String> targets, List<String> inexact) {
        Requests requests = new Requests(random, mappingOf(twins, model), catalog);
        int turned = 0;
        for (int i = 0; i < SEARCHES / 5; i++) {
            String path = "/" + targets.get(i % targets.size()) + "/_search";
            // Unless it has to count them, OpenSearch can skip hits.
            ObjectNode search = requests.search().put("track_total_hits", true).put("size", random.nextInt(1, 30));
            // Its terms are exact only if every shard returns them all.
            search.findValues("terms").stream()
                    .filter(terms -> terms.has("field"))
                    .forEach(terms -> ((ObjectNode) terms).put("shard_size", 10_000));
            if (twins.search(path, search).status() == 200) {
                search.remove(List.of("aggs", "from"));
                turned += pageByOffset(twins, path, search) > 1 ? 1 : 0;
                if (search.has("sort")
                        && inexact.stream().noneMatch(search.get("sort").toString()::contains)) {
                    pageByCursor(twins, path, search);
                }
            }
        }
        twins.assertAgreed();
        assertThat(turned).as("searches with several pages").isGreaterThan(SEARCHES / 20);
    }

    /** Returns the number of pages with hits. */
    private static int pageByOffset(Twins twins, String path, ObjectNode search) {
        int size = search.get("size").intValue();
        List<String> whole = ourHits(twins, path, search.deepCopy().put("size", PAGES * size));
        List<String> paged = new ArrayList<>();
        for (int from = 0; from < Math.min(whole.size() + 1, PAGES * size); from += size) {
            ObjectNode page = search.deepCopy().put("from", from);
            twins.search(path, page);
            paged.addAll(ourHits(twins, path, page));
        }
        assertThat(paged).as("the pages of %s %s", path, search).isEqualTo(whole);
        return Math.ceilDiv(whole.size(), size);
    }

    private static void pageByCursor(Twins twins, String path, ObjectNode search) {
        for (int page = 0; page < PAGES; page++) {
            JsonNode hits = twins.search(path, search).json().at("/hits/hits");
            if (hits.isEmpty()) {
                return;
            }
            search.set("search_after", hits.get(hits.size() - 1).get("sort"));
        }
    }

    private static List<String> ourHits(Twins twins, String path, ObjectNode search) {
        return twins.ours
                .send("POST", path, search.toString())
                .json()
                .at("/hits/hits")
                .valueStream()
                .map(Twins::nameOf)
                .toList();
    }
}
