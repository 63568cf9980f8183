package dev.shardlog.cli.differential;

import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Makes random searches with what a storefront adds to plain ones. Every sort ends in the id, so the answers must be equal. */
final class StorefrontRequests extends Requests {
    StorefrontRequests(RandomGenerator random, JsonNode mapping, Catalog catalog) {
        super(random, mapping, catalog);
    }

    @Override
    ObjectNode search() {
        ObjectNode search = object(
                "query",
                one(typed(), typed(), scored(), named()),
                "_source",
                false,
                "size",
                one(3, 10, 40),
                "sort",
                order());
        maybe(2, search, "track_scores", () -> true);
        maybe(3, search, "collapse", () -> object("field", one("line", "series")));
        // Within functions, OpenSearch does not mark the endings of a phrase prefix.
        if (!search.get("query").toString().matches(".*(function_score|boosting).*match_phrase_prefix.*")) {
            maybe(2, search, "highlight", this::highlight);
        }
        maybe(5, search, "docvalue_fields", () -> List.of(column("keyword|long|integer|float|date")));
        maybe(
                2,
                search,
                "aggs",
                () -> object("a", one(facet(), metric(), object("global", object(), "aggs", object("b", facet())))));
        // OpenSearch fails to score hits that its query has not found.
        if (search.at("/aggs/a").has("global")) {
            search.get("aggs").findParents("track_scores").forEach(hits -> ((ObjectNode) hits).remove("track_scores"));
        }
        return search;
    }

    private List<Object> order() {
        return List.of(object(column(".*"), one("asc", "desc")), "_id");
    }

    /** What a shopper may be in the middle of typing. */
    private ObjectNode typed() {
        String text = field("text");
        String words = words(text);
        String unfinished = start(words, Math.max(4, words.length() - random.nextInt(3)));
        String string = field("text|keyword");
        String first = start(term(string).asString().replaceAll("[^\\w ]", ""), 7);
        return one(
                object("match", object(text, words)),
                object("match_phrase", object(text, object("query", words, "slop", one(0, 2)))),
                object("match_bool_prefix", object(text, object("query", unfinished, "operator", one("and", "or")))),
                // OpenSearch takes its expansions segment by segment, so here they are not cut off.
                object(
                        "match_phrase_prefix",
                        object(text, object("query", unfinished, "slop", one(0, 1), "max_expansions", 500))),
                object("wildcard", object(string, one(first + "*", "*" + first, first + "?"))),
                object("regexp", object(string, first + one(".*", "[0-9]{1,2}", "(s|)"))),
                object(
                        "query_string",
                        object(
                                "query",
                                plain(words) + one(" AND ", " OR ", " -") + plain(words(text)),
                                "fields",
                                List.of(text, "about^2"))),
                object(
                        "simple_query_string",
                        object(
                                "query",
                                words + one(" + ", " | ", " -") + plain(unfinished) + "*",
                                "fields",
                                List.of(text, "title^2"))));
    }

    private static String plain(String words) {
        return words.replaceAll("[^\\w ]", "x");
    }

    ObjectNode scored() {
        ObjectNode options = object(
                "query",
                typed(),
                "functions",
                some(3, this::function),
                "score_mode",
                one("multiply", "sum", "avg", "first", "max", "min"),
                "boost_mode",
                one("multiply", "replace", "sum", "avg", "max", "min"));
        maybe(4, options, "max_boost", () -> 2.5);
        maybe(5, options, "min_score", () -> 1.23456);
        maybe(5, options, "boost", () -> 2);
        return one(
                object("function_score", options),
                object("function_score", options),
                object("bool", object("should", List.of(object("function_score", options), typed()))),
                object("boosting", object("positive", typed(), "negative", query(0), "negative_boost", 0.25)));
    }

    private ObjectNode function() {
        ObjectNode function = one(
                object("weight", 3),
                object(
                        "field_value_factor",
                        object(
                                "field",
                                one("price", "sizes"),
                                "missing",
                                12,
                                "factor",
                                10.5,
                                "modifier",
                                one(
                                        "none",
                                        "log",
                                        "log1p",
                                        "log2p",
                                        "ln",
                                        "ln1p",
                                        "ln2p",
                                        "square",
                                        "sqrt",
                                        "reciprocal"))),
                object(
                        one("gauss", "exp", "linear"),
                        object(
                                one("price", "stock", "weight"),
                                object("origin", 20, "scale", 60, "offset", one(0, 5)))));
        maybe(2, function, "weight", () -> one(0.5, 2));
        maybe(2, function, "filter", () -> query(0));
        return function;
    }

    private ObjectNode named() {
        return object(
                "bool",
                object(
                        "should",
                        List.of(
                                object("bool", object("must", typed(), "_name", "a")),
                                object("constant_score", object("filter", typed(), "_name", "b")))));
    }

    private ObjectNode highlight() {
        ObjectNode options = object("fields", object(one("*", "story", "title*"), object()));
        maybe(2, options, "fragment_size", () -> one(0, 10, 40, 150));
        maybe(2, options, "number_of_fragments", () -> random.nextInt(4));
        maybe(4, options, "no_match_size", () -> 20);
        return options;
    }

    private ObjectNode facet() {
        ObjectNode dates = one(
                        object("calendar_interval", one("day", "week", "month")),
                        object("fixed_interval", one("36h", "7d")))
                .put("field", "added");
        maybe(2, dates, "time_zone", () -> one("-05:00", "America/New_York", "Asia/Kolkata"));
        maybe(4, dates, "offset", () -> "+3h");
        maybe(2, dates, "min_doc_count", () -> 1);
        ObjectNode facet = one(
                object("date_histogram", dates),
                object(
                        "filters",
                        object("filters", object("x", query(0), "y", typed()), "other_bucket", random.nextBoolean())),
                object(
                        "terms",
                        object(
                                "field",
                                "brand",
                                one("include", "exclude"),
                                one(".*1.*", some(3, () -> value("brand"))))));
        maybe(2, facet, "aggs", () -> object("m", metric()));
        return facet;
    }

    private ObjectNode metric() {
        return one(
                object("cardinality", object("field", column(".*"))),
                object("extended_stats", object("field", one("stock", "sizes"))),
                object(
                        "top_hits",
                        object("size", 2, "sort", order(), "_source", "price", "track_scores", random.nextBoolean())));
    }
}
