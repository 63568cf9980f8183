package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file whose name alone says that the folder has been empty, for when the lists of {@link ReceiptFiles} cannot. No damage to contents
 * and no swap of names changes what it says.
 */
enum EmptyMark {
    /** From before a new disk's first list, until a list says that it lacks nothing. */
    BEGAN_EMPTY("receipts-began-empty"),
    /** A log of receipts vanished under the last run. If the lists are gone too, so was everything. */
    EMPTIED("receipts-emptied");

    /** Beside {@link #BEGAN_EMPTY}, each run on the new disk leaves a file that is named after it. */
    private static final Pattern RUN = Pattern.compile("receipts-run-([0-9a-f]{16})");

    final String file;

    EmptyMark(String file) {
        this.file = file;
    }

    static boolean isNamed(String name) {
        return RUN.matcher(name).matches() || Arrays.stream(values()).anyMatch(mark -> mark.file.equals(name));
    }

    static List<Long> runsAmong(List<String> names) {
        return names.stream()
                .map(RUN::matcher)
                .filter(Matcher::matches)
                .map(run -> HexFormat.fromHexDigitsToLong(run.group(1)))
                .toList();
    }

    /** It is durable with the next mark that is set. */
    static void noteRun(Disk disk, long run) throws IOException {
        disk.open(fileOf(run)).close();
    }

    static void clearRunsBut(Disk disk, List<Long> kept) throws IOException {
        for (long run : runsAmong(disk.names())) {
            if (!kept.contains(run)) {
                clear(disk, fileOf(run));
            }
        }
    }

    private static String fileOf(long run) {
        return "receipts-run-" + HexFormat.of().toHexDigits(run);
    }

    void set(Disk disk) throws IOException {
        disk.open(file).close();
        disk.syncFolder();
    }

    void clear(Disk disk) throws IOException {
        clear(disk, file);
    }

    /** A data file that has come to bear the name is left for the next start to rescue. */
    private static void clear(Disk disk, String file) throws IOException {
        if (disk.names().contains(file) && !ReceiptFiles.holdsBlocks(disk, file)) {
            EmptyFiles.setAside(disk, file);
            disk.syncFolder();
        }
    }
}
