package dev.shardlog.index.store;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes in all the shapes that a skeleton has to get right. The index "shop" has {@link #MAPPING}, and "other" has none. */
final class RandomWrites {
    static final String MAPPING = """
            {"mappings": {"properties": {
              "title": {"type": "text", "analyzer": "english", "fields": {"raw": {"type": "keyword"}}},
              "brand": {"type": "keyword", "ignore_above": 8},
              "code": {"type": "keyword", "fields": {"n": {"type": "long"}}},
              "tags": {"type": "keyword"},
              "sku": {"type": "keyword", "doc_values": false},
              "shelf": {"type": "keyword", "index": false},
              "note": {"type": "text", "index": false},
              "price": {"type": "double"},
              "rank": {"type": "integer", "doc_values": false},
              "at": {"type": "date"},
              "sale": {"type": "boolean"},
              "stock": {"properties": {"n": {"type": "long"}, "label": {"type": "text"}}}}}}""";

    private static final List<String> WORDS =
            List.of("oak", "lamp", "Steel", "k\\u00e9ttle", "née", "a\\\"b", "\u007f", "");

    private final Random random;
    private final int ids;

    RandomWrites(Random random, int ids) {
        this.random = random;
        this.ids = ids;
    }

    Write next() {
        String index = random.nextInt(6) == 0 ? "other" : "shop";
        String id = "id-" + random.nextInt(random.nextInt(4) == 0 ? 3 : ids);
        Write write = switch (random.nextInt(10)) {
            case 0 -> Write.delete(index, id);
            case 1, 2 -> Write.upsert(index, id, object(random.nextInt(8), new Random(random.nextLong())));
            // The same text again, with other live values.
            case 3, 4 ->
                Write.upsert(
                        index,
                        id,
                        object(0, random)
                                .replace(
                                        "}",
                                        "\"title\":\"the oak " + id + "\" ,\"price\": " + random.nextInt(3)
                                                + ",\"stock\":{\"label\":\"x\",\"n\":" + random.nextInt(3) + "}}"));
            case 5 ->
                Write.add(
                        index,
                        id,
                        "{\"" + pick("price", "stock.n", "rank", "free", "title") + "\":" + pick("1", "-2", "0.5")
                                + "}");
            default -> Write.set(index, id, object(1 + random.nextInt(2), random));
        };
        return random.nextInt(6) > 0 || write.op() == Op.ADD ? write : conditional(write);
    }

    private Write conditional(Write write) {
        int flags = (random.nextBoolean() ? Conditions.KEYED : 0)
                | (random.nextBoolean() ? Conditions.SKIP_NOOP : 0)
                | (random.nextInt(3) == 0 ? Conditions.WITH_SOURCE : 0);
        return new Write(
                write.op(),
                write.index(),
                write.id(),
                write.doc(),
                new Conditions(Conditions.Check.NONE, 0, 0, flags).encode());
    }

    private String object(int members, Random from) {
        List<String> all = new ArrayList<>(List.of(
                "\"title\":" + pick(words(), "[" + words() + ", " + words() + "]", "null", "12"),
                "\"brand\":" + pick(word(), "\"far too long to be indexed\"", "null"),
                "\"code\":" + pick("\"7\"", "8", "\"no number\""),
                "\"tags\":" + pick("[]", "[" + word() + "," + word() + ",null]", "[[" + word() + "]]", word()),
                "\"sku\":" + word(),
                "\"shelf\":" + word(),
                "\"note\":" + pick(word(), "\"" + "long ".repeat(300) + random.nextInt(2) + "\""),
                "\"price\" : " + pick("1", "2.50", "\"3\"", "\"\"", "[2, 1]", "null", "true"),
                "\"rank\":" + random.nextInt(3),
                "\"at\":" + pick("\"2026-12-01\"", "\"2026-12-01T10:00:00Z\"", "5"),
                "\"sale\":" + pick("true", "false", "\"\""),
                "\"stock\":"
                        + pick(
                                "{\"n\":1}",
                                "{ \"label\":" + word() + " }",
                                "null",
                                "{}",
                                "[{\"n\":2,\"label\":\"y\"},{\"n\":3}]"),
                "\"stock.n\":" + random.nextInt(3),
                "\"free\":" + pick("1", "2", "2.5", "9007199254740993"),
                "\"new" + random.nextInt(40) + "\":" + pick("4", "4", word())));
        Collections.shuffle(all, from);
        return all.stream().limit(members).collect(Collectors.joining(pick(",", " ,\n"), pick("{", " { "), "}"));
    }

    private String word() {
        return "\"" + WORDS.get(random.nextInt(random.nextInt(10) == 0 ? WORDS.size() : 5)) + "\"";
    }

    private String words() {
        return IntStream.range(0, 1 + random.nextInt(60))
                .mapToObj(n -> WORDS.get(random.nextInt(WORDS.size())))
                .collect(Collectors.joining(" ", "\"", "\""));
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
