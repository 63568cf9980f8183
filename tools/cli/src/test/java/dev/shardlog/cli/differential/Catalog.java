package dev.shardlog.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Products by id, and the {@code properties} of their mapping. Other fields are mapped dynamically. */
record Catalog(JsonNode properties, Map<String, ObjectNode> documents) {
    private static final List<String> WORDS =
            List.of(("the of and with for chair chairs chain table tables cable lamp lamps clamp desk disk"
                            + " oak pine red read blue glue running runner runs shoe shoes show women's men's kids steel steal"
                            + " stool tool tools wireless waterproof USB-C 12.5 4K café naïve größe 木製 🙂 a I.B.M. e-reader")
                    .split(" "));

    private static final String GENERATED = """
            {"title": {"type": "text", "fields": {"en": {"type": "text", "analyzer": "english"}, "raw": {"type": "keyword", "ignore_above": 30}}},
             "about": {"type": "text", "analyzer": "english"}, "note": {"type": "text", "index": false},
             "brand": {"type": "keyword"}, "tags": {"type": "keyword"}, "sku": {"type": "keyword", "doc_values": false},
             "shelf": {"type": "keyword", "index": false}, "price": {"type": "float"}, "weight": {"type": "double"},
             "stock": {"type": "integer"}, "sizes": {"type": "short"}, "rank": {"type": "byte", "index": false},
             "views": {"type": "long"}, "batch": {"type": "long", "doc_values": false}, "sale": {"type": "boolean"},
             "added": {"type": "date"}, "maker": {"properties": {"name": {"type": "text"}, "since": {"type": "integer"}}}}""";

    /** For the product files of Amazon's Shopping Queries data set. */
    private static final String ESCI = """
            {"title": {"type": "text", "fields": {"en": {"type": "text", "analyzer": "english"}}},
             "description": {"type": "text", "analyzer": "english"}, "bullet_points": {"type": "text"},
             "image": {"type": "keyword", "index": false}, "category": {"type": "keyword"}, "price": {"type": "float"},
             "rating": {"type": "float"}, "rating_count": {"type": "integer"}}""";

    /** Reads gzipped JSON Lines with an {@code _id} in each. */
    static Catalog read(Path file) throws IOException {
        Map<String, ObjectNode> documents = new LinkedHashMap<>();
        try (BufferedReader lines =
                new BufferedReader(new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
            lines.lines()
                    .map(line -> (ObjectNode) Api.JSON.readTree(line))
                    .forEach(product -> documents.put(product.remove("_id").asString(), product));
        }
        return new Catalog(Api.JSON.readTree(ESCI), documents);
    }

    static Catalog generate(RandomGenerator random, int size) {
        Map<String, ObjectNode> documents = new LinkedHashMap<>();
        IntStream.range(0, size).forEach(n -> documents.put("p" + n, product(random)));
        return new Catalog(Api.JSON.readTree(GENERATED), documents);
    }

    /** Adds fields to collapse by, which never have several values, and a text of many sentences. */
    Catalog withLines(RandomGenerator random) {
        ObjectNode more = (ObjectNode) properties.deepCopy();
        Map.of("line", "keyword", "series", "integer", "story", "text")
                .forEach((name, type) -> more.putObject(name).put("type", type));
        for (ObjectNode product : documents.values()) {
            if (random.nextInt(10) > 0) {
                product.put("line", "line" + skewed(random, 60)).put("series", skewed(random, 200));
            }
            product.put(
                    "story",
                    Stream.generate(() -> "A " + text(random, 30) + ".")
                            .limit(random.nextInt(1, 7))
                            .collect(Collectors.joining(" ")));
        }
        return new Catalog(more, documents);
    }

    /** Every field is sometimes absent, null or an array. */
    static ObjectNode product(RandomGenerator random) {
        Map<String, Supplier<Object>> fields = new LinkedHashMap<>();
        fields.put("title", () -> text(random, 8));
        fields.put("about", () -> text(random, 18));
        fields.put("note", () -> text(random, 2));
        fields.put("brand", () -> "Brand " + skewed(random, 700));
        fields.put("tags", () -> WORDS.get(skewed(random, WORDS.size())));
        fields.put("sku", () -> "s" + random.nextInt(300));
        fields.put("shelf", () -> "row" + random.nextInt(12));
        fields.put("price", () -> random.nextInt(1, 2000) / 10.0);
        fields.put("weight", () -> random.nextInt(-300, 900) / 100.0);
        fields.put("stock", () -> random.nextInt(8) == 0 ? "7" : (Object) random.nextInt(-3, 40));
        fields.put("sizes", () -> random.nextInt(30, 48));
        fields.put("rank", () -> random.nextInt(-5, 6));
        fields.put("views", () -> (long) skewed(random, 500) << 33);
        fields.put("batch", () -> random.nextInt(20));
        fields.put("sale", random::nextBoolean);
        fields.put(
                "added",
                () -> "2024-0%d-1%d".formatted(random.nextInt(1, 4), random.nextInt(10))
                        + List.of("", "T08:30:00Z", "T23:15:07.250-02:00").get(random.nextInt(3)));
        fields.put("maker", () -> new TreeMap<>(Map.of("name", text(random, 2), "since", random.nextInt(1990, 2000))));
        fields.put(
                "extra",
                () -> new TreeMap<>(Map.of(
                        "color", text(random, 1), "depth", random.nextInt(9) + 0.5, "count", random.nextInt(5))));
        ObjectNode product = Api.JSON.createObjectNode();
        fields.forEach((name, value) -> {
            switch (random.nextInt(12)) {
                case 0 -> {}
                case 1 -> product.putNull(name);
                case 2, 3 ->
                    product.set(
                            name,
                            Api.JSON.valueToTree(Stream.generate(value)
                                    .limit(random.nextInt(3))
                                    .toList()));
                default -> product.set(name, Api.JSON.valueToTree(value.get()));
            }
        });
        return product;
    }

    private static String text(RandomGenerator random, int most) {
        return Stream.generate(() -> WORDS.get(skewed(random, WORDS.size()))
                        + (random.nextInt(10) == 0 ? String.valueOf(random.nextInt(120)) : ""))
                .limit(random.nextInt(most + 1))
                .collect(Collectors.joining(" "));
    }

    private static int skewed(RandomGenerator random, int bound) {
        return random.nextInt(1 + random.nextInt(bound));
    }
}
