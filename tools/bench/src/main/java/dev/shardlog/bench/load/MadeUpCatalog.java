package dev.shardlog.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.bench.scenario.Scenario;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Products with a price, a stock count, one of 500 categories, an eight-word title, and filler that is not indexed. */
public final class MadeUpCatalog extends SimpleCatalog {
    private static final int CATEGORIES = 500;
    private static final int TITLE_WORDS = 8;
    private static final int VOCABULARY = 20_000;
    private static final int WORD_DRAWS = 1 << 17;
    private static final List<String> PLAIN_WORDS = List.of(("steel kettle oak table wool blanket glass lamp leather"
                    + " wallet cotton towel copper pan garden chair wireless headphones ceramic mug travel backpack"
                    + " bamboo shelf linen shirt running shoes coffee grinder desk fan")
            .split(" ", -1));
    private static final byte[] STOCK = ",\"stock\":".getBytes(UTF_8);
    private static final byte[] CATEGORY = ",\"category\":\"c".getBytes(UTF_8);
    private static final byte[] TITLE = "\",\"title\":\"".getBytes(UTF_8);
    private static final byte[] FILLER = "\",\"filler\":\"".getBytes(UTF_8);

    /** Words repeated in proportion to their frequency, so that a draw is one look-up. */
    private final byte[][] words = new byte[WORD_DRAWS][];

    public MadeUpCatalog(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        byte[][] vocabulary = new byte[VOCABULARY][];
        Arrays.setAll(
                vocabulary,
                rank -> (rank < PLAIN_WORDS.size() ? PLAIN_WORDS.get(rank) : brand(random)).getBytes(UTF_8));
        // Titles have no stop words, so the commonest few are flatter than in prose.
        Weighted frequency = new Weighted(IntStream.range(0, VOCABULARY).mapToDouble(rank -> 1.0 / (rank + 20)));
        Arrays.setAll(words, draw -> vocabulary[frequency.draw(random)]);
    }

    @Override
    public int size() {
        return Integer.MAX_VALUE;
    }

    @Override
    public String id(int product) {
        return "sku-" + product;
    }

    @Override
    public byte[] document(int product, Scenario.Size size, RandomGenerator random) {
        Fields fields = new Fields(size.draw(random)).raw(PRICE).price(cents(product, random));
        fields.raw(STOCK).number(random.nextInt(100));
        fields.raw(CATEGORY).number(random.nextInt(CATEGORIES));
        fields.raw(TITLE).raw(word(random));
        for (int i = 1; i < TITLE_WORDS; i++) {
            fields.raw(' ').raw(word(random));
        }
        return fields.raw(FILLER).fill(random);
    }

    @Override
    protected int cents(int product, RandomGenerator random) {
        return random.nextInt(100, 50_000);
    }

    @Override
    public String mappings() {
        return "{\"properties\": {\"title\": {\"type\": \"text\"}, \"category\": {\"type\": \"keyword\"}, "
                + COMMON_FIELDS + "}}";
    }

    @Override
    protected String inCategory(RandomGenerator random) {
        return "{\"term\": {\"category\": \"c" + random.nextInt(CATEGORIES) + "\"}}";
    }

    @Override
    public String words(RandomGenerator random) {
        return new String(word(random), UTF_8) + " " + new String(word(random), UTF_8);
    }

    private byte[] word(RandomGenerator random) {
        return words[random.nextInt(WORD_DRAWS)];
    }

    private static String brand(RandomGenerator random) {
        StringBuilder word = new StringBuilder();
        for (int syllable = 0; syllable < 3; syllable++) {
            word.append("bdfgklmnprstvz".charAt(random.nextInt(14))).append("aeiou".charAt(random.nextInt(5)));
        }
        return word.toString();
    }
}
