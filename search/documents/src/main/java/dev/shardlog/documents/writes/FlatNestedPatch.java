package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.FieldOptions;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.FieldTree.Node;
import dev.shardlog.documents.writes.FlatPatch.Member;
import dev.shardlog.protocol.LogRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NestedPatch} of a skeleton, in ASCII with no escape, whose key is live and whose values are a {@link FlatPatch}. Any other
 * has its whole document checked, which may have a value that only earlier rules took. So which writes this takes is part of the
 * rules, and must not change.
 */
final class FlatNestedPatch {
    private static final byte[] PATH = "\"path\"".getBytes(UTF_8);
    private static final byte[] KEY = "\"key\"".getBytes(UTF_8);
    private static final byte[] VALUES = "\"values\"".getBytes(UTF_8);

    private final FieldTree fields;
    private final Mapping mapping;
    private final byte[] doc;

    /** The objects on the way to the nested field, and that. */
    private final List<Node> way = new ArrayList<>(1);

    private List<Member> key = List.of();
    private List<Member> values = List.of();

    /** Of the object that was tried last. */
    private int ordinal = -1;

    private int start;
    private boolean matches;

    private FlatNestedPatch(FieldTree fields, Mapping mapping, byte[] doc) {
        this.fields = fields;
        this.mapping = mapping;
        this.doc = doc;
    }

    /** Null if it is no such write. Throws if a value does not fit. */
    static @Nullable Amendment apply(FieldTree fields, Mapping mapping, LogRecord record, byte[] before) {
        FlatNestedPatch patch =
                new FlatNestedPatch(fields, mapping, record.write().doc());
        NestedPatch.Place place = patch.read() ? patch.placeIn(before) : null;
        if (place == null) {
            return null;
        }
        Amendment own = FlatPatch.applyWithin(fields, mapping, record, patch.values, before, place.start());
        if (own == null) {
            return null;
        }
        Node nested = patch.way.getLast();
        FieldOptions.Nesting nesting = requireNonNull(nested.field.options().nesting());
        return new Amendment(own.skeleton(), sink -> {
            if (nesting.inParent() || nesting.inRoot()) {
                LiveValues.compare(mapping, before, own.skeleton(), sink);
            } else {
                sink.enter(nested.path, place.ordinal());
                own.changes().tell(sink);
            }
        });
    }

    /** The path says what the other two members mean, so any that comes before it is read afterwards. */
    private boolean read() {
        JsonCursor json = new JsonCursor(doc, 0);
        int keyAt = 0;
        int valuesAt = 0;
        if (!JsonSpans.isPlain(doc, 0, doc.length) || !json.takeMark('{')) {
            return false;
        }
        do {
            boolean taken = json.takeName();
            if (taken && isNamed(json, PATH)) {
                taken = way.isEmpty() && takePath(json);
            } else if (taken && keyAt == 0 && isNamed(json, KEY)) {
                keyAt = json.at;
                taken = way.isEmpty() ? skipFlat(json) : takeKey(json);
            } else if (taken && valuesAt == 0 && isNamed(json, VALUES)) {
                valuesAt = json.at;
                taken = way.isEmpty() ? skipFlat(json) : takeValues(json);
            } else {
                taken = false;
            }
            if (!taken) {
                return false;
            }
        } while (json.takeMark(','));
        return json.takeEnd('}')
                && json.isAtEnd()
                && !way.isEmpty()
                && keyAt > 0
                && valuesAt > 0
                && (!key.isEmpty() || takeKey(new JsonCursor(doc, keyAt)))
                && (!values.isEmpty() || takeValues(new JsonCursor(doc, valuesAt)));
    }

    private static boolean isNamed(JsonCursor json, byte[] name) {
        return Arrays.equals(json.bytes, json.nameStart, json.nameEnd, name, 0, name.length);
    }

    private static boolean skipFlat(JsonCursor json) {
        boolean more = json.takeMark('{');
        while (more && json.takeName() && json.takeScalar()) {
            if (!json.takeMark(',')) {
                return json.takeEnd('}');
            }
        }
        return false;
    }

    private boolean takePath(JsonCursor json) {
        int from = json.at;
        if (json.peek() != '"' || !json.takeScalar()) {
            return false;
        }
        Node node = fields.rootOf(mapping);
        for (int at = from + 1; at < json.at; at++) {
            if (doc[at] == '.' || doc[at] == '"') {
                json.nameStart = from;
                json.nameEnd = at + 1;
                node = fields.memberOf(mapping, node, json);
                if (node == null) {
                    return false;
                }
                way.add(node);
                from = at;
            }
        }
        return node.field.isNested();
    }

    private boolean takeKey(JsonCursor json) {
        List<Member> members = FlatPatch.membersOf(fields, mapping, way.getLast(), json);
        key = members == null ? List.of() : members;
        return members != null;
    }

    private boolean takeValues(JsonCursor json) {
        List<Member> members = FlatPatch.membersOf(fields, mapping, way.getLast(), json);
        values = members == null ? List.of() : members;
        return members != null;
    }

    private NestedPatch.@Nullable Place placeIn(byte[] skeleton) {
        if (!searchValue(new JsonCursor(skeleton, 0), 0)) {
            return NestedPatch.find(doc, skeleton);
        }
        return matches ? new NestedPatch.Place(start, ordinal) : null;
    }

    /**
     * Tries the objects in a value until one {@link #matches}. False if that meets JSON which is not usual.
     *
     * @param depth how many steps of the way lead to the value
     */
    private boolean searchValue(JsonCursor json, int depth) {
        if (json.takeMark('[')) {
            for (boolean more = json.peek() != ']'; more && !matches; more = json.takeMark(',')) {
                if (!searchValue(json, depth)) {
                    return false;
                }
            }
            return matches || json.takeEnd(']');
        }
        if (json.peek() != '{') {
            json.skipValue();
            return true;
        }
        if (depth == way.size()) {
            return tryObject(json);
        }
        json.takeMark('{');
        for (boolean more = json.peek() != '}'; more && !matches; more = json.takeMark(',')) {
            if (!json.takeName()) {
                return false;
            }
            if (!way.get(depth).isNamed(json, json.nameHead())) {
                json.skipValue();
            } else if (!searchValue(json, depth + 1)) {
                return false;
            }
        }
        return matches || json.takeEnd('}');
    }

    private boolean tryObject(JsonCursor json) {
        ordinal++;
        start = json.at;
        int equal = 0;
        json.takeMark('{');
        for (boolean more = json.peek() != '}'; more; more = json.takeMark(',')) {
            if (!json.takeName()) {
                return false;
            }
            Member wanted = FlatPatch.named(key, json);
            int from = json.at;
            if (wanted == null || json.peek() == 'n') {
                json.skipValue();
            } else if (!json.takeScalar() || json.isEscaped()) {
                return false;
            } else if (json.hasTextFrom(from, doc, wanted.valueStart, wanted.end)) {
                equal++;
            }
        }
        matches = equal == key.size();
        return json.takeEnd('}');
    }
}
