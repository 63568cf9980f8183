package dev.shardlog.index.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingJson;
import dev.shardlog.documents.writes.Cut;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.sources.DocumentKey;
import dev.shardlog.index.sources.Row;
import dev.shardlog.index.text.InvertedText;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.miscellaneous.KeywordRepeatFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A segment must say exactly what Lucene's own writer would have made of the same documents. */
class InverterTest {
    private static final JsonMapper JSON =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
    private static final Mapping MAPPING = new Mapping("shop", 0, MappingJson.parse(JSON.readTree("""
            {"mappings": {"properties": {
              "title": {"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 20}}},
              "about": {"type": "text", "analyzer": "english"}, "rare": {"type": "text"},
              "tags": {"type": "keyword"}, "terms": {"type": "keyword", "doc_values": false},
              "ranks": {"type": "keyword", "index": false}, "sale": {"type": "boolean"},
              "price": {"type": "double"}, "points": {"type": "long", "doc_values": false},
              "column": {"type": "long", "index": false},
              "neither": {"type": "long", "index": false, "doc_values": false}}}}""")));
    private static final List<String> PIECES = List.of(
            " ",
            " ",
            " ",
            " ",
            "the",
            "of",
            "Running",
            "kettles",
            "OAK",
            "a",
            "z",
            "0",
            "42",
            ".",
            ":",
            "'",
            ",",
            ";",
            "-",
            "\"",
            "#",
            "*",
            "\n",
            "\0",
            "eightchr",
            "ninechars",
            "ninecharz");
    private static final List<String> RARE_PIECES = List.of(
            "_", "é", "İ", "’", "日本", "😀", "\u200d", " \u0301", " \u0e31", "🇩", "\u202f", "\ud800", "x".repeat(250));

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 3, 1", "3, 50, 1", "4, 6000, 1", "5, 2000, 4"})
    void randomDocumentsAreIndexedAsLuceneWould(long seed, int count, int segments) throws IOException {
        Random random = new Random(seed);
        assertSameAsLucene(Stream.generate(() -> document(random)).limit(count).toList(), segments);
    }

    @Test
    void everyAsciiCharacterBreaksOrJoinsWordsAsLuceneSays() throws IOException {
        List<String> sides = List.of("", "a", "Z", "7", ".", "a.", ",7");
        assertSameAsLucene(
                titled(IntStream.range(0, 128)
                        .boxed()
                        .flatMap(code -> sides.stream()
                                .flatMap(
                                        left -> sides.stream().map(right -> left + Character.toString(code) + right)))),
                1);
    }

    @Test
    void wordsAroundTheLongestAreCutAsLuceneCutsThem() throws IOException {
        assertSameAsLucene(
                titled(IntStream.range(248, 260)
                        .mapToObj("x"::repeat)
                        .flatMap(word -> Stream.of(word, word + ".y z", word + ".. y", "y " + word + "'"))),
                1);
    }

    @Test
    void synonymsShareAPositionAndAddNoLength() throws IOException {
        Analyzer doubling = new Analyzer() {
            @Override
            protected TokenStreamComponents createComponents(String field) {
                StandardTokenizer words = new StandardTokenizer();
                return new TokenStreamComponents(words, new PorterStemFilter(new KeywordRepeatFilter(words)));
            }
        };
        Directory stock = new ByteBuffersDirectory();
        Directory ours = new ByteBuffersDirectory();
        try (IndexWriter theirs = new IndexWriter(stock, new IndexWriterConfig(doubling));
                IndexWriter rest = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig());
                IndexWriter whole = new IndexWriter(ours, new IndexWriterConfig())) {
            theirs.addDocument(List.of(new TextField("title", "running oak kettles", Field.Store.NO)));
            rest.addDocument(List.of(new TextField("title", "", Field.Store.NO)));
            InvertedText text = new InvertedText();
            text.add(0, "title", "running oak kettles", doubling, false);
            try (DirectoryReader reader = DirectoryReader.open(rest)) {
                whole.addIndexes(SlowCodecReaderWrapper.wrap(
                        text.over(reader.leaves().getFirst().reader())));
            }
        }
        assertThat(listing(ours)).isEqualTo(listing(stock));
    }

    private static List<ObjectNode> titled(Stream<String> titles) {
        return titles.map(title -> JSON.createObjectNode().put("title", title)).toList();
    }

    private static ObjectNode document(Random random) {
        Supplier<Object> text = () -> text(random, 30);
        Supplier<Object> word = () -> text(random, 3);
        Supplier<Object> number = () -> random.nextLong() >> random.nextInt(Long.SIZE);
        ObjectNode document = JSON.createObjectNode();
        for (String name :
                List.of("title", "about", "tags", "terms", "ranks", "price", "points", "column", "neither")) {
            Supplier<Object> value = switch (MAPPING.fields().get(name).type()) {
                case TEXT -> text;
                case KEYWORD -> word;
                default -> number;
            };
            document.set(
                    name,
                    JSON.valueToTree(
                            Stream.generate(value).limit(random.nextInt(4)).toList()));
        }
        document.put("sale", random.nextBoolean());
        return random.nextInt(40) == 0 ? document.put("rare", text(random, 600)) : document;
    }

    private static String text(Random random, int most) {
        return IntStream.range(0, random.nextInt(most))
                .mapToObj(piece -> random.nextInt(60) == 0 ? RARE_PIECES : PIECES)
                .map(pieces -> pieces.get(random.nextInt(pieces.size())))
                .collect(Collectors.joining());
    }

    private static void assertSameAsLucene(List<ObjectNode> sources, int segments) throws IOException {
        Directory stock = new ByteBuffersDirectory();
        Directory inverted = new ByteBuffersDirectory();
        IndexWriterConfig inOrder = new IndexWriterConfig().setMergePolicy(new LogDocMergePolicy());
        try (IndexWriter theirs = new IndexWriter(
                        stock, new IndexWriterConfig(StockIndexing.analyzer(MAPPING)).setRAMBufferSizeMB(256));
                IndexWriter ours = new IndexWriter(inverted, inOrder)) {
            Inverter inverter = new Inverter();
            for (int n = 0; n < sources.size(); n++) {
                Document document = new Document("sku-" + n, n, n, JSON.writeValueAsBytes(sources.get(n)));
                theirs.addDocument(StockIndexing.fieldsOf(n % 3, MAPPING, document));
                Cut cut = Cut.of(MAPPING, document.source());
                inverter.add(Row.of(DocumentKey.of("shop", document.id()), n % 3, n, n, cut), cut.text(), MAPPING);
                if ((n + 1) % (sources.size() / segments) == 0) {
                    CodecReader batch = SlowCodecReaderWrapper.wrap(inverter.finish());
                    // The batch keeps all of a reader's contracts, not only those that writing it needs.
                    assertThat(CheckIndex.testPostings(batch, null).error).isNull();
                    assertThat(CheckIndex.testFieldNorms(batch, null, true).error)
                            .isNull();
                    ours.addIndexes(batch);
                    inverter.close();
                    inverter = new Inverter();
                }
            }
            inverter.close();
            ours.forceMerge(1);
        }
        try (CheckIndex check = new CheckIndex(inverted)) {
            check.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_SLOW_CHECKS);
            assertThat(check.checkIndex().clean).isTrue();
        }
        Map<String, List<String>> expected = listing(stock);
        Map<String, List<String>> found = listing(inverted);
        expected.keySet().forEach(field -> found.remove(Schema.wordsPastNormOf(field)));
        assertThat(found.keySet()).isEqualTo(expected.keySet());
        expected.forEach((field, lines) -> {
            for (int line = 0; line < lines.size(); line++) {
                assertThat(found.get(field).get(line)).as(field).isEqualTo(lines.get(line));
            }
            assertThat(found.get(field).size()).isEqualTo(lines.size());
        });
    }

    private static Map<String, List<String>> listing(Directory folder) throws IOException {
        try (DirectoryReader reader = DirectoryReader.open(folder)) {
            assertThat(reader.leaves()).hasSize(1);
            return Listing.of(reader.leaves().getFirst().reader());
        }
    }
}
