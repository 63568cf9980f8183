package dev.shardlog.documents.writes;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Values;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.runtime.Failure;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an upsert, a set or an add makes of one document.
 *
 * @param source the document afterwards; null if the write asked to be skipped when it changes no value, and it does not
 * @param checked the JSON that has to fit the mapping
 * @param missing what the mapping needs before the write can apply
 */
record Edit(byte @Nullable [] source, byte[] checked, Map<String, Field> missing) {
    /**
     * Throws if the write is to be rejected, for a reason that no later field can cure.
     *
     * @param old null if the write gives the whole document
     */
    static Edit of(Mapping mapping, LogRecord record, @Nullable Conditions conditions, byte @Nullable [] old) {
        byte[] doc = Conditions.wholeDocument(record.write(), conditions);
        Edit edit = old == null
                ? new Edit(
                        doc,
                        doc,
                        DocumentWalker.check(
                                mapping, doc, record.rules(), conditions != null && conditions.isCarried()))
                : patchDiscreetly(mapping, record, conditions, old);
        if (edit.source != null && edit.source.length > Limits.DOCUMENT_BYTES) {
            throw Failure.invalid("the document would pass the limit of " + Limits.DOCUMENT_BYTES + " bytes");
        }
        if (edit.source != null && edit.missing.isEmpty()) {
            ExtraWords.check(mapping, edit.source);
            NestedObjects.checkCount(mapping, edit.source);
        }
        return edit;
    }

    /** The same, and quicker for a usual whole document, which the parser then has at hand. */
    static Edit of(
            SourceParser parser,
            Mapping mapping,
            LogRecord record,
            @Nullable Conditions conditions,
            byte @Nullable [] old) {
        byte[] doc = Conditions.wholeDocument(record.write(), conditions);
        return old == null && parser.fits(mapping, doc, record.rules())
                ? new Edit(doc, doc, Map.of())
                : of(mapping, record, conditions, old);
    }

    /**
     * The skeleton that a set or an add makes of a document's, if that is all it does. Null if it touches text, changes nothing,
     * needs a new field or fails: then the whole document decides.
     */
    static @Nullable Amendment ofSkeleton(
            SourceParser parser,
            Mapping mapping,
            LogRecord record,
            @Nullable Conditions conditions,
            StoredDocument old) {
        byte[] before = old.skeleton();
        if (!Cut.isObject(before)) {
            return null;
        }
        Amendment amendment;
        try {
            amendment = Verdicts.ofRecord(() -> amend(parser.fields, mapping, record, conditions, before));
        } catch (Failure refused) {
            return null;
        }
        return amendment != null && amendment.skeleton().length + old.textBytes() <= Limits.DOCUMENT_BYTES
                ? amendment
                : null;
    }

    private static @Nullable Amendment amend(
            FieldTree fields, Mapping mapping, LogRecord record, @Nullable Conditions conditions, byte[] before) {
        if (record.write().op().isNested()) {
            return FlatNestedPatch.apply(fields, mapping, record, before);
        }
        Amendment flat = FlatPatch.apply(fields, mapping, record, conditions, before);
        if (flat != null) {
            return flat;
        }
        Edit edit = patch(mapping, record, conditions, before);
        byte[] after = edit.source;
        // A patch without text can remove a placeholder, but cannot move or add one.
        return after == null
                        || !edit.missing.isEmpty()
                        || Cut.hasText(mapping, record.write().doc())
                        || Cut.placeholders(after) != Cut.placeholders(before)
                        || !NestedObjects.haveSameStructure(mapping, before, after)
                ? null
                : new Amendment(after, sink -> LiveValues.compare(mapping, before, after, sink));
    }

    private static boolean isSkipped(@Nullable Conditions conditions, JsonObject present, JsonObject given) {
        return conditions != null && conditions.has(Conditions.SKIP_NOOP) && present.holds(given);
    }

    /** A sum that does not fit would tell the stored number to whoever may write. */
    private static Edit patchDiscreetly(
            Mapping mapping, LogRecord record, @Nullable Conditions conditions, byte[] old) {
        try {
            return patch(mapping, record, conditions, old);
        } catch (Failure refused) {
            throw record.write().op().adds() ? Values.withoutText(refused) : refused;
        }
    }

    private static Edit patch(Mapping mapping, LogRecord record, @Nullable Conditions conditions, byte[] old) {
        if (record.write().op().isNested()) {
            byte[] source = NestedPatch.apply(mapping, record.write(), old);
            return new Edit(source, source, DocumentWalker.check(mapping, source, record.rules()));
        }
        byte[] doc = record.write().doc();
        boolean adds = record.write().op() == Op.ADD;
        JsonObject present = new JsonObject(old);
        // Only the new values are checked, since a mapping judges each value by itself.
        DocumentWalker.CheckedPatch checked =
                adds ? null : DocumentWalker.checkPatch(mapping, doc, record.rules(), false);
        JsonObject given = adds ? JsonObject.checked(doc) : new JsonObject(doc);
        // OpenSearch's update, which has conditions, takes a dotted name as a key of its own.
        boolean oneSpelling = !adds && record.rules() >= LogRecord.ONE_SPELLING_RULES;
        if (record.rules() > LogRecord.FIRST_RULES
                && conditions == null
                && (present.needsPaths(given) || (oneSpelling && present.hasOtherSpellings(given)))) {
            PathEditor editor = new PathEditor(present);
            byte[] source = oneSpelling ? editor.set(given) : editor.apply(given, adds);
            Map<String, Field> lacking = DocumentWalker.check(mapping, source, record.rules());
            // A value that the patch itself overwrites has been judged too, so it has to wait for its field as well.
            return lacking.isEmpty() && checked != null && record.rules() >= LogRecord.STEADY_VERDICTS_RULES
                    ? new Edit(source, doc, checked.missing())
                    : new Edit(source, source, lacking);
        }
        if (checked == null) {
            doc = present.sums(given);
            checked = DocumentWalker.checkPatch(mapping, doc, record.rules(), false);
            given = new JsonObject(doc);
        }
        if (checked.merges()) {
            byte[] merged = present.merge(given);
            return new Edit(
                    isSkipped(conditions, present, given) ? null : merged,
                    merged,
                    DocumentWalker.check(mapping, merged, record.rules()));
        }

        return new Edit(isSkipped(conditions, present, given) ? null : present.merge(given), doc, checked.missing());
    }
}
