package dev.shardlog.cli.load;

import dev.shardlog.cli.load.CsvCells.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Reads CSV in two passes: the first settles each column's type, and the second makes the documents. */
final class CsvRows {
    private static final Pattern TOTAL = Pattern.compile(
            "(?iu) *((sub|sous-|grand )?tota(ls?|le|al|lt|ux)( général| general)?|(zwischen|gesamt|end)?summe|gesamt(ergebnis)?|insgesamt|sum|somme|summa|suma|razem|celkem|összesen|yhteensä|toplam|i alt|итого|всего|合计|总计|合計|합계) ?:? *");

    private final DocumentFile file;
    private final CsvLayout layout;
    private final Row header;
    private final CsvParts parts;
    private final RowBuilder documents;
    private final List<CsvColumn> columns = new ArrayList<>();

    /** The last that the first pass has read. A row is observed once it is known whether another follows. */
    private @Nullable Row last;

    CsvRows(DocumentFile file, CsvLayout layout, Row header, RowBuilder documents) {
        this.header = header;
        this.parts = new CsvParts(file, layout, header);
        this.file = file;
        this.layout = layout;
        this.documents = documents;
    }

    void read() throws IOException {
        nameColumns();
        StrayQuotes strayQuotes = new StrayQuotes(layout.delimiter(), columns.size());
        parts.findTitles();
        forEachDataRow(() -> {}, row -> {
            parts.checkIsNoOtherHeader(row, last);
            strayQuotes.observe(row);
            Row previous = last;
            last = row;
            Optional.ofNullable(previous).ifPresent(this::observe);
        });
        Optional.ofNullable(last).ifPresent(this::observe);
        if (layout.quotes() == ReadOptions.Quotes.CHECKED) {
            strayQuotes.check();
        }
        if (layout.guessed()) {
            checkIsNoData();
        }
        if (columns.stream().anyMatch(column -> column.hasDecimalPoints() && !documents.holdsId(column.name()))) {
            columns.forEach(CsvColumn::notePointsElsewhere);
        }
        if (layout.titleRows() > 0) {
            documents.note("the header is on line " + header.line() + "; what is above it is left out");
        }
        for (CsvColumn column : columns) {
            String caveat = column.caveat();
            if (caveat != null && !documents.holdsId(column.name())) {
                documents.note(caveat);
            } else if (documents.holdsId(column.name()) && column.hasDecimalPoints()) {
                documents.note("column '" + column.name()
                        + "' has ids with decimal points, which are taken as typed: 1.0 and 1 are two ids");
            }
        }
        CsvObjects objects =
                new CsvObjects(columns.stream().map(CsvColumn::field).toList());
        forEachDataRow(documents::skipRepeatedHeader, row -> convert(row, objects));
    }

    private void nameColumns() {
        List<String> typed = CsvHeader.names(header, layout.columns());
        Set<String> names = new LinkedHashSet<>(typed);
        Set<String> fields = new HashSet<>();
        for (String name : typed) {
            String field = CsvHeader.field(name, names);
            if (!fields.add(field)) {
                throw new Unreadable("the header on line " + header.line() + " has '" + field + "' twice");
            }
            if (!field.equals(name)) {
                documents.note("column '" + name + "' is loaded as '" + field
                        + "', since a period separates the parts of a path");
            }
            columns.add(new CsvColumn(name, field, layout.delimiter(), file.fieldOf(field)));
        }
        String idField = documents.chosenIdField();
        if (idField != null && !names.contains(idField)) {
            throw new Unreadable("no column is named '" + idField + "'; line " + header.line() + " has " + names);
        }
    }

    private void checkIsNoData() {
        for (CsvColumn column : columns) {
            if (column.nameLooksLikeData()) {
                throw new Unreadable("line " + header.line() + " has '" + column.name() + "', which looks like data and"
                        + " not the name of a column; add a header, or point to it with --header-line");
            }
        }
    }

    private void forEachDataRow(Runnable onRepeat, Consumer<Row> action) throws IOException {
        parts.forEachRow(row -> {
            if (parts.isHeader(row)) {
                onRepeat.run();
            } else {
                action.accept(row);
            }
        });
    }

    /** A spreadsheet's sum: a label, and otherwise only figures. It has gaps, or is the last row, since Total is also a brand. */
    private boolean isTotal(Row row) {
        List<String> cells = row.cells().stream().dropWhile(String::isBlank).toList();
        return !cells.isEmpty()
                && TOTAL.matcher(cells.getFirst()).matches()
                && (row.filled() < columns.size() || row.equals(last))
                && cells.stream().skip(1).allMatch(cell -> cell.chars().noneMatch(Character::isLetter));
    }

    /** With a cell too many or too few, nobody can tell which value belongs to which column. */
    private boolean fits(Row row) {
        return row.cells().size() >= columns.size()
                && row.reach() <= columns.size()
                && row.cells().size() <= Math.max(columns.size(), layout.usualWidth());
    }

    private void observe(Row row) {
        int count = fits(row) && !isTotal(row) && !parts.isTitle(row) ? columns.size() : 0;
        for (int i = 0; i < count; i++) {
            if (!row.cells().get(i).isBlank()
                    && !Misreadings.isRoundedCode(row.cells().get(i))) {
                columns.get(i).observe(row.cells().get(i), row.line());
            }
        }
    }

    private void convert(Row row, CsvObjects objects) {
        if (parts.isTitle(row)) {
            documents.reject(row.line(), "it looks like a title above a repeated header");
            return;
        }
        if (!fits(row)) {
            int cells = row.reach() > columns.size() ? row.reach() : row.cells().size();
            documents.reject(row.line(), "the header has " + columns.size() + " cells, but this row has " + cells);
            return;
        }
        if (isTotal(row)) {
            documents.reject(row.line(), "it looks like a row of totals");
            return;
        }
        for (String cell : row.cells()) {
            if (Misreadings.isRoundedCode(cell)) {
                documents.reject(
                        row.line(),
                        "'" + cell.strip()
                                + "' looks like a code whose digits a spreadsheet has rounded away; export that column as text");
                return;
            }
        }
        try (JsonGenerator out = documents.begin()) {
            out.writeStartObject();
            forEachCell(row, (column, cell) -> {
                if (documents.holdsId(column.name())) {
                    documents.offerId(column.name(), cell.strip());
                }
                if (!column.name().equals(RowBuilder.RESERVED_ID)) {
                    Optional.ofNullable(column.misreading(cell)).ifPresent(documents::spoil);
                }
            });
            objects.write(
                    out,
                    column -> !row.cells().get(column).isBlank()
                            && !columns.get(column).name().equals(RowBuilder.RESERVED_ID),
                    column -> columns.get(column).write(row.cells().get(column), out));
        }
        documents.finish(
                row.line(),
                () -> encode(row, CsvColumn::writeAlone),
                () -> List.of(encode(row, CsvColumn::writeByColumn), encode(row, CsvColumn::writeAsMapped)));
    }

    private interface CellWriter {
        void write(CsvColumn column, String cell, JsonGenerator out);
    }

    /** What ids are derived from. Its paths stay flat, so that every release derives the same. */
    private byte[] encode(Row row, CellWriter writer) {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        try (JsonGenerator out = JsonRows.JSON.createGenerator(json)) {
            out.writeStartObject();
            forEachCell(row, (column, cell) -> writer.write(column, cell, out.writeName(column.field())));
        }
        return json.toByteArray();
    }

    /** Leaves out the blank ones. */
    private void forEachCell(Row row, BiConsumer<CsvColumn, String> action) {
        for (int i = 0; i < columns.size(); i++) {
            if (!row.cells().get(i).isBlank()) {
                action.accept(columns.get(i), row.cells().get(i));
            }
        }
    }
}
