package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds what differs between two {@linkplain Cut skeletons} of the same text, as the values that columns have to take. */
public final class LiveValues {
    /** For each field whose values differ, it is given all the values that the field has now, and then told of the field. */
    public interface Sink extends DocumentWalker.Sink {
        void changed(String path, Field field) throws IOException;
    }

    private record Scalar(String path, byte[] json, int start, int end) {
        boolean isSpelledAs(Scalar other) {
            return Arrays.equals(json, start, end, other.json, other.start, other.end);
        }
    }

    private LiveValues() {}

    public static void compare(Mapping mapping, byte[] before, byte[] after, Sink sink) throws IOException {
        if (Arrays.equals(before, after)) {
            return;
        }
        List<Scalar> old = scalarsOf(before);
        List<Scalar> now = scalarsOf(after);
        // Usually the two have the same paths in the same order. Otherwise all that follow the first difference count.
        Map<String, List<String>> changed = new HashMap<>();
        for (int i = 0; i < Math.max(old.size(), now.size()); i++) {
            Scalar was = i < old.size() ? old.get(i) : null;
            Scalar is = i < now.size() ? now.get(i) : null;
            if (was == null || is == null || !was.isSpelledAs(is) || !was.path.equals(is.path)) {
                if (was != null) {
                    changed.computeIfAbsent(was.path, first -> new ArrayList<>(1));
                }
                if (is != null) {
                    changed.computeIfAbsent(is.path, first -> new ArrayList<>(1));
                }
            }
        }
        for (Scalar is : now) {
            List<String> values = changed.get(is.path);
            if (values != null) {
                values.add(JsonSpans.textOf(after, is.start, is.end));
            }
        }
        for (Map.Entry<String, List<String>> values : changed.entrySet()) {
            String path = values.getKey();
            Field field = mapping.fields().get(path);
            if (field != null && field.isLive()) {
                DocumentWalker.walk(mapping, path, field, values.getValue(), sink);
                sink.changed(path, field);
            }
        }
    }

    private static List<Scalar> scalarsOf(byte[] skeleton) {
        List<Scalar> scalars = new ArrayList<>(16);
        JsonSpans.forEachScalar(skeleton, (path, start, end) -> scalars.add(new Scalar(path, skeleton, start, end)));
        return scalars;
    }
}
