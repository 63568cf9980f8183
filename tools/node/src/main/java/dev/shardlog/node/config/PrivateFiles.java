package dev.shardlog.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shardlog.host.FolderDisk;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes the files of a node's folder, durably. Only their owner can read those that hold secrets. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Refuses a file that others can read or change. Its group may read one that nobody can change, which is how Kubernetes mounts a secret. */
    static void require(Path file) throws IOException {
        String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        if (!mode.endsWith("------") && !mode.equals("r--r-----")) {
            throw Failure.invalid(
                    "other users have access to " + file + "; run chmod 600 on it, or mount it with mode 0440");
        }
    }

    /** A reader sees all of the old text or all of the new. */
    public static void replace(Path file, String text) throws IOException {
        replace(file, text, "rw-------");
    }

    /** The same, for a text that others may read. */
    public static void replaceReadable(Path file, String text) throws IOException {
        replace(file, text, "rw-r--r--");
    }

    private static void replace(Path file, String text, String permissions) throws IOException {
        Path folder = requireNonNull(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(
                folder,
                ".",
                ".draft",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            for (ByteBuffer bytes = UTF_8.encode(text); bytes.hasRemaining(); ) {
                channel.write(bytes);
            }
            channel.force(false);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        FolderDisk.sync(folder);
    }
}
