package dev.shardlog.index.search;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Values;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.columns.SegmentColumns;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.matching.Budget;
import dev.shardlog.index.matching.SegmentWorkers;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.BucketOrder;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.Buckets.Bucket;
import dev.shardlog.query.aggregations.HistogramAggregation;
import dev.shardlog.query.aggregations.Statistic;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.hits.FetchOptions;
import dev.shardlog.query.hits.Paging;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SortOrder;
import dev.shardlog.query.model.TieOrder;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.queries.NumberRange;
import dev.shardlog.query.queries.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Columns that are large enough for sketches and shortcuts, in several partitions, answer as a plain list does. */
@Tag("slow")
class SketchedSearchTest {
    private static final int SEARCHES = 25;
    private static final int TOP = 10;
    private static final int LOTS = 1000;
    private static final String PRICE = Schema.scoped("shop", "price");

    enum Prices {
        LOGNORMAL(FieldType.DOUBLE, 10),
        SIGNED(FieldType.DOUBLE, 10),
        CENTS(FieldType.LONG, 1000),
        NEAR_THE_LEAST(FieldType.LONG, 0x1p40),
        ANY(FieldType.LONG, 0x1p58);

        final FieldType type;
        final double interval;

        Prices(FieldType type, double interval) {
            this.type = type;
            this.interval = interval;
        }

        /** Null for none. */
        Long draw(RandomGenerator random) {
            long cents = Math.round(2300 * Math.exp(random.nextGaussian()));
            long price = switch (this) {
                case LOGNORMAL -> Values.ordered(random.nextInt(20) == 0 ? 0 : cents / 100.0);
                case SIGNED -> Values.ordered((cents - 2000) / 100.0);
                case CENTS -> cents;
                case NEAR_THE_LEAST -> Long.MIN_VALUE + (cents << 30);
                case ANY -> random.nextLong() << 12;
            };
            return random.nextInt(30) == 0 ? null : price;
        }
    }

    /** @param lot lets a search choose a share of the items */
    private record Item(String id, int lot, String brand, Long price) {
        /** So few have one that its column is sparse. */
        Stream<String> voltage() {
            return lot % 100 == 1 ? Stream.of("v" + id.hashCode() % 30) : Stream.of();
        }

        /** None to six, and now and then more than a shortcut has room for. */
        List<String> tags() {
            return new SplittableRandom(id.hashCode())
                    .ints(lot % 50 == 0 ? 20 : lot % 7, 0, 40)
                    .distinct()
                    .mapToObj(tag -> "t" + tag)
                    .toList();
        }
    }

    private static final class Partition {
        final LiveColumns columns = new LiveColumns(Long.MAX_VALUE);
        final SegmentColumns segment;
        final Item[] items;

        Partition(Item[] items) throws IOException {
            this.items = items;
            Directory folder = new ByteBuffersDirectory();
            try (IndexWriter writer = ChangingPartition.writerOf(folder)) {
                for (Item item : items) {
                    writer.addDocument(fieldsOf(item));
                }
            }
            try (DirectoryReader reader = DirectoryReader.open(folder)) {
                segment = columns.prepare(reader.leaves().getFirst().reader(), () -> new SegmentDocuments() {
                    @Override
                    public Document read(int doc) {
                        return withoutSource(doc);
                    }

                    @Override
                    public Document withoutSource(int doc) {
                        return new Document(items[doc].id(), 1, 1, new byte[0]);
                    }
                });
                columns.add(segment);
            }
            for (int doc = 0; doc < items.length; doc++) {
                columns.revive(segment, doc);
            }
            columns.publish();
        }

        static List<IndexableField> fieldsOf(Item item) {
            List<IndexableField> fields = new ArrayList<>();
            fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash(item.id())));
            fields.add(new SortedNumericDocValuesField(Schema.scoped("shop", "lot"), item.lot()));
            if (item.brand() != null) {
                fields.add(new SortedSetDocValuesField(Schema.scoped("shop", "brand"), new BytesRef(item.brand())));
            }
            item.tags()
                    .forEach(tag ->
                            fields.add(new SortedSetDocValuesField(Schema.scoped("shop", "tags"), new BytesRef(tag))));
            item.voltage()
                    .forEach(volts -> fields.add(
                            new SortedSetDocValuesField(Schema.scoped("shop", "voltage"), new BytesRef(volts))));
            if (item.price() != null) {
                fields.add(new SortedNumericDocValuesField(PRICE, item.price()));
            }
            return fields;
        }

        boolean reprice(Prices prices, RandomGenerator random) throws IOException {
            for (int write = 1; write <= 1000; write++) {
                int doc = random.nextInt(items.length);
                Long price = prices.draw(random);
                items[doc] = new Item(items[doc].id(), items[doc].lot(), items[doc].brand(), price);
                columns.setNumbers(segment, doc, PRICE, price == null ? new long[0] : new long[] {price});
                if (write % 20 == 0) {
                    columns.publish();
                }
            }
            return true;
        }
    }

    /** With a million brands, their numbers outgrow two bytes in the midst of a search. */
    @ParameterizedTest(name = "{0} prices, {1} items in each partition, {2} brands")
    @CsvSource({
        "LOGNORMAL, 6000, 3000",
        "SIGNED, 3000, 5",
        "CENTS, 30000, 1000000",
        "NEAR_THE_LEAST, 3000, 300",
        "ANY, 3000, 50"
    })
    void facetsRangesAndSortsAreExactWhilePricesChange(Prices prices, int size, int brands) throws Exception {
        SplittableRandom random = new SplittableRandom(prices.name().hashCode());
        List<Partition> partitions = new ArrayList<>();
        for (String name : List.of("a", "b", "c")) {
            Item[] items = new Item[size];
            Arrays.setAll(items, doc -> {
                String brand = "b" + random.nextInt(random.nextInt(10) == 0 ? 4 : brands);
                return new Item(name + doc, random.nextInt(LOTS), doc % 30 == 0 ? null : brand, prices.draw(random));
            });
            partitions.add(new Partition(items));
        }

        long[] usual = endsOf(prices, random);
        try (ExecutorService others = Executors.newCachedThreadPool()) {
            Finder finder = new Finder(new SegmentWorkers(others, 2, 1), 1 << 30);
            for (int i = 0; i < SEARCHES; i++) {
                List<View> views =
                        partitions.stream().map(each -> each.columns.acquire()).toList();
                List<Item> items = partitions.stream()
                        .flatMap(each -> Stream.of(each.items))
                        .toList();
                // One has moved on since its view, one does so during the search, and one never changes.
                assertThat(partitions.get(0).reprice(prices, random)).isTrue();
                RandomGenerator its = random.split();
                Future<?> writes = others.submit(() -> partitions.get(1).reprice(prices, its));

                check(finder, views, items, prices, random);
                checkHotRange(finder, views, items, usual);

                writes.get();
                views.forEach(View::close);
            }
        }
    }

    private static long[] endsOf(Prices prices, RandomGenerator random) {
        return Stream.generate(() -> prices.draw(random))
                .flatMap(Stream::ofNullable)
                .limit(2)
                .mapToLong(price -> price)
                .sorted()
                .toArray();
    }

    /** Searches that repeat a range soon get bits for it, which the changes since have to keep right. */
    private static void checkHotRange(Finder finder, List<View> views, List<Item> items, long[] ends)
            throws IOException {
        Search search = Search.counting(List.of(new Search.Scope(
                "shop", new NumberRange("price", Query.Access.COLUMN, ends[0], ends[1]), null, List.of())));
        for (int again = 0; again < 3; again++) {
            assertThat(finder.search(views, search, null, new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30))
                            .parts()
                            .getFirst()
                            .total())
                    .isEqualTo(items.stream()
                            .filter(item -> item.price() != null && item.price() >= ends[0] && item.price() <= ends[1])
                            .count());
        }
    }

    private static void check(Finder finder, List<View> views, List<Item> items, Prices prices, RandomGenerator random)
            throws IOException {
        long[] ends = endsOf(prices, random);
        int lots = LOTS >> random.nextInt(6);
        boolean byPrice = random.nextInt(3) == 0;
        Query query = byPrice
                ? new NumberRange("price", Query.Access.COLUMN, ends[0], ends[1])
                : new NumberRange("lot", Query.Access.COLUMN, 0, lots);
        List<Item> matches = items.stream()
                .filter(item -> byPrice
                        ? item.price() != null && item.price() >= ends[0] && item.price() <= ends[1]
                        : item.lot() <= lots)
                .toList();

        SearchColumn price = new SearchColumn("price", prices.type);
        SortOrder order = new SortOrder(
                SortOrder.By.COLUMN,
                price,
                random.nextBoolean(),
                false,
                random.nextBoolean() ? Long.MAX_VALUE : ends[0]);
        List<Aggregation> facets = Stream.<Aggregation.Shape>of(
                        new HistogramAggregation(price, null, prices.interval, 0, 1, 1, 0, 0, false),
                        commonestOf("brand"),
                        commonestOf("tags"),
                        commonestOf("voltage"))
                .map(shape -> new Aggregation("a", shape, List.of()))
                .toList();
        Search search = new Search(
                List.of(new Search.Scope("shop", query, null, List.of())),
                new Paging(List.of(order), List.of(), 0, TOP, Integer.MAX_VALUE, true, false),
                FetchOptions.IDS,
                facets,
                null);

        IndexerMessages.Part found = finder.search(
                        views, search, null, new Budget(new SearchMemory(1 << 30).reserve(), 1 << 30))
                .parts()
                .getFirst();

        assertThat(found.total()).isEqualTo(matches.size());
        assertThat(found.best().stream().map(hit -> hit.document().id())).isEqualTo(firstOf(matches, order));
        checkSteps((Buckets) found.aggregations().get(0), matches, prices);
        checkTerms(
                (Buckets) found.aggregations().get(1),
                matches.stream().flatMap(item -> Stream.ofNullable(item.brand())));
        checkTerms((Buckets) found.aggregations().get(2), matches.stream().flatMap(item -> item.tags().stream()));
        checkTerms((Buckets) found.aggregations().get(3), matches.stream().flatMap(Item::voltage));
    }

    private static TermsAggregation commonestOf(String path) {
        BucketOrder commonest = new BucketOrder(BucketOrder.By.COUNT, true, 0, Statistic.COUNT);
        return new TermsAggregation(
                new SearchColumn(path, FieldType.KEYWORD), null, TOP, 1, List.of(commonest), TOP, TOP, null, List.of());
    }

    private static List<String> firstOf(List<Item> matches, SortOrder order) {
        ToLongFunction<Item> rank =
                item -> (item.price() == null ? order.missing() : item.price()) ^ (order.descending() ? -1L : 0);
        return matches.stream()
                .sorted(Comparator.comparingLong(rank).thenComparing(Item::id, TieOrder::compare))
                .limit(TOP)
                .map(Item::id)
                .toList();
    }

    private static void checkSteps(Buckets found, List<Item> matches, Prices prices) {
        Map<Double, Long> expected = matches.stream()
                .flatMap(item -> Stream.ofNullable(item.price()))
                .map(price -> prices.type == FieldType.DOUBLE ? Values.real(price) : price.doubleValue())
                .collect(groupingBy(price -> Math.floor(price / prices.interval), counting()));
        assertThat(found.buckets().stream()
                        .collect(toMap(step -> Values.real(step.key().number()), Bucket::documents)))
                .isEqualTo(expected);
    }

    private static void checkTerms(Buckets found, Stream<String> terms) {
        Map<String, Long> all = terms.collect(groupingBy(brand -> brand, counting()));
        List<Bucket> expected = all.entrySet().stream()
                .map(brand -> new Bucket(Key.of(brand.getKey()), brand.getValue(), List.of()))
                .sorted(Comparator.comparingLong(Bucket::documents).reversed().thenComparing(Bucket::key))
                .toList();
        assertThat(found.buckets()).isEqualTo(expected.stream().limit(TOP).toList());
        assertThat(found.otherDocuments())
                .isEqualTo(
                        expected.stream().skip(TOP).mapToLong(Bucket::documents).sum());
        assertThat(found.error())
                .isEqualTo(expected.size() > TOP ? expected.get(TOP).documents() : 0);
    }
}
