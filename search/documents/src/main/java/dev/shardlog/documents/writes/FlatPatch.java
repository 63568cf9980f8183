package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.protocol.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set or an add whose patch is {@link FlatJson} and names only live fields. The values that checking it yields are kept for
 * the columns, so nothing is read twice. It never rejects a write: {@link Edit} decides whatever does not fit.
 */
final class FlatPatch implements DocumentWalker.Sink, LiveValues.Changes {
    private final List<LiveValues.Changes> steps = new ArrayList<>();

    /** Whether the member that is being checked changes its field. */
    private boolean differs;

    private FlatPatch() {}

    /** Null if it is no such write, or changes nothing and asks to be skipped. Throws if a value does not fit. */
    static @Nullable Amendment apply(
            Mapping mapping, LogRecord record, @Nullable Conditions conditions, byte[] skeleton) {
        return apply(mapping, record, conditions, "", record.write().doc(), skeleton);
    }

    /**
     * The same for any object of a skeleton.
     *
     * @param prefix of the paths of its members
     */
    static @Nullable Amendment apply(
            Mapping mapping,
            LogRecord record,
            @Nullable Conditions conditions,
            String prefix,
            byte[] doc,
            byte[] skeleton) {
        Members given = FlatJson.of(doc);
        if (given == null || given.hasDottedName()) {
            return null;
        }
        Members old = JsonSpans.of(skeleton);
        if (old.hasDottedName()) {
            return null;
        }

        JsonObject present = new JsonObject(old);
        Members values = record.write().op().adds() ? FlatJson.of(present.sums(new JsonObject(given))) : given;
        FlatPatch patch = new FlatPatch();
        if (values == null || !patch.fits(mapping, record.rules(), prefix, old, values)) {
            return null;
        }
        JsonObject change = new JsonObject(values);
        return Edit.isSkipped(conditions, present, change) ? null : new Amendment(present.merge(change), patch);
    }

    private boolean fits(Mapping mapping, int rules, String prefix, Members old, Members values) {
        DocumentWalker walker = DocumentWalker.ofRecord(mapping, this, rules);
        for (int member = 0; member < values.size(); member++) {
            String path = prefix.isEmpty() ? values.name(member) : prefix + values.name(member);
            Field field = mapping.fields().get(path);
            if (field == null || Cut.isText(field, values.end(member) - values.valueStart(member))) {
                return false;
            }
            int was = old.find(values, member);
            differs = was < 0 || !old.hasValueOf(was, values, member);
            String text = JsonSpans.textOf(values.bytes(), values.valueStart(member), values.end(member));
            walker.scalar(path, field, () -> text);
            keep(sink -> sink.changed(path, field));
        }
        return walker.lacksNoField();
    }

    @Override
    public void keyword(String path, Field field, String term) {
        keep(sink -> sink.keyword(path, field, term));
    }

    @Override
    public void number(String path, Field field, long value) {
        keep(sink -> sink.number(path, field, value));
    }

    private void keep(LiveValues.Changes step) {
        if (differs) {
            steps.add(step);
        }
    }

    @Override
    public void tell(LiveValues.Sink sink) throws IOException {
        for (LiveValues.Changes step : steps) {
            step.tell(sink);
        }
    }
}
