package dev.shardlog.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Refuses a file that others can read or change. */
    static void require(Path file) throws IOException {
        if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
            throw Failure.invalid("other users have access to " + file + "; run chmod 600 on it");
        }
    }

    /** A reader sees all of the old text or all of the new. */
    public static void replace(Path file, String text) throws IOException {
        // A temporary file is owner-only from its creation.
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".draft");
        try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            for (ByteBuffer bytes = UTF_8.encode(text); bytes.hasRemaining(); ) {
                channel.write(bytes);
            }
            channel.force(false);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
