package dev.shardlog.cli.load;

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
    private static final Pattern MAYBE_THOUSANDS = Pattern.compile("-?[1-9][0-9]{0,2}[.,][0-9]{3}");
    private static final Pattern AMOUNT = Pattern.compile(
            "[-+(\\u2212]?(\\p{Sc}|[A-Z]{3}\\h)?\\h?[.,]?[0-9][0-9.,'\\h]*(%|\\p{Sc}|\\)|-|(?<=\\h)\\p{L}{1,3})?");

    /** A spreadsheet shows a whole number of 12 digits or more like this, and saves what it shows. */
    private static final Pattern ROUNDED_CODE = Pattern.compile(" *[1-9]([.,][0-9]{1,5})?E\\+(1[1-9]|2[0-9]) *");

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
    private final String field;
    private final String nameShape;
    private final boolean commaMayBeDecimal;
    private long values;
    private long wholes;
    private long points;
    private long commas;
    private long maybeThousands;
    private long booleans;
    private long amounts;
    private long shapedLikeName;
    private @Nullable String firstOddity;
    private @Nullable String firstAmbiguity;

    CsvColumn(String name, String field, char delimiter) {
        this.field = field;
        this.nameShape = name.matches(".*[0-9].*[0-9].*") ? shape(name) : "";
        this.name = name;
        this.commaMayBeDecimal = delimiter != ',';
    }

    String name() {
        return name;
    }

    static boolean isRoundedCode(String cell) {
        return cell.contains("E+") && ROUNDED_CODE.matcher(cell).matches();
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
        if (WHOLE.matcher(value).matches()) {
            wholes++;
            return;
        }
        if (WITH_POINT.matcher(value).matches()) {
            points++;
        } else if (commaMayBeDecimal && WITH_COMMA.matcher(value).matches()) {
            commas++;
        } else {
            if (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false")) {
                booleans++;
            } else if (value.length() < 40 && AMOUNT.matcher(value).matches()) {
                amounts++;
            }
            firstOddity = firstOddity == null ? example(value, line) : firstOddity;
            return;
        }
        if (commaMayBeDecimal && MAYBE_THOUSANDS.matcher(value).matches()) {
            maybeThousands++;
        }
        firstAmbiguity = firstAmbiguity == null ? example(value, line) : firstAmbiguity;
    }

    private static String example(String value, long line) {
        return "line " + line + " has '" + (value.length() > 40 ? value.substring(0, 40) + "..." : value) + "'";
    }

    Type type() {
        if (values > 0 && booleans == values) {
            return Type.BOOLEAN;
        }
        if (values == 0 || wholes + points + commas < values || isAmbiguous()) {
            return Type.TEXT;
        }
        return wholes == values ? Type.WHOLE_NUMBER : Type.DECIMAL;
    }

    /** Outside comma-separated files, 1.234 and 1,234 can each mean a thousand, unless another value settles it. */
    private boolean isAmbiguous() {
        return (points > 0 && commas > 0) || (maybeThousands > 0 && maybeThousands == points + commas);
    }

    /** Why a column that looks like numbers is text; null if there is nothing to explain. */
    @Nullable
    String caveat() {
        if (type() != Type.TEXT || 2 * (wholes + points + commas + amounts) < Math.max(1, values)) {
            return null;
        }
        return "column '" + name + "' is loaded as text, not numbers: "
                + (firstOddity == null
                        ? firstAmbiguity + ", whose mark may be for decimals or thousands"
                        : firstOddity);
    }

    void write(String cell, JsonGenerator out) {
        out.writeName(field);
        switch (type()) {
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
