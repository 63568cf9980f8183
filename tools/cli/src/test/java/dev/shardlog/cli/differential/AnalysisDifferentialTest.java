package dev.shardlog.cli.differential;

import static dev.shardlog.cli.differential.Requests.object;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Expects the same tokens, matches and scores as OpenSearch from the analysers of {@code analysis.json}, and from the built-in ones. */
@Tag("outside")
@Tag("longest")
@ExtendWith(Servers.Shared.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class AnalysisDifferentialTest {
    private static final List<String> COMMON = List.of(
            "sofa",
            "Couch",
            "settee",
            "tv",
            "flat screen",
            "television",
            "oak desk",
            "bureau",
            "oak",
            "the",
            "with",
            "Wi-Fi",
            "wifi",
            "kettles");
    private static final List<String> RARE = List.of(
            "Crème",
            "creme",
            "l'été",
            "Größe",
            "Häuser",
            "XL500",
            "PowerShot2000",
            "10-20",
            "50%",
            "R&D",
            "Acme®",
            "<b>bold</b>",
            "running",
            "mice",
            "O'Neil's",
            "a/b/c",
            "red, green",
            "jo@example.com",
            "corriendo",
            "книги",
            "東京都");
    private static final String BUILT_IN = """
            standard simple whitespace keyword stop pattern snowball arabic armenian basque bengali brazilian bulgarian catalan cjk czech
            danish dutch english estonian finnish french galician german greek hindi hungarian indonesian irish italian latvian lithuanian
            norwegian persian portuguese romanian russian sorani spanish swedish turkish""";
    private static final String STEMMERS = """
            english light_english possessive_english porter2 french light_french minimal_french german german2 minimal_german dutch danish
            italian light_italian spanish light_spanish portuguese light_portuguese brazilian russian light_russian swedish czech turkish""";
    private static final String FILTERS =
            "ngram edge_ngram shingle word_delimiter word_delimiter_graph kstem snowball truncate limit apostrophe cjk_bigram decimal_digit";

    private final RandomGenerator random = new Random(SearchDifferentialTest.SEED);

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String text(int mostWords) {
        return Stream.generate(() -> any(random.nextInt(3) > 0 ? COMMON : RARE))
                .limit(random.nextInt(mostWords) + 1)
                .collect(Collectors.joining(" "));
    }

    /** Creates an index with a field for each analyser, and returns their names. */
    private static List<String> create(Twins twins, String index) throws IOException {
        JsonNode analysis = Api.JSON.readTree(IndexDifferentialTest.resource("analysis.json"));
        List<String> names = List.copyOf(analysis.get("analyzer").propertyNames());
        ObjectNode fields = object(
                "code",
                object("type", "keyword", "normalizer", "plain"),
                "unnormed",
                object("type", "text", "norms", false));
        names.forEach(name -> fields.set(
                name,
                object(
                        "type",
                        "text",
                        "analyzer",
                        name.equals("same_graph") ? "lower" : name,
                        "search_analyzer",
                        name.equals("edges") ? "lower" : name)));
        fields.set("same_too", fields.get("same_graph"));
        assertThat(twins.send(
                                "PUT",
                                index,
                                object(
                                                "settings",
                                                object("analysis", analysis),
                                                "mappings",
                                                object("properties", fields))
                                        .toString())
                        .status())
                .isEqualTo(200);
        twins.send("GET", index + "/_mapping", "");
        twins.assertAgreed();
        return names;
    }

    @Test
    void everyAnalyserFindsTheSameTokens(Servers servers) throws IOException {
        Twins twins = servers.twins();
        List<String> texts = List.of(String.join(" ", COMMON), String.join(" ", RARE));
        for (String name : create(twins, "/tokens")) {
            twins.send(
                    "POST",
                    "/tokens/_analyze",
                    object("analyzer", name, "text", texts).toString());
        }
        twins.send(
                "POST",
                "/tokens/_analyze",
                object("field", "code", "text", " R&D Crème").toString());
        for (String name : BUILT_IN.split("\\s+", -1)) {
            twins.send(
                    "POST", "/_analyze", object("analyzer", name, "text", texts).toString());
        }
        Stream.<Object>concat(
                        Stream.of(STEMMERS.split("\\s+")).map(name -> object("type", "stemmer", "language", name)),
                        Stream.of(FILTERS.split(" ")))
                .forEach(filter -> twins.send(
                        "POST",
                        "/_analyze",
                        object("tokenizer", "whitespace", "filter", List.of("lowercase", filter), "text", texts)
                                .toString()));
        twins.assertAgreed();
    }

    @Test
    void generatedSearchesMatchAndScoreAlike(Servers servers) throws IOException {
        Twins twins = servers.twins();
        List<String> fields = Stream.concat(create(twins, "/analysed").stream(), Stream.of("unnormed", "same_too"))
                .toList();
        StringBuilder bulk = new StringBuilder();
        for (int id = 0; id < 200; id++) {
            ObjectNode document = object("code", text(1));
            fields.forEach(field -> document.put(field, text(6)));
            bulk.append(object("index", object("_id", "p" + id)))
                    .append('\n')
                    .append(document)
                    .append('\n');
        }
        // OpenSearch's own default. On busy cores, so many cold analysers can take longer than our 8 s.
        twins.send("POST", "/analysed/_bulk?refresh=true&timeout=60s", bulk.toString());
        for (int i = 0; i < SearchDifferentialTest.SEARCHES; i++) {
            var query = query(random.nextInt(4) == 0 ? "same_graph" : any(fields));
            twins.search("/analysed/_search", object("query", query, "_source", false, "track_total_hits", true));
            if (i % 3 == 0) {
                twins.send("POST", "/analysed/_count", object("query", query).toString());
            }
        }
        twins.send(
                "POST",
                "/analysed/_update/p1?refresh=true",
                object("doc", object("code", "NEW Größe")).toString());
        twins.send(
                "POST",
                "/analysed/_search",
                object("size", 0, "aggs", object("codes", object("terms", object("field", "code", "size", 100))))
                        .toString());
        for (String field : List.of("same", "same_graph", "edges", "marked")) {
            for (String kind : List.of("match", "match_phrase")) {
                twins.send(
                        "POST",
                        "/analysed/_search?sort=_id&_source=false",
                        object(
                                        "query",
                                        object(kind, object(field, "sofa tv")),
                                        "highlight",
                                        object("fields", object(field, object())))
                                .toString());
            }
        }
        twins.assertAgreed();
    }

    private ObjectNode query(String field) {
        String text = text(3);
        return switch (random.nextInt(10)) {
            case 0 -> object("match", object(field, text));
            case 1 -> object("match", object(field, object("query", text, "operator", "and")));
            case 2 -> object("match", object(field, object("query", text, "minimum_should_match", "67%")));
            case 3 -> object("match_phrase", object(field, object("query", text, "slop", random.nextInt(3))));
            case 4 -> object("match_phrase_prefix", object(field, text));
            case 5 -> object("match_bool_prefix", object(field, text));
            case 6 ->
                object(
                        "multi_match",
                        object(
                                "query",
                                text,
                                "fields",
                                List.of(field, "same_too^2"),
                                "type",
                                any(List.of("cross_fields", "most_fields", "phrase"))));
            case 7 -> object("simple_query_string", object("query", text, "fields", List.of(field)));
            case 8 -> object(any(List.of("term", "match", "prefix")), object("code", text(1).toUpperCase(Locale.ROOT)));
            default -> object("wildcard", object("code", text(1).substring(0, 2) + "*"));
        };
    }
}
