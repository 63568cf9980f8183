package dev.shardlog.documents.mapping;

import dev.shardlog.documents.values.FieldType;
import java.util.Map;
import java.util.Objects;

/** Compares the mapping of a copy's index with the original's. */
public record Likeness(Mapping original, Mapping copy) {
    /** Whether the copy surely indexes whole each document that the original does. */
    public boolean analysesAlike() {
        return original.analysisOf(Field.DYNAMIC_TEXT).equals(copy.analysisOf(Field.DYNAMIC_TEXT))
                && areAlike(original.fields(), copy.fields())
                && areNewFieldsAlike();
    }

    private boolean areAlike(Map<String, Field> theirs, Map<String, Field> own) {
        return own.entrySet().stream().allMatch(entry -> {
            Field now = entry.getValue();
            Field was = theirs.get(entry.getKey());
            return isHarmless(now)
                    || (was != null
                            && was.type() == now.type()
                            && was.indexed() == now.indexed()
                            && was.docValues() == now.docValues()
                            && was.ignoreAbove() == now.ignoreAbove()
                            && areAlike(was.options(), now.options())
                            && original.analysisOf(was).equals(copy.analysisOf(now))
                            && Objects.equals(original.normalizerOf(was), copy.normalizerOf(now))
                            && areAlike(was.fields(), now.fields()));
        });
    }

    /** Whether no value of it comes near the limits of analysis. */
    private boolean isHarmless(Field field) {
        return field.options().copyTo().isEmpty()
                && field.fields().size() <= 1
                && field.fields().values().stream().allMatch(this::isHarmless)
                && switch (field.type()) {
                    case OBJECT, COMPLETION -> false;
                    case TEXT -> copy.analysisOf(field).isPlain();
                    case KEYWORD -> copy.normalizerOf(field) == null;
                    case BOOLEAN,
                            LONG,
                            INTEGER,
                            SHORT,
                            BYTE,
                            DOUBLE,
                            FLOAT,
                            HALF_FLOAT,
                            DATE,
                            GEO_POINT,
                            RANK_FEATURE -> true;
                };
    }

    private static boolean areAlike(FieldOptions was, FieldOptions now) {
        return was.copyTo().equals(now.copyTo())
                && was.ignores() == now.ignores()
                && was.values().equals(now.values())
                && Objects.equals(was.nesting(), now.nesting());
    }

    /** The same for the fields that the documents will add to the copy. */
    private boolean areNewFieldsAlike() {
        boolean hasTemplates = copy.definition().templateFields().findAny().isPresent();
        if (!hasTemplates && copy.analysisOf(Field.DYNAMIC_TEXT).isPlain()) {
            return true;
        }
        return areAlike(original.definition().root(), copy.definition().root())
                && original.fields().entrySet().stream()
                        .filter(field -> !copy.fields().containsKey(field.getKey()))
                        .allMatch(field -> !hasTemplates && mayBeGuessed(field.getValue()));
    }

    private static boolean mayBeGuessed(Field field) {
        return field.equals(Field.DYNAMIC_TEXT)
                || field.dynamicNumber()
                || (field.type() != FieldType.KEYWORD && field.equals(Field.of(field.type())));
    }
}
