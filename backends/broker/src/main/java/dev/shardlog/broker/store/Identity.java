package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import java.io.IOException;

/**
 * What a name is known to hold. Files can swap names, so none is emptied or overwritten on its name alone.
 *
 * @param mayLackHeader whether the file is already known to be damaged or unfinished
 */
record Identity(String name, long idInHeader, boolean mayLackHeader) {
    /** A file that has gone missing holds nothing, so it passes, and is made anew. */
    boolean isOn(Disk disk) throws IOException {
        try (Disk.File file = disk.openDirect(name)) {
            return isIn(file);
        }
    }

    boolean isIn(Disk.File file) throws IOException {
        FileIndex.Header header = FileIndex.header(new PageReader(PageWriter.PAGE_BYTES), file, idInHeader);
        return header == null ? mayLackHeader || file.size() <= FileFrames.FIRST_AT : header.id() == idInHeader;
    }
}
