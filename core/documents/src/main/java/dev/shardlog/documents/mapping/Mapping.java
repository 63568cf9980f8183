package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one index, as of some state of the metadata. Later states only add fields, or widen them.
 *
 * @param index the {@linkplain Names#scope scope} of its documents and fields, which no other index ever has
 * @param version rises whenever a field is added
 * @param fields by dotted path; every object on the way to a field has an entry too
 */
public record Mapping(String index, long version, Map<String, Field> fields) {
    public static final int MAX_FIELDS = 10_000;
    public static final int MAX_PATH_CHARS = 512;

    private static final Set<String> RESERVED =
            Set.of("_id", "_index", "_source", "_version", "_seq_no", "_primary_term", "_routing");

    /** The index's name as users know it. */
    public String name() {
        return Names.nameOf(index);
    }

    /** The field that a query means by this path, which may be a multi-field such as {@code title.keyword}. */
    public @Nullable Field searchable(String path) {
        Field field = fields.get(path);
        if (field != null) {
            return field;
        }
        Field parent = fields.get(parentOf(path));
        return parent == null ? null : parent.fields().get(path.substring(path.lastIndexOf('.') + 1));
    }

    /** Whether this is a dynamic number that has had only whole values, and {@code field} says that it has others. */
    public boolean isWidenedBy(String path, Field field) {
        return Field.DYNAMIC_LONG.equals(fields.get(path)) && field.equals(Field.DYNAMIC_DOUBLE);
    }

    /** Whether any of these fields is new. */
    public boolean growsBy(Map<String, Field> wanted) {
        return !fields.keySet().containsAll(wanted.keySet());
    }

    /** The path of the enclosing object; empty at the top. */
    public static String parentOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('.')));
    }

    /** Refuses a path that no field may have. */
    public static void checkPath(String path) {
        checkInnerPath(path);
        String first = path.split("\\.", 2)[0];
        if (RESERVED.contains(first)) {
            throw Failure.invalid("field [" + first + "] is a metadata field and cannot be part of a document");
        }
    }

    /** The rules of {@link #checkPath} that also hold for a path from inside an object. */
    public static void checkInnerPath(String path) {
        if (path.length() > MAX_PATH_CHARS) {
            throw Failure.invalid(
                    "a field's path has " + path.length() + " characters; the limit is " + MAX_PATH_CHARS);
        }
        checkName(path);
        if (path.split("\\.", -1).length > Limits.DOCUMENT_DEPTH) {
            throw Failure.invalid("field [" + path + "] is more than " + Limits.DOCUMENT_DEPTH + " levels deep");
        }
    }

    /** The rules of {@link #checkPath} that hold for every part of a path too. */
    public static void checkName(String path) {
        if (Arrays.stream(path.split("\\.", -1)).anyMatch(String::isBlank)
                || !UTF_8.newEncoder().canEncode(path)) {
            throw Failure.invalid("invalid field name [" + path + "]: it must be valid Unicode with no blank part");
        }
    }

    public static boolean isReserved(String path) {
        return RESERVED.contains(path);
    }
}
