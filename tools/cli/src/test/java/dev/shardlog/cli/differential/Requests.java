package dev.shardlog.cli.differential;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes random searches of any index. It takes the fields from the mapping, and the values from the documents. */
class Requests {
    /** Of aggregations. */
    private static final int DEPTH = 3;

    final RandomGenerator random;
    private final List<ObjectNode> documents;
    private final Map<String, JsonNode> fields = new TreeMap<>();

    /** Where a multi-field's values are in the source. */
    private final Map<String, String> sources = new HashMap<>();

    Requests(RandomGenerator random, JsonNode mapping, Catalog catalog) {
        this.random = random;
        this.documents = List.copyOf(catalog.documents().values());
        learn("", mapping);
    }

    private void learn(String prefix, JsonNode object) {
        object.path("properties").forEachEntry((name, field) -> {
            String path = prefix + name;
            learn(path + ".", field);
            if (field.has("type")) {
                fields.put(path, field);
            }
            field.path("fields").forEachEntry((suffix, other) -> {
                fields.put(path + "." + suffix, other);
                sources.put(path + "." + suffix, path);
            });
        });
    }

    ObjectNode search() {
        ObjectNode search = object("query", query(2));
        maybe(4, search, "from", () -> random.nextInt(30));
        maybe(3, search, "size", () -> random.nextInt(25));
        maybe(6, search, "post_filter", () -> query(1));
        maybe(3, search, "sort", this::sort);
        maybe(3, search, "aggs", () -> aggregations(DEPTH));
        // Unless it has to count them, OpenSearch can miss hits of a range with a post filter.
        maybe(10, search, "track_total_hits", () -> one(true, search.has("post_filter"), 100_000));
        maybe(10, search, "track_scores", () -> true);
        maybe(
                3,
                search,
                "_source",
                () -> one(
                        false,
                        pattern(),
                        some(3, this::pattern),
                        object("includes", some(3, this::pattern), "excludes", some(2, this::pattern)),
                        object("excludes", pattern())));
        return search;
    }

    ObjectNode query(int depth) {
        String text = field("text");
        String any = random.nextInt(40) == 0 ? "unmapped" : field(".*");
        String string = field("text|keyword");
        return switch (random.nextInt(depth == 0 ? 13 : 19)) {
            case 0, 1 -> object("match", object(text, wordOptions(object("query", words(text)), true)));
            case 2 -> object("match", object(any, value(any)));
            case 3 -> object("match_phrase", object(text, object("query", words(text), "slop", one(0, 0, 1, 3))));
            case 4, 5 -> object("multi_match", multiMatch(text));
            case 6 -> object("term", object(any, object("value", term(any), "boost", one(1, 2.5))));
            case 7 -> object("terms", object(any, some(4, () -> term(any)), "boost", one(1, 3)));
            case 8, 9 -> range(field("keyword|long|integer|short|byte|float|double|date"));
            case 10 -> // OpenSearch finds an empty text with this query, but leaves it out of the total.
                object("exists", object("field", one(isA(any, "text") ? "unmapped" : any, "extra", "s*")));
            case 11 -> object("prefix", object(string, start(term(string).asString(), random.nextInt(1, 4))));
            case 12 ->
                one(
                        object("match_all", object()),
                        object("ids", object("values", some(5, () -> "p" + random.nextInt(200)))),
                        object(
                                "fuzzy",
                                object(text, object("value", misspell(term(text).asString())))));
            case 13 -> object("constant_score", object("filter", query(depth - 1), "boost", 1.5));
            case 14 ->
                object("dis_max", object("queries", some(3, () -> query(depth - 1)), "tie_breaker", one(0, 0.3)));
            default -> bool(depth);
        };
    }

    private ObjectNode bool(int depth) {
        ObjectNode bool = object();
        maybe(2, bool, "should", () -> some(4, () -> query(depth - 1)));
        for (String occur : List.of("must", "filter", "must_not")) {
            maybe(3, bool, occur, () -> query(depth - 1));
        }
        if (bool.has("should")) {
            maybe(4, bool, "minimum_should_match", this::minimum);
        }
        maybe(5, bool, "boost", () -> 0.5);
        return object("bool", bool);
    }

    private ObjectNode multiMatch(String text) {
        String type = one("best_fields", "most_fields", "cross_fields", "phrase");
        Set<String> paths = new TreeSet<>(some(3, () -> field("text|text|keyword")));
        paths.add(text);
        ObjectNode options = object(
                "query",
                words(text),
                "type",
                type,
                "fields",
                paths.stream().map(path -> path + one("", "^2", "^0.5")).toList());
        maybe(3, options, "tie_breaker", () -> 0.4);
        return type.equals("phrase")
                ? options
                : wordOptions(
                        options,
                        !type.equals("cross_fields")
                                && paths.stream()
                                        .allMatch(path ->
                                                fields.get(path).path("index").asBoolean(true)));
    }

    private ObjectNode wordOptions(ObjectNode options, boolean mayBeFuzzy) {
        maybe(4, options, "operator", () -> "and");
        maybe(4, options, "minimum_should_match", this::minimum);
        maybe(12, options, "zero_terms_query", () -> "all");
        if (mayBeFuzzy && random.nextInt(3) == 0) {
            options.put("query", misspell(options.get("query").asString()))
                    .put("fuzziness", one("AUTO", "AUTO", "1", "2", "AUTO:2,5"));
            // When any one word will do, OpenSearch gives a spelling that fits two words the rarity of either, by
            // chance.
            options.put("minimum_should_match", 2);
            maybe(3, options, "prefix_length", () -> random.nextInt(3));
            maybe(3, options, "max_expansions", () -> random.nextInt(1, 8));
            maybe(5, options, "fuzzy_transpositions", () -> false);
        }
        return options;
    }

    private Object minimum() {
        return one(1, 2, -1, "60%", "-34%", "2<75%", "1<-1 3<50%");
    }

    private ObjectNode range(String path) {
        ObjectNode ends = object(one("gt", "gte", "lt", "lte"), value(path));
        if (ends.has("gt") || ends.has("gte")) {
            maybe(2, ends, one("lt", "lte"), () -> value(path));
        }
        return object("range", object(path, ends));
    }

    private List<Object> sort() {
        List<Object> levels = new ArrayList<>();
        if (random.nextInt(6) == 0) {
            levels.add("_score");
        }
        for (String path : new TreeSet<>(some(2, () -> column(".*")))) {
            ObjectNode options = object("order", one("asc", "desc"));
            maybe(4, options, "mode", () -> one("min", "max"));
            maybe(4, options, "missing", () -> isA(path, "keyword|boolean|date") ? "_first" : one("_first", 5));
            levels.add(object(path, options));
        }
        if (random.nextBoolean()) {
            levels.add(object("_id", one("asc", "desc")));
        }
        return levels;
    }

    private ObjectNode aggregations(int depth) {
        ObjectNode all = object();
        some(2, () -> aggregation(depth)).forEach(aggregation -> all.set("a" + all.size(), aggregation));
        return all;
    }

    private ObjectNode aggregation(int depth) {
        String any = column(".*");
        String number = column("integer|short|byte|float|double");
        ObjectNode options = object("field", number);
        maybe(6, options, "missing", () -> 3);
        ObjectNode aggregation = switch (random.nextInt(depth == 1 ? 2 : 8)) {
            case 0 -> object(one("stats", "stats", "min", "max", "avg", "sum"), options);
            case 1 ->
                one(
                        object("value_count", object("field", isA(any, "boolean") ? number : any)),
                        object("stats", object("field", column("long|integer|date"))));
            case 2 -> {
                // OpenSearch does not round an edge as it rounds a float field's values, so these need no rounding.
                List<Double> cuts = some(3, () -> (double) (float) value(number).asDouble()).stream()
                        .sorted()
                        .toList();
                ArrayNode ranges = options.put("keyed", random.nextInt(5) == 0).putArray("ranges");
                ranges.add(object("from", cuts.getLast(), "key", "top")).add(object("to", cuts.getFirst()));
                ranges.add(object("from", cuts.getFirst(), "to", Math.ceil(cuts.getLast()) + 1));
                yield object("range", options);
            }
            case 3 -> {
                // Nor does it reckon in decimals, so the edges are exact in binary.
                double widest = Stream.generate(
                                () -> Math.ceil(Math.abs(value(number).asDouble())))
                        .limit(300)
                        .reduce(1.0, Math::max);
                options.put("interval", widest / one(2, 8));
                maybe(3, options, "min_doc_count", () -> random.nextInt(3));
                maybe(4, options, "offset", () -> 0.25);
                maybe(5, options, "extended_bounds", () -> object("min", -widest, "max", 2 * widest));
                maybe(5, options, "keyed", () -> true);
                yield object("histogram", options);
            }
            case 4 -> object("filter", query(1));
            default -> terms(any, number, depth == DEPTH);
        };
        if (!aggregation.has("aggs")
                && Stream.of("range", "histogram", "filter", "terms").anyMatch(aggregation::has)) {
            maybe(2, aggregation, "aggs", () -> aggregations(depth - 1));
        }
        return aggregation;
    }

    private ObjectNode terms(String path, String number, boolean outermost) {
        ObjectNode options = object("field", path);
        ObjectNode aggregation = object();
        maybe(2, options, "size", () -> random.nextInt(1, 20));
        if (random.nextInt(6) == 0) {
            // OpenSearch applies the minimum only to the buckets that its shard has chosen.
            options.put("min_doc_count", random.nextInt(outermost ? 0 : 1, 4)).put("shard_size", 10_000);
        }
        maybe(6, options, "missing", () -> value(path));
        maybe(3, options, "order", () -> object(one("_key", "_count", "m.max"), one("asc", "desc")));
        if (options.path("order").has("m.max")) {
            aggregation.set("aggs", object("m", object("stats", object("field", number))));
        }
        return aggregation.set("terms", options);
    }

    private String pattern() {
        String path = field(".*");
        return one(
                path,
                path,
                path.split("\\.", -1)[0],
                path.charAt(0) + "*",
                "*." + path.substring(path.lastIndexOf('.') + 1));
    }

    private boolean isA(String path, String types) {
        return fields.containsKey(path)
                && fields.get(path).get("type").asString().matches(types);
    }

    String field(String types) {
        return pick(fields.keySet().stream()
                .filter(path -> isA(path, types)
                        && (!isA(path, "text") || fields.get(path).path("index").asBoolean(true)))
                .toList());
    }

    String column(String types) {
        return pick(fields.keySet().stream()
                .filter(path -> isA(path, types)
                        && !isA(path, "text")
                        && fields.get(path).path("doc_values").asBoolean(true))
                .toList());
    }

    /** A value that some document has there. */
    JsonNode value(String path) {
        if (!fields.containsKey(path)) {
            return Api.JSON.valueToTree("nothing");
        }
        while (true) {
            JsonNode node = pick(documents);
            for (String name : sources.getOrDefault(path, path).split("\\.", -1)) {
                node = node.path(name);
                node = node.isArray() ? node.path(0) : node;
            }
            if (node.isValueNode() && !node.isNull() && !node.asString().isBlank()) {
                return node;
            }
        }
    }

    JsonNode term(String path) {
        return isA(path, "text")
                ? Api.JSON.valueToTree(words(path).split(" ", -1)[0].toLowerCase(Locale.ROOT))
                : value(path);
    }

    String words(String path) {
        List<String> words = List.of(value(path).asString().strip().split("\\s+"));
        int from = random.nextInt(words.size());
        return String.join(" ", words.subList(from, Math.min(words.size(), from + random.nextInt(1, 5))));
    }

    static String start(String text, int characters) {
        return new String(text.codePoints().toArray(), 0, Math.min(characters, text.codePointCount(0, text.length())));
    }

    /** Swaps two neighbours, or changes one letter. */
    private String misspell(String text) {
        int[] letters = text.codePoints().toArray();
        if (letters.length > 1) {
            int at = random.nextInt(letters.length - 1);
            int moved = letters[at];
            letters[at] = letters[at + 1];
            letters[at + 1] = random.nextBoolean() ? moved : 'e';
        }
        return new String(letters, 0, letters.length);
    }

    void maybe(int oneIn, ObjectNode object, String name, Supplier<Object> value) {
        if (random.nextInt(oneIn) == 0) {
            object.set(name, Api.JSON.valueToTree(value.get()));
        }
    }

    <T> List<T> some(int most, Supplier<T> element) {
        return Stream.generate(element).limit(random.nextInt(1, most + 1)).toList();
    }

    @SafeVarargs
    final <T> T one(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Takes names and values in turn. */
    static ObjectNode object(Object... members) {
        ObjectNode object = Api.JSON.createObjectNode();
        for (int i = 0; i < members.length; i += 2) {
            object.set((String) members[i], Api.JSON.valueToTree(members[i + 1]));
        }
        return object;
    }
}
