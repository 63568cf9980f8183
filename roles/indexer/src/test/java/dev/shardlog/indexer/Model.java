package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What writes mean, on a plain map of JSON trees, for one index that has {@link #PROPERTIES}. */
public final class Model {
    public static final String PROPERTIES = """
            {"title": {"type": "text"}, "tags": {"type": "keyword"}, "stock": {"type": "long"},
             "price": {"type": "double"}, "size": {"properties": {"w": {"type": "long"}, "h": {"type": "long"}}}}""";
    public static final List<String> WORDS = List.of("red", "steel", "kettle", "oak", "lamp", "café");

    public record Entry(ObjectNode source, long version, long seqNo) {}

    public final Map<String, Entry> documents = new TreeMap<>();
    public final Set<String> everWritten = new TreeSet<>();
    public int failed;

    /** The version of each id's last deletion. No time passes, so none is forgotten. */
    private final Map<String, Long> deletions = new TreeMap<>();

    /** Mostly good writes to a few hot ids, and some of each kind that cannot be applied. */
    public static Write randomWrite(String index, RandomGenerator random, int ids) {
        String id = "sku/" + random.nextInt(1 + random.nextInt(ids));
        Supplier<String> word = () -> WORDS.get(random.nextInt(WORDS.size()));
        int n = random.nextInt(-5, 20);
        return switch (random.nextInt(16)) {
            case 0, 1, 2, 3 ->
                Write.upsert(
                        index,
                        id,
                        " { \"title\" : \"%s, %s!\" ,\n\"tags\":[\"%s\",null,[\"%s\"]],\"stock\":%d , \"price\":%d.10 } "
                                .formatted(
                                        word.get(), word.get().toUpperCase(Locale.ROOT), word.get(), word.get(), n, n));
            case 4 -> Write.upsert(index, id, "{}");
            case 5 -> Write.set(index, id, "{\"price\":%d.25,\"size\":{\"w\":%d}}".formatted(n, n));
            case 6 ->
                Write.set(index, id, "{\"size\":{ \"h\":%d },\"t\\u0069tle\":\"%s \\\",\"}".formatted(n, word.get()));
            case 7 -> Write.set(index, id, n > 5 ? "{\"stock\":null,\"size\":null}" : "{}");
            case 8, 9 -> Write.add(index, id, "{\"stock\":" + n + "}");
            case 10 -> Write.add(index, id, "{\"price\":0.1,\"stock\":1}");
            case 11 -> Write.delete(index, id);
            case 12 -> Write.add(index, id, "{\"stock\":" + (n > 5 ? Long.MAX_VALUE : -Long.MAX_VALUE) + "}");
            case 13 -> Write.add(index, id, "{\"stock\":1,\"title\":1}");
            case 14 -> Write.set(index, id, n > 5 ? "{\"price\":1,\"stock\":\"many\"}" : "{\"size\":3}");
            default -> Write.upsert(index, id, n > 5 ? "{\"title\":\"torn" : "[]");
        };
    }

    void apply(Write write, long position) {
        everWritten.add(write.id());
        Entry old = documents.get(write.id());
        long before = old == null ? deletions.getOrDefault(write.id(), 0L) : old.version();
        if (write.op() == Op.DELETE) {
            documents.remove(write.id());
            deletions.put(write.id(), before == 0 ? 0 : before + 1);
        } else if (old != null || write.op() == Op.UPSERT) {
            try {
                ObjectNode source = next(old, write);
                if (source.path("stock").isString() || source.path("size").isNumber()) {
                    throw new IllegalArgumentException("against the mapping");
                }
                documents.put(write.id(), new Entry(source, before + 1, position));
            } catch (JacksonException | ClassCastException | ArithmeticException | IllegalArgumentException refused) {
                failed++;
            }
        } else {
            failed++;
        }
    }

    private static ObjectNode next(Entry old, Write write) {
        ObjectNode doc = (ObjectNode) Rig.JSON.readTree(write.doc());
        if (write.op() == Op.UPSERT) {
            return doc;
        }
        ObjectNode source = old.source().deepCopy();
        doc.forEachEntry((name, value) -> {
            JsonNode was = source.hasNonNull(name) ? source.get(name) : Rig.JSON.readTree("0");
            if (write.op() == Op.SET) {
                source.set(
                        name,
                        was instanceof ObjectNode into && value instanceof ObjectNode from ? into.setAll(from) : value);
            } else if (was.isIntegralNumber() && value.isIntegralNumber()) {
                source.put(name, Math.addExact(was.longValue(), value.longValue()));
            } else {
                source.put(name, was.decimalValue().add(value.decimalValue()));
            }
        });
        return source;
    }

    public void assertHolds(String id, JsonNode got) {
        Entry expected = documents.get(id);
        assertThat(got.get("found").booleanValue()).as(id).isEqualTo(expected != null);
        if (expected != null) {
            assertSource(id, got.get("_source"));
            assertThat(got.get("_version").longValue()).isEqualTo(expected.version());
            assertThat(got.get("_seq_no").longValue()).isEqualTo(expected.seqNo());
        }
    }

    /** As text, so that the order of members and the digits of numbers count. */
    void assertSource(String id, JsonNode source) {
        assertThat(source.toString())
                .as(id)
                .isEqualTo(documents.get(id).source().toString());
    }
}
