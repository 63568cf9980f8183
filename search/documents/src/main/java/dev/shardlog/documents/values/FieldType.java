package dev.shardlog.documents.values;

import java.util.Locale;

/** The types that a field can have. Their names are stored. */
public enum FieldType {
    OBJECT,
    TEXT,
    KEYWORD,
    BOOLEAN,
    LONG,
    INTEGER,
    SHORT,
    BYTE,
    DOUBLE,
    FLOAT,
    DATE,
    COMPLETION,
    HALF_FLOAT,
    GEO_POINT,
    RANK_FEATURE;

    /** The name in a mapping. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Whether {@link Values#number} turns its values into longs. */
    public boolean isNumeric() {
        return switch (this) {
            case OBJECT, TEXT, KEYWORD, BOOLEAN, COMPLETION, GEO_POINT -> false;
            case LONG, INTEGER, SHORT, BYTE, DOUBLE, FLOAT, HALF_FLOAT, DATE, RANK_FEATURE -> true;
        };
    }

    /** Whether only queries and sorts of its own can read it. */
    public boolean isSpecial() {
        return this == GEO_POINT || this == RANK_FEATURE;
    }
}
