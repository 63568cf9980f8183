package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.FieldOptions;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.writes.FieldTree.Node;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A source that has been read once, for all that applying it takes: its check, the count of its terms, its {@link Cut}, and the
 * changes to columns. It is for {@linkplain JsonCursor usual} JSON, all of whose names are mapped, with no copies, completions or lists of points,
 * and whose nested objects stand alone. Each value is left to the {@link DocumentWalker}, and it never rejects a source.
 */
public final class ParsedSource {
    /** These bound what it keeps. There are fewer values than a document may have nested objects. */
    private static final int MOST_BYTES = 128 << 10;

    private static final int MOST_VALUES = 4096;

    private static final int MOST_DEPTH = Limits.DOCUMENT_DEPTH / 2;

    /** A scalar or a null. */
    private static final class Value {
        final Node node;
        final int start;
        final int end;
        final Part part;

        /** Which of the {@link TypedValues} are made of it. */
        int typedFrom;

        int typedTo;

        /** Negative unless it is a text that has not been decoded. */
        int textBytes = -1;

        /** The next of its field in its part, and for the first of them, the last. */
        @Nullable
        Value next;

        Value last = this;

        Value(Node node, int start, int end, Part part) {
            this.node = node;
            this.start = start;
            this.end = end;
            this.part = part;
        }
    }

    /**
     * The document itself, or one of its nested objects.
     *
     * @param firsts the first value of each live field
     */
    private record Part(Node node, int ordinal, long mark, List<Value> firsts) {}

    private final FieldTree fields;
    private final Mapping mapping;
    private final JsonCursor json;
    private final Part root;
    private final List<Part> children = new ArrayList<>(0);
    private final List<Value> values = new ArrayList<>(16);
    private final TypedValues typed = new TypedValues();

    /** Null if only the places of the values are wanted. */
    private final @Nullable DocumentWalker walker;

    private ParsedSource(FieldTree fields, Mapping mapping, Node top, byte[] bytes, @Nullable Integer rules) {
        this.fields = fields;
        this.mapping = mapping;
        this.json = new JsonCursor(bytes, 0);
        this.root = new Part(top, 0, fields.newMark(), new ArrayList<>());
        this.walker = rules == null ? null : DocumentWalker.ofRecord(mapping, typed, rules);
    }

    /** Null unless it is such a source, and fits the mapping as that is. */
    static @Nullable ParsedSource of(FieldTree fields, Mapping mapping, byte[] source, int rules) {
        if (source.length > MOST_BYTES || mapping.definition().multiplies()) {
            return null;
        }
        ParsedSource parsed = new ParsedSource(fields, mapping, fields.rootOf(mapping), source, rules);
        try {
            return parsed.read() ? parsed : null;
        } catch (Failure | JacksonException judgedByTheParser) {
            return null;
        }
    }

    private boolean read() {
        return object(root.node, root, 1) && json.isAtEnd() && (walker == null || walker.lacksNoField());
    }

    private boolean object(Node object, Part part, int depth) {
        if (depth > MOST_DEPTH || !json.takeMark('{')) {
            return false;
        }
        if (json.takeEnd('}')) {
            return true;
        }
        long mark = fields.newMark();
        do {
            Node member = json.takeName() ? fields.memberOf(mapping, object, json) : null;
            if (member == null || member.object == mark || !isUsual(member.field)) {
                return false;
            }
            member.object = mark;
            if (!value(member, part, depth)) {
                return false;
            }
        } while (json.takeMark(','));
        return json.takeEnd('}');
    }

    private static boolean isUsual(Field field) {
        return field.rare() == null
                || (!field.options().disabled()
                        && field.type() != FieldType.COMPLETION
                        && !(field.type() == FieldType.GEO_POINT
                                && field.options().late()));
    }

    private boolean value(Node node, Part part, int depth) {
        if (values.size() + children.size() == MOST_VALUES || fields.isFull()) {
            return false;
        }
        if (node.field.type() == FieldType.GEO_POINT && json.peek() != '"' && json.peek() != 'n') {
            return point(node, part);
        }
        return switch (json.peek()) {
            case '[' -> array(node, part, depth + 1);
            case '{' -> {
                Part inner = node.field.isNested() ? addChild(node, part) : part;
                yield inner != null && node.field.type() == FieldType.OBJECT && object(node, inner, depth + 1);
            }
            default -> scalar(node, part);
        };
    }

    private boolean array(Node node, Part part, int depth) {
        if (depth > MOST_DEPTH || !json.takeMark('[')) {
            return false;
        }
        if (json.takeEnd(']')) {
            return true;
        }
        do {
            if (!value(node, part, depth)) {
                return false;
            }
        } while (json.takeMark(','));
        return json.takeEnd(']');
    }

    /** Takes an object or an array of scalars, as one value. */
    private boolean point(Node node, Part part) {
        int start = json.at;
        boolean named = json.takeMark('{');
        if (!named && !json.takeMark('[')) {
            return false;
        }
        do {
            if ((named && !json.takeName()) || !json.takeScalar()) {
                return false;
            }
        } while (json.takeMark(','));
        if (!json.takeEnd(named ? '}' : ']') || walker == null) {
            return false;
        }
        Value value = new Value(node, start, json.at, part);
        values.add(value);
        value.typedFrom = typed.size();
        walker.single(node.path, node.field, json.bytes, start, json.at);
        value.typedTo = typed.size();
        return true;
    }

    /** Null unless it stands alone. */
    private @Nullable Part addChild(Node node, Part parent) {
        FieldOptions.Nesting nesting = node.field.options().nesting();
        if (nesting == null
                || nesting.inParent()
                || nesting.inRoot()
                || parent.mark != root.mark
                || !mapping.definition().nests()) {
            return null;
        }
        node.place = node.part == root.mark ? node.place + 1 : 0;
        node.part = root.mark;
        Part child = new Part(node, node.place, fields.newMark(), new ArrayList<>());
        children.add(child);
        return child;
    }

    private boolean scalar(Node node, Part part) {
        int start = json.at;
        boolean isNull = json.peek() == 'n';
        if (!(isNull ? json.takeNull() : json.takeScalar())) {
            return false;
        }
        if (node.field.type() == FieldType.OBJECT) {
            return isNull;
        }
        Value value = new Value(node, start, json.at, part);
        values.add(value);
        if (!node.isText) {
            chain(value);
        }
        if (walker != null) {
            value.typedFrom = typed.size();
            if (isNull) {
                walker.nothing(node.path, node.field);
            } else if (DocumentWalker.isPlainText(node.field)) {
                value.textBytes = json.textBytesFrom(start);
            } else {
                String text = json.textFrom(start);
                walker.scalar(node.path, node.field, () -> text);
            }
            value.typedTo = typed.size();
        }
        return true;
    }

    private static void chain(Value value) {
        List<Value> firsts = value.part.firsts;
        if (value.node.part == value.part.mark) {
            Value first = firsts.get(value.node.place);
            first.last.next = value;
            first.last = value;
        } else {
            value.node.part = value.part.mark;
            value.node.place = firsts.size();
            firsts.add(value);
        }
    }

    /** Gives a sink the values of the document and of its nested objects, in the order of the source. */
    public void walk(DocumentWalker.Sink sink) {
        for (int i = 0; i < values.size(); i++) {
            Value value = values.get(i);
            if (value.textBytes < 0) {
                typed.tell(value.typedFrom, value.typedTo, sink);
            } else if (!sink.textOfLength(value.node.path, value.node.field, value.textBytes)) {
                json.at = value.start;
                var _ = json.takeScalar();
                sink.text(value.node.path, value.node.field, json.textFrom(value.start));
            }
        }
    }

    /** The same as {@link Cut#of}. */
    public Cut cut() {
        Cut cut = new Cut(json.bytes);
        StringBuilder outline = children.isEmpty() ? null : structure();
        for (int i = 0; i < values.size(); i++) {
            Value value = values.get(i);
            Node node = value.node;
            if (json.bytes[value.start] == 'n'
                    ? Cut.isNullText(mapping, node.field)
                    : Cut.isText(node.field, value.end - value.start)) {
                cut.add(node.path, value.start, value.end);
                if (outline != null) {
                    NestedObjects.outlineText(outline, value.part.ordinal);
                }
            }
        }
        return cut.finish(NestedObjects.bytesOf(outline));
    }

    private StringBuilder structure() {
        List<Part> sorted = new ArrayList<>(children);
        sorted.sort(Comparator.comparing(child -> child.node.path));
        StringBuilder structure = new StringBuilder();
        sorted.forEach(child -> NestedObjects.outlineChild(structure, child.node.path, child.ordinal, 0));
        return NestedObjects.endStructure(structure);
    }

    /** How its live values differ from those of a skeleton with the same text. Null unless that is usual too. */
    public LiveValues.@Nullable Changes changesFrom(byte[] skeleton) {
        ParsedSource old = new ParsedSource(fields, mapping, root.node, skeleton, null);
        if (!old.read() || old.children.size() != children.size()) {
            return null;
        }
        for (int i = 0; i < children.size(); i++) {
            if (!old.children.get(i).node.equals(children.get(i).node)) {
                return null;
            }
        }
        return sink -> {
            compare(old.root, skeleton, root, sink);
            for (int i = 0; i < children.size(); i++) {
                Part child = children.get(i);
                sink.enter(child.node.path, child.ordinal);
                compare(old.children.get(i), skeleton, child, sink);
            }
        };
    }

    private void compare(Part old, byte[] skeleton, Part now, LiveValues.Sink sink) throws IOException {
        long unmatched = fields.newMark();
        for (int i = 0; i < old.firsts.size(); i++) {
            old.firsts.get(i).node.part = unmatched;
            old.firsts.get(i).node.place = i;
        }
        for (int i = 0; i < now.firsts.size(); i++) {
            Value first = now.firsts.get(i);
            Node node = first.node;
            if (node.part != unmatched || !isSame(old.firsts.get(node.place), skeleton, first)) {
                for (Value value = first; value != null; value = value.next) {
                    typed.tell(value.typedFrom, value.typedTo, sink);
                }
                sink.changed(node.path, node.field);
            }
            node.part = now.mark;
        }
        for (int i = 0; i < old.firsts.size(); i++) {
            Node node = old.firsts.get(i).node;
            if (node.part == unmatched) {
                sink.changed(node.path, node.field);
            }
        }
    }

    private boolean isSame(Value oldFirst, byte[] skeleton, Value first) {
        Value old = oldFirst;
        Value now = first;
        while (old != null
                && now != null
                && Arrays.equals(skeleton, old.start, old.end, json.bytes, now.start, now.end)) {
            old = old.next;
            now = now.next;
        }
        return old == null && now == null;
    }
}
