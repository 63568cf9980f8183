package dev.shardlog.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.backends.WitnessFiles;
import dev.shardlog.cluster.client.KnownMembers;
import dev.shardlog.cluster.client.SeenEnds;
import dev.shardlog.cluster.client.SeenVersion;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.roles.Roles;
import dev.shardlog.recovery.NodeReport;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's data folder, held against other processes and other nodes. An empty or absent one is accepted: what that
 * means is for the role to decide.
 *
 * <pre>
 * lock               locked while a process uses the folder
 * owner, owner.copy  the {@link FolderLabel}
 * seen-version       the {@link dev.shardlog.cluster.client.SeenVersion}
 * seen-ends          the {@link SeenEnds}
 * witnessed-1, -2    the {@link WitnessFiles}
 * witnessing         their mark that the folder is not newly emptied
 * members            the {@link KnownMembers}
 * stamp              left by a metadata member of 0.7.0, and not read
 * misplaced-*        a file of the role that the {@link TopFolder} has set aside
 * state/             the role's files
 * </pre>
 */
public final class DataFolder implements AutoCloseable {
    static final String LOCK = "lock";

    private static final String STATE = "state";
    private static final Duration SCRUB_EVERY = Duration.ofSeconds(20);

    private final Path folder;
    private final Disk top;
    private final FileChannel lock;
    private final FolderLabel label;

    private DataFolder(Path folder, Disk top, FileChannel lock, FolderLabel label) {
        this.top = top;
        this.folder = folder;
        this.lock = lock;
        this.label = label;
    }

    public static DataFolder claim(Path folder, NodeConfig node) throws IOException {
        TopFolder top = new TopFolder(folder, Roles.preciousFiles(node.role()));
        // To close any handle on the lock's file would release the lock, so it is looked into first.
        boolean isLockPrecious = top.isPrecious(LOCK);
        FileChannel lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
        try {
            if (lock.tryLock() == null) {
                throw Failure.conflict("another process is using " + folder);
            }
            if (isLockPrecious) {
                top.setAside(LOCK);
                lock.close();
                return claim(folder, node);
            }
            FolderLabel label = new FolderLabel(top, folder.toString(), node.cluster(), node.name());
            if (Files.isDirectory(folder.resolve(STATE))) {
                label.claim(new FolderDisk(folder.resolve(STATE)));
                top.putBack(folder.resolve(STATE));
            } else {
                label.claim();
            }
            return new DataFolder(folder, top, lock, label);
        } catch (IOException | Failure refused) {
            lock.close();
            throw refused;
        }
    }

    /** The members that a node's configuration names, and those that its folder remembers. The node may be running. */
    public static List<Address> membersKnownTo(Path configFile) throws IOException {
        NodeConfig node = NodeConfig.read(configFile);
        List<Address> members = new ArrayList<>(node.metadata().values());
        if (node.role() == Role.METADATA) {
            members.add(node.seat());
        }
        Path folder = configFile.resolveSibling(node.data());
        if (Files.isDirectory(folder) && Files.isWritable(folder)) {
            members.addAll(KnownMembers.on(new FolderDisk(folder)));
        }
        return members;
    }

    /** Keeps mending the label, so that its two copies do not rot one after the other. Call it on the loop. */
    void scrub(Loop loop) {
        scrub(loop, loop.worker("label"));
    }

    private void scrub(Loop loop, Worker worker) {
        loop.after(
                loop.sleep(SCRUB_EVERY)
                        .thenCompose(woken -> worker.run(() -> {
                            label.mend();
                            return Done.DONE;
                        })),
                () -> scrub(loop, worker));
    }

    /** What a recovery needs to know of it. This blocks. */
    public NodeReport.Stored stored() throws IOException {
        Seen seen = SeenVersion.read(top);
        return new NodeReport.Stored(
                seen,
                SeenVersion.readArchived(top),
                SeenVersion.readDebt(top),
                seen.version() > 0 && !disk().list().isEmpty(),
                SeenEnds.read(top).max(WitnessFiles.positionsOn(top)));
    }

    /** The folder itself. */
    Disk top() {
        return top;
    }

    /** The folder of the role's files. */
    public Path state() {
        return folder.resolve(STATE);
    }

    public Disk disk() throws IOException {
        return new FolderDisk(state());
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
