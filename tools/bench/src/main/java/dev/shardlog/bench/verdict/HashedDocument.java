package dev.shardlog.bench.verdict;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Codecs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import java.util.stream.LongStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;

/**
 * A document boiled down to two numbers for each top-level field: a hash of its name, and its value if that is a
 * number, or else a hash of it. It shares no code with the indexers, which is the point.
 */
public final class HashedDocument {
    /** The fingerprint of a document that does not exist. */
    public static final long ABSENT = 0;

    static final ToLongBiFunction<String, String> NO_BITS = (field, text) -> 0;

    /** The one field whose values are kept apart, for a facet to count. */
    static final String TAGS = "tags";

    /** The one nested field, whose objects have a {@code sku} as their key. */
    static final String VARIANTS = "variants";

    private static final String SKU = "sku";
    private static final long[] NO_TAGS = {};

    private static final int GROWTH = 8;
    private static final int KEYWORD_CHARS = 24;
    private static final JsonFactory JSON = Codecs.json(Codecs.DEPTH);

    private long[] fields = new long[GROWTH];
    private int used;
    private long textBits;
    private long[] tags = NO_TAGS;
    private List<HashedDocument> variants = List.of();

    private HashedDocument() {}

    public static HashedDocument parse(byte[] json) {
        return parse(json, NO_BITS);
    }

    /** {@code texts} boils the document's strings down to its {@link #textBits}. */
    static HashedDocument parse(byte[] json, ToLongBiFunction<String, String> texts) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            return read(parser, texts);
        }
    }

    /** The fingerprint of the {@code _source} in the answer to a get. */
    public static long fingerprintOfHit(JsonNode hit) {
        return hit.path("_source").isObject() ? ofHit(hit).fingerprint() : ABSENT;
    }

    /** The {@code _source} of a hit, which has no fields if it is missing. */
    static HashedDocument ofHit(JsonNode hit) {
        try (JsonParser parser = hit.path("_source").traverse(ObjectReadContext.empty())) {
            return parser.nextToken() == JsonToken.START_OBJECT ? read(parser, NO_BITS) : new HashedDocument();
        }
    }

    /** The {@link #key} of a field that holds this string. */
    static long keyOf(String text) {
        // Short strings share a hashCode too often for terms to be counted by it.
        if (text.length() > KEYWORD_CHARS) {
            return text.hashCode();
        }
        long key = 1;
        for (int i = 0; i < text.length(); i++) {
            key = Hashes.mix(key, text.charAt(i));
        }
        return key;
    }

    /** Reads the object at whose start the parser stands. */
    private static HashedDocument read(JsonParser parser, ToLongBiFunction<String, String> texts) {
        HashedDocument document = new HashedDocument();
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String name = parser.currentName();
            JsonToken token = parser.nextToken();
            if (token == JsonToken.VALUE_STRING) {
                String text = parser.getString();
                document.textBits |= texts.applyAsLong(name, text);
                document.put(name.hashCode(), keyOf(text));
            } else if (token == JsonToken.START_ARRAY && name.equals(TAGS)) {
                document.tags = elements(parser);
                document.put(name.hashCode(), hash(document.tags));
            } else if (token == JsonToken.START_ARRAY && name.equals(VARIANTS)) {
                document.variants = new ArrayList<>(0);
                while (parser.nextToken() == JsonToken.START_OBJECT) {
                    document.variants.add(read(parser, NO_BITS));
                }
                document.hashVariants();
            } else {
                document.put(name.hashCode(), value(parser));
            }
        }
        return document;
    }

    /** What is kept of the text of an upsert. No workload sets text. */
    long textBits() {
        return textBits;
    }

    /** The hash of a field's value; 0 if it is missing. */
    long key(String field) {
        int at = find(field.hashCode());
        return at == used ? 0 : fields[at + 1];
    }

    /** The {@link #key} of each of a field's values. */
    long[] keys(String field) {
        return field.equals(TAGS) ? tags : new long[] {key(field)};
    }

    /** Returns whether it could. Millions are kept, and each one that is replaced lengthens the collector's pauses. */
    boolean overwriteWith(HashedDocument other) {
        if (other.used > fields.length
                || tags.length + other.tags.length + variants.size() + other.variants.size() > 0) {
            return false;
        }
        System.arraycopy(other.fields, 0, fields, 0, other.used);
        used = other.used;
        textBits = other.textBits;
        return true;
    }

    void set(HashedDocument changes) {
        for (int i = 0; i < changes.used; i += 2) {
            put(changes.fields[i], changes.fields[i + 1]);
        }
    }

    /** Reads a write of one variant as the values for it, with its key as their only variant. */
    static HashedDocument parseVariantChange(byte[] json) {
        try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
            Map<String, HashedDocument> parts = new HashMap<>();
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                if (parser.nextToken() == JsonToken.START_OBJECT) {
                    parts.put(name, read(parser, NO_BITS));
                }
            }
            HashedDocument values = requireNonNull(parts.get("values"));
            values.variants = List.of(requireNonNull(parts.get("key")));
            return values;
        }
    }

    void changeVariant(HashedDocument change, boolean adds) {
        long sku = change.variants.getFirst().key(SKU);
        for (HashedDocument variant : variants) {
            if (variant.key(SKU) == sku) {
                if (adds) {
                    variant.add(change);
                } else {
                    variant.set(change);
                }
                hashVariants();
                return;
            }
        }
    }

    private void hashVariants() {
        put(
                VARIANTS.hashCode(),
                hash(variants.stream().mapToLong(HashedDocument::fingerprint).toArray()));
    }

    List<HashedDocument> variants() {
        return variants;
    }

    void add(HashedDocument amounts) {
        for (int i = 0; i < amounts.used; i += 2) {
            put(amounts.fields[i], bits(number(amounts.fields[i]) + Double.longBitsToDouble(amounts.fields[i + 1])));
        }
    }

    /** The value of a numeric field; 0 if it is missing. */
    double number(long name) {
        int at = find(name);
        return at == used ? 0 : Double.longBitsToDouble(fields[at + 1]);
    }

    /** The order of the fields does not matter. */
    public long fingerprint() {
        long sum = 0;
        for (int i = 0; i < used; i += 2) {
            sum += Hashes.mix(fields[i], fields[i + 1]);
        }
        return sum | 1;
    }

    private int find(long name) {
        int at = 0;
        while (at < used && fields[at] != name) {
            at += 2;
        }
        return at;
    }

    private void put(long name, long value) {
        int at = find(name);
        if (at == used) {
            if (used == fields.length) {
                fields = Arrays.copyOf(fields, used + GROWTH);
            }
            used += 2;
            fields[at] = name;
        }
        fields[at + 1] = value;
    }

    private static long value(JsonParser parser) {
        return switch (parser.currentToken()) {
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> bits(parser.getDoubleValue());
            case START_OBJECT -> read(parser, NO_BITS).fingerprint();
            case VALUE_STRING -> keyOf(parser.getString());
            case START_ARRAY -> hash(elements(parser));
            default -> Hashes.mix(parser.currentToken().id(), parser.getString().hashCode());
        };
    }

    private static long[] elements(JsonParser parser) {
        LongStream.Builder elements = LongStream.builder();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(value(parser));
        }
        return elements.build().toArray();
    }

    private static long hash(long[] elements) {
        return LongStream.of(elements).reduce(1, Hashes::mix);
    }

    private static long bits(double number) {
        return Double.doubleToLongBits(number + 0.0);
    }
}
