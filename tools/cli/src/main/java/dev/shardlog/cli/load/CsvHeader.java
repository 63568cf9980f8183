package dev.shardlog.cli.load;

import dev.shardlog.cli.load.CsvCells.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Makes the names of fields from the header of CSV. */
final class CsvHeader {
    private static final Pattern EMPTY_PART = Pattern.compile("(^|\\.)\\s*(\\.|$)");

    private CsvHeader() {}

    /** The columns' names as typed. One that has none is {@code column_N}. */
    static List<String> names(Row header, int columns) {
        List<String> names = new ArrayList<>();
        for (int i = 0; i < columns; i++) {
            String name = header.cells().get(i).strip();
            names.add(name.isEmpty() ? "column_" + (i + 1) : name);
        }
        return names;
    }

    /** A period separates the parts of a path. Where it cannot, as in {@code Art.-Nr.} or in {@code price.net} beside {@code price}, it goes. */
    static String field(String name, Set<String> names) {
        boolean isPath = !EMPTY_PART.matcher(name).find();
        for (int at = name.indexOf('.'); at >= 0; at = name.indexOf('.', at + 1)) {
            isPath &= !names.contains(name.substring(0, at));
        }
        return isPath
                ? name
                : name.replaceAll("(?<=[\\p{L}\\p{N}])\\.(?=[\\p{L}\\p{N}])", "_")
                        .replace(".", "")
                        .strip();
    }
}
