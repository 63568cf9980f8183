package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shardlog.host.FolderDisk;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A node's data folder, held against other processes and other nodes. An empty or absent one is accepted: what that
 * means is for the role to decide.
 *
 * <pre>
 * lock    locked while a process uses the folder
 * owner   "shardlog 1 CLUSTER NODE": the folder's format, and whose it is
 * state/  the role's files
 * </pre>
 */
public final class DataFolder implements AutoCloseable {
    private static final String OWNER_FILE = "owner";

    private final Path folder;
    private final FileChannel lock;

    private DataFolder(Path folder, FileChannel lock) {
        this.folder = folder;
        this.lock = lock;
    }

    public static DataFolder claim(Path folder, NodeConfig node) throws IOException {
        Disk top = new FolderDisk(folder);
        FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
        try {
            if (lock.tryLock() == null) {
                throw Failure.conflict("another process is using " + folder);
            }
            String owner = "shardlog 1 " + node.cluster() + " " + node.name();
            if (!Files.exists(folder.resolve(OWNER_FILE))) {
                top.replace(OWNER_FILE, (owner + "\n").getBytes(UTF_8));
            }
            String found = new String(Files.readAllBytes(folder.resolve(OWNER_FILE)), UTF_8).strip();
            if (!found.equals(owner)) {
                throw Failure.conflict(folder + " belongs to '" + found + "', and this node is '" + owner + "'");
            }
            return new DataFolder(folder, lock);
        } catch (IOException | Failure refused) {
            lock.close();
            throw refused;
        }
    }

    /** The folder of the role's files. */
    public Path state() {
        return folder.resolve("state");
    }

    public Disk disk() throws IOException {
        return new FolderDisk(state());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
