package dev.shardlog.node;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file that a process's output is appended to. It copies the file and then empties it, because the JVM itself
 * writes there too, through a descriptor that cannot be reopened. Lines written between the two steps are lost.
 */
record LogLimit(Path file, long maxBytes) {
    static final long NODE_BYTES = 16 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(LogLimit.class);

    @SuppressWarnings("FutureReturnValueIgnored") // It runs for the life of the process, and enforce throws nothing.
    void start() {
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("log-limit").daemon().factory())
                .scheduleWithFixedDelay(this::enforce, 1, 1, TimeUnit.SECONDS);
    }

    void enforce() {
        if (file.toFile().length() <= maxBytes) {
            return;
        }
        try (FileChannel log = FileChannel.open(file, WRITE)) {
            try {
                Files.copy(file, file.resolveSibling(file.getFileName() + ".1"), REPLACE_EXISTING);
            } finally {
                // Also when the disk has no room for the copy.
                log.truncate(0);
            }
        } catch (IOException failed) {
            LOG.warn("cannot set aside the older part of {}: {}", file, failed.toString());
        }
    }
}
