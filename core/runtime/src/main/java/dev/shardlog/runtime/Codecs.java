package dev.shardlog.runtime;

import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonFactoryBuilder;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.cbor.CBORFactory;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.cbor.CBORWriteFeature;

/**
 * The one place that configures JSON and CBOR. What a parser accepts must depend on its input alone, and Jackson's
 * defaults do not promise that: its table of names gives up after too many collisions, which depend on a random seed and
 * on all that the process has read before. The limits are spelled out, so that a new Jackson does not change them.
 */
public final class Codecs {
    /** The levels of objects and arrays that a reader takes, unless it has a lower limit of its own. */
    public static final int DEPTH = 500;

    public static final int NAME_BYTES = 50_000;

    /** Reading a number takes time that grows with the square of its length. */
    public static final int NUMBER_DIGITS = 1_000;

    /** More than the largest document has, or as many acks as one request gets. */
    public static final int TREE_TOKENS = 1_250_000;

    private Codecs() {}

    /** Reads UTF-8 only. Of a name that occurs twice in an object, the last counts. */
    public static JsonFactory json(int depth) {
        return jsonBuilder(depth).build();
    }

    /** Like {@link #json}, but refuses a name that occurs twice in an object. */
    public static JsonFactory strictJson(int depth) {
        return jsonBuilder(depth)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .build();
    }

    /** Like {@link #strictJson}, for what is read as a tree, which takes up to 70 bytes for each token however short. */
    public static JsonFactory strictJsonForTrees(int depth) {
        return jsonBuilder(depth)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .streamReadConstraints(limits(depth).maxTokenCount(TREE_TOKENS).build())
                .build();
    }

    /** For answers, and for files, which may start with a byte order mark. */
    public static JsonMapper.Builder mapper() {
        return mapper(Integer.MAX_VALUE);
    }

    public static JsonMapper.Builder mapper(JsonFactory json) {
        return JsonMapper.builder(json);
    }

    /** Like {@link #mapper()}, for a file of any size whose strings are to have at most so many characters. */
    public static JsonMapper.Builder mapper(int stringChars) {
        return mapper(jsonBuilder(DEPTH)
                .enable(TokenStreamFactory.Feature.CHARSET_DETECTION)
                .streamReadConstraints(
                        limits(DEPTH).maxStringLength(stringChars).build())
                .build());
    }

    /**
     * Writes any text, and reads back all that it wrote. Half of a surrogate pair has no form in UTF-8, and becomes
     * U+FFFD, as it does in an index's terms.
     */
    static CBORMapper.Builder cbor() {
        return CBORMapper.builder(CBORFactory.builder()
                .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .enable(CBORWriteFeature.LENIENT_UTF_ENCODING)
                .streamReadConstraints(limits(DEPTH)
                        .maxNameLength(Integer.MAX_VALUE)
                        .maxNumberLength(Integer.MAX_VALUE)
                        .build())
                .streamWriteConstraints(
                        StreamWriteConstraints.builder().maxNestingDepth(DEPTH).build())
                .build());
    }

    private static JsonFactoryBuilder jsonBuilder(int depth) {
        return JsonFactory.builder()
                .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
                // The default pool is one queue for all threads, which they would contend for on every write.
                .recyclerPool(JsonRecyclerPools.threadLocalPool())
                .streamReadConstraints(limits(depth).build());
    }

    /** A string needs no limit of its own, since the body or message that holds it has one. */
    private static StreamReadConstraints.Builder limits(int depth) {
        return StreamReadConstraints.builder()
                .maxNestingDepth(depth)
                .maxNameLength(NAME_BYTES)
                .maxNumberLength(NUMBER_DIGITS)
                .maxStringLength(Integer.MAX_VALUE);
    }
}
