package dev.shardlog.documents.writes;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.FieldOptions;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.OverlookedFields;
import dev.shardlog.documents.values.DateReading;
import dev.shardlog.documents.values.DynamicNumber;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.GeoSpellings;
import dev.shardlog.documents.values.Values;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.runtime.Failure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * Reads a document against a mapping. Checking and indexing are the same walk, so what passes one passes the other.
 *
 * <p>A walk throws only for reasons that no later field can cure. That is why replicas agree even when they have seen
 * different versions of the mapping.
 */
public final class DocumentWalker {
    /** Takes the values to index. */
    public interface Sink {
        default void text(String path, Field field, String text) {}

        /** Offers only a text's length in UTF-8. Unless it returns true, the text follows. */
        default boolean textOfLength(String path, Field field, int bytes) {
            return false;
        }

        default void keyword(String path, Field field, String term) {}

        default void number(String path, Field field, long value) {}

        default void completion(String path, Field field, CompletionInput input) {}

        /** Precedes the values that {@code copy_to} gives to another field. */
        default void copy(Field target, String value) {}
    }

    /** Starts the reason of a rejection by {@code "dynamic": "strict"}. */
    public static final String STRICT = "mapping set to strict";

    /** Starts the reason of a rejection for a name that skips a nested object. */
    static final String THROUGH_NESTED = "a dotted name cannot lead through [";

    private static final Pattern SLASHED_DATE = Pattern.compile("[0-9]{4}(/[0-9]{2}){2}( [0-9]{2}(:[0-9]{2}){2})?");
    private static final int MAX_TERM_BYTES = 32_766;

    /** Stands for the rules of a document that some rules have accepted already. */
    static final int APPLIED = 0;

    private static final Sink DISCARD = new Sink() {};

    private final Mapping mapping;
    private final Sink sink;
    private final int rules;
    private final Map<String, Field> missing = new LinkedHashMap<>();

    /** The missing paths whose first value is an array. */
    private final Set<String> arrays = new HashSet<>();

    private int newFields;
    private boolean ignoredLate;

    /** Whether it reads a patch, and whether that has members of a point, which are merged with the one before. */
    private boolean patching;

    private boolean merges;

    /** If so, a dotted name may lead through {@link OverlookedFields}. */
    private boolean held;

    /** For a walk without fields, the mapping that says which values every replica leaves unmapped. */
    private @Nullable Mapping agreed;

    private DocumentWalker(Mapping mapping, Sink sink, int rules) {
        this.rules = rules;
        this.held = rules == APPLIED;
        this.mapping = mapping;
        this.sink = sink;
    }

    /**
     * Returns the fields that the mapping lacks or has to widen, each object before its members. The document fits a
     * mapping that has them with these types. The rules are those of its {@link LogRecord}.
     */
    public static Map<String, Field> check(Mapping mapping, byte[] document, int rules) {
        return check(mapping, document, rules, false);
    }

    /** @param held whether another index may hold the document already */
    static Map<String, Field> check(Mapping mapping, byte[] document, int rules, boolean held) {
        DocumentWalker walker = new DocumentWalker(mapping, DISCARD, rules);
        walker.held = held;
        return check(walker, document);
    }

    /** @param merges whether it has members of a point, which only the document that it makes can show to fit */
    record CheckedPatch(Map<String, Field> missing, boolean merges) {}

    /** The same for the values of a patch. */
    static CheckedPatch checkPatch(Mapping mapping, byte[] patch, int rules, boolean held) {
        DocumentWalker walker = new DocumentWalker(mapping, DISCARD, rules);
        walker.held = held;
        walker.patching = true;
        return new CheckedPatch(check(walker, patch), walker.merges);
    }

    private static Map<String, Field> check(DocumentWalker walker, byte[] document) {
        JsonObject.checkBytes(document);
        Mapping mapping = walker.mapping;
        int rules = walker.rules;
        Map<String, Field> guesses = walk(walker, document);
        if (walker.ignoredLate) {
            // A replica that has not heard that these values are ignored rejects whatever no mapping could take.
            DocumentWalker unaware = new DocumentWalker(new Mapping(mapping.index(), 0, Map.of()), DISCARD, rules);
            unaware.newFields = Mapping.MAX_FIELDS_TO_IGNORE;
            unaware.agreed = rules >= LogRecord.STEADY_VERDICTS_RULES ? mapping : null;
            var _ = walk(unaware, document);
        }
        return mapping.shape(guesses, walker.arrays);
    }

    /** Gives a sink the values of a document that has been applied, and returns what the mapping lacks: nothing. */
    public static Map<String, Field> walk(Mapping mapping, byte[] document, Sink sink) {
        return walk(new DocumentWalker(mapping, sink, APPLIED), document);
    }

    /** For giving a sink single values of a document that has been applied. */
    static DocumentWalker ofApplied(Mapping mapping, Sink sink) {
        return new DocumentWalker(mapping, sink, APPLIED);
    }

    /** For checking single values of a record with these rules, and giving them to a sink. */
    static DocumentWalker ofRecord(Mapping mapping, Sink sink, int rules) {
        return new DocumentWalker(mapping, sink, rules);
    }

    /** Whether the mapping takes the values so far as it is. */
    boolean lacksNoField() {
        return missing.isEmpty();
    }

    private static Map<String, Field> walk(DocumentWalker walker, byte[] document) {
        try (JsonParser parser = JsonObject.enter(document)) {
            walker.members("", parser);
            JsonObject.leave(parser);
        }
        return walker.missing;
    }

    private void members(String prefix, JsonParser parser) {
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String path = prefix.isEmpty() ? parser.currentName() : prefix + parser.currentName();
            String nested = mapping.definition().nests() ? skippedObject(path, prefix.length()) : null;
            parser.nextToken();
            if (nested != null) {
                requireNoValue(nested, path, parser);
            } else if (agreed != null && agreed.wasAlwaysOpaque(path)) {
                parser.skipChildren();
            } else {
                value(path, parser);
            }
        }
    }

    /** The nested object that a dotted name would stand for, though the source does not have it. */
    private @Nullable String skippedObject(String path, int name) {
        for (int dot = path.indexOf('.', name);
                dot >= 0 && dot <= Mapping.MAX_PATH_CHARS;
                dot = path.indexOf('.', dot + 1)) {
            String object = path.substring(0, dot);
            if (mapping.isNested(object) && !(held && OverlookedFields.mayInclude(mapping, object))) {
                return object;
            }
        }
        return null;
    }

    /** Nulls and empty arrays make no field, so a replica that has not heard of the nested object takes them. See {@link EarlierVerdicts}. */
    private void requireNoValue(String nested, String path, JsonParser parser) {
        Field field = mapping.fields().get(path);
        if ((rules != APPLIED && rules < LogRecord.STEADY_VERDICTS_RULES)
                || (field != null && mapping.indexesNull(field))
                || !skipsNoValue(parser)) {
            throw Failure.invalid(THROUGH_NESTED + nested + "], which is nested");
        }
    }

    private static boolean skipsNoValue(JsonParser parser) {
        if (!parser.hasToken(JsonToken.START_ARRAY)) {
            return parser.hasToken(JsonToken.VALUE_NULL);
        }
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (!skipsNoValue(parser)) {
                return false;
            }
        }
        return true;
    }

    private void value(String path, JsonParser parser) {
        switch (parser.currentToken()) {
            case VALUE_NULL -> {
                Field field = mapping.fields().get(path);
                if (field != null) {
                    nothing(path, field);
                    copyNull(field);
                }
            }
            case START_ARRAY -> {
                Field field = mapping.fields().get(path);
                if (field != null && isPoint(field)) {
                    points(path, field, parser);
                    return;
                }
                if (field == null
                        && rules >= LogRecord.WHOLE_ARRAYS_RULES
                        && mapping.definition().hasTemplates()
                        && !missing.containsKey(path)
                        && arrays.size() < Mapping.MAX_FIELDS) {
                    arrays.add(path);
                }
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    value(path, parser);
                }
            }
            case START_OBJECT -> {
                Field field = mapping.fields().get(path);
                if (isIgnored(path, field)) {
                    skip(path.length(), parser);
                } else if (field != null && field.type() == FieldType.COMPLETION) {
                    completions(path, field, parser);
                } else if (patching && isPoint(field)) {
                    partOf(path, path, parser);
                } else if (field != null && isPoint(field)) {
                    points(path, field, parser);
                } else {
                    expectObject(path);
                    members(path + ".", parser);
                }
            }
            default -> {
                Field field = mapping.fields().get(path);
                if (isIgnored(path, field)) {
                    skip(path.length(), parser);
                    return;
                }
                if (field != null && isPoint(field)) {
                    points(path, field, parser);
                    return;
                }
                if (rules > LogRecord.FIRST_RULES
                        && parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                        && (field == null || mayTakeHugeDecimal(field))) {
                    // No type takes a decimal beyond a double, or it would make its field text.
                    var _ = Values.number(path, FieldType.DOUBLE, parser.getString());
                }
                if (field != null && DISCARD.equals(sink) && isPlainText(field)) {
                    // This finds what is wrong with a string, without making one.
                    parser.finishToken();
                } else if (field != null) {
                    scalar(path, field, parser::getString);
                    if (field.rare() != null) {
                        copy(field, parser.getString());
                    }
                } else if (patching && isPoint(mapping.fields().get(Mapping.parentOf(path)))) {
                    partOf(Mapping.parentOf(path), path, parser);
                } else {
                    unmapped(path, parser);
                }
            }
        }
    }

    static boolean isPoint(@Nullable Field field) {
        return field != null && field.type() == FieldType.GEO_POINT;
    }

    /** Passes over what a patch merges into a point, since only the result can be judged. */
    private void partOf(String point, String path, JsonParser parser) {
        merges = true;
        ignoredLate |= requireNonNull(mapping.fields().get(point)).options().late();
        skip(path.length(), parser);
    }

    private void points(String path, Field field, JsonParser parser) {
        ignoredLate |= field.options().late();
        new GeoSpellings(path).readAll(parser, point -> sink.number(path, field, point.code()));
    }

    private boolean mayTakeHugeDecimal(Field field) {
        return !field.type().isNumeric()
                || mapping.ignoresMalformed(field)
                || (rules >= LogRecord.PRESENT_VALUES_RULES && field.options().format() != null);
    }

    /** Takes a null. Its stand-in goes to no multi-field and no copy. */
    void nothing(String path, Field field) {
        String standIn = field.options().values().nullValue();
        if (standIn != null) {
            own(path, field, () -> standIn);
        }
    }

    /** Takes the JSON of a scalar, a null, a completion's object, or all the points of a field. */
    void single(String path, Field field, byte[] json, int start, int end) {
        if (isPoint(field)) {
            try (JsonParser parser =
                    JsonObject.JSON.createParser(ObjectReadContext.empty(), json, start, end - start)) {
                parser.nextToken();
                points(path, field, parser);
            }
            return;
        }
        switch (json[start]) {
            case 'n' -> nothing(path, field);
            case '{' -> {
                try (JsonParser parser = JsonObject.enter(Arrays.copyOfRange(json, start, end))) {
                    completions(path, field, parser);
                }
            }
            default -> scalar(path, field, () -> JsonSpans.textOf(json, start, end));
        }
    }

    private void completions(String path, Field field, JsonParser parser) {
        ignoredLate |= field.options().late();
        CompletionInput.read(path, requireNonNull(field.options().values().completion()), parser)
                .forEach(input -> completion(path, field, input));
    }

    private void completion(String path, Field field, CompletionInput given) {
        ignoredLate |= field.options().late();
        CompletionInput input =
                given.fitted(path, requireNonNull(field.options().values().completion()));
        if (input != null) {
            sink.completion(path, field, input);
        }
    }

    /** Throws if the path is neither mapped nor allowed. */
    private boolean isIgnored(String path, @Nullable Field field) {
        if (field != null && !field.options().disabled()) {
            return false;
        }
        FieldOptions around = field != null ? field.options() : mapping.rulesAround(path);
        if (around.isClosed() && !around.ignores()) {
            throw Failure.invalid(STRICT + ", dynamic introduction of ["
                    + path.substring(0, Math.min(path.length(), Mapping.MAX_PATH_CHARS)) + "] is not allowed");
        }
        ignoredLate |= around.late();
        return around.ignores() && !Mapping.isReserved(path);
    }

    /** A {@link Cut} hashes the path of every value, so even those that are ignored have to be short. */
    private static void skip(int pathChars, JsonParser parser) {
        if (pathChars > Mapping.MAX_PATH_CHARS) {
            throw Failure.invalid(
                    "a field's path has " + pathChars + " characters; the limit is " + Mapping.MAX_PATH_CHARS);
        }
        if (parser.hasToken(JsonToken.START_ARRAY)) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                skip(pathChars, parser);
            }
        } else if (parser.hasToken(JsonToken.START_OBJECT)) {
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                skip(pathChars + 1 + name.length(), parser);
            }
        } else {
            parser.finishToken();
        }
    }

    private void copy(Field field, String value) {
        for (String path : field.options().copyTo()) {
            Field target = requireNonNull(mapping.fields().get(path));
            sink.copy(target, value);
            scalar(path, target, () -> value);
        }
    }

    private void copyNull(Field field) {
        for (String path : mapping.copiesOfNull(field)) {
            Field target = requireNonNull(mapping.fields().get(path));
            sink.copy(target, requireNonNull(target.options().values().nullValue()));
            nothing(path, target);
        }
    }

    static boolean isPlainText(Field field) {
        return field.rare() == null
                && field.type() == FieldType.TEXT
                && field.indexed()
                && field.fields().isEmpty();
    }

    /** Another replica's mapping may have any type here, so values that share no other type make the field text. */
    private void unmapped(String path, JsonParser parser) {
        Field field = missing.get(path);
        if (field == null) {
            field = guess(parser);
            propose(path, field);
        }
        try {
            scalar(path, field, parser::getString);
        } catch (Failure misfit) {
            if (field.type() == FieldType.OBJECT) {
                throw misfit;
            }
            missing.put(path, Field.DYNAMIC_TEXT);
        }
    }

    private void expectObject(String path) {
        Field field = mapping.fields().getOrDefault(path, missing.get(path));
        if (field == null) {
            propose(path, Field.of(FieldType.OBJECT));
        } else if (field.type() != FieldType.OBJECT) {
            throw Failure.invalid("[" + path + "] needs a " + field.type().label() + ", not an object");
        }
    }

    private void propose(String path, Field field) {
        Mapping.checkPath(path);
        if (path.contains(".")) {
            expectObject(Mapping.parentOf(path));
        }
        missing.put(path, field);
        // This sum never falls as the mapping grows.
        if (mapping.fields().size() + ++newFields > Mapping.MAX_FIELDS) {
            throw Failure.invalid("the index would have more than " + Mapping.MAX_FIELDS + " fields");
        }
    }

    private Field guess(JsonParser parser) {
        return switch (parser.currentToken()) {
            case VALUE_NUMBER_INT -> Field.DYNAMIC_LONG;
            case VALUE_NUMBER_FLOAT -> Field.DYNAMIC_DOUBLE;
            case VALUE_TRUE, VALUE_FALSE -> Field.of(FieldType.BOOLEAN);
            default -> guess(parser.getString());
        };
    }

    private Field guess(String text) {
        if (Values.looksLikeDate(text) && !isTooRare(text)) {
            return Field.of(FieldType.DATE);
        }
        return hasPresentValues() && SLASHED_DATE.matcher(text).matches()
                ? Field.DYNAMIC_SLASHED_DATE
                : Field.DYNAMIC_TEXT;
    }

    /** Whether the release that logged the document did not know this form of a date. */
    private boolean isTooRare(String date) {
        return rules != APPLIED && rules < LogRecord.RARE_DATES_RULES && Values.isRareDate(date);
    }

    void scalar(String path, Field field, Supplier<String> value) {
        own(path, field, value);
        if (!field.fields().isEmpty()) {
            field.fields().forEach((name, other) -> scalar(path + "." + name, other, value));
        }
    }

    private void own(String path, Field field, Supplier<String> value) {
        switch (field.type()) {
            case OBJECT -> throw Failure.invalid("[" + path + "] needs an object");
            case TEXT -> {
                if (field.indexed()) {
                    sink.text(path, field, value.get());
                }
            }
            case KEYWORD -> {
                if (field.indexed() || field.docValues()) {
                    keyword(path, field, value.get());
                }
            }
            case BOOLEAN -> sink.keyword(path, field, String.valueOf(Values.truth(path, value.get())));
            case GEO_POINT ->
                sink.number(
                        path, field, new GeoSpellings(path).text(value.get()).code());
            case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, HALF_FLOAT, DATE, RANK_FEATURE -> {
                String text = value.get();
                try {
                    String given = text.isEmpty() ? standInForEmpty(path, field) : text;
                    if (given != null) {
                        number(path, field, given);
                    }
                } catch (Failure malformed) {
                    if (!mapping.ignoresMalformed(field)) {
                        throw malformed;
                    }
                }
            }
            case COMPLETION -> completion(path, field, new CompletionInput(value.get(), 1, List.of()));
        }
    }

    private @Nullable String standInForEmpty(String path, Field field) {
        if (field.type() == FieldType.DATE && hasPresentValues()) {
            throw Values.noDate(path, "");
        }
        return mapping.standInForEmpty(field);
    }

    /** Whether this is the check of a record that, like its index, is from 0.6.0 or later. */
    private boolean hasPresentValues() {
        return rules >= LogRecord.PRESENT_VALUES_RULES && !mapping.definition().hasEarlierValues();
    }

    /** The record's rules give the verdict, and the index alone gives the value. */
    private long formattedDate(String path, Field field, String text) {
        if (hasPresentValues()) {
            return field.numberOf(path, text);
        }
        if (rules != APPLIED && rules < LogRecord.PRESENT_VALUES_RULES && !mapping.ignoresMalformed(field)) {
            var _ = DateReading.EARLIER.millis(field.dateFormat(), path, text);
        }
        return mapping.dateReadingOf(field).millis(field.dateFormat(), path, text);
    }

    private void number(String path, Field field, String text) {
        if (rules == LogRecord.FIRST_RULES && text.trim().length() < text.length()) {
            throw Failure.invalid("[" + path + "] needs a " + field.type().label() + " with no space around it");
        }
        if (field.type() == FieldType.DATE && isTooRare(text)) {
            throw Values.noDate(path, text);
        }
        if (!field.dynamicNumber()) {
            boolean formatted = field.options().format() != null;
            sink.number(path, field, formatted ? formattedDate(path, field, text) : field.numberOf(path, text));
            return;
        }
        DynamicNumber number = DynamicNumber.of(path, text);
        if (field.type() == FieldType.DOUBLE) {
            // Most such fields then have one column, which sorts faster than two.
            number = number.asReal();
        } else if (!number.whole()) {
            missing.put(path, Field.DYNAMIC_DOUBLE);
        }
        sink.number(number.whole() ? path : Field.realsOf(path), field, number.indexed());
    }

    private void keyword(String path, Field field, String term) {
        if (term.length() > field.ignoreAbove()) {
            return;
        }
        if (term.length() > MAX_TERM_BYTES / 3 && utf8Length(term) > MAX_TERM_BYTES) {
            throw Failure.invalid("keyword [" + path + "] is longer than " + MAX_TERM_BYTES + " bytes");
        }
        sink.keyword(path, field, term);
    }

    /** Half of a surrogate pair counts as the three bytes of U+FFFD, which takes its place. */
    private static int utf8Length(String term) {
        return term.codePoints()
                .map(point -> point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4)
                .sum();
    }
}
