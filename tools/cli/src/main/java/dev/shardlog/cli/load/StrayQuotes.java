package dev.shardlog.cli.load;

import dev.shardlog.cli.load.CsvCells.Row;
import java.util.List;

/**
 * Finds a quote that was never closed, and that a later one, such as an inch mark, seems to close. The result is well-formed
 * CSV with one cell that has swallowed rows. Such a cell gives itself away by lines that have a row's delimiters.
 */
final class StrayQuotes {
    /** A file with this many ordinary cells of several lines for each suspect was written by a program that quotes well. */
    private static final int ORDINARY_FOR_EACH_SUSPECT = 10;

    private final char delimiter;
    private final int columns;
    private long ordinary;
    private long suspects;
    private long firstSuspectLine;

    StrayQuotes(char delimiter, int columns) {
        this.delimiter = delimiter;
        this.columns = columns;
    }

    void observe(Row row) {
        for (int column = 0; column < row.cells().size(); column++) {
            String cell = row.cells().get(column);
            if (cell.indexOf('\n') < 0) {
                continue;
            }
            if (!looksLikeRows(cell, column)) {
                ordinary++;
            } else if (suspects++ == 0) {
                firstSuspectLine = row.line();
            }
        }
    }

    void check() {
        if (suspects * ORDINARY_FOR_EACH_SUSPECT > ordinary) {
            throw new Unreadable(
                    "a quote in the row on line " + firstSuspectLine + " seems to swallow the rows after it;"
                            + " pass --quotes text if quotes are part of the text, or --quotes trusted if that cell is meant");
        }
    }

    /** Prose has commas, so with those the first line must count exactly, and most others to within one. With other delimiters, rows may be any length. */
    private boolean looksLikeRows(String cell, int column) {
        List<String> lines = List.of(cell.split("\n", -1));
        List<Long> between = lines.subList(1, lines.size() - 1).stream()
                .filter(line -> !line.isBlank())
                .map(this::delimiters)
                .toList();
        if (areWholeRows(between)) {
            return true;
        }
        if (cell.indexOf(delimiter) < 0 || delimiters(lines.getLast()) != column) {
            return false;
        }
        long likeRows = between.stream()
                .filter(count -> count > 0 && Math.abs(count - (columns - 1)) <= 1)
                .count();
        return delimiter != ','
                || (delimiters(lines.getFirst()) == columns - 1 - column
                        && (between.isEmpty() || 2 * likeRows > between.size()));
    }

    /** Too regular for prose, whatever the lines with the quotes look like: three lines and six delimiters, and four lines in five. */
    private boolean areWholeRows(List<Long> counts) {
        long whole = counts.stream().filter(count -> count == columns - 1).count();
        return whole >= 3 && whole * (columns - 1) >= 6 && 5 * whole >= 4L * counts.size();
    }

    private long delimiters(String line) {
        return line.chars().filter(each -> each == delimiter).count();
    }
}
