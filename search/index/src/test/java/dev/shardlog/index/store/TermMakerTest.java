package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.index.analysis.WorkMeter;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Documents and batches end by what is really made of them. JSON is written with single quotes. */
class TermMakerTest {
    private static final int SYNONYMS = 100;
    private static final int TAGS = 500;

    private final History history = new History();

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private static String listOf(int count, String value) {
        return "[" + String.join(",", Collections.nCopies(count, value)) + "]";
    }

    private Mapping create(String analyzer, String properties) {
        String body = "{'settings':{'analysis':{'analyzer':{'default':%s}}},'mappings':{'properties':%s}}"
                .formatted(analyzer, properties);
        history.state = history.state.apply(
                history.mappings.extend(history.state, "shop", Declaration.ofNewIndex(Json.read(json(body)))));
        return history.mappingOf("shop");
    }

    private static String synonyms(String stem, int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> stem + n)
                .collect(Collectors.joining(
                        ",", "{'tokenizer':'standard','filter':{'type':'synonym','synonyms':['tv=>", "']}}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            {'type':'text'}                                      ; '%s'
            {'type':'nested','properties':{'t':{'type':'text'}}} ; {'t':'%s'}
            """)
    void allTheTextsOfADocumentAndItsNestedObjectsHaveOneBound(String field, String value) throws IOException {
        Mapping mapping = create("{'tokenizer':'classic'}", "{'f':" + field + "}");
        byte[] source = json("{'f':"
                + listOf(1000, value.formatted("a-".repeat(1000))).replace("]", "," + value.formatted("oak") + "]")
                + "}");
        assertStopsAt(WorkMeter.MOST_STEPS, () -> assertTooManySteps(mapping, source, TermMaker.Bounds.LIMIT));
        long applied = WorkMeter.MOST_STEPS * 3 / 2;
        assertStopsAt(applied, () -> assertTooManySteps(mapping, source, TermMaker.Bounds.APPLIED));
        Cut cut = Cut.of(mapping, source);
        Row row = Row.of(DocumentKey.of(mapping.index(), "1"), 0, 1, 0, cut);
        try (Inverter inverter = new Inverter()) {
            assertStopsAt(applied, () -> inverter.add(row, cut.text(), mapping));
        }
    }

    private static void assertTooManySteps(Mapping mapping, byte[] source, TermMaker.Bounds bounds) {
        assertThat(TermMaker.tried(mapping, source, bounds).loss()).contains("analysing the document takes over");
    }

    /** The meter lacks the few steps that are counted for starting each text. */
    private static void assertStopsAt(long steps, IORunnable work) throws IOException {
        long before = WorkMeter.ofThread().steps();
        work.run();
        assertThat(WorkMeter.ofThread().steps() - before).isBetween(steps * 98 / 100, steps + 1);
    }

    private TermMaker completing(String filter, String input) {
        Mapping mapping = create(
                "{'tokenizer':'whitespace','filter':" + filter + "}",
                "{'f':{'type':'completion','analyzer':'default','preserve_separators':false,'max_input_length':250}}");
        return TermMaker.tried(mapping, json("{'f':'" + input + "'}"), TermMaker.Bounds.LIMIT);
    }

    @Test
    void theWaysThroughACompletionAreCounted() {
        TermMaker maker = completing("{'type':'synonym','synonyms':['a,b']}", "a ".repeat(10) + "c ".repeat(100));
        assertThat(maker.loss()).isNull();
        assertThat(maker.cost().steps()).as("1,024 ways through 100 words").isGreaterThan(1024L * 100 * 16);
    }

    @Test
    void waysThatSpellOneKeyAreWalkedOnce() {
        TermMaker maker =
                completing("{'type':'word_delimiter_graph','catenate_all':true}", "a-b ".repeat(30) + "c ".repeat(60));
        assertThat(maker.loss()).isNull();
        assertThat(maker.cost().steps()).isLessThan(100_000);
    }

    private Copy withTags() throws Exception {
        var _ = create(
                synonyms("television", SYNONYMS),
                "{'tags':{'type':'text'},'stock':{'type':'long'},'note':{'type':'keyword','index':false,'doc_values':false}}");
        Copy copy = new Copy(history, History.SHARDS, new Random(1), 200_000, List.of());
        for (int n = 0; n < 40; n++) {
            String source = "{'tags':%s,'stock':0,'note':'%s'}".formatted(listOf(TAGS, "'tv'"), "x".repeat(900));
            history.append(Write.upsert("shop", "id-" + n, new String(json(source), UTF_8)));
        }
        copy.apply(Integer.MAX_VALUE);
        return copy;
    }

    private static void assertFits(Copy copy, SegmentJob job) throws IOException {
        copy.built.add(job.build().get());
        long heapOfWords = (long) copy.built.getLast().documents() * TAGS * SYNONYMS * 4 * Long.BYTES;
        assertThat(heapOfWords).isBetween(1L, copy.store.jobs().batchBytes());
    }

    @Test
    void aBatchEndsByItsSynonyms() throws Exception {
        Copy copy = withTags();
        assertFits(copy, copy.store.jobs().freeze(0));
    }

    @Test
    void soDoesOneOfDocumentsFromACheckpoint() throws Exception {
        Copy copy = withTags();
        copy.checkpoint();
        copy.reopen();
        assertFits(copy, copy.store.jobs().freeze(0));
    }

    @Test
    void soDoesOneThatIndexesChangedDocumentsAgain() throws Exception {
        Copy copy = withTags();
        copy.settle();
        for (int n = 0; n < 40; n++) {
            history.append(Write.add("shop", "id-" + n, "{\"stock\":1}"));
        }
        copy.apply(Integer.MAX_VALUE);
        copy.store.jobs().limit(1000, Long.MAX_VALUE);
        assertFits(copy, copy.store.jobs().nextRelief());
        copy.settle();
        assertThat(copy.store.changedRowBytes()).isLessThan(1000);
    }

    @Test
    void theAnalysersOfManyShopsAreEachBuiltOnce() {
        Mapping any = create("{'tokenizer':'standard'}", "{}");
        List<Analysis> shops = IntStream.range(0, 20)
                .mapToObj(shop -> IntStream.range(0, 20_000)
                        .mapToObj(n -> "'a%dx%d,b%dx%d,c%dx%d'".formatted(shop, n, shop, n, shop, n))
                        .collect(Collectors.joining(
                                ",", "{'tokenizer':'standard','filter':{'type':'synonym','synonyms':[", "]}}")))
                .map(recipe -> any.analyses().define(Json.read(json(recipe))))
                .toList();
        AnalyzerCache cache = new AnalyzerCache(128 << 20);
        shops.forEach(cache::of);
        long before = WorkMeter.ofThread().buildingSteps();
        shops.forEach(cache::of);
        assertThat(WorkMeter.ofThread().buildingSteps()).isPositive().isEqualTo(before);
    }
}
