package dev.shardlog.cli.load;

import java.io.IOException;
import java.io.Reader;

/** Tells TSV that was written without quoting, by a cell such as {@code "Nordic" pine shelf}, which no program that quotes would write. */
final class QuotedWords {
    private static final int BUFFER = 1 << 13;

    private boolean started;
    private boolean startsWithQuote;
    private boolean insideQuotes;
    private boolean hasWordsOutside;
    private boolean found;

    private QuotedWords() {}

    /** Whether the text has such a cell, and none that a quote may enclose. */
    static boolean areTheOnlyQuotesOf(Reader text) throws IOException {
        QuotedWords cells = new QuotedWords();
        char[] chars = new char[BUFFER];
        for (int count = text.read(chars); count >= 0; count = text.read(chars)) {
            for (int i = 0; i < count; i++) {
                if (chars[i] != '\t' && chars[i] != '\n' && chars[i] != '\r') {
                    cells.take(chars[i]);
                } else if (!cells.endCell()) {
                    return false;
                }
            }
        }
        return cells.endCell() && cells.found;
    }

    private void take(char next) {
        if (next == '"') {
            startsWithQuote |= !started;
            insideQuotes = !insideQuotes;
        } else if (next != ' ') {
            hasWordsOutside |= !insideQuotes;
        }
        started |= next != ' ';
    }

    /** Returns false if a quote may enclose the cell. */
    private boolean endCell() {
        boolean plain = !startsWithQuote || (hasWordsOutside && !insideQuotes);
        found |= startsWithQuote;
        started = startsWithQuote = insideQuotes = hasWordsOutside = false;
        return plain;
    }
}
