package dev.shardlog.cli.load;

import dev.shardlog.documents.values.FieldType;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Values that a field of the index would accept, and take for something else. Each method gives the reason, or null. */
final class Misreadings {
    /** A field of numbers would take it, and lose its zeros, its sign or its letter. */
    private static final Pattern CODE = Pattern.compile("-?0[0-9]+|\\+[0-9]+|[0-9]+[eE][0-9]+");

    /** A field of dates would take it for milliseconds. Four digits are a year, and 13 a moment of our time. */
    private static final Pattern NO_MOMENT = Pattern.compile("(?!([0-9]{4}|[0-9]{13})$)-?[0-9]+([.,][0-9]+)?");

    /** A day or a time without its marks, or seconds. Other numbers of JSON may well be milliseconds. */
    private static final Pattern NO_MILLISECONDS = Pattern.compile("[0-9]{5,10}|[0-9]{14}");

    private static final String AS_MILLISECONDS = "would be taken for milliseconds; write it like 2026-01-31";

    private Misreadings() {}

    static @Nullable String ofText(String field, @Nullable FieldType mapped, String value) {
        if (mapped == FieldType.DATE && NO_MOMENT.matcher(value).matches()) {
            return describe(field, mapped, value, AS_MILLISECONDS);
        }
        return mapped != null
                        && mapped != FieldType.DATE
                        && mapped.isNumeric()
                        && CODE.matcher(value).matches()
                ? describe(field, mapped, value, "would lose what marks it as a code")
                : null;
    }

    static @Nullable String ofNumber(String field, @Nullable FieldType mapped, String value) {
        return mapped == FieldType.DATE && NO_MILLISECONDS.matcher(value).matches()
                ? describe(field, mapped, value, AS_MILLISECONDS)
                : null;
    }

    static String describe(String field, FieldType mapped, String value, String reason) {
        return "the index maps '" + field + "' as " + mapped.label() + ", and '" + value + "' " + reason;
    }
}
