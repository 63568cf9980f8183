package dev.shardlog.index.store;

import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.DiskFolder;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.lucene.store.AlreadyClosedException;
import org.jspecify.annotations.Nullable;

/** A partition's files, which segments and checkpoints share. Each may be deleted once its last holder has let go. Any thread may call. */
final class SharedFiles {
    private final CheckedFolder folder;
    private final String stem;
    private final Map<String, Integer> holders = new HashMap<>();
    private final NavigableSet<String> unused = new TreeSet<>();
    private final Object deleting = new Object();
    private @Nullable String beingDeleted;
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

    /** Keeps these files, if they are still there. It waits only if one of them is being deleted. */
    void hold(Collection<String> names) {
        if (!holdUnlessBeingDeleted(names)) {
            synchronized (deleting) {
                holdAll(names);
            }
        }
    }

    private synchronized boolean holdUnlessBeingDeleted(Collection<String> names) {
        boolean free = beingDeleted == null || !names.contains(beingDeleted);
        if (free) {
            holdAll(names);
        }
        return free;
    }

    private synchronized void holdAll(Collection<String> names) {
        for (String name : names) {
            holders.merge(name, 1, Integer::sum);
            unused.remove(name);
        }
    }

    /** It never waits for the disk, so a write or a search may call it. */
    synchronized void release(Collection<String> names) {
        for (String name : names) {
            if (holders.compute(name, (key, count) -> count == null || count == 1 ? null : count - 1) == null) {
                unused.add(name);
            }
        }
    }

    synchronized boolean hasUnused() {
        return !unused.isEmpty();
    }

    /** A file that stays behind is deleted at the next opening. */
    void deleteUnused() {
        while (true) {
            synchronized (deleting) {
                String name = takeUnused();
                // The next opening may be using the folder already.
                if (name == null || closed) {
                    return;
                }
                DiskFolder.deleteUnread(folder, name);
            }
        }
    }

    private synchronized @Nullable String takeUnused() {
        beingDeleted = unused.pollFirst();
        return beingDeleted;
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
