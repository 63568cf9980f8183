package dev.shardlog.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How to read a file, where the defaults do not fit.
 *
 * @param idField the field that every row must have as its id; null for {@code _id}, then {@code id}, then a derived id
 * @param delimiter what separates the cells of CSV; null to tell from the first rows
 * @param headerLine the line of CSV that names the columns; 0 to tell from the first rows
 */
public record ReadOptions(
        @Nullable String idField,
        Charset encoding,
        @Nullable Character delimiter,
        int headerLine,
        Quotes quotes) {
    /** What a double quote at the start of a cell of CSV means. */
    public enum Quotes {
        /** It encloses the cell, and a file in which one seems to swallow whole rows is refused. */
        CHECKED,
        /** It encloses the cell, whatever that holds. */
        TRUSTED,
        /** It is text like any other. */
        TEXT;

        /** The command line spells it so. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static final ReadOptions DEFAULT = new ReadOptions(null, UTF_8, null, 0, Quotes.CHECKED);

    ReadOptions with(Quotes meaning) {
        return new ReadOptions(idField, encoding, delimiter, headerLine, meaning);
    }
}
