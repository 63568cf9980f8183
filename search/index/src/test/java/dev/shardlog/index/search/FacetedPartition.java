package dev.shardlog.index.search;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.columns.SegmentColumns;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.TieOrder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;

/** Segments of products with common words and many kinds of facet, under random writes and merges, beside a plain list of them. */
final class FacetedPartition implements AutoCloseable {
    static final List<String> KEYWORDS = List.of("brand", "category", "tags", "voltage", "state", "labels", "sale");
    static final List<String> NUMBERS = List.of("price", "sizes", "stock");
    static final int WORDS = 8;

    /** @param words a bit for each that it has */
    record Item(int words, Map<String, List<String>> keywords, Map<String, List<Long>> numbers) {}

    record Instant(View view, List<Item> items) {}

    /** @param items null where a document is dead */
    private record Segment(SegmentColumns columns, Item[] items) {}

    private final LiveColumns columns = new LiveColumns(Long.MAX_VALUE);
    private final List<Segment> segments = new ArrayList<>();
    private final SplittableRandom random;
    private int steps;

    FacetedPartition(long seed, int... sizes) throws IOException {
        this.random = new SplittableRandom(seed);
        for (int size : sizes) {
            install(Stream.generate(this::item).limit(size).toArray(Item[]::new));
        }
        columns.publish();
    }

    private Item item() {
        int words = 0;
        for (int word = 0; word < WORDS; word++) {
            words |= random.nextDouble() < 0.7 / (1 + word * word) ? 1 << word : 0;
        }
        Item item = new Item(words, new HashMap<>(), new HashMap<>());
        KEYWORDS.forEach(path -> item.keywords().put(path, keywords(path)));
        NUMBERS.forEach(path -> item.numbers().put(path, numbers(path)));
        return item;
    }

    private List<String> keywords(String path) {
        return switch (path) {
            case "brand" -> terms(random.nextInt(20) == 0 ? 0 : 1, 20_000);
            case "category" -> terms(1, 300);
            // A few have more than a row has room for.
            case "tags" -> terms(random.nextInt(300) == 0 ? 15 : random.nextInt(7), 2000);
            case "voltage" -> terms(random.nextInt(100) == 0 ? 1 : 0, 30);
            case "state" -> terms(random.nextInt(10) == 0 ? 0 : 1, 5);
            case "sale" -> random.nextInt(10) == 0 ? List.of() : List.of(String.valueOf(random.nextBoolean()));
            // Changes bring ever new ones, and more to a document.
            default -> terms(random.nextInt(steps == 0 ? 3 : 5), 10 + 100 * steps);
        };
    }

    private List<String> terms(int count, int among) {
        return random.doubles(count)
                .mapToObj(draw -> "t" + (int) Math.pow(among, draw))
                .distinct()
                .toList();
    }

    private List<Long> numbers(String path) {
        int count = path.equals("sizes") ? random.nextInt(3) : random.nextInt(30) == 0 ? 0 : 1;
        return IntStream.range(0, count)
                .mapToObj(any -> path.equals("price")
                        ? Math.round(2300 * Math.exp(random.nextGaussian()))
                        : random.nextLong(-3, 20))
                .toList();
    }

    synchronized Instant acquire() {
        return new Instant(
                columns.acquire(),
                segments.stream().flatMap(FacetedPartition::liveIn).toList());
    }

    private static Stream<Item> liveIn(Segment segment) {
        return Arrays.stream(segment.items()).filter(Objects::nonNull);
    }

    /** Makes a few writes, or a merge, and publishes. */
    synchronized void step() throws IOException {
        if (++steps % 100 == 0) {
            install(Stream.generate(this::item).limit(300).toArray(Item[]::new));
        } else if (steps % 450 == 1 && segments.size() > 2) {
            List<Segment> small = segments.subList(1, segments.size());
            Item[] moved = small.stream().flatMap(FacetedPartition::liveIn).toArray(Item[]::new);
            small.forEach(segment -> columns.drop(segment.columns()));
            small.clear();
            install(moved);
        }
        for (int writes = random.nextInt(40); writes > 0; writes--) {
            Segment segment = segments.get(random.nextInt(segments.size()));
            int doc = random.nextInt(segment.items().length);
            if (segment.items()[doc] != null) {
                change(segment, doc);
            }
        }
        columns.publish();
    }

    /** Brands and tags change seldom, and states and labels soon in most documents. */
    private void change(Segment segment, int doc) throws IOException {
        Item old = segment.items()[doc];
        Item item = new Item(old.words(), new HashMap<>(old.keywords()), new HashMap<>(old.numbers()));
        segment.items()[doc] = item;
        int kind = random.nextInt(100);
        if (kind < 5) {
            segment.items()[doc] = null;
            columns.kill(segment.columns(), doc);
        } else if (kind < 60) {
            String path = kind < 7 ? KEYWORDS.get(2 * (kind - 5)) : KEYWORDS.get(4 + random.nextInt(3));
            item.keywords().put(path, keywords(path));
            columns.setKeywords(
                    segment.columns(),
                    doc,
                    fieldOf(path),
                    false,
                    item.keywords().get(path));
        } else {
            String path = NUMBERS.get(random.nextInt(NUMBERS.size()));
            item.numbers().put(path, numbers(path));
            long[] values =
                    item.numbers().get(path).stream().mapToLong(value -> value).toArray();
            columns.setNumbers(segment.columns(), doc, fieldOf(path), values);
        }
    }

    private static String fieldOf(String path) {
        return Schema.scoped("shop", path);
    }

    private static List<IndexableField> fieldsOf(Item item, int doc) {
        List<IndexableField> fields = new ArrayList<>();
        fields.add(new StringField(Schema.INDEX, "shop", Field.Store.NO));
        fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash("d" + doc)));
        for (int word = 0; word < WORDS; word++) {
            if ((item.words() >> word & 1) != 0) {
                fields.add(new StringField(fieldOf(doc % 3 == 0 ? "title" : "text"), "w" + word, Field.Store.NO));
            }
        }
        item.keywords()
                .forEach((path, terms) -> terms.forEach(
                        term -> fields.add(new SortedSetDocValuesField(fieldOf(path), new BytesRef(term)))));
        item.numbers()
                .forEach((path, values) ->
                        values.forEach(value -> fields.add(new SortedNumericDocValuesField(fieldOf(path), value))));
        return fields;
    }

    private void install(Item[] items) throws IOException {
        Directory folder = new ByteBuffersDirectory();
        try (IndexWriter writer = ChangingPartition.writerOf(folder)) {
            for (int doc = 0; doc < items.length; doc++) {
                writer.addDocument(fieldsOf(items[doc], doc));
            }
        }
        try (DirectoryReader reader = DirectoryReader.open(folder)) {
            SegmentColumns segment = columns.prepare(reader.leaves().getFirst().reader(), () -> new SegmentDocuments() {
                @Override
                public Document read(int doc) {
                    return withoutSource(doc);
                }

                @Override
                public Document withoutSource(int doc) {
                    return new Document("d" + doc, 1, 1, new byte[0]);
                }
            });
            columns.add(segment);
            IntStream.range(0, items.length).forEach(doc -> columns.revive(segment, doc));
            segments.add(new Segment(segment, items));
        }
    }

    @Override
    public synchronized void close() throws IOException {
        columns.close();
    }
}
