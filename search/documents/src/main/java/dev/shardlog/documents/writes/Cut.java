package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.Bytes;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A source in two parts, from which it can be joined again byte for byte. Its <b>text</b> is the values that can change
 * only by indexing the document again. Its <b>skeleton</b> is the same JSON with a placeholder for each of those, so a
 * {@code set} or an {@code add} of {@linkplain Field#isLive live} fields does to the skeleton what it would do to the source.
 *
 * <pre>
 * source     {"title":"Oak lamp","tags":["oak","lamp"],"price":24.50}
 * skeleton   {"title":"␡","tags":["␡","␡"],"price":24.50}
 * text       "Oak lamp"␀"oak"␀"lamp"␀
 * </pre>
 *
 * <p>The rare source that has the placeholder's byte outside its text is all text, and its skeleton is one placeholder.
 */
public final class Cut {
    public static final int HASH_BYTES = 16;

    private static final byte MARK = 0x7F;
    private static final byte[] PLACEHOLDER = {'"', MARK, '"'};

    /** Skeletons stay in memory, so a string that is only stored counts as text from this length on. */
    private static final int LONG_STRING_BYTES = 1024;

    private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Bytes::newSha256);

    private final byte[] source;
    private int[] bounds = new int[8];
    private String[] paths = new String[4];
    private int spans;
    private int textBytes;
    private byte[] outline = NestedObjects.NO_OUTLINE;
    private byte[] skeleton = PLACEHOLDER;

    Cut(byte[] source) {
        this.source = source;
    }

    /** @param source one that fits the mapping */
    public static Cut of(Mapping mapping, byte[] source) {
        // Only an earlier release can have applied such a source, whose names a parser may refuse.
        if (JsonSpans.hasFullByte(source)) {
            return allText(source);
        }
        Cut cut = new Cut(source);
        JsonSpans.forEachScalar(source, new JsonSpans.ScalarReader() {
            @Override
            public void read(String path, int start, int end) {
                Field field = mapping.fields().get(path);
                if (isText(field, end - start)) {
                    cut.add(field == null ? cut.markedIfFirst(mapping, path, start) : path, start, end);
                }
            }

            @Override
            public boolean readsWhole(String path) {
                return DocumentWalker.isPoint(mapping.fields().get(path));
            }

            @Override
            public void readNull(String path, int start, int end) {
                if (isNullText(mapping, mapping.fields().get(path))) {
                    cut.add(path, start, end);
                }
            }
        });
        return cut.finish(NestedObjects.outlineOf(mapping, source));
    }

    /** Call once all the text has been {@linkplain #add added}. */
    Cut finish(byte[] ofNestedObjects) {
        skeleton = withPlaceholders();
        outline = ofNestedObjects;
        return placeholders(skeleton) == spans ? this : allText(source);
    }

    public static Cut allText(byte[] source) {
        Cut cut = new Cut(source);
        cut.add("", 0, source.length);
        return cut;
    }

    /** Whether a patch that fits the mapping would bring any text, or the placeholder's byte, which a name may spell as an escape. */
    static boolean hasText(Mapping mapping, byte[] patch) {
        boolean[] found = {JsonSpans.indexOf(patch, 0, MARK) >= 0};
        JsonSpans.forEachScalar(patch, new JsonSpans.ScalarReader() {
            @Override
            public void read(String path, int start, int end) {
                found[0] |= isText(mapping.fields().get(path), end - start);
            }

            @Override
            public boolean readsWhole(String path) {
                return DocumentWalker.isPoint(mapping.fields().get(path));
            }

            @Override
            public void readNull(String path, int start, int end) {
                found[0] |= isNullText(mapping, mapping.fields().get(path));
            }

            @Override
            public void name(String name) {
                found[0] |= name.indexOf(MARK) >= 0;
            }
        });
        return found[0];
    }

    static boolean isText(@Nullable Field field, int bytes) {
        return field == null || !field.isLive() || (bytes >= LONG_STRING_BYTES && isOnlyStored(field));
    }

    static boolean isNullText(Mapping mapping, @Nullable Field field) {
        return field != null && mapping.indexesNull(field) && !field.isLive();
    }

    /** A completion's weight goes with the inputs of its own object, so the hash has to show where each object ends. */
    private String markedIfFirst(Mapping mapping, String path, int start) {
        if (!mapping.definition().multiplies() || spans == 0) {
            return path;
        }
        StringBuilder marked = new StringBuilder(path);
        for (int at = bounds[2 * spans - 1]; at < start; at++) {
            if (source[at] == '{' || source[at] == '}') {
                marked.append((char) source[at]);
            }
        }
        return marked.toString();
    }

    private static boolean isOnlyStored(Field field) {
        return (field.type() == FieldType.TEXT || field.type() == FieldType.KEYWORD)
                && !field.docValues()
                && field.fields().isEmpty();
    }

    void add(String path, int start, int end) {
        if (spans == paths.length) {
            paths = Arrays.copyOf(paths, 2 * spans);
            bounds = Arrays.copyOf(bounds, 4 * spans);
        }
        paths[spans] = path;
        bounds[2 * spans] = start;
        bounds[2 * spans + 1] = end;
        spans++;
        textBytes += end - start + 1;
    }

    private byte[] withPlaceholders() {
        if (spans == 0) {
            return source;
        }
        byte[] out = new byte[source.length - textBytes + spans * (PLACEHOLDER.length + 1)];
        int from = 0;
        int at = 0;
        for (int span = 0; span < spans; span++) {
            at = copy(source, from, bounds[2 * span], out, at);
            at = copy(PLACEHOLDER, 0, PLACEHOLDER.length, out, at);
            from = bounds[2 * span + 1];
        }
        copy(source, from, source.length, out, at);
        return out;
    }

    public byte[] skeleton() {
        return skeleton;
    }

    public int textBytes() {
        return textBytes;
    }

    public byte[] text() {
        byte[] text = new byte[textBytes];
        int at = 0;
        for (int span = 0; span < spans; span++) {
            at = copy(source, bounds[2 * span], bounds[2 * span + 1], text, at) + 1;
        }
        return text;
    }

    /**
     * The start of a SHA-256 of the text's values, their paths, and the outline of any {@link NestedObjects}. If two documents of an index have the same, their text is
     * indexed alike, and the skeleton of either joins with the text of the other.
     */
    public byte[] textHash() {
        MessageDigest sha = SHA.get();
        for (int span = 0; span < spans; span++) {
            byte[] path = paths[span].getBytes(UTF_8);
            sha.update(path);
            // Neither a path nor a value has this byte.
            sha.update((byte) 0xFF);
            sha.update(source, bounds[2 * span], bounds[2 * span + 1] - bounds[2 * span]);
            sha.update((byte) 0xFF);
        }
        sha.update(outline);
        return Arrays.copyOf(sha.digest(), HASH_BYTES);
    }

    /** The source that has these parts. */
    public static byte[] join(byte[] skeleton, byte[] text) {
        if (!isObject(skeleton)) {
            return Arrays.copyOf(text, text.length - 1);
        }
        int left = placeholders(skeleton);
        byte[] out = new byte[skeleton.length + text.length - left * (PLACEHOLDER.length + 1)];
        int from = 0;
        int at = 0;
        for (int start = 0; start < text.length; ) {
            int mark = JsonSpans.indexOf(skeleton, from, MARK);
            int end = --left == 0 ? text.length - 1 : JsonSpans.indexOf(text, start, (byte) 0);
            at = copy(skeleton, from, mark - 1, out, at);
            at = copy(text, start, end, out, at);
            from = mark + 2;
            start = end + 1;
        }
        copy(skeleton, from, skeleton.length, out, at);
        return out;
    }

    /** False for the skeleton of a source that is all text. */
    static boolean isObject(byte[] skeleton) {
        return skeleton[0] != '"';
    }

    /** Whether a stretch has the placeholder's byte. */
    static boolean hasPlaceholder(byte[] bytes, int from, int to) {
        return JsonSpans.indexOf(bytes, from, to, MARK) >= 0;
    }

    static int placeholders(byte[] skeleton) {
        int count = 0;
        for (int at = JsonSpans.indexOf(skeleton, 0, MARK); at >= 0; at = JsonSpans.indexOf(skeleton, at + 1, MARK)) {
            count++;
        }
        return count;
    }

    private static int copy(byte[] from, int start, int end, byte[] to, int at) {
        System.arraycopy(from, start, to, at, end - start);
        return at + end - start;
    }
}
