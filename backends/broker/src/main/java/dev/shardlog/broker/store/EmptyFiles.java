package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Frees files without unlinking them. A file system unlinks by name, and a name can come to be another file's after any
 * check. So a file is checked and truncated through one descriptor, and what is left becomes the next new file. A folder
 * thus has no more files than it had at its fullest. Any worker may call, and the calls block.
 */
final class EmptyFiles {
    static final String SUFFIX = ".empty";

    /** A file system that discards what it frees holds up every sync meanwhile, for about 30 ms with a whole file of the journal. */
    private static final long STEP_BYTES = 4 << 20;

    private final Disk disk;
    private final Deque<String> names = new ArrayDeque<>();

    EmptyFiles(Disk disk) {
        this.disk = disk;
    }

    /** Takes a file's name away. The next start sees whether it is empty. */
    static void setAside(Disk disk, String name) throws IOException {
        List<String> taken = disk.names();
        int number = 0;
        while (taken.contains(name + "-" + number + SUFFIX)) {
            number++;
        }
        disk.rename(name, name + "-" + number + SUFFIX);
    }

    /** Returns false, and leaves the file, if it may be another. */
    boolean free(Identity identity) throws IOException {
        // The check also makes a file that has gone missing.
        if (!identity.isOn(disk)) {
            return false;
        }
        String name = identity.name() + SUFFIX;
        disk.rename(identity.name(), name);
        try (Disk.File file = disk.openDirect(name)) {
            if (!identity.isIn(file)) {
                disk.rename(name, identity.name());
                return false;
            }
            if (file.size() > STEP_BYTES && isCondemned(name, file)) {
                // Under its own name, a file that a crash has left half freed would count as damaged.
                disk.syncFolder();
                for (long size = file.size() - STEP_BYTES; size >= STEP_BYTES; size -= STEP_BYTES) {
                    file.truncate(size);
                }
            }
            file.truncate(0);
            file.sync();
        }
        add(name);
        return true;
    }

    /** Empties a file that an earlier run had begun to free. */
    void finishFreeing(String name) throws IOException {
        try (Disk.File file = disk.openDirect(name)) {
            if (isCondemned(name, file)) {
                file.truncate(0);
                file.sync();
            }
        }
    }

    /** Only {@link #free} gives a file such a name, so one whose header agrees with it is no stranger. */
    private static boolean isCondemned(String name, Disk.File file) throws IOException {
        Matcher parts = DataFile.NAME.matcher(name.substring(0, name.length() - SUFFIX.length()));
        if (!parts.matches() || file.size() <= FileFrames.FIRST_AT) {
            return false;
        }
        long id = HexFormat.fromHexDigitsToLong(parts.group(1));
        return new Identity(name, id, false).isIn(file);
    }

    /** Puts an empty file under a name that is unused, if there is one. */
    void reuseAs(String unused) throws IOException {
        String name = take();
        if (name != null && isEmpty(name)) {
            disk.rename(name, unused);
            if (isEmpty(unused)) {
                return;
            }
            disk.rename(unused, name);
        }
        if (name != null) {
            add(name);
        }
    }

    /** Looks into the next file in turn. One that has swapped names with a data file is given the name of this unused id. */
    boolean rescueNext(long id) throws IOException {
        String name = take();
        return name != null && admit(name, id);
    }

    /** Keeps a file for reuse if it is empty. Otherwise it gives it the name of this unused id, and returns true. */
    boolean admit(String name, long id) throws IOException {
        if (isEmpty(name)) {
            add(name);
            return false;
        }
        disk.rename(name, DataFile.nameOf(id));
        disk.syncFolder();
        return true;
    }

    boolean isEmpty(String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            return file.size() == 0;
        }
    }

    private synchronized void add(String name) {
        if (!names.contains(name)) {
            names.add(name);
        }
    }

    private synchronized @Nullable String take() {
        return names.poll();
    }
}
