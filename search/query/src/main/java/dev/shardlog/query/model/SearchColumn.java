package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A field to sort or aggregate by, with one type for all the indexes of a search.
 *
 * @param type null if none of them has the field
 * @param floatIn the indexes that round its values to a {@code float}
 * @param mixedIn the indexes whose longs, and doubles of a dynamic number, have to be read as one column of doubles
 * @param format that of its dates, unless it is the usual one
 * @param origins null unless the field has points, whose distances it stands for
 */
public record SearchColumn(
        String path,
        @Nullable FieldType type,
        List<String> floatIn,
        List<String> mixedIn,
        @Nullable DateFormat format,
        @Nullable Origins origins) {
    private static final List<FieldType> WHOLE =
            List.of(FieldType.LONG, FieldType.INTEGER, FieldType.SHORT, FieldType.BYTE);
    private static final List<FieldType> REAL = List.of(FieldType.DOUBLE, FieldType.FLOAT);
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    public SearchColumn(String path, @Nullable FieldType type) {
        this(path, type, List.of(), List.of());
    }

    public SearchColumn(String path, @Nullable FieldType type, List<String> floatIn, List<String> mixedIn) {
        this(path, type, floatIn, mixedIn, null, null);
    }

    public DateFormat dateFormat() {
        return format == null ? DateFormat.USUAL : format;
    }

    public static SearchColumn find(List<Mapping> mappings, String path) {
        if (Mapping.isReserved(path)) {
            throw Failure.invalid("sorting or aggregating by [" + path + "] is not supported");
        }
        FieldType common = null;
        DateFormat format = null;
        List<String> floatIn = new ArrayList<>();
        List<String> mixedIn = new ArrayList<>();
        boolean dynamic = mappings.stream()
                .map(mapping -> mapping.searchable(path))
                .anyMatch(field -> field != null && field.dynamicNumber());
        for (Mapping mapping : mappings) {
            Field field = mapping.searchable(path);
            if (field == null || field.type() == FieldType.OBJECT) {
                continue;
            }
            if (field.type().isSpecial()) {
                throw Failure.invalid("cannot sort or aggregate by [" + path + "], which is a "
                        + field.type().label());
            }
            if (!field.docValues()) {
                throw Failure.invalid("cannot sort or aggregate by [" + path + "], which "
                        + (field.type() == FieldType.TEXT ? "is text; use a keyword field" : "has no doc values"));
            }
            FieldType type = readAs(field.type());
            common = common == null || common == type ? type : widen(path, common, type, dynamic);
            if (field.dynamicNumber() || WHOLE.contains(field.type())) {
                mixedIn.add(mapping.index());
            }
            if (format == null && field.options().format() != null) {
                format = mapping.dateFormatOf(field);
            }
            if (type == FieldType.FLOAT) {
                floatIn.add(mapping.index());
            }
        }
        return new SearchColumn(path, common, floatIn, common == FieldType.DOUBLE ? mixedIn : List.of(), format, null);
    }

    static FieldType readAs(FieldType declared) {
        return declared == FieldType.HALF_FLOAT ? FieldType.FLOAT : declared;
    }

    /** @param dynamic whether some index has a dynamic number here, which is a long or a double by its values alone */
    private static FieldType widen(String path, FieldType one, FieldType other, boolean dynamic) {
        if (WHOLE.contains(one) && WHOLE.contains(other)) {
            return one == FieldType.LONG || other == FieldType.LONG ? FieldType.LONG : FieldType.INTEGER;
        }
        if (Stream.of(one, other).allMatch(type -> REAL.contains(type) || (dynamic && WHOLE.contains(type)))) {
            return FieldType.DOUBLE;
        }
        throw Failure.invalid(
                "[" + path + "] is a " + one.label() + " in one index and a " + other.label() + " in another");
    }

    /** The same field as one of doubles, if it has whole numbers. */
    public SearchColumn withFractions(List<Mapping> mappings) {
        return type != null && WHOLE.contains(type)
                ? new SearchColumn(
                        path,
                        FieldType.DOUBLE,
                        floatIn,
                        mappings.stream().map(Mapping::index).toList())
                : this;
    }

    /** Whether its numbers have fractions. */
    public boolean isReal() {
        return type == FieldType.DOUBLE || type == FieldType.FLOAT;
    }

    /** Whether its keys are terms. A boolean's are the numbers 0 and 1. */
    public boolean hasTerms() {
        return type == null || type == FieldType.KEYWORD;
    }

    /** What one of its numbers is worth. */
    public double valueOf(long number) {
        return isReal() ? Values.real(number) : (double) number;
    }

    /** What one index makes of a number when it stores it, or when a filter compares it with those stored. */
    public DoubleUnaryOperator roundingIn(String index) {
        return floatIn.contains(index) ? value -> (float) value : value -> value;
    }

    public Key parse(String text) {
        return switch (type) {
            case null -> Key.of(text);
            case KEYWORD -> Key.of(text);
            case BOOLEAN -> Key.of(text.equals("1") || (!text.equals("0") && Values.truth(path, text)) ? 1 : 0);
            case FLOAT, DOUBLE -> Key.of(Values.number(path, type, text));
            case DATE -> Key.of(format == null ? Values.number(path, type, text) : format.millis(path, text, false));
            default -> Key.of(Values.number(path, FieldType.LONG, text));
        };
    }

    public JsonNode render(Key key) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        return key.term() != null
                ? nodes.stringNode(key.term())
                : isReal() ? nodes.numberNode(Values.real(key.number())) : nodes.numberNode(key.number());
    }

    /** Adds the readable form of a date or a boolean. */
    public void putReadable(ObjectNode json, String name, long number) {
        if (type == FieldType.DATE) {
            json.put(
                    name + "_as_string",
                    format == null
                            ? DATE.format(Instant.ofEpochMilli(number))
                            : format.printer().apply(number));
        } else if (type == FieldType.BOOLEAN) {
            json.put(name + "_as_string", String.valueOf(number != 0));
        }
    }

    /** The same for a figure. A mean of booleans is true unless it is 0, and among {@code stats} that is no string. */
    public void putReadable(ObjectNode json, String name, double figure, boolean amongStats) {
        if (type == FieldType.BOOLEAN && amongStats) {
            json.put(name + "_as_string", figure != 0);
        } else {
            putReadable(json, name, (long) (type == FieldType.BOOLEAN ? Math.signum(figure) : figure));
        }
    }
}
