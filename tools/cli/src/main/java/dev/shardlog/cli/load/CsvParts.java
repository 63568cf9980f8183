package dev.shardlog.cli.load;

import dev.shardlog.cli.load.CsvCells.Row;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds where files of CSV were joined end to end: each part repeats the header, and any titles above it. */
final class CsvParts {
    private static final Pattern FIGURE = Pattern.compile("-?[0-9][0-9.,]*");

    private final DocumentFile file;
    private final CsvLayout layout;
    private final Row header;
    private final List<String> names;
    private final Set<String> namesInAnyCase = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<Long> titleLines = new HashSet<>();

    CsvParts(DocumentFile file, CsvLayout layout, Row header) {
        this.file = file;
        this.layout = layout;
        this.header = header;
        this.names = header.stripped();
        namesInAnyCase.addAll(names);
        namesInAnyCase.remove("");
    }

    /** Those below the first header. */
    void forEachRow(Consumer<Row> action) throws IOException {
        try (Reader text = file.open()) {
            CsvCells.forEachRow(text, layout.delimiter(), layout.quotes(), layout.padded(), row -> {
                if (row.line() > header.line()) {
                    action.accept(row);
                }
            });
        }
    }

    boolean isHeader(Row row) {
        return row.cells().getFirst().strip().equals(names.getFirst())
                && row.stripped().equals(names);
    }

    /** It reads the file once, if that starts with a title. */
    void findTitles() throws IOException {
        if (layout.titleRows() == 0) {
            return;
        }
        Deque<Long> above = new ArrayDeque<>();
        forEachRow(row -> {
            if (isHeader(row)) {
                titleLines.addAll(above);
            }
            if (isHeader(row) || !CsvLayout.isTitle(row, layout.columns())) {
                above.clear();
                return;
            }
            above.addLast(row.line());
            if (above.size() > layout.titleRows()) {
                above.removeFirst();
            }
        });
    }

    boolean isTitle(Row row) {
        return titleLines.contains(row.line());
    }

    /** Once the header has been pointed to, a row may resemble it, unless it has words below the figures of the {@code previous} one. */
    void checkIsNoOtherHeader(Row row, @Nullable Row previous) {
        List<String> cells = row.stripped();
        long shared = cells.stream().filter(namesInAnyCase::contains).distinct().count();
        if (shared < 2) {
            return;
        }
        if (new HashSet<>(cells).equals(new HashSet<>(names))) {
            throw new Unreadable("line " + row.line()
                    + " has the header's names in another order; load the parts of the file one by one");
        }
        if (2 * shared >= cells.size()
                && ((layout.guessed() && !mayBeFlags(cells))
                        || (previous != null && hasWordsBelowFigures(cells, previous.stripped())))) {
            throw new Unreadable(
                    "line " + row.line() + " looks like another header; load the parts of the file one by one"
                            + (layout.guessed() ? ", or pass --header-line if it is data" : ""));
        }
    }

    /** Flags may repeat the names of their own columns, after an id and beside a code or a price. */
    private boolean mayBeFlags(List<String> cells) {
        boolean hasDigits = false;
        for (int i = 0; i < cells.size(); i++) {
            String cell = cells.get(i);
            if (!namesInAnyCase.contains(cell)) {
                hasDigits |= cell.chars().anyMatch(Character::isDigit);
            } else if (i == 0 || i >= names.size() || !cell.equalsIgnoreCase(names.get(i))) {
                return false;
            }
        }
        return hasDigits;
    }

    private static boolean hasWordsBelowFigures(List<String> cells, List<String> above) {
        return IntStream.range(0, Math.min(cells.size(), above.size()))
                .anyMatch(i -> FIGURE.matcher(above.get(i)).matches()
                        && cells.get(i).chars().anyMatch(Character::isLetter));
    }
}
