package dev.shardlog.cli.load;

import dev.shardlog.cli.load.ReadOptions.Quotes;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.ObjectReader;
import tools.jackson.dataformat.csv.CsvFactory;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;
import tools.jackson.dataformat.csv.CsvSchema;

/** Splits CSV into rows of cells. */
final class CsvCells {
    static final int MAX_COLUMNS = 10_000;

    private static final CsvMapper CSV = new CsvMapper(CsvFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(JsonRows.MAX_ROW_CHARS)
                    .build())
            .build());

    /** A row that has something in it, and the line on which it starts. */
    record Row(long line, List<String> cells) {
        int filled() {
            return (int) cells.stream().filter(cell -> !cell.isBlank()).count();
        }

        /** The cells up to the last that is not blank, without spaces around them. */
        List<String> stripped() {
            return cells.stream().limit(reach()).map(String::strip).toList();
        }

        /** The number of cells up to the last that is not blank. */
        int reach() {
            int reach = cells.size();
            while (reach > 0 && cells.get(reach - 1).isBlank()) {
                reach--;
            }
            return reach;
        }
    }

    private CsvCells() {}

    /** Leaves out blank rows, and, if the file is {@code padded}, the spaces around cells. */
    static void forEachRow(Reader text, char delimiter, Quotes quotes, boolean padded, Consumer<Row> action) {
        CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(delimiter);
        ObjectReader reader = CSV.reader(quotes == Quotes.TEXT ? schema.withoutQuoteChar() : schema);
        long line = 1;
        try (JsonParser parser = (padded ? reader.with(CsvReadFeature.TRIM_SPACES) : reader).createParser(text)) {
            while (parser.nextToken() == JsonToken.START_ARRAY) {
                List<String> cells = new ArrayList<>();
                long chars = 0;
                int breaks = 0;
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    String cell = parser.getString();
                    // A line break within a cell is the same whichever system saved the file.
                    cell = cell.indexOf('\r') < 0
                            ? cell
                            : cell.replace("\r\n", "\n").replace('\r', '\n');
                    for (int at = cell.indexOf('\n'); at >= 0; at = cell.indexOf('\n', at + 1)) {
                        breaks++;
                    }
                    cells.add(cell);
                    chars += cell.length();
                    if (cells.size() > MAX_COLUMNS || chars > JsonRows.MAX_ROW_CHARS) {
                        throw new Unreadable("the row on line " + line + " has over " + MAX_COLUMNS + " cells or "
                                + JsonRows.MAX_ROW_CHARS + " characters");
                    }
                }
                Row row = new Row(line, cells);
                line += 1 + breaks;
                if (row.reach() > 0) {
                    action.accept(row);
                }
            }
        } catch (StreamReadException | StreamConstraintsException malformed) {
            throw new Unreadable("the row on line " + line + " is malformed CSV, most likely through a stray or missing"
                    + " quote (--quotes text takes quotes for text): " + malformed.getOriginalMessage());
        }
    }
}
