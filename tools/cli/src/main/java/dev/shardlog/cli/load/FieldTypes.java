package dev.shardlog.cli.load;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.DynamicNumber;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Chooses each field's type from all of its values in a file. Left to itself, an index goes by the first that it sees. */
final class FieldTypes implements RowSink {
    /** A part number such as 4711-01 or 4711-01-01 would pass for a date otherwise. */
    private static final Pattern DATE = Pattern.compile("(19|2[01])[0-9]{2}-[0-9]{2}-[0-9]{2}(T.*)?");

    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9][0-9]{0,14})(\\.[0-9]+)?");

    /** Text that a field of whole numbers would take, and cut. */
    private static final Pattern TEXT_WITH_FRACTION = Pattern.compile("\\s*+[-+]?[0-9]*+\\.0*+[0-9]++\\s*");

    private static final Set<Kind> NUMBERS = EnumSet.of(Kind.WHOLE, Kind.CODE, Kind.FRACTION);

    private enum Kind {
        OBJECT,
        WHOLE,
        /** A whole number that a long holds, and a double may not. */
        CODE,
        FRACTION,
        QUOTED_NUMBER,
        /** An empty string, which a number takes for no value, and a date only if it ignores what is malformed. */
        EMPTY,
        BOOLEAN,
        DATE,
        TEXT
    }

    /** By path, each object before its members, the first line that has each kind of value. */
    private final Map<String, Map<Kind, Long>> paths = new LinkedHashMap<>();

    /** By path, the first line that has a fraction, in quotes or not. */
    private final Map<String, Long> fractions = new HashMap<>();

    /** Those that have a number with a point or an exponent, in quotes or not, even if it is whole. */
    private final Set<String> spelledAsDouble = new HashSet<>();

    /** Those that have a number with neither, and without quotes. */
    private final Set<String> spelledAsLong = new HashSet<>();

    /** Those that are objects in some rows only. Their type has to be declared, or whichever row is applied first decides it. */
    private final Set<String> contested = new HashSet<>();

    /** Those whose first value is an array. */
    private final Set<String> arrays = new HashSet<>();

    private final Map<String, NumericShapes> shapes = new HashMap<>();

    /** By path, the first value that is neither a number nor a date. */
    private final Map<String, String> firstTexts = new HashMap<>();

    /** By path, the first sign that the file was not meant as it is read. */
    private final Map<String, String> doubts = new LinkedHashMap<>();

    private String rowId = "";

    private FieldTypes() {}

    static FieldTypes of(DocumentFile file) {
        FieldTypes types = new FieldTypes();
        file.read(types);
        return types;
    }

    Map<String, Field> fields() {
        Map<String, Field> fields = new LinkedHashMap<>();
        paths.forEach((path, kinds) -> fields.put(path, choose(path, kinds.keySet())));
        return fields;
    }

    /** What dynamic templates take this field for. They go by how numbers are spelled, so 10.0 is a double. */
    Field asSpelled(String path, Field chosen) {
        if (chosen.type() != FieldType.LONG && chosen.type() != FieldType.DOUBLE) {
            return chosen;
        }
        return spelledAsDouble.contains(path) ? Field.DYNAMIC_DOUBLE : Field.DYNAMIC_LONG;
    }

    Set<String> arrays() {
        return arrays;
    }

    boolean hasBothSpellings(String path) {
        return spelledAsDouble.contains(path) && spelledAsLong.contains(path);
    }

    /** What may be misread, and why fields that hold numbers or times are text, if the index has not {@code mapped} them yet. */
    List<String> caveats(Set<String> mapped) {
        List<String> caveats = new ArrayList<>();
        doubts.forEach((path, doubt) -> caveats.add("field '" + path + "' " + doubt));
        paths.forEach((path, kinds) -> {
            if (mapped.contains(path)) {
                return;
            }
            if (choose(path, kinds.keySet()).equals(Field.LENIENT_DATE)) {
                caveats.add(
                        "field '" + path + "' gets ignore_malformed, since line " + kinds.get(Kind.EMPTY)
                                + " has an empty date. Loads still reject other values that are no dates, but other writes leave them out");
            } else if (hasNumbers(kinds.keySet()) && kinds.containsKey(Kind.TEXT)) {
                caveats.add("field '" + path + "' holds numbers, and text on line " + kinds.get(Kind.TEXT));
            } else if (isPartlyQuoted(kinds.keySet()) && kinds.containsKey(Kind.CODE) && fractions.containsKey(path)) {
                caveats.add("field '" + path + "' holds fractions, and on line " + kinds.get(Kind.CODE)
                        + " a code that is too long to go with them");
            } else if (choose(path, kinds.keySet()).type() == FieldType.TEXT
                    && (kinds.containsKey(Kind.TEXT) || kinds.containsKey(Kind.DATE))
                    && shapesOf(path).prevail()) {
                caveats.add("field '" + path
                        + "' is loaded as text, so it will not filter or sort as numbers or times: "
                        + firstTexts.getOrDefault(path, "line " + kinds.get(Kind.DATE) + " has a date, unlike others")
                        + ". Write those like 24.50 or 2026-01-31T10:00:00");
            } else if (choose(path, kinds.keySet()).type() == FieldType.TEXT
                    && (fractions.containsKey(path) || isOnlyQuoted(path, kinds.keySet()))) {
                caveats.add("field '" + path
                        + "' is loaded as text, so it will not filter or sort as numbers such as that on line "
                        + fractions.getOrDefault(path, kinds.get(Kind.QUOTED_NUMBER))
                        + "; declare its type first if it should");
            }
        });
        return caveats;
    }

    /** The first line that has a fraction in this field; 0 for none. */
    long lineOfFraction(String path) {
        return fractions.getOrDefault(path, 0L);
    }

    private static boolean isOnlyQuoted(String path, Set<Kind> kinds) {
        return !path.equalsIgnoreCase("id")
                && kinds.contains(Kind.QUOTED_NUMBER)
                && Set.of(Kind.QUOTED_NUMBER, Kind.EMPTY).containsAll(kinds);
    }

    private static boolean hasNumbers(Set<Kind> kinds) {
        return kinds.stream().anyMatch(NUMBERS::contains);
    }

    /** Such a field has to be declared, or a string that came first would make it text. */
    private static boolean isPartlyQuoted(Set<Kind> kinds) {
        return hasNumbers(kinds)
                && !NUMBERS.containsAll(kinds)
                && kinds.stream()
                        .allMatch(kind -> NUMBERS.contains(kind) || kind == Kind.QUOTED_NUMBER || kind == Kind.EMPTY);
    }

    private Field choose(String path, Set<Kind> kinds) {
        if (kinds.contains(Kind.OBJECT)) {
            return Field.of(FieldType.OBJECT);
        }
        if (NUMBERS.containsAll(kinds) && !contested.contains(path)) {
            return kinds.contains(Kind.FRACTION) ? Field.DYNAMIC_DOUBLE : Field.DYNAMIC_LONG;
        }
        if (NUMBERS.containsAll(kinds) || isPartlyQuoted(kinds)) {
            if (!kinds.contains(Kind.CODE)) {
                return Field.of(FieldType.DOUBLE);
            }
            return fractions.containsKey(path) ? Field.DYNAMIC_TEXT : Field.of(FieldType.LONG);
        }
        if (kinds.equals(Set.of(Kind.BOOLEAN))) {
            return Field.of(FieldType.BOOLEAN);
        }
        if (kinds.equals(Set.of(Kind.DATE, Kind.EMPTY))) {
            return Field.LENIENT_DATE;
        }
        return kinds.equals(Set.of(Kind.DATE)) ? Field.of(FieldType.DATE) : Field.DYNAMIC_TEXT;
    }

    @Override
    public void document(long line, String id, byte[] json) {
        rowId = id;
        try (JsonParser parser = JsonRows.JSON.createParser(json)) {
            parser.nextToken();
            members("", parser, line);
        } catch (Failure misfit) {
            // The row is rejected, by its line, when it is loaded.
        }
    }

    private void members(String prefix, JsonParser parser, long line) {
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String path = prefix.isEmpty() ? parser.currentName() : prefix + parser.currentName();
            parser.nextToken();
            value(path, parser, line);
        }
    }

    private void value(String path, JsonParser parser, long line) {
        switch (parser.currentToken()) {
            case VALUE_NULL -> {}
            case START_ARRAY -> {
                if (!paths.containsKey(path) && arrays.size() < Mapping.MAX_FIELDS) {
                    arrays.add(path);
                }
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    if (parser.hasToken(JsonToken.START_ARRAY) && paths.containsKey(path)) {
                        doubts.putIfAbsent(
                                path,
                                "holds lists within a list on line " + line
                                        + ", which count as one list; if they are a table's rows, save each as an object");
                    }
                    value(path, parser, line);
                }
            }
            case START_OBJECT -> {
                see(path, Kind.OBJECT, line);
                members(path + ".", parser, line);
            }
            case VALUE_NUMBER_INT -> {
                see(path, kindOfWhole(parser), line);
                spelledAsLong.add(path);
            }
            case VALUE_NUMBER_FLOAT -> {
                boolean whole = parser.getDoubleValue() % 1 == 0;
                see(path, whole ? Kind.WHOLE : Kind.FRACTION, line);
                spelledAsDouble.add(path);
                if (!whole) {
                    fractions.putIfAbsent(path, line);
                }
            }
            case VALUE_TRUE, VALUE_FALSE -> see(path, Kind.BOOLEAN, line);
            default -> {
                if (!paths.getOrDefault(path, Map.of()).containsKey(Kind.TEXT)) {
                    text(path, parser.getString(), line);
                }
                if (TEXT_WITH_FRACTION.matcher(parser.getString()).matches()) {
                    fractions.putIfAbsent(path, line);
                }
            }
        }
        if (parser.currentToken().isNumeric() || parser.hasToken(JsonToken.VALUE_STRING)) {
            observeShape(path, parser, line);
        }
    }

    private NumericShapes shapesOf(String path) {
        return shapes.computeIfAbsent(path, absent -> new NumericShapes());
    }

    private void observeShape(String path, JsonParser parser, long line) {
        String value = parser.getString().strip();
        if (Misreadings.isRoundedCode(value)) {
            doubts.putIfAbsent(
                    path, "may hold codes whose digits were rounded away: " + Misreadings.example(value, line));
        }
        // An id is a code, unless something wraps it.
        if (value.isEmpty() || (value.equals(rowId) && Character.isLetterOrDigit(value.charAt(0)))) {
            return;
        }
        if (parser.currentToken().isNumeric()) {
            shapesOf(path).observeNumber();
        } else {
            shapesOf(path).observe(value);
        }
    }

    /** Only text holds a code that is too long for a long. */
    private static Kind kindOfWhole(JsonParser parser) {
        if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
            return Kind.TEXT;
        }
        return new DynamicNumber(true, parser.getLongValue()).asReal().whole() ? Kind.CODE : Kind.WHOLE;
    }

    private void text(String path, String text, long line) {
        if (DATE.matcher(text).matches() && Values.looksLikeDate(text)) {
            see(path, Kind.DATE, line);
        } else if (text.isEmpty() || NUMBER.matcher(text).matches()) {
            see(path, text.isEmpty() ? Kind.EMPTY : Kind.QUOTED_NUMBER, line);
            if (text.contains(".")) {
                spelledAsDouble.add(path);
            }
        } else {
            see(path, Kind.TEXT, line);
            firstTexts.put(path, Misreadings.example(text, line));
        }
    }

    /** Of an object and a plain value at one path, the first counts. */
    private void see(String path, Kind kind, long line) {
        Map<Kind, Long> kinds = paths.get(path);
        if (kinds == null) {
            Mapping.checkPath(path);
            if (path.contains(".")) {
                see(Mapping.parentOf(path), Kind.OBJECT, line);
            }
            if (paths.size() >= Mapping.MAX_FIELDS) {
                throw Failure.invalid("too many fields");
            }
            kinds = new EnumMap<>(Kind.class);
            paths.put(path, kinds);
        } else if (kinds.containsKey(Kind.OBJECT) != (kind == Kind.OBJECT)) {
            contested.add(path);
            throw Failure.invalid("an object and a value");
        }
        kinds.putIfAbsent(kind, line);
    }

    @Override
    public void rejected(long line, String reason) {}

    @Override
    public void note(String text) {}
}
