package dev.shardlog.testkit;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws JSON text with the Unicode, numbers, names and shapes that have broken parsers and indexes. */
public final class OddInput {
    private static final List<String> NAMES =
            List.of("a", "b", "c", "n", "a.b", "a.b.c", "b.n", "price", "t", "t.keyword");
    private static final List<String> ODD_NAMES = List.of(
            "",
            " ",
            ".",
            "a.",
            ".a",
            "a..b",
            "_id",
            "_source.x",
            "é",
            "e\\u0301",
            "\\u0061",
            "a\\u0000",
            "\\u0000a",
            "😀",
            "\\ud83d",
            "\\ude00x",
            "\\ud83d\\ude00",
            "\\ufffd",
            "\\uffff",
            "a/b",
            "a#1",
            "*",
            "\\\"",
            "price.",
            "until",
            "x".repeat(513),
            "語".repeat(500),
            "a.".repeat(19) + "z",
            "d.".repeat(30) + "z");
    private static final List<String> NUMBERS = List.of(
            "0",
            "-0",
            "-0.0",
            "1",
            "24",
            "24.99",
            "24.0",
            "1e3",
            "1E-400",
            "1e308",
            "1e309",
            "12e3456789012",
            "1e-2147483648",
            "0e99999999999",
            "1e1000",
            "1e-1000",
            "9007199254740993",
            "9223372036854775807",
            "-9223372036854775808",
            "9223372036854775808",
            "9".repeat(999),
            "0." + "3".repeat(990),
            "4.9e-324");
    private static final List<String> TEXTS = List.of(
            "",
            " ",
            "oak lamp",
            "oak~ (l?mp* OR -a:[1 TO *]^2) /o.k/",
            "(a{999}){999}",
            "now+999999999y/w",
            "true",
            "7",
            " 19.99 ",
            "NaN",
            "-Infinity",
            "١٢",
            "2027-01-05",
            "2027-02-30",
            "0000-01",
            "-0001-11-30T00:00:00+00:19:32",
            "+999999999-12-31",
            "-999999999-01-01T00GMT",
            "9999-12-31T23:59:59.999999999+18:00",
            "oak \\ud83d",
            "\\ude00\\ud83d",
            "\\u0000",
            "İß😀\\u200d",
            "\\\\\\\"}",
            "\\ud83d".repeat(11_000),
            "é".repeat(17_000),
            "a".repeat(300));
    private static final List<String> IDS =
            List.of("1", "2", "3", "4", "5", "é", "a/b", "😀", "\\u0000", "x".repeat(512));

    private final RandomGenerator random;

    public OddInput(RandomGenerator random) {
        this.random = random;
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public String id() {
        return quoted(random.nextInt(200) == 0 ? "\\ud83d" : oneOf(IDS));
    }

    public String name() {
        return quoted(
                switch (random.nextInt(12)) {
                    case 0 -> oneOf(ODD_NAMES);
                    case 1, 2 -> "group_" + random.nextInt(6) + "_price_" + random.nextInt(20);
                    default -> oneOf(NAMES);
                });
    }

    public String scalar() {
        return switch (random.nextInt(8)) {
            case 0 -> oneOf(List.of("null", "true", "false"));
            case 1, 2 -> quoted(oneOf(TEXTS));
            case 3 -> quoted(oneOf(NUMBERS));
            default -> number();
        };
    }

    private String number() {
        return random.nextBoolean() ? oneOf(NUMBERS) : Integer.toString(random.nextInt(-3, 30));
    }

    public String document() {
        return object(() -> value(1));
    }

    /** The doc of a write of one nested object. */
    public String nested(String values) {
        return random.nextInt(30) == 0
                ? document()
                : "{\"path\":" + (random.nextInt(4) == 0 ? name() : "\"a\"") + ",\"key\":{"
                        + (random.nextInt(4) == 0 ? name() + ":" + scalar() : "\"k\":" + random.nextInt(2))
                        + "},\"values\":" + values + "}";
    }

    /** A document with objects at the path {@code a}, for {@link #nested} to find. */
    public String parent() {
        return "{\"a\":[{\"k\":0,\"b\":" + several(this::document, "[", "]") + "}," + document() + ",{\"k\":1}]}";
    }

    public String amounts() {
        return object(this::number);
    }

    private String value(int depth) {
        return switch (random.nextInt(4 + 4 * depth)) {
            case 0 -> object(() -> value(depth + 1));
            case 1 -> several(() -> value(depth + 1), "[", "]");
            case 3 ->
                random.nextInt(3) > 0
                        ? scalar()
                        : "{\"input\":" + value(depth + 1)
                                + oneOf(List.of(
                                        "}",
                                        ",\"weight\":" + number() + "}",
                                        ",\"contexts\":{\"k\":" + scalar() + "}}"));
            case 2 -> {
                int levels = random.nextInt(10) == 0 ? random.nextInt(16, 20) : 0;
                yield "[".repeat(levels) + scalar() + "]".repeat(levels);
            }
            default -> scalar();
        };
    }

    private String object(Supplier<String> values) {
        return several(() -> name() + oneOf(List.of(":", " :\t")) + values.get(), "{", "}");
    }

    private String several(Supplier<String> each, String open, String close) {
        return Stream.generate(each).limit(random.nextInt(3)).collect(Collectors.joining(" ,", open, close));
    }

    public String search() {
        String field = name();
        String query = oneOf(List.of(
                "{'term':{F:V}}",
                "{'match':{F:V}}",
                "{'term':{'_index':V}}",
                "{'terms':{F:[V,1]}}",
                "{'range':{F:{'gt':V}}}",
                "{'range':{F:{'lte':V}}}",
                "{'exists':{'field':F}}",
                "{'prefix':{F:V}}",
                "{'match_phrase':{F:V}}",
                "{'multi_match':{'query':V}}",
                "{'wildcard':{F:V}}",
                "{'regexp':{F:{'value':V,'case_insensitive':true}}}",
                "{'match_phrase_prefix':{F:V}}",
                "{'match_bool_prefix':{F:{'query':V,'_name':F}}}",
                "{'query_string':{'query':V}}",
                "{'simple_query_string':{'query':V,'fields':[F]}}",
                "{'wrapper':{'query':V}}",
                "{'fuzzy':{F:V}}",
                "{'nested':{'path':'a','query':{'bool':{'must_not':{'term':{F:V}}}},'inner_hits':{'sort':{F:{'unmapped_type':'long'}}}}}",
                "{'nested':{'path':F,'query':{'match_all':{}},'score_mode':'sum','inner_hits':{'name':V,'_source':F}}}",
                "{'nested':{'path':'a.b','query':{'match_all':{}},'inner_hits':{'explain':true,'highlight':{'fields':{'*':{}},'no_match_size':2}}}}",
                "{'range':{F:{'gte':V,'time_zone':'Asia/Tokyo'}}}",
                "{'range':{F:{'lt':'2027','format':V}}}",
                "{'function_score':{'field_value_factor':{'field':F,'missing':V,'modifier':'square'}}}",
                "{'function_score':{'gauss':{F:{'origin':V,'scale':V}},'min_score':0.5}}",
                "{'function_score':{'random_score':{'seed':V},'weight':V}}",
                "{'boosting':{'positive':{'match_all':{}},'negative':{'exists':{'field':F}},'negative_boost':V}}"));
        String rest = oneOf(List.of(
                "'size':3",
                "'indices_boost':[{'d*':V},{F:2}]",
                "'fields':[F,'*'],'timeout':'0ms'",
                "'fields':[{'field':F,'format':V}],'stored_fields':'*'",
                "'suggest':{'x':{'prefix':V,'completion':{'field':'a','skip_duplicates':true}}}",
                "'suggest':{'x':{'prefix':V,'completion':{'field':'t.hint','fuzzy':{'fuzziness':2,'prefix_length':0}}}}",
                "'suggest':{'x':{'prefix':'oak','completion':{'field':'c','fuzzy':{'unicode_aware':true},'contexts':{'k':[V]}}}}",
                "'aggs':{'x':{'date_range':{'field':F,'ranges':[{'to':V}]}}}",
                "'sort':'_doc','search_after':[V]",
                "'collapse':{'field':F,'inner_hits':{'name':V}}",
                "'docvalue_fields':[F],'stored_fields':V",
                "'explain':true",
                "'rescore':{'window_size':V,'query':{'rescore_query':{'match':{F:V}}}}",
                "'rescore':[{'query':{'rescore_query':{'query_string':{'query':V}},'query_weight':V,'score_mode':'multiply'}}]",
                "'collapse':{'field':F,'inner_hits':{'name':'n','size':V}}",
                "'aggs':{'x':{'terms':{'field':F,'include':V,'order':{'y':'asc'}},'aggs':{'y':{'nested':{'path':'a'}}}}}",
                "'highlight':{'fields':{'*':{}},'require_field_match':false,'fragment_size':3,'no_match_size':2}",
                "'slice':{'id':V,'max':30}",
                "'suggest':{'text':V,'x':{'term':{'field':F}},'y':{'phrase':{'field':F,'gram_size':2}}}",
                "'aggs':{'x':{'cardinality':{'field':F,'missing':V}},'y':{'missing':{'field':F}}}",
                "'aggs':{'x':{'global':{},'aggs':{'y':{'extended_stats':{'field':F,'sigma':V}}}}}",
                "'aggs':{'x':{'terms':{'field':F,'exclude':V},'aggs':{'y':{'top_hits':{}}}}}",
                "'aggs':{'x':{'filters':{'filters':{F:{'term':{F:V}}},'other_bucket':true}}}",
                "'aggs':{'x':{'date_histogram':{'field':F,'calendar_interval':'year','min_doc_count':1,'missing':V}}}",
                "'aggs':{'x':{'date_histogram':{'field':F,'fixed_interval':'9d','time_zone':'CET','extended_bounds':{'min':V}}}}",
                "'sort':{F:'desc'}",
                "'sort':{F:{'mode':'avg','nested':{'path':'a','filter':{'match':{F:V}}}}}",
                "'aggs':{'x':{'nested':{'path':F},'aggs':{'y':{'top_hits':{}},'z':{'reverse_nested':{}}}}}",
                "'aggs':{'x':{'nested':{'path':'a.b'},'aggs':{'y':{'terms':{'field':F},'aggs':{'z':{'reverse_nested':{'path':'a'},'aggs':{'t':{'top_hits':{}}}}}}}}}",
                "'sort':{F:{'missing':V}}",
                "'sort':[F],'search_after':[V]",
                "'aggs':{F:{'terms':{'field':F}}}",
                "'aggs':{'x':{'stats':{'field':F,'missing':V}}}",
                "'aggs':{'x':{'histogram':{'field':F,'interval':V}}}",
                "'aggs':{'x':{'range':{'field':F,'ranges':[{'from':V}]}}}"));
        String template =
                oneOf(List.of("{'query':" + query + "}", "{" + rest + "}", "{'query':" + query + "," + rest + "}"));
        return template.replace('\'', '"').replace("F", field).replace("V", scalar());
    }

    private static String quoted(String text) {
        return '"' + text + '"';
    }
}
