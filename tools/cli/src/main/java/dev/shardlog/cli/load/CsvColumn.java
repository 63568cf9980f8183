package dev.shardlog.cli.load;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** One column of CSV, and its type, which is one for the whole file: sizes of 10 and XL are both text. */
final class CsvColumn {
    /** A leading zero or a long run of digits marks a code, which a number would mangle. */
    private static final Pattern WHOLE = Pattern.compile("-?(0|[1-9][0-9]{0,17})");

    private static final String BEFORE_MARK = "-?(0|[1-9][0-9]{0,17})?";

    /** Without a point, an exponent needs its sign, or 12E45 would be a number. */
    private static final Pattern WITH_POINT = Pattern.compile(
            BEFORE_MARK + "\\.[0-9]{1,30}([eE][+-]?[0-9]{1,2})?|" + WHOLE.pattern() + "[eE][+-][0-9]{1,2}");

    private static final Pattern WITH_COMMA = Pattern.compile(BEFORE_MARK + ",[0-9]{1,30}");
    private static final Pattern MAYBE_LIST = Pattern.compile("[1-9][0-9]*,[1-9][0-9]*");
    private static final Pattern MAYBE_THOUSANDS = Pattern.compile("-?[1-9][0-9]{0,2}[.,][0-9]{3}");
    private static final Pattern AMOUNT = Pattern.compile(
            "[-+(\\u2212]?(\\p{Sc}|[A-Z]{3}\\h)?\\h?[.,]?[0-9][0-9.,'\\h]*(%|\\p{Sc}|\\)|-|(?<=\\h)\\p{L}{1,3})?");

    /** Nobody names a column so. */
    private static final Pattern DATA =
            Pattern.compile("(?i)true|false|https?://.*|\\S+@\\S+\\.\\S+|[0-9]+[-/.][0-9]+[-/.][0-9]+.*");

    enum Type {
        TEXT,
        WHOLE_NUMBER,
        DECIMAL,
        BOOLEAN
    }

    private final String name;
    private final @Nullable Field known;
    private final @Nullable FieldType mapped;
    private final String field;
    private final String nameShape;
    private final boolean commaMayBeDecimal;
    private long values;
    private long wholes;
    private long points;
    private long commas;
    private long maybeThousands;
    private long maybeLists;
    private long booleans;
    private long shapedLikeName;
    private boolean pointsElsewhere;
    private @Nullable String firstAmbiguity;

    /** @param known what the index has for the field, if anything */
    CsvColumn(String name, String field, char delimiter, @Nullable Field known) {
        this.known = known;
        this.mapped = known == null ? null : known.type();
        this.field = field;
        this.nameShape = name.matches(".*[0-9].*[0-9].*") ? shape(name) : "";
        this.name = name;
        this.commaMayBeDecimal = delimiter != ',';
    }

    String name() {
        return name;
    }

    String field() {
        return field;
    }

    /** Whether the header's cell is a value, or a code like most of those below it, as when a file has no header. */
    boolean nameLooksLikeData() {
        return AMOUNT.matcher(name).matches()
                || WITH_POINT.matcher(name).matches()
                || DATA.matcher(name).matches()
                || 2 * shapedLikeName > values;
    }

    private static String shape(String code) {
        return code.replaceAll("\\p{L}+", "A").replaceAll("[0-9]+", "9");
    }

    /** Takes a cell that is not blank into account. */
    void observe(String cell, long line) {
        String value = cell.strip();
        values++;
        if (!nameShape.isEmpty() && shape(value).equals(nameShape)) {
            shapedLikeName++;
        }
        Type alone = typeAlone(value);
        if (alone == Type.WHOLE_NUMBER) {
            wholes++;
            return;
        }
        if (alone == Type.DECIMAL && value.contains(",")) {
            commas++;
            maybeLists += MAYBE_LIST.matcher(value).matches() ? 1 : 0;
        } else if (alone == Type.DECIMAL) {
            points++;
        } else {
            booleans += alone == Type.BOOLEAN ? 1 : 0;
            return;
        }
        if (commaMayBeDecimal && MAYBE_THOUSANDS.matcher(value).matches()) {
            maybeThousands++;
        }
        firstAmbiguity = firstAmbiguity == null ? Misreadings.example(value, line) : firstAmbiguity;
    }

    Type type() {
        return type(pointsElsewhere);
    }

    private Type type(boolean doubtsCommas) {
        if (values > 0 && booleans == values) {
            return Type.BOOLEAN;
        }
        if (values == 0 || wholes + points + commas < values || isAmbiguous() || (doubtsCommas && commas > 0)) {
            return Type.TEXT;
        }
        return wholes == values ? Type.WHOLE_NUMBER : Type.DECIMAL;
    }

    /** Outside comma-separated files, 1.234 and 1,234 can each mean a thousand, unless another value settles it. */
    private boolean isAmbiguous() {
        return (commas > 0 && points > 0) || (maybeThousands > 0 && maybeThousands == points + commas);
    }

    boolean hasDecimalPoints() {
        return points > 0 && type() == Type.DECIMAL;
    }

    /** In a file whose decimals have points, 12,10 is as likely a list. A field of fractions settles that. */
    void notePointsElsewhere() {
        pointsElsewhere = mapped != FieldType.DOUBLE
                && mapped != FieldType.FLOAT
                && mapped != FieldType.HALF_FLOAT
                && maybeLists == commas;
    }

    /** Why a column that has only numbers is text, or how its commas were read; null if there is nothing to explain. */
    @Nullable
    String caveat() {
        if (type() == Type.DECIMAL && commas > 0 && (mapped == null || mapped.isNumeric())) {
            return "column '" + name + "' is loaded as numbers with decimal commas: " + firstAmbiguity;
        }
        if (mapped != null || type() != Type.TEXT || wholes + points + commas < Math.max(1, values)) {
            return null;
        }
        return "column '" + name + "' is not read as numbers: " + firstAmbiguity
                + ", whose mark may be for decimals or thousands, or part a list";
    }

    /** Why the index's field would take this cell for something else; null if it would not. */
    @Nullable
    String misreading(String cell) {
        String value = cell.strip();
        String misread = Misreadings.ofText(field, known, cell);
        if (misread != null || mapped == null || mapped == FieldType.DATE || !mapped.isNumeric()) {
            return misread;
        }
        if (pointsElsewhere && MAYBE_LIST.matcher(value).matches()) {
            return Misreadings.describe(field, mapped, value, "may be a list, since other columns have decimal points");
        }
        return commaMayBeDecimal
                        && isAmbiguous()
                        && MAYBE_THOUSANDS.matcher(value).matches()
                ? Misreadings.describe(field, mapped, value, "has a mark that may be for decimals or thousands")
                : null;
    }

    /** Writes a cell as the index's field takes it, or else as its column's type. */
    void write(String cell, JsonGenerator out) {
        Type type = switch (mapped) {
            case null -> type();
            case TEXT, COMPLETION, KEYWORD, DATE, OBJECT, GEO_POINT -> Type.TEXT;
            case BOOLEAN, LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, HALF_FLOAT, RANK_FEATURE ->
                type() == Type.TEXT ? typeAlone(cell) : type();
        };
        write(cell, type, out);
    }

    /** Writes a cell in a way that no other row and no index can change. */
    void writeAlone(String cell, JsonGenerator out) {
        write(cell, typeAlone(cell), out);
    }

    /** Writes a cell as its column's type, told from that column alone. */
    void writeByColumn(String cell, JsonGenerator out) {
        write(cell, type(false), out);
    }

    /** Writes a cell as the type that gave the index its field, which rows that are left out now may have decided. */
    void writeAsMapped(String cell, JsonGenerator out) {
        Type type = type(false);
        if (mapped == FieldType.TEXT) {
            type = Type.TEXT;
        } else if (mapped == FieldType.DOUBLE && type == Type.WHOLE_NUMBER) {
            type = Type.DECIMAL;
        }
        write(cell, type, out);
    }

    private Type typeAlone(String cell) {
        String value = cell.strip();
        if (WHOLE.matcher(value).matches()) {
            return Type.WHOLE_NUMBER;
        }
        if (WITH_POINT.matcher(value).matches()
                || (commaMayBeDecimal && WITH_COMMA.matcher(value).matches())) {
            return Type.DECIMAL;
        }
        return value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false") ? Type.BOOLEAN : Type.TEXT;
    }

    private void write(String cell, Type type, JsonGenerator out) {
        switch (type) {
            case TEXT -> out.writeString(cell);
            case BOOLEAN -> out.writeBoolean(Boolean.parseBoolean(cell.strip()));
            case WHOLE_NUMBER -> out.writeNumber(cell.strip());
            case DECIMAL -> {
                String number = cell.strip().replace(',', '.');
                if (number.startsWith(".") || number.startsWith("-.")) {
                    number = number.replace(".", "0.");
                }
                out.writeNumber(WHOLE.matcher(number).matches() ? number + ".0" : number);
            }
        }
    }
}
