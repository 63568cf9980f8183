package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds what differs between two {@linkplain Cut skeletons} of the same text, as the values that columns have to take. */
public final class LiveValues {
    /** For each field whose values differ, it is given all the values that the field has now, and then told of the field. */
    public interface Sink extends DocumentWalker.Sink {
        void changed(String path, Field field) throws IOException;

        /** The changes that follow are those of one of the {@link NestedObjects}. The document's own come before all such. */
        default void enter(String path, int ordinal) {}
    }

    /** The fields of a document whose values differ. */
    public interface Changes {
        void tell(Sink sink) throws IOException;
    }

    private final Mapping mapping;
    private final Sink sink;
    private final DocumentWalker walker;

    private LiveValues(Mapping mapping, Sink sink) {
        this.mapping = mapping;
        this.sink = sink;
        this.walker = DocumentWalker.ofApplied(mapping, sink);
    }

    public static void compare(Mapping mapping, byte[] before, byte[] after, Sink sink) throws IOException {
        if (Cut.isObject(before) && mapping.definition().nests()) {
            new LiveValues(mapping, sink).compare(NestedObjects.of(mapping, before), NestedObjects.of(mapping, after));
        } else if (Cut.isObject(before)) {
            new LiveValues(mapping, sink).compare(JsonSpans.of(before), JsonSpans.of(after));
        }
    }

    private void compare(NestedObjects old, NestedObjects now) throws IOException {
        compare(old.root().texts(), now.root().texts());
        for (int i = 0; i < now.children().size(); i++) {
            NestedObjects.Part was = old.children().get(i);
            NestedObjects.Part is = now.children().get(i);
            if (!is.hasBytesOf(was)) {
                sink.enter(is.path(), is.ordinal());
                compare(was.texts(), is.texts());
            }
        }
    }

    /** Without dotted names, all the values of a field are in one member, and the members that are the same can be skipped. */
    private void compare(Members old, Members now) throws IOException {
        if (old.hasDottedName() || now.hasDottedName()) {
            compare(valuesOf(old, 0, old.size()), valuesOf(now, 0, now.size()));
            return;
        }
        int kept = 0;
        for (int is = 0; is < now.size(); is++) {
            int was = old.find(now, is);
            kept += was < 0 ? 0 : 1;
            if (was >= 0 && old.hasValueOf(was, now, is)) {
                continue;
            }
            if (now.isScalar(is) && (was < 0 || old.isScalar(was))) {
                change(now.name(is), List.of(JsonSpans.textOf(now.bytes(), now.valueStart(is), now.end(is))));
            } else {
                compare(was < 0 ? Map.of() : valuesOf(old, was, was + 1), valuesOf(now, is, is + 1));
            }
        }
        for (int was = 0; kept < old.size() && was < old.size(); was++) {
            if (now.find(old, was) < 0) {
                compare(valuesOf(old, was, was + 1), Map.of());
            }
        }
    }

    /** By path, for some of the members. */
    private static Map<String, List<@Nullable String>> valuesOf(Members members, int from, int to) {
        Map<String, List<@Nullable String>> values = new LinkedHashMap<>();
        for (int member = from; member < to; member++) {
            JsonSpans.forEachScalar(members, member, new JsonSpans.ScalarReader() {
                @Override
                public void read(String path, int start, int end) {
                    values.computeIfAbsent(path, first -> new ArrayList<>(1))
                            .add(JsonSpans.textOf(members.bytes(), start, end));
                }

                @Override
                public void readNull(String path, int start, int end) {
                    values.computeIfAbsent(path, first -> new ArrayList<>(1)).add(null);
                }
            });
        }
        return values;
    }

    private void compare(Map<String, List<@Nullable String>> old, Map<String, List<@Nullable String>> now)
            throws IOException {
        for (Map.Entry<String, List<@Nullable String>> values : now.entrySet()) {
            if (!values.getValue().equals(old.get(values.getKey()))) {
                change(values.getKey(), values.getValue());
            }
        }
        for (String path : old.keySet()) {
            if (!now.containsKey(path)) {
                change(path, List.of());
            }
        }
    }

    private void change(String path, List<? extends @Nullable String> values) throws IOException {
        Field field = mapping.fields().get(path);
        if (field != null && field.isLive()) {
            for (String value : values) {
                if (value == null) {
                    walker.nothing(path, field);
                } else {
                    walker.scalar(path, field, () -> value);
                }
            }
            sink.changed(path, field);
        }
    }
}
