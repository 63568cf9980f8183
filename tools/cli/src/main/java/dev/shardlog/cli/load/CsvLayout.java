package dev.shardlog.cli.load;

import dev.shardlog.cli.load.CsvCells.Row;
import dev.shardlog.cli.load.ReadOptions.Quotes;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the table lies in a file of CSV, as told from its first rows.
 *
 * @param header the row that names the columns; null if the file is empty
 * @param titleRows how many rows above it are left out
 * @param guessed whether nobody said which row the header is
 * @param columns the header's named cells, and those after them that most rows fill
 * @param usualWidth how many cells most rows have, empty last ones included; 0 if they do not agree
 */
record CsvLayout(
        char delimiter,
        Quotes quotes,
        @Nullable Row header,
        int titleRows,
        boolean guessed,
        int columns,
        int usualWidth) {
    private static final String DELIMITERS = ",;\t|";
    private static final int SAMPLE_ROWS = 200;

    static CsvLayout of(String start, ReadOptions options) {
        Quotes quotes = options.quotes();
        char delimiter = delimiterOf(start, options);
        List<Row> rows = sample(start, delimiter, quotes);
        if (rows.isEmpty() && isCut(start) && start.lines().count() == 1) {
            throw new Unreadable(
                    "its first line has over " + DocumentFile.START_CHARS + " characters, which no header may have");
        }
        if (options.headerLine() > 0) {
            for (int i = 0; i < rows.size(); i++) {
                if (rows.get(i).line() == options.headerLine()) {
                    return below(rows, i, delimiter, quotes, false);
                }
            }
            throw new Unreadable("no row starts on line " + options.headerLine() + ", or it is too far down");
        }
        if (rows.isEmpty()) {
            if (!start.replace(delimiter, ' ').isBlank()) {
                CsvCells.forEachRow(new StringReader(start), delimiter, quotes, false, row -> {});
            }
            return new CsvLayout(delimiter, quotes, null, 0, true, 0, 0);
        }
        int width = commonestWidth(rows);
        if (width == 1 && options.delimiter() == null && !isOneColumn(rows)) {
            throw new Unreadable(
                    "it is neither JSON nor a table whose cells are separated by commas, semicolons, tabs or bars; --delimiter names another");
        }
        int titleRows = titleRows(rows);
        if (titleRows > 0 && mayBeHeader(rows.get(titleRows - 1), rows.subList(titleRows, rows.size()))) {
            throw new Unreadable(
                    "line " + rows.get(titleRows - 1).line() + " may be a title, or a header that leaves its last"
                            + " columns unnamed; point to the header with --header-line");
        }
        return below(rows, titleRows, delimiter, quotes, true);
    }

    private static int titleRows(List<Row> rows) {
        int width = commonestWidth(rows);
        int columns = rows.stream()
                .filter(row -> row.cells().size() == width)
                .mapToInt(Row::filled)
                .max()
                .orElseThrow();
        int titleRows = 0;
        while (isTitle(rows.get(titleRows), columns)) {
            titleRows++;
        }
        return titleRows;
    }

    static char delimiterOf(String start, ReadOptions options) {
        return options.delimiter() == null ? likeliestDelimiter(start, options.quotes()) : options.delimiter();
    }

    private static CsvLayout below(List<Row> rows, int titleRows, char delimiter, Quotes quotes, boolean guessed) {
        List<Row> table = rows.subList(titleRows, rows.size());
        Row header = table.getFirst();
        int width = commonestWidth(table);
        List<Row> usual =
                table.stream().filter(row -> row.cells().size() == width).toList();
        int usualWidth = 2 * usual.size() > table.size() ? width : 0;
        // A stray delimiter fills an unnamed column too, so it takes most rows to make one.
        int[] reaches = usual.stream().skip(1).mapToInt(Row::reach).sorted().toArray();
        int columns = header.cells().size() == usualWidth && reaches.length > 0
                ? Math.max(header.reach(), reaches[(reaches.length - 1) / 2])
                : header.reach();
        return new CsvLayout(delimiter, quotes, header, titleRows, guessed, columns, usualWidth);
    }

    /** It starts with two or more cells that could be names. It is as wide as the table, or nothing tells the table's first row from the others. */
    private static boolean mayBeHeader(Row row, List<Row> table) {
        return row.filled() > 1
                && ((row.cells().size() == commonestWidth(table) && allMatch(row, "[\\p{L}_][\\p{L}_ .-]*"))
                        || (!namesNumbers(table) && allMatch(row, "[\\p{L}_][^:]*")));
    }

    private static boolean allMatch(Row row, String pattern) {
        return row.stripped().stream().allMatch(cell -> cell.matches(pattern));
    }

    /** Whether the first row has a cell without digits above a column in which most rows have some. */
    private static boolean namesNumbers(List<Row> table) {
        return IntStream.range(0, table.getFirst().cells().size())
                .filter(column -> !hasDigit(table.getFirst(), column))
                .anyMatch(column ->
                        2 * table.stream().filter(row -> hasDigit(row, column)).count() >= table.size());
    }

    private static boolean hasDigit(Row row, int column) {
        return column < row.cells().size() && row.cells().get(column).chars().anyMatch(Character::isDigit);
    }

    /** Whether a space follows each delimiter, as in a file that was typed. Otherwise spaces belong to the text. */
    boolean padded() {
        return header != null && isPadded(header);
    }

    private static boolean isPadded(Row row) {
        return row.cells().size() > 1 && row.cells().stream().skip(1).allMatch(cell -> cell.startsWith(" "));
    }

    private static boolean isOneColumn(List<Row> rows) {
        return rows.getFirst().cells().getFirst().matches("[\\p{L}_][\\p{L}\\p{N}_]*")
                && rows.stream().noneMatch(row -> row.cells().getFirst().matches("(?s).*[\\t|].*"));
    }

    /** A title, or a label and its value, fills far fewer cells than the table has columns. A header may leave out its first name. */
    static boolean isTitle(Row row, int columns) {
        boolean namesTheRest = columns > 2 && row.cells().getFirst().isBlank() && row.filled() == columns - 1;
        return !namesTheRest && row.filled() < columns && (row.filled() <= 2 || row.filled() <= columns / 2);
    }

    /** The first rows of a file, as one delimiter splits them. */
    private record Reading(char delimiter, List<Row> rows) {
        long alike() {
            int width = commonestWidth(rows);
            return rows.stream().filter(row -> row.cells().size() == width).count();
        }

        long split() {
            return rows.stream().filter(row -> row.cells().size() > 1).count();
        }

        boolean isTable() {
            return commonestWidth(rows) > 1 && 2 * alike() >= rows.size();
        }

        /** By the rows that it splits alike. Failing that, as when rows leave off their empty cells, by whether it splits all. */
        long score() {
            if (isTable()) {
                return alike() * CsvCells.MAX_COLUMNS + commonestWidth(rows);
            }
            return split() > 0 && split() == rows.size() ? 1 : 0;
        }

        /** Commas are common in cells, so they lose a tie with a delimiter that splits as many rows. Tabs are so rare that they need none. */
        boolean beats(Reading other) {
            if (onlyPads(other) || other.onlyPads(this)) {
                return other.delimiter == '\t';
            }
            boolean splitsAsMany = split() >= other.split();
            return score() > other.score()
                    || (score() > 0 && score() == other.score() && other.delimiter == ',' && splitsAsMany)
                    || (delimiter == '\t' && isTable() && splitsAsMany);
        }

        /** Whether it is a tab that in the header comes only at the line's ends, or beside the other delimiter. */
        private boolean onlyPads(Reading other) {
            if (delimiter != '\t' || !isTable() || !other.isTable()) {
                return false;
            }
            List<String> cells = belowTitles().rows.getFirst().cells().stream()
                    .map(String::strip)
                    .filter(cell -> !cell.isEmpty())
                    .toList();
            String mark = String.valueOf(other.delimiter);
            return IntStream.range(1, cells.size())
                    .allMatch(
                            i -> cells.get(i - 1).endsWith(mark) || cells.get(i).startsWith(mark));
        }

        Reading belowTitles() {
            return new Reading(delimiter, rows.subList(titleRows(rows), rows.size()));
        }

        /** Whether the other only splits a column of lists. It then takes the header for a title, and may still have fewer ragged rows. */
        boolean hasHeaderAbove(Reading other) {
            if (!isTable() || !other.isTable()) {
                return false;
            }
            Reading own = belowTitles();
            Reading others = other.belowTitles();
            Row header = own.rows.getFirst();
            long otherLine = others.rows.getFirst().line();
            return header.line() < otherLine
                    && own.rows.stream()
                            .anyMatch(row ->
                                    row.line() == otherLine && row.cells().size() > 1)
                    && own.split() > others.split()
                    && (!isPadded(header) || isPadded(own.rows.getLast()));
        }
    }

    private static char likeliestDelimiter(String start, Quotes quotes) {
        List<Reading> readings = DELIMITERS
                .chars()
                .mapToObj(each -> new Reading((char) each, sample(start, (char) each, quotes)))
                .toList();
        Reading evenest = readings.stream()
                .reduce((best, next) -> next.beats(best) ? next : best)
                .orElseThrow();
        return readings.stream()
                .filter(reading -> reading.hasHeaderAbove(evenest))
                .max(Comparator.comparingLong(Reading::score))
                .orElse(evenest)
                .delimiter();
    }

    private static int commonestWidth(List<Row> rows) {
        NavigableMap<Integer, Integer> counts = new TreeMap<>(Comparator.reverseOrder());
        rows.forEach(row -> counts.merge(row.cells().size(), 1, Integer::sum));
        return counts.isEmpty()
                ? 0
                : Collections.max(counts.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
    }

    private static boolean isCut(String start) {
        return start.length() == DocumentFile.START_CHARS && !start.endsWith("\n");
    }

    private static List<Row> sample(String start, char delimiter, Quotes quotes) {
        List<Row> rows = new ArrayList<>();
        try {
            CsvCells.forEachRow(new StringReader(start), delimiter, quotes, false, rows::add);
            if (isCut(start) && !rows.isEmpty()) {
                rows.removeLast();
            }
        } catch (Unreadable cutOff) {
            // The sample may end inside a quote, or the delimiter be wrong. The rows so far are the evidence.
        }
        return rows.subList(0, Math.min(SAMPLE_ROWS, rows.size()));
    }
}
