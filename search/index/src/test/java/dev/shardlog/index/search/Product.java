package dev.shardlog.index.search;

import dev.shardlog.documents.values.Values;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.model.TieOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;

/** A generated document, with a field of each shape that a column can take. Numbers are in their indexed form. */
record Product(
        String index,
        String id,
        Map<String, String> texts,
        Map<String, List<String>> keywords,
        Map<String, long[]> numbers) {
    static final List<String> TEXTS = List.of("title", "body");

    /** {@code hidden} has no postings, and {@code fresh} is first met in a change. */
    static final List<String> KEYWORDS = List.of("brand", "tags", "flag", "hidden", "fresh");

    /** {@code weight} is a dynamic number. */
    static final List<String> NUMBERS = List.of("price", "stock", "sizes", "code", "rare", "weight", "weight.");

    static Product random(String index, String id, RandomGenerator random) {
        Product product = new Product(index, id, new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        product.texts.put("title", words(random, 1 + random.nextInt(8)));
        if (random.nextBoolean()) {
            product.texts.put("body", words(random, random.nextInt(60)));
        }
        KEYWORDS.subList(0, 4).forEach(field -> product.keywords.put(field, keywords(field, false, random)));
        NUMBERS.forEach(field -> product.numbers.put(field, numbers(field, false, random)));
        return product;
    }

    static String words(RandomGenerator random, int count) {
        return Stream.generate(() -> "w" + skewed(random, 3000)).limit(count).collect(Collectors.joining(" "));
    }

    private static int skewed(RandomGenerator random, int values) {
        return (int) Math.pow(values, random.nextDouble()) - 1;
    }

    /** @param late whether it may draw terms that no segment was built with */
    static List<String> keywords(String field, boolean late, RandomGenerator random) {
        int count = field.equals("tags") ? random.nextInt(5) : random.nextInt(10) == 0 ? 0 : 1;
        return Stream.generate(() -> keyword(field, late, random)).limit(count).toList();
    }

    static String keyword(String field, boolean late, RandomGenerator random) {
        if (field.equals("flag")) {
            return String.valueOf(random.nextInt(5) > 0);
        }
        return "k" + skewed(random, 400) + (late && random.nextBoolean() ? "é" + skewed(random, 1_000_000) : "");
    }

    static long[] numbers(String field, boolean late, RandomGenerator random) {
        int count = switch (field) {
            case "sizes" -> random.nextInt(4);
            case "rare" -> late || random.nextInt(200) == 0 ? random.nextInt(3) : 0;
            case "weight", "weight." -> random.nextInt(2);
            default -> late && random.nextInt(500) == 0 ? random.nextInt(3) : 1;
        };
        return LongStream.generate(() -> number(field, late, random))
                .limit(count)
                .sorted()
                .toArray();
    }

    static long number(String field, boolean late, RandomGenerator random) {
        return switch (field) {
            case "price", "weight." -> Values.ordered(random.nextInt(-500, 20_000) / 100.0);
            case "code" -> random.nextInt(late ? 1 << 20 : 30_000);
            case "rare" ->
                random.nextInt(4) > 0 ? random.nextInt(9) : random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
            default -> random.nextInt(-3, late && random.nextInt(300) == 0 ? 900 : 40);
        };
    }

    Product copy() {
        return new Product(index, id, texts, new TreeMap<>(keywords), new TreeMap<>(numbers));
    }

    String key() {
        return Schema.scoped(index, id);
    }

    /** @param plain whether every value is in postings or points, as stock Lucene would have it */
    List<IndexableField> fields(boolean plain) {
        List<IndexableField> fields = new ArrayList<>();
        fields.add(new StringField(Schema.KEY, key(), Field.Store.NO));
        fields.add(new StringField(Schema.INDEX, index, Field.Store.NO));
        fields.add(new SortedNumericDocValuesField(Schema.TIE, TieOrder.hash(id)));
        texts.forEach((path, text) -> fields.add(new TextField(Schema.scoped(index, path), text, Field.Store.NO)));
        keywords.forEach((path, terms) -> terms.forEach(term -> {
            fields.add(new SortedSetDocValuesField(Schema.scoped(index, path), new BytesRef(term)));
            if (plain || !path.equals("hidden")) {
                fields.add(new StringField(Schema.scoped(index, path), term, Field.Store.NO));
            }
        }));
        numbers.forEach((path, values) -> Arrays.stream(values).forEach(value -> {
            fields.add(new SortedNumericDocValuesField(Schema.scoped(index, path), value));
            if (plain) {
                fields.add(new LongPoint(Schema.scoped(index, path), value));
            }
        }));
        return fields;
    }
}
