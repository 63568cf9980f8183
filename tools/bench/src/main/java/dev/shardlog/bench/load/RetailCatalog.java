package dev.shardlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.SearchKind;
import dev.shardlog.bench.verdict.Hashes;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A large shop's products and searches, with the distributions that the manual's page on scenarios lists.
 *
 * <p>It keeps one number for each product: {@code edition * STOCK_LEVELS + level}. The text follows from the edition,
 * so an upsert can repeat it. The stock goes round a ring of levels, from 85 in stock down to 14 on back order, and then
 * a delivery comes. Every level is as likely as any other, so 85% are in stock however long a run lasts.
 */
final class RetailCatalog implements Catalog {
    private static final String FIELDS = """
              "title": {"type": "text"}, "description": {"type": "text"}, "brand": {"type": "keyword"},
              "department": {"type": "keyword"}, "category": {"type": "keyword"},
              "price": {"type": "double"}, "priced_at": {"type": "date"}, "availability": {"type": "keyword"},
              "stock": {"type": "long"}, "probe": {"type": "long"},
              "note": {"type": "keyword", "index": false, "doc_values": false}""";
    private static final String FACETS = """
            , "aggs": {"brands": {"terms": {"field": "brand", "size": 10}}, \
            "categories": {"terms": {"field": "category", "size": 10}}, \
            "prices": {"histogram": {"field": "price", "interval": 10}}%s}""";
    private static final String TAGS_FIELD = ", \"tags\": {\"type\": \"keyword\"}";
    private static final String VARIANTS_FIELD = """
            , "variants": {"type": "nested", "properties": {
              "sku": {"type": "keyword"}, "price": {"type": "double"}, "stock": {"type": "long"}}}""";
    private static final String TAGS_FACET = ", \"tags\": {\"terms\": {\"field\": \"tags\", \"size\": 10}}";

    private static final String PLAIN_FACETS = FACETS.formatted("");
    private static final String SHOP_FACETS = FACETS.formatted(TAGS_FACET);
    private static final String IN_STOCK = "{\"range\": {\"stock\": {\"gt\": 0}}}";

    private static final Zipf WORDS = new Zipf(500_000, 5);
    private static final Zipf BRANDS = new Zipf(200_000, 10);
    private static final Zipf DEPARTMENTS = new Zipf(30, 1);
    private static final Zipf LEAVES = new Zipf(100, 5);
    private static final Zipf TAGS = new Zipf(2_000, 5);
    private static final Zipf SOUGHT_WORDS = new Zipf(20_000, 20);
    private static final Weighted SOUGHT_WORD_COUNTS = new Weighted(DoubleStream.of(0, 5, 20, 30, 20, 15, 5, 3, 2));

    private static final int STOCK_LEVELS = 100;
    private static final int LOWEST_STOCK = -14;
    private static final int EDITIONS = Integer.MAX_VALUE / STOCK_LEVELS;
    /** Enough that every shard finds a product beyond the keys, if it has none among them. */
    private static final int SPARE_PRODUCTS = 100_000;
    /** About what follows the description. It is fixed, so that a longer price cannot shorten the text. */
    private static final int TAIL_BYTES = 86;

    private static final byte[] TITLE = bytes("{\"title\":\"");
    private static final byte[] BRAND = bytes("\",\"brand\":\"");
    private static final byte[] DEPARTMENT = bytes("\",\"department\":\"d");
    private static final byte[] CATEGORY = bytes("\",\"category\":\"d");
    private static final byte[] DESCRIPTION = bytes("\",\"description\":\"");
    private static final byte[] STOCK = bytes("\",\"stock\":");
    private static final byte[] TAG_LIST = bytes(",\"tags\":[");
    private static final byte[] VARIANT_LIST = bytes(",\"variants\":[");
    private static final byte[] SKU = bytes("{\"sku\":\"v");
    private static final byte[] PRICE = bytes("\"price\":");
    private static final byte[] PRICED_AT = bytes(",\"priced_at\":\"2026-");
    private static final byte[] AVAILABILITY = bytes("Z\",\"availability\":\"");
    private static final byte[] NOTE = bytes("\",\"note\":\"");
    private static final List<byte[]> AVAILABILITIES = Stream.of("online", "store", "both", "preorder")
            .map(RetailCatalog::bytes)
            .toList();

    private final long seed;
    private final double sameTextFraction;
    private final boolean tagged;
    private final Scenario.@Nullable Variants variants;
    private final AtomicIntegerArray states;

    /** @param tagged whether products have the {@code tags} that only {@link SearchKind#SHOP} counts */
    RetailCatalog(long seed, int keys, double sameTextFraction, boolean tagged, Scenario.@Nullable Variants variants) {
        this.variants = variants;
        this.tagged = tagged;
        this.seed = seed;
        this.sameTextFraction = sameTextFraction;
        this.states = new AtomicIntegerArray(Math.addExact(keys, SPARE_PRODUCTS));
    }

    @Override
    public int size() {
        return states.length();
    }

    @Override
    public String id(int product) {
        return "sku-" + product;
    }

    @Override
    public String mappings() {
        return "{\"properties\": {" + FIELDS + (tagged ? TAGS_FIELD : "") + (variants == null ? "" : VARIANTS_FIELD)
                + "}}";
    }

    @Override
    public byte[] document(int product, Scenario.Size size, RandomGenerator random) {
        int step = random.nextDouble() < sameTextFraction ? 0 : 1;
        int level = random.nextInt(STOCK_LEVELS);
        int state = states.updateAndGet(product, old -> (old / STOCK_LEVELS + step) % EDITIONS * STOCK_LEVELS + level);
        RandomGenerator edition = new SplittableRandom(Hashes.mix(Hashes.mix(seed, product), state / STOCK_LEVELS));
        Fields fields = text(size.draw(edition), edition).raw(STOCK).number(LOWEST_STOCK + level);
        if (tagged) {
            tags(fields, edition);
        }
        if (variants != null) {
            variants(fields, variantsOf(product), random);
        }
        return offer(fields.raw(','), random).raw('"').raw('}').finish();
    }

    @Override
    public byte[] priceChange(int product, int bytes, RandomGenerator random) {
        if (variants != null) {
            return new Fields(bytes).raw('{').raw(PRICE).price(cents(random)).pad();
        }
        return offer(new Fields(bytes).raw('{'), random).raw(NOTE).fill(random);
    }

    @Override
    public int stockChange(int product, RandomGenerator random) {
        int sold = random.nextInt(1, 4);
        // Variants have no ring of levels, so as much comes back as is sold.
        if (variants != null) {
            return random.nextBoolean() ? sold : -sold;
        }
        int before = states.getAndUpdate(product, old -> old + change(old, sold));
        return change(before, sold);
    }

    @Override
    public String search(SearchKind kind, RandomGenerator random) {
        String request = switch (kind) {
            case TEXT -> match(random);
            case FACETS -> match(random) + PLAIN_FACETS;
            case SHOP -> inTextsAndStock(random) + SHOP_FACETS;
            case FILTER -> filter(inCategory(random), ofOneVariant(IN_STOCK, priced(random)));
            case SORTED ->
                filter(inCategory(random), ofOneVariant(IN_STOCK))
                        + (variants == null
                                ? ", \"sort\": [{\"price\": \"asc\"}]"
                                : ", \"sort\": [{\"variants.price\": {\"order\": \"asc\", \"nested\": {\"path\": \"variants\"}}}]");
        };
        return "{\"size\": 20, \"track_total_hits\": true, \"query\": " + request + "}";
    }

    @Override
    public @Nullable String variantOf(int product, RandomGenerator random) {
        return variants == null ? null : "{\"sku\":\"v" + random.nextInt(variantsOf(product)) + "\"}";
    }

    /** It never changes, so that no write names a variant that is gone. */
    private int variantsOf(int product) {
        Scenario.Variants spec = requireNonNull(variants);
        return lognormal(spec.median(), spec.sigma(), 1, spec.max(), new SplittableRandom(Hashes.mix(~seed, product)));
    }

    private static void variants(Fields fields, int count, RandomGenerator random) {
        fields.raw(VARIANT_LIST);
        for (int variant = 0; variant < count; variant++) {
            (variant == 0 ? fields : fields.raw(','))
                    .raw(SKU)
                    .number(variant)
                    .raw(STOCK)
                    .number(LOWEST_STOCK + random.nextInt(STOCK_LEVELS));
            fields.raw(',').raw(PRICE).price(cents(random)).raw('}');
        }
        fields.raw(']');
    }

    /** Filters by ranges, which one variant has to pass if products have any. */
    private String ofOneVariant(String... ranges) {
        return variants == null
                ? String.join(", ", ranges)
                : "{\"nested\": {\"path\": \"variants\", \"query\": "
                        + filter(ranges).replace("{\"range\": {\"", "{\"range\": {\"variants.") + "}}";
    }

    private static int change(int state, int sold) {
        return state % STOCK_LEVELS < sold ? STOCK_LEVELS - sold : -sold;
    }

    /** All that no {@code set} or {@code add} changes. The last string is left open. */
    private static Fields text(int bytes, RandomGenerator random) {
        Fields fields = Words.append(new Fields(bytes).raw(TITLE), WORDS.draw(random));
        Words.appendDrawn(fields, WORDS, lognormal(16, 0.5, 3, 40, random) - 1, random);
        Words.append(fields.raw(BRAND), BRANDS.draw(random));
        int department = DEPARTMENTS.draw(random);
        fields.raw(DEPARTMENT).number(department);
        fields.raw(CATEGORY).number(department).raw('-').number(LEAVES.draw(random));
        int end = bytes - TAIL_BYTES;
        if (fields.raw(DESCRIPTION).size() < end) {
            Words.append(fields, WORDS.draw(random));
        }
        while (fields.size() < end) {
            Words.appendDrawn(fields, WORDS, Math.ceilDiv(end - fields.size(), Words.MOST_BYTES), random);
        }
        return fields;
    }

    /** The price, its date and the availability, whose string is left open. */
    private static Fields offer(Fields fields, RandomGenerator random) {
        fields.raw(PRICE).price(cents(random));
        fields.raw(PRICED_AT).twoDigits(random.nextInt(1, 13)).raw('-').twoDigits(random.nextInt(1, 29));
        fields.raw('T').twoDigits(random.nextInt(24));
        fields.raw(':').twoDigits(random.nextInt(60)).raw(':').twoDigits(random.nextInt(60));
        return fields.raw(AVAILABILITY).raw(AVAILABILITIES.get(random.nextInt(AVAILABILITIES.size())));
    }

    private static void tags(Fields fields, RandomGenerator random) {
        int count = random.nextInt(3, 9);
        int start = fields.raw(TAG_LIST).size();
        IntStream.generate(() -> TAGS.draw(random)).distinct().limit(count).forEach(tag -> {
            (fields.size() == start ? fields : fields.raw(','))
                    .raw('"')
                    .raw('t')
                    .number(tag)
                    .raw('"');
        });
        fields.raw(']');
    }

    private static String match(RandomGenerator random) {
        return "{\"match\": {\"title\": \"" + sought(random) + "\"}}";
    }

    private String inTextsAndStock(RandomGenerator random) {
        return """
                {"bool": {"must": {"multi_match": {"query": "%s", "fields": ["title^3", "description"], \
                "minimum_should_match": "75%%"}}, "filter": [%s]}}""".formatted(sought(random), ofOneVariant(IN_STOCK));
    }

    private static String sought(RandomGenerator random) {
        int count = SOUGHT_WORD_COUNTS.draw(random);
        return IntStream.generate(() -> SOUGHT_WORDS.draw(random))
                .distinct()
                .limit(count)
                .mapToObj(Words::spell)
                .collect(Collectors.joining(" "));
    }

    private static String filter(String... clauses) {
        return "{\"bool\": {\"filter\": [" + String.join(", ", clauses) + "]}}";
    }

    private static String inCategory(RandomGenerator random) {
        String department = "d" + DEPARTMENTS.draw(random);
        return random.nextInt(10) == 0
                ? "{\"term\": {\"department\": \"" + department + "\"}}"
                : "{\"term\": {\"category\": \"" + department + "-" + LEAVES.draw(random) + "\"}}";
    }

    private static String priced(RandomGenerator random) {
        long cents = cents(random);
        return "{\"range\": {\"price\": {\"gte\": " + BigDecimal.valueOf(cents, 2) + ", \"lte\": "
                + BigDecimal.valueOf(2 * cents, 2) + "}}}";
    }

    private static int cents(RandomGenerator random) {
        return lognormal(2_300, 1, 100, 200_000, random);
    }

    private static int lognormal(double median, double sigma, int least, int most, RandomGenerator random) {
        return Math.clamp(Math.round(median * Math.exp(sigma * random.nextGaussian())), least, most);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
