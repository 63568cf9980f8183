package dev.shardlog.indexer.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.model.TieOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Searches among thousands of ties, which may skip, find what a plain sort of every match puts first. */
class GeneratedOrderTest {
    private static final int PRODUCTS = 9000;
    private static final int WRITES_PER_REFRESH = 3000;

    /** Its values are both its prices and, after a letter, its kinds. */
    private record Product(String id, List<Integer> values, int fillers) {
        String json() {
            List<String> kinds =
                    values.stream().map(value -> "'k" + value + "'").toList();
            return "{'price':%s,'kind':%s,'title':'oak%s'}"
                    .formatted(values, kinds, " desk".repeat(fillers))
                    .replace('\'', '"');
        }
    }

    /** @param score of every match, or NaN if shorter titles have better ones */
    private record Asked(String json, Predicate<Product> matches, double score) {}

    private static final List<Asked> QUERIES = List.of(
            new Asked("{'match_all':{}}", product -> true, 1),
            new Asked("{'match':{'title':'oak'}}", product -> true, Double.NaN),
            new Asked("{'match':{'title':'oak elm'}}", product -> true, Double.NaN),
            new Asked("{'bool':{'must_not':{'term':{'kind':'k3'}}}}", product -> !product.values.contains(3), 0),
            new Asked(
                    "{'bool':{'filter':[{'match':{'title':'desk'}},{'range':{'price':{'gte':4}}}]}}",
                    product -> product.fillers > 0 && product.values.stream().anyMatch(value -> value >= 4),
                    0),
            new Asked(
                    "{'bool':{'must':{'terms':{'kind':['k3','k5'],'boost':2.5}},'filter':{'match':{'title':'oak'}}}}",
                    product -> product.values.contains(3) || product.values.contains(5),
                    2.5));

    private final Map<String, Product> products = new TreeMap<>();
    private final Random random = new Random();

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void firstHitsAreThoseOfAPlainSort(int seed) {
        random.setSeed(seed);
        Rig rig = new Rig(seed, seed, seed);
        rig.tuning = new IndexerTuning(Duration.ofSeconds(30), 64 << 20, 1 << 20, 2, 1 << 20);
        fill(rig.startAll());
        for (int round = 0; round < 400; round++) {
            Asked query = QUERIES.get(random.nextInt(QUERIES.size()));
            int from = oneOf(0, 0, 0, 3, 30);
            int size = oneOf(1, 2, 5, 20, 100);
            StringBuilder body =
                    new StringBuilder("{'_source':false,'query':%s,'from':%d,'size':%d,'track_total_hits':%s"
                            .formatted(query.json, from, size, oneOf("false", "false", "100", "2000", "true")));
            boolean sorted = random.nextInt(4) > 0;
            ToLongFunction<Product> rank = sorted
                    ? sortBy(body, from == 0 && random.nextBoolean())
                    : product -> Double.isNaN(query.score) ? product.fillers : 0;
            JsonNode hits = rig.search("shop", (body + "}").replace('\'', '"')).at("/hits/hits");
            assertThat(hits.findValuesAsString("_id"))
                    .as("%s", body)
                    .isEqualTo(products.values().stream()
                            .filter(query.matches.and(product -> rank.applyAsLong(product) > Long.MIN_VALUE))
                            .sorted(Comparator.comparingLong(rank).thenComparing(Product::id, TieOrder::compare))
                            .skip(from)
                            .limit(size)
                            .map(Product::id)
                            .toList());
            if (!sorted && !Double.isNaN(query.score)) {
                assertThat(hits.findValues("_score")).as("%s", body).allMatch(score -> score.asDouble() == query.score);
            }
        }
    }

    /** Returns each product's rank, which is the least long for those that {@code search_after} passes over. */
    private ToLongFunction<Product> sortBy(StringBuilder body, boolean paged) {
        String field = oneOf("price", "kind");
        boolean rising = random.nextBoolean();
        boolean missingFirst = random.nextInt(3) == 0;
        int after = random.nextInt(10);
        body.append(",'sort':[{'%s':{'order':'%s','missing':'%s'}}]"
                .formatted(field, rising ? "asc" : "desc", missingFirst ? "_first" : "_last"));
        if (paged) {
            body.append(",'search_after':[%s]".formatted(field.equals("kind") ? "'k" + after + "'" : after));
        }
        return product -> {
            int rank = product.values.isEmpty()
                    ? (missingFirst ? -100 : 100)
                    : rising ? Collections.min(product.values) : -Collections.max(product.values);
            return paged && rank <= (rising ? after : -after) ? Long.MIN_VALUE : rank;
        };
    }

    private void fill(Rig rig) {
        rig.create(
                "shop",
                "{'price':{'type':'long'},'title':{'type':'text'},'kind':{'type':'keyword'}}".replace('\'', '"'));
        for (int n = 0; n < PRODUCTS + WRITES_PER_REFRESH; n++) {
            String id = "p" + (n < PRODUCTS ? n : random.nextInt(PRODUCTS));
            if (n >= PRODUCTS && random.nextInt(4) == 0) {
                products.remove(id);
                rig.append(Write.delete("shop", id));
            } else {
                products.put(id, product(id, n % WRITES_PER_REFRESH > 2500, n / WRITES_PER_REFRESH == 1));
                rig.append(Write.upsert("shop", id, products.get(id).json()));
            }
            if ((n + 1) % WRITES_PER_REFRESH == 0) {
                rig.refresh("shop");
            }
        }
    }

    /** Rare values come late in a segment, so that the last hit changes its value while ties are being skipped. */
    private Product product(String id, boolean late, boolean mayLackValues) {
        List<Integer> values = new ArrayList<>();
        for (int count = mayLackValues ? oneOf(0, 1, 1) : oneOf(1, 1, 1, 2); count > 0; count--) {
            values.add(late && random.nextInt(20) == 0 ? random.nextInt(10) : oneOf(3, 5));
        }
        return new Product(id, values, late && random.nextInt(100) == 0 ? 0 : oneOf(1, 2));
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
