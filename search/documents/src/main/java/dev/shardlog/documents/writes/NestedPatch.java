package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * A set or an add of one of a document's {@link NestedObjects}: the first at a path whose members have the values of a key.
 *
 * <pre>{"path": "variants", "key": {"sku": "A-1"}, "values": {"price": 24.5}}</pre>
 */
final class NestedPatch implements JsonSpans.ObjectTest {
    private final String path;
    private final Members key;
    private final String[] keyTexts;
    private final byte[] values;

    /** Of the object that was tried last. */
    private int ordinal = -1;

    private int start;
    private int end;

    private NestedPatch(String path, Members key, byte[] values) {
        this.path = path;
        this.key = key;
        this.values = values;
        this.keyTexts = new String[key.size()];
        Arrays.setAll(keyTexts, member -> textOf(key, member));
    }

    /** Null unless it has just the three members. */
    private static @Nullable NestedPatch of(Members doc) {
        String path = null;
        byte[] key = null;
        byte[] values = null;
        for (int member = 0; member < doc.size(); member++) {
            switch (doc.name(member)) {
                case "path" -> path = doc.lead(member) == '"' ? textOf(doc, member) : null;
                case "key" -> key = doc.isObject(member) ? doc.value(member) : null;
                case "values" -> values = doc.isObject(member) ? doc.value(member) : null;
                default -> {
                    return null;
                }
            }
        }
        return path == null || key == null || values == null ? null : new NestedPatch(path, JsonSpans.of(key), values);
    }

    private static NestedPatch checked(Write write) {
        JsonObject.checked(write.doc());
        WriteRules.checkDocument(write);
        return requireNonNull(of(JsonSpans.of(write.doc())));
    }

    /** The source afterwards, which the caller has to check. */
    static byte[] apply(Mapping mapping, Write write, byte[] source) {
        NestedPatch patch = checked(write);
        // A replica that does not know the path yet has no object there, so it gives the same reason.
        if (!mapping.isNested(patch.path) || !JsonSpans.anyObject(source, patch.path, patch)) {
            throw Failure.invalid("the document has no nested object with this key at this path");
        }
        JsonObject present = new JsonObject(Arrays.copyOfRange(source, patch.start, patch.end));
        JsonObject given = new JsonObject(patch.values);
        boolean adds = write.op().adds();
        if (present.needsPaths(given) || (!adds && present.hasOtherSpellings(given))) {
            PathEditor editor = new PathEditor(present);
            return patch.replace(source, adds ? editor.apply(given, true) : editor.set(given));
        }
        return patch.replace(source, present.merge(adds ? new JsonObject(present.sums(given)) : given));
    }

    /** Where an object starts, and its {@linkplain NestedObjects ordinal}. */
    record Place(int start, int ordinal) {}

    /** The object that a well-formed patch is for. Null if there is none. */
    static @Nullable Place find(byte[] doc, byte[] json) {
        NestedPatch patch = requireNonNull(of(JsonSpans.of(doc)));
        return JsonSpans.anyObject(json, patch.path, patch) ? new Place(patch.start, patch.ordinal) : null;
    }

    /** A document with nothing but the values of a patch. */
    static byte[] asDocument(Write write) {
        NestedPatch patch = checked(write);
        if (patch.path.length() > Mapping.MAX_PATH_CHARS) {
            throw Failure.invalid("no nested object has so long a path");
        }
        String json = new String(patch.values, UTF_8);
        for (String name : List.of(patch.path.split("\\.", -1)).reversed()) {
            json = "{" + StringNode.valueOf(name) + ":" + json + "}";
        }
        return json.getBytes(UTF_8);
    }

    @Override
    public boolean accepts(Members object, int from, int to) {
        ordinal++;
        start = from;
        end = to;
        for (int member = 0; member < key.size(); member++) {
            int found = object.find(key, member);
            if (found < 0 || !object.isScalar(found) || !textOf(object, found).equals(keyTexts[member])) {
                return false;
            }
        }
        return true;
    }

    private static String textOf(Members object, int member) {
        return JsonSpans.textOf(object.bytes(), object.valueStart(member), object.end(member));
    }

    private byte[] replace(byte[] json, byte[] object) {
        return ByteBuffer.allocate(json.length - (end - start) + object.length)
                .put(json, 0, start)
                .put(object)
                .put(json, end, json.length - end)
                .array();
    }
}
