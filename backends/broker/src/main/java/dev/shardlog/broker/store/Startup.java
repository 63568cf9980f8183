package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Learns what a folder holds. It reads only the summaries of closed files, and scans and closes the others. */
final class Startup {
    /** @param scan null if the file is sound */
    record Found(FileIndex index, long sizeBytes, @Nullable FileScan scan) {}

    /** A full disk has thousands of files, and each costs two small reads that the disk can overlap with others. */
    private static final int WORKERS = 8;

    private final Disk disk;
    private final EmptyFiles empties;
    private final PageReader in;
    private final PageWriter out;

    private final Set<Long> ids;

    private Startup(Disk disk, EmptyFiles empties, int ioBytes, Set<Long> ids) {
        this.empties = empties;
        this.ids = ids;
        this.disk = disk;
        this.in = new PageReader(ioBytes);
        this.out = new PageWriter(ioBytes);
    }

    static CompletableFuture<List<Found>> load(Loop loop, Disk disk, EmptyFiles empties, int ioBytes) {
        long unusedId = loop.random().nextLong();
        return loop.worker("startup")
                .run(() -> list(disk, empties, unusedId))
                .thenCompose(names -> Futures.all(IntStream.range(0, WORKERS)
                        .mapToObj(worker -> {
                            List<String> share = names.subList(
                                    worker * names.size() / WORKERS, (worker + 1) * names.size() / WORKERS);
                            return loop.worker("startup-" + worker)
                                    .run(() -> new Startup(disk, empties, ioBytes, idsIn(names)).load(share));
                        })
                        .toList()))
                .thenApply(shares -> shares.stream().flatMap(List::stream).toList());
    }

    private static Set<Long> idsIn(List<String> names) {
        return names.stream()
                .map(DataFile.NAME::matcher)
                .filter(Matcher::matches)
                .map(parts -> HexFormat.fromHexDigitsToLong(parts.group(1)))
                .collect(Collectors.toSet());
    }

    private List<Found> load(List<String> names) throws IOException {
        List<Found> found = new ArrayList<>();
        for (String name : names) {
            Matcher parts = DataFile.NAME.matcher(name);
            if (!parts.matches()) {
                continue;
            }
            long id = HexFormat.fromHexDigitsToLong(parts.group(1));
            if (parts.group(2) != null) {
                if (empties.free(new Identity(name, id, true))) {
                    continue;
                }
                disk.rename(name, DataFile.nameOf(id));
            }
            try (Disk.File file = disk.open(DataFile.nameOf(id))) {
                FileIndex index = FileIndex.read(in, file, id);
                found.add(index == null ? scan(file, id) : new Found(index, file.size(), null));
            }
        }
        disk.syncFolder();
        return found;
    }

    private static List<String> list(Disk disk, EmptyFiles empties, long unusedId) throws IOException {
        long id = unusedId;
        for (String name : ReceiptFiles.namesOn(disk)) {
            ReceiptFiles.rescueBlocks(disk, name, id++);
        }
        Set<String> names = new TreeSet<>(disk.names());
        for (String name : names) {
            if (name.endsWith(EmptyFiles.SUFFIX)) {
                // A crash can interrupt or undo a truncation. A file that may be another gets the former name back.
                String former = name.substring(0, name.length() - EmptyFiles.SUFFIX.length());
                Matcher parts = DataFile.NAME.matcher(former);
                if (!names.contains(former)) {
                    empties.finishFreeing(name);
                }
                if (parts.matches() && !names.contains(former) && !empties.isEmpty(name)) {
                    disk.rename(name, former);
                } else {
                    empties.admit(name, id++);
                }
            } else if (ReceiptFiles.isDraft(name)) {
                ReceiptFiles.rescueBlocks(disk, name, id++);
            }
        }
        return disk.list();
    }

    /** Only a sound file is closed. The index would overwrite whatever follows the last frame that can be read now. */
    private Found scan(Disk.File file, long id) throws IOException {
        // After a crash of the process alone, blocks can be read that are not on the disk yet.
        file.sync();
        FileScan scan = new FileScan(in, id, ids);
        scan.step(file, Integer.MAX_VALUE);
        FileIndex index = scan.index();
        if (scan.verdict() != FileScan.Verdict.SOUND) {
            return new Found(index, file.size(), scan);
        }
        try {
            index.write(out, file);
            index.releaseRuns();
        } catch (Failure diskFull) {
            // The runs stay in memory, so a broker with a full disk still starts, serves and frees space.
        }
        return new Found(index, file.size(), null);
    }
}
