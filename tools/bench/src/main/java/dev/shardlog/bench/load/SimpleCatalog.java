package dev.shardlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bench.scenario.SearchKind;
import dev.shardlog.client.api.ApiJson;
import java.util.random.RandomGenerator;

/** The changes and the two searches that suit any products with a title, a category, a price and a stock count. */
public abstract class SimpleCatalog implements Catalog {
    /** The mappings of the fields that a run writes to such products. */
    protected static final String COMMON_FIELDS = """
            "price": {"type": "double"}, "stock": {"type": "long"}, "probe": {"type": "long"},
            "filler": {"type": "keyword", "index": false, "doc_values": false},
            "note": {"type": "keyword", "index": false, "doc_values": false}""";

    static final byte[] PRICE = "{\"price\":".getBytes(UTF_8);
    private static final byte[] NOTE = ",\"note\":\"".getBytes(UTF_8);

    /** A new price for a product. */
    protected abstract int cents(int product, RandomGenerator random);

    /** A {@code query} clause for one category. */
    protected abstract String inCategory(RandomGenerator random);

    /** Two words to look for in titles. */
    public abstract String words(RandomGenerator random);

    @Override
    public byte[] priceChange(int product, int bytes, RandomGenerator random) {
        return new Fields(bytes)
                .raw(PRICE)
                .price(cents(product, random))
                .raw(NOTE)
                .fill(random);
    }

    @Override
    public int stockChange(int product, RandomGenerator random) {
        return random.nextInt(8) == 0 ? random.nextInt(5, 25) : -random.nextInt(1, 4);
    }

    @Override
    public String search(SearchKind kind, RandomGenerator random) {
        return switch (kind) {
            case FILTER -> {
                int lowest = random.nextInt(1, 400);
                yield "{\"size\": 20, \"query\": {\"bool\": {\"filter\": [" + inCategory(random)
                        + ", {\"range\": {\"price\": {\"gte\": " + lowest + ", \"lt\": " + (lowest + 100)
                        + "}}}, {\"range\": {\"stock\": {\"gt\": 0}}}]}}}";
            }
            case TEXT ->
                "{\"size\": 20, \"query\": {\"match\": {\"title\": " + ApiJson.MAPPER.writeValueAsString(words(random))
                        + "}}}";
            case SORTED, FACETS, SHOP -> throw new IllegalStateException(kind + " needs the retail catalog");
        };
    }
}
