package dev.shardlog.documents.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The fields that a write could make or widen, for one who does not know the document that it will meet. */
public final class PossibleFields {
    private PossibleFields() {}

    /** A path may come with several types. Throws if the write does not fit the mapping by itself. It may apply all the same, since an add is judged by its sums. */
    public static List<Map.Entry<String, Field>> of(Mapping mapping, LogRecord record) {
        Write write = record.write();
        if (!write.op().isForDocument() || write.op() == Op.DELETE) {
            return List.of();
        }
        List<byte[]> documents = new ArrayList<>();
        if (write.op().isNested()) {
            documents.add(NestedPatch.asDocument(write));
        } else {
            documents.add(write.doc());
            documents.add(Conditions.wholeDocument(write, Conditions.of(write)));
        }
        if (write.op() == Op.SET || write.op() == Op.SET_NESTED) {
            // A dotted name is a path there, and makes its objects even for a null.
            documents.add(
                    new PathEditor(new JsonObject("{}".getBytes(UTF_8))).set(JsonObject.checked(documents.getFirst())));
        }
        return documents.stream()
                .distinct()
                .flatMap(doc -> DocumentWalker.check(mapping, doc, record.rules()).entrySet().stream())
                .toList();
    }
}
