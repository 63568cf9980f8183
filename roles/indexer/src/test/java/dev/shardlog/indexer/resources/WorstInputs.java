package dev.shardlog.indexer.resources;

import static dev.shardlog.indexer.Shops.analyzer;
import static dev.shardlog.indexer.Shops.joined;
import static dev.shardlog.indexer.Shops.normalizer;
import static dev.shardlog.indexer.Shops.synonyms;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.analysis.WorkMeter;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Shops;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The worst input that we know for each kind of analyser and field, as a program for {@link WorstInputsTest}. A new kind gets a row
 * here. JSON is written with single quotes.
 */
final class WorstInputs {
    private static final String TEXT = "{'type':'text'}";
    private static final String NORMALIZED = "{'type':'keyword','normalizer':'own'}";

    /** @param value gives the field's JSON, of at most about so many bytes */
    record Input(String name, String analysis, String field, IntFunction<String> value) {}

    private WorstInputs() {}

    private static IntFunction<String> repeated(String piece) {
        return bytes -> "'" + piece.repeat(bytes / piece.length()) + "'";
    }

    private static IntFunction<String> listed(String value) {
        return bytes -> "[" + joined(bytes / (value.length() + 1), n -> value) + "]";
    }

    private static String distinct(int bytes) {
        return "[" + joined(bytes / 7, n -> "" + (100_000 + n)) + "]";
    }

    private static String oneWord(int bytes) {
        return "'" + distinct(bytes).replaceAll("\\W", "") + "'";
    }

    private static String nineTimes(String field) {
        return field.replaceFirst("}$", ",'fields':{" + joined(8, n -> "'m" + n + "':" + field) + "}}");
    }

    private static Input cutBy(String tokenizer, IntFunction<String> value) {
        return new Input(tokenizer, analyzer("{'tokenizer':" + tokenizer + "}"), TEXT, value);
    }

    private static Input filtered(String name, String parts, IntFunction<String> value) {
        return new Input(name, analyzer("{'tokenizer':'whitespace'," + parts + "}"), TEXT, value);
    }

    static List<Input> all() {
        String many = synonyms("synonym", 150);
        String longer = "{'type':'pattern_replace','pattern':'1','replacement':'" + "x".repeat(500) + "'}";
        String completion = "{'type':'completion','analyzer':'default','contexts':[{'name':'c','type':'category'}]}";
        String included = "{'type':'nested','include_in_parent':true,'properties':{'f':%s}}";
        return List.of(
                new Input("standard", "{}", nineTimes(TEXT), repeated("1 ")),
                new Input("language", "{}", nineTimes("{'type':'text','analyzer':'cjk'}"), repeated("a ")),
                new Input("keywords", "{}", nineTimes("{'type':'keyword'}"), listed("1")),
                new Input("distinct keywords", "{}", nineTimes("{'type':'keyword'}"), WorstInputs::distinct),
                new Input("numbers", "{}", nineTimes("{'type':'long'}"), listed("1")),
                new Input("dates", "{}", nineTimes("{'type':'date'}"), listed("1")),
                new Input("booleans", "{}", nineTimes("{'type':'boolean'}"), listed("true")),
                new Input("fractions", "{}", nineTimes("{'type':'half_float'}"), listed("1")),
                new Input("points", "{}", nineTimes("{'type':'double','doc_values':false}"), listed("1")),
                new Input(
                        "null_value", "{}", "{'type':'keyword','null_value':'" + "x".repeat(64) + "'}", listed("null")),
                new Input("normaliser", normalizer(longer), nineTimes(NORMALIZED), listed("1")),
                new Input(
                        "copy_to",
                        analyzer("{'tokenizer':'standard','filter':" + many + "}"),
                        "{'type':'keyword','copy_to':'all'}",
                        listed("'tv'")),
                new Input(
                        "nested",
                        "{}",
                        included.formatted(included.formatted(included.formatted(nineTimes("{'type':'keyword'}")))),
                        bytes -> "{'f':{'f':{'f':" + distinct(bytes) + "}}}"),
                new Input(
                        "search_as_you_type",
                        "{}",
                        "{'type':'search_as_you_type','max_shingle_size':4}",
                        bytes -> "'" + distinct(bytes).replace(',', ' ') + "'"),
                new Input(
                        "completion's contexts",
                        analyzer("{'type':'simple'}"),
                        completion,
                        bytes -> "{'input':" + listed("'a'").apply(bytes / 2) + ",'contexts':{'c':"
                                + listed("''").apply(Math.min(12_000, bytes / 2)) + "}}"),
                new Input(
                        "completion's synonyms",
                        analyzer("{'tokenizer':'standard','filter':" + many + "}"),
                        completion,
                        listed("'tv'")),
                cutBy("'classic'", repeated("a-")),
                cutBy("'uax_url_email'", repeated("a/")),
                cutBy("{'type':'standard','max_token_length':8192}", repeated("_")),
                cutBy("'keyword'", WorstInputs::oneWord),
                cutBy("'path_hierarchy'", repeated("/a")),
                cutBy("{'type':'ngram','min_gram':200,'max_gram':256}", WorstInputs::oneWord),
                cutBy("{'type':'edge_ngram','max_gram':256,'token_chars':['letter']}", repeated("a".repeat(256) + " ")),
                cutBy("{'type':'pattern','pattern':'a.*b|a'}", repeated("a")),
                filtered("html_strip", "'char_filter':'html_strip'", repeated("<?")),
                filtered(
                        "mapping",
                        "'char_filter':{'type':'mapping','mappings':['a=>" + "b-".repeat(64) + "']}",
                        repeated("a    ")),
                filtered("replaced characters", "'char_filter':" + longer, repeated("1" + " ".repeat(20))),
                filtered(
                        "every character replaced",
                        "'char_filter':" + longer.replace("x".repeat(500), "x ".repeat(12)),
                        repeated("1")),
                filtered("replaced words", "'filter':" + longer, repeated("1 ")),
                filtered(
                        "stemmer_override",
                        "'filter':{'type':'stemmer_override','rules':['a=>" + "b".repeat(1000) + "']}",
                        repeated("a ")),
                filtered("synonyms", "'filter':" + many, repeated("tv ")),
                filtered(
                        "synonyms of synonyms",
                        "'filter':[" + many.replace("television", "tv,x") + "," + many + ",'flatten_graph']",
                        repeated("tv ")),
                filtered(
                        "graph",
                        "'filter':[" + synonyms("synonym_graph", 100).replace("sion", " ") + ",'flatten_graph']",
                        repeated("tv ")),
                filtered(
                        "shingles",
                        "'filter':[{'type':'shingle','max_shingle_size':8},'unique']",
                        bytes -> "'" + distinct(bytes).replace(',', ' ') + "'"),
                filtered("grams", "'filter':[{'type':'ngram','max_gram':50},'unique']", WorstInputs::oneWord),
                filtered(
                        "word_delimiter",
                        "'filter':{'type':'word_delimiter_graph','catenate_all':true,'preserve_original':true}",
                        repeated("a1")));
    }

    private static Write writeOf(Input input, String id, int bytes) {
        return Shops.upsert(id, "{'f':" + input.value().apply(bytes) + "}");
    }

    /** Logs a write, and one of another tenant, which must be found after bounded work. */
    private static void survive(Shops shops, Write write, int rules) {
        List<LogRecord> log = shops.rig.log.getFirst();
        long orders = shops.count("orders", "{'match_all':{}}");
        long before = WorkMeter.ofThread().steps();
        log.add(new LogRecord(log.size(), 0, write, rules));
        shops.rig.appendAll(List.of(Write.upsert("orders", "id-" + orders, "{}")));
        assertThat(shops.count("orders", "{'match_all':{}}")).isEqualTo(orders + 1);
        var _ = shops.documents();
        // It is analysed once to judge it, and once to index it.
        assertThat(WorkMeter.ofThread().steps() - before).isLessThanOrEqualTo(3 * WorkMeter.MOST_STEPS + 2);
    }

    /** Tries the largest document under earlier rules, and then ever smaller ones under the present rules, until one is taken. */
    private static void check(Input input) {
        Shops shops = new Shops(new Rig(1, 1, 1), input.analysis(), "{'f':" + input.field() + ",'all':" + TEXT + "}");
        int largest = Limits.DOCUMENT_BYTES - 100;
        survive(shops, writeOf(input, "old", largest), LogRecord.RARE_DATES_RULES);
        long documents = shops.documents();
        int bytes = largest;
        for (; shops.documents() == documents; bytes /= 2) {
            assertThat(bytes).as("a small document is taken").isGreaterThan(16);
            int rejections = shops.rejections().size();
            survive(shops, writeOf(input, "new", bytes), LogRecord.LATEST_RULES);
            assertThat(shops.documents() - documents + shops.rejections().size() - rejections)
                    .isOne();
        }
        assertThat(shops.rejections())
                .allMatch(reason -> reason.contains("cannot be indexed") || reason.contains("the limit"));
        System.out.println(input.name() + " takes " + 2 * bytes + " bytes");
    }

    /** Takes a number, and a count by which to divide the inputs. */
    public static void main(String[] arguments) {
        List<Input> inputs = all();
        for (int place = Integer.parseInt(arguments[0]);
                place < inputs.size();
                place += Integer.parseInt(arguments[1])) {
            System.out.println("trying " + inputs.get(place).name());
            check(inputs.get(place));
        }
    }
}
