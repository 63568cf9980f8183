package dev.shardlog.index.store;

import dev.shardlog.index.files.CheckedFolder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOUtils;

/** A partition's files, which segments and checkpoints share. Each is deleted when its last holder lets go. Any thread may call. */
final class SharedFiles {
    private final CheckedFolder folder;
    private final String stem;
    private final Map<String, Integer> holders = new HashMap<>();
    private long named;
    private volatile boolean closed;

    /** @param seed random, so that no other opening of any partition gives out the same ids */
    SharedFiles(CheckedFolder folder, long seed) {
        this.folder = folder;
        this.stem = "%016x".formatted(seed);
    }

    CheckedFolder folder() {
        return folder;
    }

    synchronized String newId() {
        return stem + "-" + Long.toString(named++, Character.MAX_RADIX);
    }

    synchronized void hold(Collection<String> names) {
        names.forEach(name -> holders.merge(name, 1, Integer::sum));
    }

    void release(Collection<String> names) {
        List<String> unused = new ArrayList<>();
        synchronized (this) {
            for (String name : names) {
                if (holders.compute(name, (key, count) -> count == null || count == 1 ? null : count - 1) == null) {
                    unused.add(name);
                }
            }
        }
        // A file that stays behind is deleted at the next opening, and that may be using these already.
        if (!closed) {
            IOUtils.deleteFilesIgnoringExceptions(folder, unused);
        }
    }

    void requireOpen() {
        if (closed) {
            throw new AlreadyClosedException("the partition is closed");
        }
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        folder.close();
    }
}
