package dev.shardlog.bench.demo;

import dev.shardlog.bench.load.SimpleCatalog;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.client.api.ApiJson;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Somebody's own products. Each keeps its fields, and gets a title, a price and a stock count if it lacks them. */
final class GivenCatalog extends SimpleCatalog {
    private final List<String> ids = new ArrayList<>();
    private final List<Double> prices = new ArrayList<>();
    private final List<byte[]> documents = new ArrayList<>();
    private final List<List<String>> titles = new ArrayList<>();
    private final List<String> categories = new ArrayList<>();

    GivenCatalog(Map<String, byte[]> products, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        products.forEach((id, json) -> {
            ObjectNode product = (ObjectNode) ApiJson.MAPPER.readTree(json);
            if (!product.path("title").isString()) {
                JsonNode firstText = product.valueStream()
                        .filter(JsonNode::isString)
                        .findFirst()
                        .orElse(product.stringNode(id));
                product.set("title", product.path("name").isString() ? product.path("name") : firstText);
            }
            if (!product.path("price").isNumber()) {
                product.put("price", random.nextInt(500, 8_000) / 100.0);
            }
            if (!product.path("stock").isInt()) {
                product.put("stock", random.nextInt(100));
            }
            ids.add(id);
            prices.add(product.path("price").asDouble());
            documents.add(ApiJson.encode(product));
            titles.add(Arrays.stream(product.path("title")
                            .asString()
                            .toLowerCase(Locale.ROOT)
                            .split("\\P{L}+", -1))
                    .filter(word -> word.length() > 3)
                    .toList());
            JsonNode category = product.path("category");
            category = category.isArray() ? category.path(category.size() - 1) : category;
            if (category.isString()) {
                categories.add(category.asString());
            }
        });
    }

    @Override
    public int size() {
        return ids.size();
    }

    @Override
    public String id(int product) {
        return ids.get(product);
    }

    @Override
    public byte[] document(int product, Scenario.Size size, RandomGenerator random) {
        return documents.get(product);
    }

    @Override
    protected int cents(int product, RandomGenerator random) {
        return (int) Math.max(0, prices.get(product) * random.nextDouble(80, 110));
    }

    @Override
    public boolean isGenerated() {
        return false;
    }

    @Override
    public String mappings() {
        return "{\"properties\": {\"title\": {\"type\": \"text\"}, " + COMMON_FIELDS + "}}";
    }

    @Override
    protected String inCategory(RandomGenerator random) {
        return categories.isEmpty()
                ? "{\"match_all\": {}}"
                : "{\"match\": {\"category\": "
                        + ApiJson.MAPPER.writeValueAsString(categories.get(random.nextInt(categories.size()))) + "}}";
    }

    /** Two neighbouring words of a title, as a shopper might type them. */
    @Override
    public String words(RandomGenerator random) {
        List<String> title = titles.get(random.nextInt(titles.size()));
        int first = random.nextInt(Math.max(1, title.size() - 1));
        return String.join(" ", title.subList(first, Math.min(title.size(), first + 2)));
    }
}
