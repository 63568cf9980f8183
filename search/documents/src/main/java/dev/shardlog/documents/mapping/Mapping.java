package dev.shardlog.documents.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.DateReading;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The fields of one index, as of some state of the metadata. Later states only add fields, widen them, or make a {@link Declaration}.
 *
 * @param index the {@linkplain Names#scope scope} of its documents and fields, which no other index ever has
 * @param version rises whenever a field is added
 * @param fields by dotted path; every object on the way to a field has an entry too
 */
public record Mapping(String index, long version, Map<String, Field> fields, IndexDefinition definition) {
    public static final int MAX_FIELDS = 10_000;
    public static final int MAX_PATH_CHARS = 512;

    /** An index with more fields gets no {@linkplain FieldOptions#late late} object that ignores values. */
    public static final int MAX_FIELDS_TO_IGNORE = MAX_FIELDS / 2;

    private static final Set<String> RESERVED =
            Set.of("_id", "_index", "_source", "_version", "_seq_no", "_primary_term", "_routing");

    public Mapping(String index, long version, Map<String, Field> fields) {
        this(index, version, fields, IndexDefinition.NONE);
    }

    public Analyses analyses() {
        return definition.analyses();
    }

    /** How a text field is cut into words when it is indexed. */
    public Analysis analysisOf(Field field) {
        return shingled(field, plainAnalysisOf(field), true);
    }

    private Analysis shingled(Field field, Analysis plain, boolean indexing) {
        Shingles shingles = field.options().values().shingles();
        return shingles == null ? plain : analyses().shingled(plain, shingles, indexing);
    }

    private Analysis plainAnalysisOf(Field field) {
        return field.analyzer() == null && !analyses().defines(Analyses.DEFAULT)
                ? Analysis.STANDARD
                : analyses().named(requireNonNullElse(field.analyzer(), Analyses.DEFAULT));
    }

    /** How what is sought in a text field is cut into words. */
    public Analysis searchAnalysisOf(Field field) {
        String name = field.options().searchAnalyzer();
        boolean same = name == null
                && (field.type() == FieldType.COMPLETION || !analyses().defines(Analyses.DEFAULT_SEARCH));
        return shingled(
                field,
                same ? plainAnalysisOf(field) : analyses().named(requireNonNullElse(name, Analyses.DEFAULT_SEARCH)),
                false);
    }

    /** The same, unless the options of a query name an {@code analyzer}. */
    public Analysis searchAnalysisOf(Field field, JsonNode options) {
        return options.has("analyzer")
                ? analyses().named(Json.scalar("analyzer", options.get("analyzer")))
                : searchAnalysisOf(field);
    }

    /** Whether a number or a date that does not fit this field is left out, where its document would be rejected. */
    public boolean ignoresMalformed(Field field) {
        return !field.type().isSpecial()
                && requireNonNullElse(field.options().values().ignoresMalformed(), definition.ignoresMalformed());
    }

    /**
     * How the dates of an applied document are read. Where a misfit is rejected, what either reading takes may have been accepted.
     * Where it is left out, one reading has to decide.
     */
    public DateReading dateReadingOf(Field field) {
        if (ignoresMalformed(field)) {
            return definition.hasEarlierValues() ? DateReading.EARLIER : DateReading.PRESENT;
        }
        return definition.hasEarlierValues() ? DateReading.EARLIER_OR_PRESENT : DateReading.PRESENT_OR_EARLIER;
    }

    /** How requests and answers spell a field's dates, so that they mean what they do in its documents. */
    public DateFormat dateFormatOf(Field field) {
        DateFormat own = field.dateFormat();
        return definition.hasEarlierValues() && field.options().format() != null
                ? new DateFormat(own.format(), own.zone(), true)
                : own;
    }

    /** What an empty string in a number stands for. */
    public @Nullable String standInForEmpty(Field field) {
        return definition.hasEarlierValues() || field.type() == FieldType.DATE
                ? null
                : field.options().values().nullValue();
    }

    /** The targets of a field's {@code copy_to} that take their {@code null_value} for a null in it. */
    public List<String> copiesOfNull(Field field) {
        List<String> targets = field.options().copyTo();
        return targets.isEmpty() || definition.hasEarlierValues()
                ? List.of()
                : targets.stream()
                        .filter(path -> requireNonNull(fields.get(path))
                                        .options()
                                        .values()
                                        .nullValue()
                                != null)
                        .toList();
    }

    /** Whether a null in this field gives any field a value. */
    public boolean indexesNull(Field field) {
        return field.options().values().nullValue() != null
                || !copiesOfNull(field).isEmpty();
    }

    /** Where a source has the values of a {@linkplain #searchable searchable} path: there, or at its parent. */
    public String sourcePathOf(String path) {
        return fields.containsKey(path) ? path : parentOf(path);
    }

    /** The same, and where it has those that {@code copy_to} adds. */
    public List<String> sourcePathsOf(String path) {
        String own = sourcePathOf(path);
        return !definition.copies()
                ? List.of(own)
                : Stream.concat(
                                Stream.of(own),
                                fields.entrySet().stream()
                                        .filter(other -> other.getValue()
                                                .options()
                                                .copyTo()
                                                .contains(own))
                                        .map(Map.Entry::getKey))
                        .toList();
    }

    public @Nullable Analysis normalizerOf(Field field) {
        String name = field.options().normalizer();
        return name == null ? null : analyses().normalizer(name);
    }

    /** The options that say what becomes of a path which is not mapped: those of the nearest object around it that has any such. */
    public FieldOptions rulesAround(String path) {
        FieldOptions rules = definition.root();
        for (int dot = path.indexOf('.'); dot >= 0 && !rules.disabled(); dot = path.indexOf('.', dot + 1)) {
            Field around = fields.get(path.substring(0, dot));
            if (around == null) {
                break;
            }
            if (around.type() != FieldType.OBJECT
                    || around.options().disabled()
                    || around.options().dynamic() != null) {
                rules = around.options();
            }
        }
        return rules;
    }

    /** Whether the index was created such that whatever lies at this path makes no fields: it is ignored, a completion or a point. */
    public boolean wasAlwaysOpaque(String path) {
        Field field = fields.get(path);
        if (field == null) {
            FieldOptions around = rulesAround(path);
            return around.ignores() && !around.late();
        }
        return (field.options().disabled() || field.options().takesObjects())
                && !field.options().late();
    }

    boolean mayIgnoreMore() {
        return fields.size() <= MAX_FIELDS_TO_IGNORE;
    }

    /** The fields to add for a document whose values suggest these. */
    public Map<String, Field> shape(Map<String, Field> guesses, Set<String> arrays) {
        if (guesses.isEmpty()) {
            return guesses;
        }
        Map<String, Field> shaped = definition.shape(guesses, arrays, fields.keySet());
        return mayIgnoreMore()
                        || shaped.values().stream()
                                .noneMatch(field -> field.options().late())
                ? shaped
                : guesses;
    }

    /** The {@code includes} and {@code excludes} of its {@code _source}, or a missing node. The whole source is kept all the same. */
    public JsonNode shownSource() {
        return definition.options().path("_source");
    }

    public boolean hidesFields() {
        return !shownSource().isMissingNode();
    }

    /** The index's name as users know it. */
    public String name() {
        return Names.nameOf(index);
    }

    public boolean isNested(String path) {
        Field field = fields.get(path);
        return field != null && field.isNested();
    }

    /** The field that a query means by this path, which may be a multi-field such as {@code title.keyword}. */
    public @Nullable Field searchable(String path) {
        Field field = fields.get(path);
        if (field != null) {
            return field;
        }
        Field parent = fields.get(parentOf(path));
        return parent == null ? null : parent.fields().get(path.substring(path.lastIndexOf('.') + 1));
    }

    /** Whether this is a dynamic number that has had only whole values, and {@code field} says that it has others. */
    public boolean isWidenedBy(String path, Field field) {
        return Field.DYNAMIC_LONG.equals(fields.get(path)) && field.equals(Field.DYNAMIC_DOUBLE);
    }

    /** Whether any of these fields is new. */
    public boolean growsBy(Map<String, Field> wanted) {
        return !fields.keySet().containsAll(wanted.keySet());
    }

    /** The path of the enclosing object; empty at the top. */
    public static String parentOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('.')));
    }

    /** Refuses a path that no field may have. */
    public static void checkPath(String path) {
        checkInnerPath(path);
        String first = path.split("\\.", 2)[0];
        if (RESERVED.contains(first)) {
            throw Failure.invalid("field [" + first + "] is a metadata field and cannot be part of a document");
        }
    }

    /** The rules of {@link #checkPath} that also hold for a path from inside an object. */
    public static void checkInnerPath(String path) {
        if (path.length() > MAX_PATH_CHARS) {
            throw Failure.invalid(
                    "a field's path has " + path.length() + " characters; the limit is " + MAX_PATH_CHARS);
        }
        checkName(path);
        if (path.split("\\.", -1).length > Limits.DOCUMENT_DEPTH) {
            throw Failure.invalid("field [" + path + "] is more than " + Limits.DOCUMENT_DEPTH + " levels deep");
        }
    }

    /** The rules of {@link #checkPath} that hold for every part of a path too. */
    public static void checkName(String path) {
        if (Arrays.stream(path.split("\\.", -1)).anyMatch(String::isBlank)
                || !UTF_8.newEncoder().canEncode(path)) {
            throw Failure.invalid("invalid field name [" + path + "]: it must be valid Unicode with no blank part");
        }
    }

    public static boolean isReserved(String path) {
        return RESERVED.contains(path);
    }
}
