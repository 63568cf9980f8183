package dev.shardlog.node;

import dev.shardlog.host.FolderDisk;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.PreciousFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The top of a {@link DataFolder}, whose small files are overwritten by name. One of the role's files may have swapped names with
 * any of them, so it is set aside before its name is used.
 */
final class TopFolder implements Disk {
    private static final Logger LOG = LoggerFactory.getLogger(TopFolder.class);
    private static final String ASIDE = "misplaced-";
    private static final Pattern OWN_NAME = Pattern.compile(ASIDE + "[0-9a-f]{1,16}|lock"
            + "|(owner|owner[.]copy|seen-version|seen-ends|witnessed-[12]|witnessing|members|probe|stamp)([.]draft)?");

    private final Path folder;
    private final Disk disk;
    private final @Nullable PreciousFiles precious;
    private final SplittableRandom nonces = new SplittableRandom();

    /** @param precious null for a role that can make all of its files again */
    TopFolder(Path folder, @Nullable PreciousFiles precious) throws IOException {
        this.folder = folder;
        this.disk = new FolderDisk(folder);
        this.precious = precious;
    }

    boolean isPrecious(String name) throws IOException {
        if (precious == null || !Files.isRegularFile(folder.resolve(name))) {
            return false;
        }
        try (File file = disk.open(name)) {
            return precious.includes(file);
        }
    }

    synchronized void setAside(String name) throws IOException {
        String aside = ASIDE + Long.toHexString(nonces.nextLong());
        LOG.warn("{}/{} holds the role's data. It is kept as {}, which a start puts back", folder, name, aside);
        disk.rename(name, aside);
        disk.syncFolder();
    }

    /** Gives the role all of its files that lie here. The role must not be running. */
    synchronized void putBack(Path state) throws IOException {
        for (String name : list()) {
            if (!name.equals(DataFolder.LOCK)) {
                vacated(name);
            }
        }
        List<String> names =
                list().stream().filter(name -> name.startsWith(ASIDE)).toList();
        if (precious == null || names.isEmpty()) {
            return;
        }
        Disk home = new FolderDisk(state);
        if (home.names().isEmpty()) {
            // One file would hide from the role that it has lost all others.
            return;
        }
        for (String name : names) {
            Optional<String> proper = precious.nameIn(home, nonces.nextLong());
            if (proper.isPresent()) {
                Files.move(folder.resolve(name), state.resolve(proper.get()), StandardCopyOption.ATOMIC_MOVE);
            } else {
                disk.delete(name);
            }
        }
        home.syncFolder();
        disk.syncFolder();
    }

    private synchronized String vacated(String name) throws IOException {
        if (!name.startsWith(ASIDE) && isPrecious(name)) {
            setAside(name);
        }
        return name;
    }

    /** Leaves out an operator's files, which may look like the role's and must not be opened. */
    @Override
    public List<String> list() throws IOException {
        return disk.list().stream().filter(OWN_NAME.asMatchPredicate()).toList();
    }

    @Override
    public List<String> names() throws IOException {
        return disk.names();
    }

    @Override
    public @Nullable Status status(String name) throws IOException {
        return disk.status(name);
    }

    @Override
    public File open(String name) throws IOException {
        return disk.open(vacated(name));
    }

    @Override
    public File openDirect(String name) throws IOException {
        return disk.openDirect(vacated(name));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, vacated(to));
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(vacated(name));
    }

    @Override
    public void syncFolder() throws IOException {
        disk.syncFolder();
    }

    @Override
    public long freeBytes() throws IOException {
        return disk.freeBytes();
    }
}
