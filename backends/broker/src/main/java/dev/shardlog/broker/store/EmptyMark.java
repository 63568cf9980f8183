package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.Arrays;

/**
 * A file whose name alone says that the folder has been empty, for when the lists of {@link ReceiptFiles} cannot. No damage to contents
 * and no swap of names changes what it says.
 */
enum EmptyMark {
    /** From before a new disk's first list, until a list says that it lacks nothing. */
    BEGAN_EMPTY("receipts-began-empty"),
    /** A log of receipts vanished under the last run. If the lists are gone too, so was everything. */
    EMPTIED("receipts-emptied");

    final String file;

    EmptyMark(String file) {
        this.file = file;
    }

    static boolean isNamed(String name) {
        return Arrays.stream(values()).anyMatch(mark -> mark.file.equals(name));
    }

    void set(Disk disk) throws IOException {
        disk.open(file).close();
        disk.syncFolder();
    }

    /** A data file that has come to bear the name is left for the next start to rescue. */
    void clear(Disk disk) throws IOException {
        if (disk.names().contains(file) && !ReceiptFiles.holdsBlocks(disk, file)) {
            EmptyFiles.setAside(disk, file);
            disk.syncFolder();
        }
    }
}
