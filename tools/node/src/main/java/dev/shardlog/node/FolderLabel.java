package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whose a data folder is. There are two copies, so that either mends the other.
 *
 * <pre>
 * shardlog 2 CLUSTER NODE     the folder's format, and whose it is. Releases up to 0.4.0 take only format 1
 * crc32c 1a2b3c4d             of the first line. Up to 0.2.0 there was one copy, without this line
 * </pre>
 */
final class FolderLabel {
    private static final Logger LOG = LoggerFactory.getLogger(FolderLabel.class);
    private static final List<String> NAMES = List.of("owner", "owner.copy");
    private static final int MAX_BYTES = 4096;

    private final Disk disk;
    private final String folder;
    private final String owner;

    /** The label that earlier releases gave this node's folder. */
    private final String earlierOwner;

    /** @param folder what to call it in messages */
    FolderLabel(Disk disk, String folder, String cluster, String node) {
        this.disk = disk;
        this.folder = folder;
        this.owner = "shardlog 2 " + cluster + " " + node;
        this.earlierOwner = "shardlog 1 " + cluster + " " + node;
    }

    /**
     * Labels a folder that has no label. Refuses one that is another node's, or that cannot be shown to be ours.
     *
     * @param subfolders where else a label may lie that has swapped names
     */
    void claim(Disk... subfolders) throws IOException {
        List<String> found = new ArrayList<>();
        for (String name : NAMES) {
            if (disk.names().contains(name)) {
                found.add(read(disk, name));
            }
        }
        for (String label : found) {
            String named = firstLine(label);
            if (!isOurs(named) && label.equals(labelOf(named))) {
                throw Failure.conflict(folder + " belongs to '" + named + "', and this node is '" + owner + "'");
            }
        }
        if (!found.isEmpty()
                && found.stream().map(FolderLabel::firstLine).noneMatch(this::isOurs)
                && !isMisplaced(subfolders)) {
            throw Failure.conflict("the label of " + folder
                    + " has no sound checksum, so it is damaged or another node's."
                    + " It reads '" + firstLine(found.getFirst()).replaceAll("\\P{Print}+", "?")
                    + "', and this node is '"
                    + owner + "'. If the folder is this node's, delete its files " + String.join(" and ", NAMES));
        }
        mend();
    }

    /** Rewrites each copy that is missing, old or damaged. */
    void mend() throws IOException {
        for (String name : NAMES) {
            String label = read(disk, name);
            if (!label.equals(labelOf(owner))) {
                if (!label.isEmpty() && !isOurWholeLabel(label)) {
                    LOG.warn("{}/{} is damaged, and is written afresh", folder, name);
                }
                write(name);
            }
        }
    }

    private boolean isMisplaced(Disk... subfolders) throws IOException {
        for (Disk place : Stream.concat(Stream.of(disk), Stream.of(subfolders)).toList()) {
            for (String name : place.list()) {
                // To close any handle on the lock's file would release the lock.
                if (!name.equals(DataFolder.LOCK) && isOurWholeLabel(read(place, name))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isOurWholeLabel(String label) {
        return List.of(labelOf(owner), labelOf(earlierOwner), earlierOwner + "\n")
                .contains(label);
    }

    private boolean isOurs(String named) {
        return named.equals(owner) || named.equals(earlierOwner);
    }

    /** A full disk must not keep a node from starting, and freeing space. */
    private void write(String name) throws IOException {
        try {
            disk.replace(name, labelOf(owner).getBytes(UTF_8));
        } catch (Failure diskFull) {
            LOG.warn("{}/{} cannot be written yet: {}", folder, name, diskFull.getMessage());
        }
    }

    /** Gives nothing for a copy that is missing. */
    private static String read(Disk disk, String name) throws IOException {
        if (!disk.names().contains(name)) {
            return "";
        }
        try (Disk.File file = disk.open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTES);
            file.salvage(0, bytes);
            return new String(bytes.array(), 0, bytes.position(), UTF_8);
        }
    }

    private static String firstLine(String label) {
        return label.lines().findFirst().orElse("");
    }

    private static String labelOf(String owner) {
        byte[] line = owner.getBytes(UTF_8);
        return owner + "\ncrc32c " + HexFormat.of().toHexDigits(Bytes.crc32c(line, 0, line.length)) + "\n";
    }
}
