package dev.shardlog.index.files;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.FilterIndexOutput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;

/**
 * A folder whose changes leave its present files as they are until {@link #commit}, so that a replacement can be fetched and
 * opened beside them. A new file is stored under another name, and a deleted one is only hidden. What an earlier attempt has
 * staged shows too.
 */
public final class StagingFolder extends FilterDirectory {
    private static final String STAGED = "staged-";

    private final Set<String> staged = ConcurrentHashMap.newKeySet();

    /** The files that the disk has under their own names. */
    private final Set<String> old = ConcurrentHashMap.newKeySet();

    private final Set<String> hidden = ConcurrentHashMap.newKeySet();
    private volatile boolean committed;

    public StagingFolder(Directory disk) throws IOException {
        super(disk);
        for (String name : disk.listAll()) {
            (name.startsWith(STAGED) ? staged : old).add(shownName(name));
        }
    }

    public boolean hidesAny() {
        return !hidden.isEmpty();
    }

    /** Deletes the hidden files now, for their room. */
    public void deleteHidden() throws IOException {
        for (String name : new TreeSet<>(hidden)) {
            in.deleteFile(name);
            old.remove(name);
            hidden.remove(name);
        }
    }

    /** Makes the disk hold what this folder shows, now and from now on. Nothing else may use the folder meanwhile. */
    public void commit() throws IOException {
        staged.stream().filter(old::contains).forEach(hidden::add);
        deleteHidden();
        for (String name : new TreeSet<>(staged)) {
            in.rename(STAGED + name, name);
            staged.remove(name);
        }
        old.clear();
        committed = true;
    }

    private static String shownName(String stored) {
        return stored.startsWith(STAGED) ? stored.substring(STAGED.length()) : stored;
    }

    private String storedName(String shown) throws NoSuchFileException {
        if (staged.contains(shown)) {
            return STAGED + shown;
        }
        if (hidden.contains(shown)) {
            throw new NoSuchFileException(shown);
        }
        return shown;
    }

    @Override
    public String[] listAll() throws IOException {
        return Arrays.stream(in.listAll())
                .filter(name -> !hidden.contains(name))
                .map(StagingFolder::shownName)
                .distinct()
                .sorted()
                .toArray(String[]::new);
    }

    @Override
    public long fileLength(String name) throws IOException {
        return in.fileLength(storedName(name));
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        return in.openInput(storedName(name), context);
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        return committed ? in.createOutput(name, context) : staging(in.createOutput(STAGED + name, context));
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) throws IOException {
        return committed
                ? in.createTempOutput(prefix, suffix, context)
                : staging(in.createTempOutput(STAGED + prefix, suffix, context));
    }

    private IndexOutput staging(IndexOutput out) {
        String name = shownName(out.getName());
        staged.add(name);
        return new FilterIndexOutput(out.toString(), name, out) {};
    }

    @Override
    public void sync(Collection<String> names) throws IOException {
        in.sync(names.stream()
                .map(name -> staged.contains(name) ? STAGED + name : name)
                .toList());
    }

    /** Until the commit, only a new file can be renamed. */
    @Override
    public void rename(String source, String target) throws IOException {
        if (committed) {
            in.rename(source, target);
        } else {
            in.rename(STAGED + source, STAGED + target);
            staged.remove(source);
            staged.add(target);
        }
    }

    @Override
    public void deleteFile(String name) throws IOException {
        if (old.contains(name)) {
            hidden.add(name);
        }
        if (staged.remove(name)) {
            in.deleteFile(STAGED + name);
        } else if (!old.contains(name)) {
            in.deleteFile(name);
        }
    }
}
