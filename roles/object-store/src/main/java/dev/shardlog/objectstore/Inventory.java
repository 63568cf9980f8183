package dev.shardlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sheets that say which object each file holds, so that a start need not open every file. They are only a cache: an
 * object's file never changes, a line counts only if its file exists, and a file on no sound sheet is opened.
 *
 * <pre>
 * sheet: | CRC32C 4 | "SLIN" | version 4 | lines |
 * line:  | length 2 | file name | length 2 | key | version 8 | size 4 | checksum 4 | modified 8 |
 * </pre>
 */
final class Inventory {
    static final String SUFFIX = ".sheet";
    private static final int MAGIC = 0x534C494E;
    private static final int VERSION = 1;
    private static final int PREFIX_BYTES = 12;
    private static final int FIXED_LINE_BYTES = 28;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private record Sheet(String name, List<HeldFile> files) {}

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;
    private final int linesPerSheet;
    private final Deque<Sheet> sheets = new ArrayDeque<>();
    private final Deque<HeldFile> unlisted = new ArrayDeque<>();

    Inventory(Loop loop, Disk disk, Worker worker, int linesPerSheet) {
        this.loop = loop;
        this.disk = disk;
        this.worker = worker;
        this.linesPerSheet = linesPerSheet;
        loop.schedule(PAUSE, this::keepUp);
    }

    /** Takes the files that a sheet lists out of {@code unknown}, and hands them over. It blocks. */
    void load(String name, Set<String> unknown, Consumer<HeldFile> found) throws IOException {
        ByteBuffer bytes;
        try (Disk.File file = disk.open(name)) {
            bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
            file.read(0, bytes);
        }
        List<HeldFile> files = new ArrayList<>();
        if (bytes.capacity() >= PREFIX_BYTES
                && Bytes.isIntact(bytes.array())
                && bytes.position(Bytes.CRC_BYTES).getInt() == MAGIC
                && bytes.getInt() == VERSION) {
            while (bytes.hasRemaining()) {
                String file = readText(bytes);
                KeyVersion entry = new KeyVersion(
                        readText(bytes), bytes.getLong(), bytes.getInt(), bytes.getInt(), bytes.getLong());
                if (unknown.remove(file)) {
                    files.add(new HeldFile(file, List.of(entry)));
                }
            }
        }
        files.forEach(found);
        sheets.add(new Sheet(name, files));
    }

    /** Tombstones soon go, so their files are not listed. */
    void add(HeldFile file) {
        if (file.entries().getFirst().live()) {
            unlisted.add(file);
        }
    }

    private void keepUp() {
        retireIfSparse();
        List<HeldFile> next = new ArrayList<>();
        while (next.size() < linesPerSheet && !unlisted.isEmpty()) {
            HeldFile file = unlisted.remove();
            if (file.isUsed()) {
                next.add(file);
            }
        }
        Runnable later = () -> {
            unlisted.addAll(next);
            loop.schedule(PAUSE, this::keepUp);
        };
        if (next.size() < linesPerSheet) {
            later.run();
        } else {
            loop.when(write(next), written -> keepUp(), full -> later.run());
        }
    }

    /** Looks at the sheets in turn. What a sparse one still lists goes onto a new one. */
    private void retireIfSparse() {
        Sheet sheet = sheets.poll();
        if (sheet == null) {
            return;
        }
        List<HeldFile> used = sheet.files().stream().filter(HeldFile::isUsed).toList();
        if (2 * used.size() >= linesPerSheet) {
            sheets.add(new Sheet(sheet.name(), used));
            return;
        }
        unlisted.addAll(used);
        loop.detach(worker.run(() -> {
            disk.delete(sheet.name());
            return Done.DONE;
        }));
    }

    private CompletableFuture<Boolean> write(List<HeldFile> files) {
        String name = HexFormat.of().toHexDigits(loop.random().nextLong()) + SUFFIX;
        return worker.run(() -> {
                    try {
                        disk.replace(name, encode(files));
                        return new Sheet(name, files);
                    } catch (Failure full) {
                        disk.delete(name + ObjectFile.DRAFT);
                        throw full;
                    }
                })
                .thenApply(sheets::add);
    }

    private static byte[] encode(List<HeldFile> files) {
        int size = PREFIX_BYTES;
        for (HeldFile file : files) {
            size += FIXED_LINE_BYTES + (file.name() + file.entries().getFirst().key()).getBytes(UTF_8).length;
        }
        ByteBuffer bytes = ByteBuffer.allocate(size).putInt(0).putInt(MAGIC).putInt(VERSION);
        for (HeldFile file : files) {
            KeyVersion entry = file.entries().getFirst();
            writeText(bytes, file.name());
            writeText(bytes, entry.key());
            bytes.putLong(entry.version()).putInt(entry.size()).putInt(entry.checksum());
            bytes.putLong(entry.modifiedMillis());
        }
        return Bytes.stamp(bytes.array());
    }

    private static void writeText(ByteBuffer bytes, String text) {
        byte[] encoded = text.getBytes(UTF_8);
        bytes.putShort((short) encoded.length).put(encoded);
    }

    private static String readText(ByteBuffer bytes) {
        byte[] encoded = new byte[bytes.getShort()];
        bytes.get(encoded);
        return new String(encoded, UTF_8);
    }
}
