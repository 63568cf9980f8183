package dev.shardlog.documents.mapping;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.DynamicNumber;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.RankFeature;
import dev.shardlog.documents.values.Values;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How the values at one path are indexed. Once it is in the metadata it never changes, except that it may be {@linkplain #restatedAs restated}, and that
 * {@link #DYNAMIC_LONG} may become {@link #DYNAMIC_DOUBLE}, which takes the same values.
 *
 * @param indexed whether queries may name it
 * @param docValues whether its values are also kept as a column
 * @param ignoreAbove the longest keyword that is indexed, in characters
 * @param analyzer its name; null for the index's default
 * @param fields other ways to index the same values, by the name that follows the path
 * @param dynamicNumber whether its values are {@link DynamicNumber}s. Its type then says only how to sort and sum them
 * @param rare null if it has none of these options
 */
public record Field(
        FieldType type,
        boolean indexed,
        boolean docValues,
        int ignoreAbove,
        @Nullable String analyzer,
        NavigableMap<String, Field> fields,
        boolean dynamicNumber,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FieldOptions rare) {
    /** How releases up to 0.4.0 stored the name of their one other analyser. */
    static final String OLD_ENGLISH = "ENGLISH";

    public static final int NO_LIMIT = Integer.MAX_VALUE;

    /** What a string gets when no mapping names its field. */
    public static final Field DYNAMIC_TEXT = new Field(
            FieldType.TEXT,
            true,
            false,
            NO_LIMIT,
            null,
            Collections.unmodifiableNavigableMap(new TreeMap<>(Map.of(
                    "keyword", new Field(FieldType.KEYWORD, true, true, 256, null, Collections.emptyNavigableMap())))));

    /** What a number gets when no mapping names its field, for as long as all its values are whole. */
    public static final Field DYNAMIC_LONG =
            new Field(FieldType.LONG, true, true, NO_LIMIT, null, Collections.emptyNavigableMap(), true, null);

    public static final Field DYNAMIC_DOUBLE =
            new Field(FieldType.DOUBLE, true, true, NO_LIMIT, null, Collections.emptyNavigableMap(), true, null);

    /** What a string such as 2026/01/31 gets when no mapping names its field. */
    public static final Field DYNAMIC_SLASHED_DATE =
            of(FieldType.DATE).with(FieldOptions.NONE.withFormat("yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis"));

    /** What {@code load} makes of dates among empty strings. Its mark tells it from one that a user has made lenient. */
    public static final Field LENIENT_DATE = FieldJson.parse(
            "",
            Json.object()
                    .put("type", "date")
                    .put("ignore_malformed", true)
                    .set("meta", Json.object().put("load_ignores", "empty strings")));

    public Field {
        analyzer = OLD_ENGLISH.equals(analyzer) ? "english" : analyzer;
    }

    public Field(
            FieldType type,
            boolean indexed,
            boolean docValues,
            int ignoreAbove,
            @Nullable String analyzer,
            NavigableMap<String, Field> fields) {
        this(type, indexed, docValues, ignoreAbove, analyzer, fields, false, null);
    }

    public FieldOptions options() {
        return rare == null ? FieldOptions.NONE : rare;
    }

    public Field with(FieldOptions options) {
        return new Field(
                type,
                indexed,
                docValues,
                ignoreAbove,
                analyzer,
                fields,
                dynamicNumber,
                options.equals(FieldOptions.NONE) ? null : options);
    }

    /** A multi-field that has the new name already stays. */
    Field withMultiFieldRenamed(String from, String to) {
        if (!fields.containsKey(from)) {
            return this;
        }
        NavigableMap<String, Field> others = new TreeMap<>(fields);
        others.putIfAbsent(to, others.remove(from));
        return new Field(type, indexed, docValues, ignoreAbove, analyzer, others, dynamicNumber, rare);
    }

    /** Without what changes no answer, and without the analyser, which may go by several names. */
    private Field essence() {
        NavigableMap<String, Field> others = new TreeMap<>(fields);
        others.replaceAll((name, other) -> other.essence());
        return new Field(type, indexed, docValues, ignoreAbove, null, others, dynamicNumber, null)
                .with(options().essence(type));
    }

    /** The path under which a dynamic number's doubles are indexed. No field has it, since it ends in a blank part. */
    public static String realsOf(String path) {
        return path + ".";
    }

    /** Whether declaring {@code other} asks for nothing that this field does not do, if their analysers are alike. */
    public boolean satisfies(Field other) {
        return essence().equals(other.essence())
                || (type == FieldType.OBJECT && other.equals(of(type)))
                || (dynamicNumber && other.equals(of(type)))
                || (equals(DYNAMIC_DOUBLE) && other.equals(of(FieldType.FLOAT)));
    }

    /** What it becomes by a declaration that it {@link #satisfies}, and that differs in what changes no answer, such as {@code meta}. Otherwise null. */
    @Nullable
    Field restatedAs(Field other) {
        Field restated = other.with(other.options().inPlaceOf(options()));
        return essence().equals(other.essence()) && !equals(restated) ? restated : null;
    }

    /** Whether it has {@code copy_to}, or a type that indexes a value several times. */
    boolean multiplies() {
        return !options().copyTo().isEmpty()
                || options().values().shingles() != null
                || type == FieldType.COMPLETION
                || fields.values().stream().anyMatch(Field::multiplies);
    }

    /** Whether a change of its values needs no indexing: they are only stored, or wholly in columns. */
    public boolean isLive() {
        return (type == FieldType.TEXT ? !indexed : docValues || !indexed)
                && type != FieldType.GEO_POINT
                && (rare == null || (!rare.copied() && rare.copyTo().isEmpty()))
                && (fields.isEmpty() || fields.values().stream().allMatch(Field::isLive));
    }

    /** Whether each of its objects is matched by itself. */
    public boolean isNested() {
        return rare != null && rare.nesting() != null && !rare.disabled();
    }

    /** How its dates are spelled. */
    public DateFormat dateFormat() {
        return rare == null || rare.format() == null
                ? DateFormat.USUAL
                : new DateFormat(rare.format(), DateFormat.USUAL.zone());
    }

    /** The indexed form of a declared number or a date. */
    public long numberOf(String path, String text) {
        if (type == FieldType.RANK_FEATURE) {
            return RankFeature.code(path, text, options().values().special() == ValueOptions.Special.INVERTED);
        }

        return rare != null && rare.format() != null
                ? dateFormat().millis(path, text, false)
                : Values.number(path, type, rounded(path, text));
    }

    /** What a {@code scaled_float} makes of a number, to the same last digit as in OpenSearch. Other fields leave it. */
    public String rounded(String path, String text) {
        return rare == null || rare.scale() == 0
                ? text
                : Double.toString((double) Math.round(Values.real(Values.number(path, type, text)) * rare.scale())
                        * (1 / rare.scale()));
    }

    /** A field with its type's defaults. */
    public static Field of(FieldType type) {
        boolean column = type != FieldType.TEXT && type != FieldType.OBJECT && type != FieldType.COMPLETION;
        return new Field(type, true, column, NO_LIMIT, null, Collections.emptyNavigableMap());
    }
}
