package dev.shardlog.testkit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random searches of a {@link NestedCatalog}. Sorts leave no ties, so each has one right answer unless it goes by score. */
public final class NestedSearches {
    /** The fields that one path's objects are searched by, and the paths within it. */
    private record Level(
            String path,
            List<String> texts,
            List<String> words,
            List<String> numbers,
            String unique,
            List<String> inner) {}

    private static final Map<String, Level> LEVELS = Stream.of(
                    new Level(
                            "",
                            List.of("title", "all", "options.label"),
                            List.of("brand"),
                            List.of("rank", "options.weight", "social.reviews.stars", "social.reviews.votes.up"),
                            "_id",
                            List.of(
                                    "variants",
                                    "variants",
                                    "variants",
                                    "variants.offers",
                                    "string-facet",
                                    "options",
                                    "social.reviews",
                                    "social.reviews.votes")),
                    new Level(
                            "variants",
                            List.of("variants.name"),
                            List.of("variants.color", "variants.tags"),
                            List.of("variants.price", "variants.stock"),
                            "variants.sku",
                            List.of("variants.offers")),
                    new Level(
                            "variants.offers",
                            List.of("variants.offers.note"),
                            List.of(),
                            List.of("variants.offers.cost"),
                            "variants.offers.code",
                            List.of()),
                    new Level("string-facet", List.of(), List.of("string-facet.facet-value"), List.of(), "", List.of()),
                    new Level(
                            "options",
                            List.of("options.label"),
                            List.of(),
                            List.of("options.weight"),
                            "options.id",
                            List.of()),
                    new Level(
                            "social.reviews",
                            List.of(),
                            List.of(),
                            List.of("social.reviews.stars", "social.reviews.votes.up"),
                            "",
                            List.of("social.reviews.votes")),
                    new Level(
                            "social.reviews.votes",
                            List.of(),
                            List.of(),
                            List.of("social.reviews.votes.up"),
                            "social.reviews.votes.by",
                            List.of()))
            .collect(Collectors.toMap(Level::path, level -> level));

    private final RandomGenerator random;
    private int names;
    /** OpenSearch fails on, or invents, the inner hits of a nested object in {@code top_hits}. */
    private boolean hasInnerHits;
    /** Within a {@code function_score}, OpenSearch highlights a phrase's words wherever they stand. */
    private int functions;

    public NestedSearches(RandomGenerator random) {
        this.random = random;
    }

    public String next() {
        hasInnerHits = false;
        Level root = level("");
        return ("{'track_total_hits':true,'_source':false,'size':" + random.nextInt(8) + ",'query':"
                        + (sometimes() ? query(root, 3, true) : nested(root, 3, true))
                        + maybe(() -> ",'post_filter':" + query(root, 2, true))
                        + (random.nextBoolean() ? "" : ",'sort':[" + nestedSort(root) + ",'_id']")
                        + (random.nextBoolean() ? "" : ",'aggs':{'a':" + across(root, 4) + "}")
                        + "}")
                .replace('\'', '"');
    }

    private String query(Level level, int depth, boolean listed) {
        Supplier<String> inner = () -> query(level, depth - 1, listed);
        return switch (depth == 0 ? -1 : random.nextInt(12)) {
            case 0, 1, 2 -> level.inner.isEmpty() ? leaf(level) : nested(level, depth, listed);
            case 3 ->
                "{'bool':{'must':" + inner.get() + ",'" + oneOf(List.of("filter", "should", "must_not", "should"))
                        + "':" + inner.get() + "}}";
            case 4 ->
                "{'bool':{'should':[" + inner.get() + "," + inner.get() + "," + inner.get()
                        + "],'minimum_should_match':" + random.nextInt(1, 3) + "}}";
            case 5 -> "{'bool':{'must_not':" + inner.get() + "}}";
            case 6 -> "{'dis_max':{'queries':[" + inner.get() + "," + inner.get() + "],'tie_breaker':0.25}}";
            case 7 ->
                level.numbers.isEmpty()
                        ? leaf(level)
                        : "{'function_score':{'query':" + withinFunction(inner) + ",'field_value_factor':{'field':'"
                                + oneOf(level.numbers) + "','modifier':'square','missing':1}}}";
            default -> leaf(level);
        };
    }

    private String withinFunction(Supplier<String> query) {
        functions++;
        String inner = query.get();
        functions--;
        return inner;
    }

    private String leaf(Level level) {
        int kind = random.nextInt(10);
        if (kind < 4 && !level.texts.isEmpty()) {
            String words = word() + " " + word();
            return "{'" + (kind == 0 && functions == 0 ? "match_phrase" : "match") + "':{'" + oneOf(level.texts)
                    + "':{'query':'" + words + "'" + maybe(() -> ",'_name':'n" + names++ + "'") + "}}}";
        }
        if (kind < 6 && !level.words.isEmpty()) {
            return "{'terms':{'" + oneOf(level.words) + "':['b1','b2','red0','" + word() + "','"
                    + oneOf(NestedCatalog.COLORS) + "']}}";
        }
        if (kind < 8 && !level.numbers.isEmpty()) {
            return "{'range':{'" + oneOf(level.numbers) + "':{'" + oneOf(List.of("gte", "lt")) + "':"
                    + random.nextInt(random.nextBoolean() ? 6 : 60) + "}}}";
        }
        return kind == 8 && level.path.equals("variants")
                ? "{'term':{'variants.sale':true}}"
                : random.nextBoolean() ? "{'match_all':{}}" : "{'exists':{'field':'" + column(level) + "'}}";
    }

    private String nested(Level outer, int depth, boolean listed) {
        Level level = level(oneOf(outer.inner));
        return "{'nested':{'path':'" + level.path + "','query':" + query(level, depth - 1, listed)
                + ",'score_mode':'" + oneOf(List.of("avg", "max", "min", "sum", "none")) + "'"
                + maybe(() -> ",'boost':2")
                + (listed && random.nextBoolean()
                        ? ",'inner_hits':{'name':'h" + names++ + "'" + listing(level) + "}"
                        : "")
                + "}}";
    }

    private String listing(Level level) {
        hasInnerHits = true;
        return maybe(() -> ",'size':" + random.nextInt(1, 6))
                + maybe(() -> ",'from':1")
                + maybe(() ->
                        ",'_source':" + oneOf(List.of("false", "['" + column(level) + "']", "{'excludes':['*.name']}")))
                + maybe(() -> ",'docvalue_fields':['" + column(level) + "']")
                + maybe(() -> level.texts.isEmpty() ? "" : ",'highlight':{'fields':{'" + oneOf(level.texts) + "':{}}}")
                + maybe(() -> ",'sort':["
                        + (level.inner.isEmpty() || random.nextBoolean()
                                ? "{'" + column(level) + "':'desc'}"
                                : nestedSort(level))
                        + "]");
    }

    private String nestedSort(Level outer) {
        Level level = level(oneOf(outer.inner));
        String field = column(level);
        // With a filter, OpenSearch also counts the objects at other paths that include the field.
        String own = "{'path':'" + level.path + "'"
                + (random.nextBoolean() || field.contains("votes") ? "" : ",'filter':" + query(level, 1, false));
        String nested = outer.path.isEmpty() && level.path.equals("variants.offers") && random.nextBoolean()
                ? "{'path':'variants','filter':" + leaf(level("variants")) + ",'nested':" + own + "}}"
                : own + "}";
        String order = oneOf(List.of("asc", "desc"));
        // OpenSearch has left out the hit with the greatest sum.
        List<String> modes = level.numbers.contains(field)
                ? List.of("min", "max", order.equals("asc") ? "sum" : "max", "avg")
                : List.of("min", "max");
        return "{'" + field + "':{'order':'" + order + "','nested':" + nested
                + (random.nextBoolean() ? "" : ",'mode':'" + oneOf(modes) + "'") + maybe(() -> ",'missing':'_first'")
                + "}}";
    }

    private String across(Level from, int depth) {
        if (!from.inner.isEmpty() && (from.path.isEmpty() || random.nextBoolean())) {
            Level level = level(oneOf(from.inner));
            return "{'nested':{'path':'" + level.path + "'}" + within(level, depth) + "}";
        }
        String outer = from.path.substring(0, Math.max(0, from.path.lastIndexOf('.')));
        return LEVELS.containsKey(outer) && !outer.isEmpty() && random.nextBoolean()
                ? "{'reverse_nested':{'path':'" + outer + "'}" + within(level(outer), depth) + "}"
                : "{'reverse_nested':{}" + within(level(""), depth) + "}";
    }

    private String within(Level level, int depth) {
        return depth == 0
                ? ""
                : ",'aggs':{'b':" + aggregation(level, depth - 1) + maybe(() -> ",'c':" + aggregation(level, depth - 1))
                        + "}";
    }

    private String aggregation(Level level, int depth) {
        return switch (random.nextInt(9)) {
            case 0, 1 -> across(level, depth);
            case 2 -> "{'filter':" + query(level, 1, false) + within(level, depth) + "}";
            case 3 ->
                level.numbers.isEmpty() ? across(level, depth) : "{'stats':{'field':'" + oneOf(level.numbers) + "'}}";
            case 4 ->
                level.numbers.isEmpty()
                        ? across(level, depth)
                        : "{'range':{'field':'" + oneOf(level.numbers) + "','ranges':[{'to':3},{'from':3}]}"
                                + within(level, depth) + "}";
            case 5 ->
                level.unique.isEmpty() || (hasInnerHits && !level.path.isEmpty())
                        ? "{'cardinality':{'field':'" + column(level) + "'}}"
                        : "{'top_hits':{'size':2,'_source':['" + column(level) + "'],'sort':["
                                + maybe(() -> "'_score',") + "'" + level.unique + "']}}";
            default ->
                "{'terms':{'field':'" + column(level) + "','size':3,'shard_size':1000}" + within(level, depth) + "}";
        };
    }

    private String column(Level level) {
        return oneOf(Stream.concat(level.words.stream(), level.numbers.stream()).toList());
    }

    private static Level level(String path) {
        return requireNonNull(LEVELS.get(path));
    }

    private String word() {
        return oneOf(NestedCatalog.WORDS);
    }

    private boolean sometimes() {
        return random.nextInt(3) == 0;
    }

    private String maybe(Supplier<String> part) {
        return random.nextInt(4) == 0 ? part.get() : "";
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
