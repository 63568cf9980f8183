package dev.shardlog.testkit;

import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Codecs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Products with nested objects of the kinds that shop platforms have, and random writes that change them. */
public final class NestedCatalog {
    public static final String PROPERTIES = """
        {"title": {"type": "text"}, "brand": {"type": "keyword"}, "rank": {"type": "integer"}, "all": {"type": "text"},
         "variants": {"type": "nested", "properties": {
           "sku": {"type": "keyword"}, "color": {"type": "keyword"}, "tags": {"type": "keyword"},
           "price": {"type": "float"}, "stock": {"type": "integer"}, "sale": {"type": "boolean"},
           "name": {"type": "text", "copy_to": "all"},
           "offers": {"type": "nested", "properties": {
             "code": {"type": "keyword"}, "cost": {"type": "long"}, "note": {"type": "text"}}}}},
         "string-facet": {"type": "nested", "properties": {
           "facet-name": {"type": "keyword"}, "facet-value": {"type": "keyword"}}},
         "options": {"type": "nested", "include_in_parent": true, "properties": {
           "id": {"type": "keyword"}, "weight": {"type": "integer"}, "label": {"type": "text"}}},
         "social": {"properties": {"reviews": {"type": "nested", "include_in_root": true, "properties": {
           "stars": {"type": "integer"},
           "votes": {"type": "nested", "include_in_parent": true, "properties": {
             "by": {"type": "keyword"}, "up": {"type": "integer"}}}}}}}}""";

    static final List<String> WORDS = List.of("oak", "lamp", "desk", "disk", "red", "large", "soft", "wool", "steel");
    static final List<String> COLORS = List.of("red", "blue", "green", "black", "white", "amber");
    private static final JsonMapper JSON = Codecs.mapper().build();

    private final RandomGenerator random;
    private final String index;
    private final int ids;
    private final Map<String, ObjectNode> products = new TreeMap<>();
    private int keys;

    public NestedCatalog(RandomGenerator random, String index, int ids) {
        this.random = random;
        this.index = index;
        this.ids = ids;
    }

    /** As the writes so far leave them. */
    public Map<String, ObjectNode> products() {
        return products;
    }

    /** Makes every product anew. */
    public List<Write> load() {
        IntStream.range(0, ids).forEach(n -> products.put("p" + n, product()));
        return upserts();
    }

    public List<Write> upserts() {
        return products.keySet().stream().map(this::upsert).toList();
    }

    private Write upsert(String id) {
        return Write.upsert(index, id, String.valueOf(products.get(id)));
    }

    /** Most change one nested object in place. */
    public Write change() {
        String id = "p" + random.nextInt(ids);
        ObjectNode product = products.get(id);
        List<ObjectNode> variants = product == null ? List.of() : objects(product.path("variants"));
        int kind = random.nextInt(20);
        if (product == null || variants.isEmpty() || kind == 0) {
            products.put(id, product());
            return upsert(id);
        }
        ObjectNode variant = oneOf(variants);
        return switch (kind) {
            case 1 -> {
                products.remove(id);
                yield Write.delete(index, id);
            }
            case 2 -> {
                variants.forEach(each -> each.put("price", price()));
                yield upsert(id);
            }
            case 3 -> {
                Collections.shuffle(variants, random);
                yield set(id, product, "variants", JSON.createArrayNode().addAll(variants));
            }
            case 4 -> set(id, product, "string-facet", some(3, this::facet));
            case 5 -> set(id, product, "rank", JSON.valueToTree(random.nextInt(100)));
            case 6 -> setIn(id, "variants", List.of(variant), "sku", object().put("name", text()));
            case 7 ->
                setIn(
                        id,
                        "variants",
                        List.of(variant),
                        "sku",
                        object().set("tags", some(2, () -> JSON.valueToTree(oneOf(WORDS)))));
            case 8 -> setIn(id, "variants", List.of(variant), "sku", object().set("offers", some(2, this::offer)));
            case 9 -> setIn(id, "variants", List.of(variant), "sku", object().putNull("price"));
            case 10, 11 ->
                setIn(
                        id,
                        "variants",
                        List.of(variant),
                        "sku",
                        object().put("color", oneOf(COLORS) + (kind == 10 ? "" : random.nextInt(3)))
                                .put("sale", random.nextBoolean()));
            case 12, 13 ->
                setIn(
                        id,
                        "variants.offers",
                        objects(variant.path("offers")),
                        "code",
                        object().put("cost", random.nextInt(50)));
            case 14 ->
                setIn(
                        id,
                        "options",
                        objects(product.path("options")),
                        "id",
                        object().put("weight", random.nextInt(10)));
            case 15 ->
                setIn(
                        id,
                        "social.reviews.votes",
                        objects(product.at("/social/reviews/0/votes")),
                        "by",
                        object().put("up", random.nextInt(10)));
            case 16, 17 -> {
                variant.put("stock", variant.path("stock").asInt(0) - 1);
                yield Write.addNested(index, id, "variants", keyOf(variant, "sku"), "{\"stock\":-1}");
            }
            default -> setIn(id, "variants", List.of(variant), "sku", object().put("price", price()));
        };
    }

    private Write set(String id, ObjectNode product, String name, JsonNode value) {
        product.set(name, value);
        return Write.set(index, id, object().set(name, value).toString());
    }

    private Write setIn(String id, String path, List<ObjectNode> among, String key, ObjectNode values) {
        if (among.isEmpty()) {
            return upsert(id);
        }
        return Write.setNested(index, id, path, keyOf(oneOf(among).setAll(values), key), values.toString());
    }

    private static String keyOf(ObjectNode child, String name) {
        return object().set(name, child.get(name)).toString();
    }

    private static List<ObjectNode> objects(JsonNode value) {
        return (value.isObject() ? Stream.of(value) : value.valueStream())
                .map(ObjectNode.class::cast)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private ObjectNode product() {
        ObjectNode product = object().put("title", text()).put("brand", "b" + random.nextInt(6));
        if (random.nextInt(10) > 0) {
            product.set(
                    "variants",
                    random.nextInt(10) == 0 ? variant() : some(random.nextInt(30) == 0 ? 70 : 6, this::variant));
        }
        product.put("rank", random.nextInt(100)).set("string-facet", some(3, this::facet));
        product.set(
                "options",
                some(
                        2,
                        () -> object().put("id", "o" + keys++)
                                .put("weight", random.nextInt(10))
                                .put("label", text())));
        product.putObject("social")
                .set(
                        "reviews",
                        some(
                                2,
                                () -> object().put("stars", random.nextInt(5))
                                        .set(
                                                "votes",
                                                some(
                                                        2,
                                                        () -> object().put("by", "u" + keys++)
                                                                .put("up", random.nextInt(10))))));
        return product;
    }

    private ObjectNode variant() {
        ObjectNode variant = object().put("name", text())
                .put("color", oneOf(COLORS))
                .put("price", price())
                .put("stock", random.nextInt(5))
                .put("sale", random.nextBoolean());
        variant.set("tags", some(2, () -> JSON.valueToTree(oneOf(WORDS)))).set("offers", some(2, this::offer));
        variant.remove(variant.propertyNames().stream()
                .filter(name -> random.nextInt(8) == 0)
                .toList());
        return variant.put("sku", "s" + keys++);
    }

    private ObjectNode offer() {
        ObjectNode offer = object().put("code", "c" + keys++).put("cost", random.nextInt(50));
        return random.nextBoolean() ? offer : offer.put("note", text());
    }

    private ObjectNode facet() {
        return random.nextInt(12) == 0
                ? object()
                : object().put("facet-name", "f" + random.nextInt(3)).put("facet-value", oneOf(COLORS));
    }

    /** Sums of these are exact in any order. */
    private double price() {
        return random.nextInt(400) / 4.0;
    }

    private String text() {
        return Stream.generate(() -> oneOf(WORDS)).limit(random.nextInt(1, 5)).collect(Collectors.joining(" "));
    }

    private JsonNode some(int most, Supplier<JsonNode> each) {
        return JSON.createArrayNode()
                .addAll(Stream.generate(each).limit(random.nextInt(most + 1)).toList());
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static ObjectNode object() {
        return JSON.createObjectNode();
    }
}
