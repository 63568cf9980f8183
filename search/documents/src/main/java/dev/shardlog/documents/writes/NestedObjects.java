package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.FieldOptions;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Invariants;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a source, or a skeleton, among the document and the objects of its {@code nested} fields, its <b>children</b>. A child is
 * known by its path and its <b>ordinal</b>: its place among all those of the document at that path.
 */
public final class NestedObjects {
    /** A document with more children is rejected, so this never changes. */
    public static final int MOST = 10_000;

    static final String TOO_MANY = "the document has over " + MOST + " nested objects, which is the limit";
    static final byte[] NO_OUTLINE = {};

    private record Value(String path, Field field, int start, int end) {}

    private final Mapping mapping;
    private final byte[] json;
    private final Part root = new Part("", 0, null, 0);
    private final List<Part> children = new ArrayList<>();
    /** For each value that is text, the ordinal of the object that it stands in. */
    private final IntStream.Builder textOrdinals = IntStream.builder();

    /** The document itself, whose path is empty, or a child. */
    public final class Part {
        private final String path;
        private final int ordinal;
        private final @Nullable Part parent;
        private final int start;
        private final List<Value> values = new ArrayList<>();
        /** It, and those that include its values. */
        private final List<Part> holders = new ArrayList<>(List.of(this));

        private final Map<String, Integer> descendants = new TreeMap<>();
        private int end;

        private Part(String path, int ordinal, @Nullable Part parent, int start) {
            this.path = path;
            this.ordinal = ordinal;
            this.parent = parent;
            this.start = start;
        }

        public String path() {
            return path;
        }

        public int ordinal() {
            return ordinal;
        }

        /** How many children lie within it at any depth, by their path. */
        public Map<String, Integer> descendants() {
            return descendants;
        }

        /** Gives a sink the values that it is indexed with. */
        public void walk(DocumentWalker.Sink sink) {
            DocumentWalker walker = DocumentWalker.ofApplied(mapping, sink);
            values.forEach(value -> walker.single(value.path, value.field, json, value.start, value.end));
        }

        /** Its live values, by their path. */
        Map<String, List<@Nullable String>> texts() {
            Map<String, List<@Nullable String>> texts = new LinkedHashMap<>();
            for (Value value : values) {
                if (value.field.isLive()) {
                    texts.computeIfAbsent(value.path, first -> new ArrayList<>(1))
                            .add(json[value.start] == 'n' ? null : textOf(value));
                }
            }
            return texts;
        }

        boolean hasBytesOf(Part other) {
            return Arrays.equals(json, start, end, other.json(), other.start, other.end);
        }

        private byte[] json() {
            return json;
        }

        /** A copy goes to the nearest object that its target lies within. */
        private void take(Value value) {
            if (parent != null && !liesWithin(value.path, path)) {
                parent.take(value);
            } else {
                holders.forEach(holder -> holder.values.add(value));
            }
        }
    }

    private final class Reader implements JsonSpans.ScalarReader {
        /** For each object that is open, the part that was in hand before it. */
        private final Deque<Part> outer = new ArrayDeque<>();

        private Part current = root;

        /** The object of a completion that is open. It is one value. */
        private @Nullable Value completion;

        private int depthOfCompletion;

        @Override
        public void enter(String path, int start) {
            outer.push(current);
            if (mapping.isNested(path)) {
                current = addChild(path, current, start);
            }
            Field field = mapping.fields().get(path);
            if (field != null && field.type() == FieldType.COMPLETION) {
                completion = new Value(path, field, start, start);
                depthOfCompletion = outer.size();
            }
        }

        @Override
        public boolean readsWhole(String path) {
            return DocumentWalker.isPoint(mapping.fields().get(path));
        }

        @Override
        public void readNull(String path, int start, int end) {
            Field field = mapping.fields().get(path);
            if (field != null && mapping.indexesNull(field)) {
                take(new Value(path, field, start, end), mapping.copiesOfNull(field));
                if (!field.isLive()) {
                    textOrdinals.add(current.ordinal);
                }
            }
        }

        @Override
        public void leave(int end) {
            if (completion != null && depthOfCompletion == outer.size()) {
                current.take(new Value(completion.path, completion.field, completion.start, end));
                completion = null;
            }
            Part before = outer.pop();
            if (!before.equals(current)) {
                current.end = end;
                current = before;
            }
        }

        @Override
        public void read(String path, int start, int end) {
            Field field = mapping.fields().get(path);
            if (Cut.isText(field, end - start)) {
                textOrdinals.add(current.ordinal);
            }
            if (field != null && field.type() != FieldType.OBJECT) {
                take(new Value(path, field, start, end), field.options().copyTo());
            }
        }

        private void take(Value value, List<String> targets) {
            current.take(value);
            for (String target : targets) {
                current.take(new Value(target, requireNonNull(mapping.fields().get(target)), value.start, value.end));
            }
        }
    }

    private NestedObjects(Mapping mapping, byte[] json) {
        this.mapping = mapping;
        this.json = json;
    }

    /** @param json fits the mapping */
    public static NestedObjects of(Mapping mapping, byte[] json) {
        NestedObjects objects = new NestedObjects(mapping, json);
        JsonSpans.forEachScalar(json, objects.new Reader());
        objects.children.sort(Comparator.comparing(Part::path));
        return objects;
    }

    private Part addChild(String path, Part parent, int start) {
        Part child = new Part(path, root.descendants.getOrDefault(path, 0), parent, start);
        for (Part around = parent; around != null; around = around.parent) {
            around.descendants.merge(path, 1, Integer::sum);
        }
        FieldOptions.Nesting nesting = requireNonNull(
                requireNonNull(mapping.fields().get(path)).options().nesting());
        if (nesting.inParent()) {
            child.holders.addAll(parent.holders);
        }
        if (nesting.inRoot() && !child.holders.contains(root)) {
            child.holders.add(root);
        }
        children.add(child);
        return child;
    }

    private String textOf(Value value) {
        return JsonSpans.textOf(json, value.start, value.end);
    }

    public Part root() {
        return root;
    }

    /** By their paths, and then their ordinals. */
    public List<Part> children() {
        return children;
    }

    /** Whether a path is below another. All are below the empty one. */
    public static boolean liesWithin(String path, String outer) {
        return outer.isEmpty() || (path.startsWith(outer) && path.startsWith(".", outer.length()));
    }

    /** The JSON of one child. */
    public static byte[] child(byte[] source, String path, int ordinal) {
        int[] bounds = new int[2];
        int[] passed = {0};
        Invariants.require(
                JsonSpans.anyObject(source, path, (object, start, end) -> {
                    bounds[0] = start;
                    bounds[1] = end;
                    return passed[0]++ == ordinal;
                }),
                "a source has the children that it was indexed with");
        return Arrays.copyOfRange(source, bounds[0], bounds[1]);
    }

    /** It has no more children than this. */
    public static int mostIn(byte[] json) {
        int braces = 0;
        for (byte each : json) {
            braces += each == '{' ? 1 : 0;
        }
        return braces;
    }

    /** @param source one whose fields are all mapped, so that no later mapping changes the result */
    static void checkCount(Mapping mapping, byte[] source) {
        if (!mapping.definition().nests() || mostIn(source) <= MOST) {
            return;
        }
        JsonSpans.forEachScalar(source, new JsonSpans.ScalarReader() {
            private int children;

            @Override
            public void read(String path, int start, int end) {}

            @Override
            public void enter(String path, int start) {
                if (mapping.isNested(path) && ++children > MOST) {
                    throw Failure.invalid(TOO_MANY);
                }
            }
        });
    }

    /** What children a source has, and which of them has each value of its text. Empty if it has none. */
    static byte[] outlineOf(Mapping mapping, byte[] source) {
        NestedObjects objects = mapping.definition().nests() ? of(mapping, source) : null;
        if (objects == null || objects.children.isEmpty()) {
            return NO_OUTLINE;
        }
        StringBuilder outline = objects.structure();
        objects.textOrdinals.build().forEach(ordinal -> outlineText(outline, ordinal));
        return bytesOf(outline);
    }

    /** An outline has each child, by path and ordinal, then the {@linkplain #endStructure end} of those, and then each value of text. */
    static void outlineChild(StringBuilder outline, String path, int ordinal, int parentOrdinal) {
        if (ordinal == 0) {
            outline.append('[').append(path.length()).append(':').append(path);
        }
        outline.append(parentOrdinal).append(',');
    }

    static StringBuilder endStructure(StringBuilder outline) {
        return outline.append(']');
    }

    static void outlineText(StringBuilder outline, int ordinal) {
        outline.append(ordinal).append(',');
    }

    static byte[] bytesOf(@Nullable StringBuilder outline) {
        return outline == null ? NO_OUTLINE : outline.toString().getBytes(UTF_8);
    }

    /** Whether both have the same children, in the same parents, whatever their values. */
    static boolean haveSameStructure(Mapping mapping, byte[] one, byte[] other) {
        return !mapping.definition().nests()
                || of(mapping, one).structure().compareTo(of(mapping, other).structure()) == 0;
    }

    private StringBuilder structure() {
        StringBuilder structure = new StringBuilder();
        for (Part child : children) {
            outlineChild(structure, child.path, child.ordinal, requireNonNull(child.parent).ordinal);
        }
        return endStructure(structure);
    }
}
