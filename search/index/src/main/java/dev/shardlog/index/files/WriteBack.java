package dev.shardlog.index.files;

import dev.shardlog.runtime.HeapPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends a process's large files on to the disk, piece by piece, and as late as it can: one that is merged away before then costs the
 * disk nothing. Left alone, the system would write gigabytes at once when they have become too many or too old, and every sync on
 * that disk would wait for seconds. So this comes first on both counts. Any thread may call. See journal/merge-bytes.md.
 */
class WriteBack {
    /** Another process's sync waits for about one of these. */
    static final int PIECE_BYTES = 1 << 20;

    /** Heaps take half of a machine's memory, and Linux begins to write at a tenth of the rest. */
    private static final int HEAP_SHARE = 12;

    private static final Path EXPIRY_CENTISECONDS = Path.of("/proc/sys/vm/dirty_expire_centisecs");
    private static final Duration USUAL_EXPIRY = Duration.ofSeconds(30);
    private static final Duration TICK = Duration.ofSeconds(1);

    static final WriteBack OF_THIS_PROCESS = new WriteBack(
            HeapPlan.OF_THIS_PROCESS.heapBytes() / HEAP_SHARE,
            expiry().multipliedBy(2).dividedBy(3));

    private static final class Unsent {
        final long sinceNs = System.nanoTime();
        Path path;
        long from;
        long to;

        Unsent(Path path, long from) {
            this.path = path;
            this.from = from;
            this.to = from;
        }
    }

    private record Piece(Path path, long from, long count) {}

    private final long mostBytes;
    private final Duration longest;

    /** Oldest first. None is empty. */
    private final Map<Path, Unsent> files = new LinkedHashMap<>();

    private long bytes;
    private boolean watching;

    /** So many bytes may stay unsent, for so long. */
    WriteBack(long mostBytes, Duration longest) {
        this.mostBytes = mostBytes;
        this.longest = longest;
    }

    /** How long the system leaves a changed page. */
    private static Duration expiry() {
        try {
            return Duration.ofMillis(
                    10 * Long.parseLong(Files.readAllLines(EXPIRY_CENTISECONDS).getFirst()));
        } catch (IOException | RuntimeException notLinux) {
            return USUAL_EXPIRY;
        }
    }

    /** Notes the bytes that a file has gained. If too many are unsent then, the caller sends as many, of the largest file. */
    void add(Path path, long from, long to) {
        note(path, from, to);
        for (long left = to - from; left > 0; ) {
            Piece piece = takeExcess();
            if (piece == null) {
                return;
            }
            send(piece.path(), piece.from(), piece.count());
            left -= piece.count();
        }
    }

    private synchronized void note(Path path, long from, long to) {
        Unsent file = files.computeIfAbsent(path, first -> new Unsent(path, from));
        bytes += to - file.to;
        file.to = to;
        if (!watching) {
            watching = true;
            Thread.ofPlatform().name("write-back").daemon().start(this::sendOld);
        }
    }

    synchronized void forget(Path path) {
        Unsent file = files.remove(path);
        bytes -= file == null ? 0 : file.to - file.from;
    }

    synchronized void rename(Path source, Path target) {
        forget(target);
        Unsent file = files.remove(source);
        if (file != null) {
            file.path = target;
            files.put(target, file);
        }
    }

    /** The larger a segment, the longer it lasts. */
    private synchronized @Nullable Piece takeExcess() {
        return bytes <= mostBytes
                ? null
                : take(Collections.max(files.values(), Comparator.comparingLong(file -> file.to)));
    }

    private synchronized @Nullable Piece takeOld() {
        return files.values().stream()
                .filter(file -> System.nanoTime() - file.sinceNs >= longest.toNanos())
                .findFirst()
                .map(this::take)
                .orElse(null);
    }

    private Piece take(Unsent file) {
        Piece piece = new Piece(file.path, file.from, Math.min(PIECE_BYTES, file.to - file.from));
        file.from += piece.count();
        bytes -= piece.count();
        if (file.from == file.to) {
            files.remove(file.path);
        }
        return piece;
    }

    private synchronized boolean goesOnWatching() {
        watching = !files.isEmpty();
        return watching;
    }

    private void sendOld() {
        while (goesOnWatching()) {
            Piece piece = takeOld();
            if (piece == null) {
                LockSupport.parkNanos(TICK.toNanos());
            } else {
                send(piece.path(), piece.from(), piece.count());
            }
        }
    }

    /** Returns when the disk has these bytes. A file that has gone needs none, and a fault of the disk shows in a later read's checksum. */
    void send(Path path, long from, long count) {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            // Another file may have the name by now, and a mapping past its end would lengthen it.
            if (from + count <= file.size()) {
                force(file, from, count);
            }
        } catch (IOException gone) {
            forget(path);
        }
    }

    /** Only a mapping lets Java sync a part of a file. */
    private static void force(FileChannel file, long from, long count) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            file.map(FileChannel.MapMode.READ_WRITE, from, count, arena).force();
        } catch (IOException | UncheckedIOException mapsNothing) {
            file.force(false);
        }
    }
}
