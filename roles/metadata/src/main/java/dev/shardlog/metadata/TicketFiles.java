package dev.shardlog.metadata;

import dev.shardlog.cluster.Seating;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.util.List;

/**
 * An empty file for each ticket that a spare has given, until it first stores an image. It tells a disk that has never taken part in a
 * seating from one that has, and was wiped. Every call blocks.
 */
record TicketFiles(Disk disk) {
    private static final String PREFIX = "ticket-";

    Done add(long ticket) throws IOException {
        if (!disk.list().contains(PREFIX + ticket)) {
            try (Disk.File file = disk.open(PREFIX + ticket)) {
                file.sync();
            }
        }
        disk.syncFolder();
        return Done.DONE;
    }

    boolean hasOneOf(Seating seating) throws IOException {
        List<String> names = disk.list();
        return seating.tickets().stream().anyMatch(ticket -> names.contains(PREFIX + ticket));
    }

    /** Call it before the member votes. */
    void clear() throws IOException {
        for (String name : disk.list()) {
            if (name.startsWith(PREFIX)) {
                disk.delete(name);
                disk.syncFolder();
            }
        }
    }
}
