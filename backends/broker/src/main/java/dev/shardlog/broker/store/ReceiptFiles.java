package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a broker's next run tell "I have lost that" from "I never had that". The metadata knows the length of an ended
 * segment, but an open one's last blocks could vanish with a file and leave no trace. So two small files say which
 * offsets of open segments have been synced here, and whether this disk began empty.
 *
 * <pre>
 * | crc 4 | {@link Contents}, as CBOR |      or no bytes, when there is nothing to say
 * </pre>
 *
 * They are overwritten in turn, one each second, and a {@link ReceiptLog} has what came since. Neither ever claims too much.
 */
public final class ReceiptFiles {
    private static final List<String> NAMES = List.of("receipts-a", "receipts-b");

    private static final Duration SYNC_EVERY = Duration.ofSeconds(1);

    /** They are written afresh after this many syncs even if nothing has changed, which undoes any rot. */
    private static final int REFRESH_EVERY = 15;

    private static final int MAX_BYTES = 16 << 20;
    private static final int MAX_RUNS = 64;

    record Synced(SegmentId segment, OffsetSet offsets) {}

    record Contents(List<Long> runsSinceEmpty, List<Synced> synced) {
        static final Contents NOTHING = new Contents(List.of(), List.of());
    }

    /** @param lists what the sound lists say */
    private record Folder(List<Contents> lists, boolean isMarkedEmpty) {}

    private final Loop loop;
    private final Disk disk;
    private final BlockStore store;
    private final Predicate<SegmentId> isOpen;
    private final Supplier<Collection<SegmentId>> appendedTo;
    private final Worker worker;
    private final ReceiptLog log;
    private final Map<SegmentId, OffsetSet> inherited = new TreeMap<>();
    private final @Nullable Contents[] durable = new Contents[NAMES.size()];
    private List<Long> runsSinceEmpty = List.of();

    /** Pending while the lists of a new disk may be about to say that it lacks nothing. */
    private final CompletableFuture<Done> judged = new CompletableFuture<>();

    private int slot;
    private int syncs;
    private boolean syncIsDue;
    private boolean busy;

    /** @param appendedTo the open segments that this run has taken appends for */
    public ReceiptFiles(
            Loop loop,
            Disk disk,
            BlockStore store,
            Predicate<SegmentId> isOpen,
            Supplier<Collection<SegmentId>> appendedTo) {
        this.loop = loop;
        this.disk = disk;
        this.store = store;
        this.isOpen = isOpen;
        this.appendedTo = appendedTo;
        this.worker = loop.worker("receipts");
        this.log = new ReceiptLog(loop, disk, store);
    }

    /** Tells the store what earlier runs had. It must complete before this run stores a block or answers a seal. */
    public CompletableFuture<Done> start(long incarnation) {
        CompletableFuture<Void> logged = worker.run(() -> ReceiptLog.load(disk)).thenAccept(inherited::putAll);
        return logged.thenCompose(done -> worker.run(this::load)).thenCompose(folder -> {
            List<Contents> found = folder.lists();
            for (Contents contents : found) {
                for (Synced synced : contents.synced()) {
                    inherited.merge(synced.segment(), synced.offsets(), OffsetSet::plus);
                }
            }
            inherited.forEach(store::expect);
            List<Long> runs = found.stream()
                    .flatMap(contents -> contents.runsSinceEmpty().stream())
                    .toList();
            // A disk only ever stops being new, so one file that says so is enough.
            boolean isNew = found.isEmpty()
                    ? store.isEmpty() || folder.isMarkedEmpty()
                    : found.stream()
                            .noneMatch(contents -> contents.runsSinceEmpty().isEmpty());
            if (isNew) {
                runsSinceEmpty = Stream.concat(Stream.of(incarnation), runs.stream())
                        .distinct()
                        .limit(MAX_RUNS)
                        .toList();
            } else {
                judged.complete(Done.DONE);
            }
            Contents first = contents();
            return worker.run(() -> create(first)).handle((created, diskFull) -> {
                loop.every(SYNC_EVERY, this::sync);
                return Done.DONE;
            });
        });
    }

    /** If this disk began empty while segments may have been open, the runs that it has served since; else none. */
    public List<Long> runsSinceEmpty() {
        return runsSinceEmpty;
    }

    /**
     * Where a segment's offsets begin to be unaccounted for: this run began with damage of unknown extent, and the
     * receipts end here. {@link Long#MAX_VALUE} if there was no such damage.
     */
    public long unsureFrom(SegmentId segment) {
        return store.beganDamaged()
                ? inherited.getOrDefault(segment, OffsetSet.NONE).end()
                : Long.MAX_VALUE;
    }

    /**
     * Notes blocks that the store has synced. They may be confirmed once it completes, and by then those of earlier calls are noted too.
     * A new disk first stops counting as emptied, if it can, or a rebuild would wait for the very disks that hold these blocks.
     */
    public CompletableFuture<Done> add(List<Block> blocks) {
        if (judged.isDone()) {
            return log.add(blocks);
        }
        // Writes go on without the metadata.
        loop.schedule(loop.timings().metadataHedge(), this::keepEarlierRuns);
        return log.add(blocks).thenCompose(noted -> judged);
    }

    /** Whether a writer would gain more by hearing of blocks before their receipts than that message costs. See journal/beat.md. */
    public boolean areSlow() {
        return judged.isDone() && log.isDiskSlow();
    }

    /** Called when a segment may be open that names an earlier run of this broker. */
    public void keepEarlierRuns() {
        if (!runsSinceEmpty.isEmpty()) {
            judged.complete(Done.DONE);
        }
    }

    /** Called while no segment is open that names an earlier run of this broker. */
    public void forgetEarlierRuns() {
        if (!runsSinceEmpty.isEmpty()) {
            runsSinceEmpty = List.of();
            sync();
        }
    }

    private void sync() {
        syncIsDue = busy;
        if (busy) {
            return;
        }
        if (++syncs % REFRESH_EVERY == 0) {
            Arrays.fill(durable, null);
        }
        Contents contents = contents();
        int target = slot;
        slot = 1 - slot;
        Runnable listed = log.whenListed(contents.synced().isEmpty());
        if (contents.equals(durable[target])) {
            listed.run();
            return;
        }
        durable[target] = null;
        busy = true;
        long unusedId = loop.random().nextLong();
        String name = NAMES.get(target);
        CompletableFuture<Done> stored = worker.run(() -> {
                    // Opening would make an empty file, which says that the disk has lost nothing.
                    if (!namesOn(disk).contains(name)) {
                        disk.replace(name, encode(contents));
                    }
                    return rescueBlocks(disk, name, unusedId);
                })
                .thenCompose(rescued -> {
                    if (rescued) {
                        store.adopt(unusedId);
                    }
                    return worker.run(() -> store(name, contents));
                });
        CompletableFuture<Void> noted = stored.thenRun(() -> {
            durable[target] = contents;
            listed.run();
        });
        loop.after(noted, () -> {
            busy = false;
            if (contents.runsSinceEmpty().isEmpty()) {
                judged.complete(Done.DONE);
            }
            if (syncIsDue) {
                sync();
            }
        });
    }

    static List<String> namesOn(Disk disk) throws IOException {
        return disk.names().stream()
                .filter(name -> NAMES.contains(name) || ReceiptLog.NAMES.contains(name) || EmptyMark.isNamed(name))
                .sorted()
                .toList();
    }

    /** Whether it is the name of what a crash has left of a {@link Disk#replace}. */
    static boolean isDraft(String name) {
        return name.startsWith("receipts-") && name.endsWith(".draft");
    }

    /** If a data file has come to bear a receipt's name, it gets the name of {@code id} rather than be overwritten. */
    static boolean rescueBlocks(Disk disk, String name, long id) throws IOException {
        if (!holdsBlocks(disk, name)) {
            return false;
        }
        // A folder with no list may pass for an emptied one, so one of the names is in use at every moment.
        List<String> lists = NAMES.contains(name) ? NAMES : List.of();
        markMissingAsDamaged(disk, lists);
        disk.rename(name, DataFile.nameOf(id));
        disk.syncFolder();
        markMissingAsDamaged(disk, lists);
        return true;
    }

    static boolean holdsBlocks(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            // A data file's header may be damaged too, so its size is the only sign.
            return file.size() > FileFrames.FIRST_AT && !ReceiptLog.isIn(file) && listIn(file) == null;
        }
    }

    private static void markMissingAsDamaged(Disk disk, List<String> lists) throws IOException {
        try {
            for (String name : lists) {
                if (!disk.names().contains(name)) {
                    disk.replace(name, new byte[1]);
                }
            }
        } catch (Failure diskFull) {
            // The broker still has to start. At worst it counts as emptied, which makes a takeover wait.
        }
    }

    private Contents contents() {
        inherited.keySet().removeIf(isOpen.negate());
        // What earlier runs wrote is passed on unchanged, so that a restart forgets nothing.
        Map<SegmentId, OffsetSet> synced = new TreeMap<>(inherited);
        appendedTo.get().forEach(segment -> synced.put(segment, store.heldOrDamaged(segment)));
        return new Contents(
                runsSinceEmpty,
                synced.entrySet().stream()
                        .filter(entry -> !entry.getValue().isEmpty())
                        .map(entry -> new Synced(entry.getKey(), entry.getValue()))
                        .toList());
    }

    /** Lists that are all damaged still say that the disk is not an empty one, unless it is marked as that. */
    private Folder load() throws IOException {
        List<Contents> found = new ArrayList<>();
        List<String> names = namesOn(disk);
        List<String> lists = names.stream().filter(NAMES::contains).toList();
        boolean beganEmpty = names.contains(EmptyMark.BEGAN_EMPTY.file);
        for (String name : lists) {
            try (Disk.File file = disk.open(name)) {
                Contents contents = listIn(file);
                // Any empty file looks like a list that has nothing to say.
                if (contents != null && !(beganEmpty && file.size() == 0)) {
                    found.add(contents);
                }
            }
        }
        boolean wasEmptied = names.contains(EmptyMark.EMPTIED.file);
        if (found.isEmpty() && !lists.isEmpty()) {
            List<Long> runs = EmptyMark.runsAmong(names);
            if (!beganEmpty) {
                found.add(Contents.NOTHING);
            } else if (!wasEmptied && !runs.isEmpty()) {
                found.add(new Contents(runs, List.of()));
            }
        }
        return new Folder(found, beganEmpty || wasEmptied);
    }

    /** Returns null unless the file is a sound list. */
    private static @Nullable Contents listIn(Disk.File file) throws IOException {
        byte[] bytes = new byte[(int) Math.min(file.size(), MAX_BYTES)];
        if (bytes.length == 0) {
            return Contents.NOTHING;
        }
        if (!file.salvage(0, ByteBuffer.wrap(bytes)) || bytes.length <= Bytes.CRC_BYTES || !Bytes.isIntact(bytes)) {
            return null;
        }
        try {
            return Wire.decode(Arrays.copyOfRange(bytes, Bytes.CRC_BYTES, bytes.length), Contents.class);
        } catch (Failure anotherKindOfFile) {
            return null;
        }
    }

    /** Each is replaced whole: a file that a crash left empty would say that the disk has lost nothing. */
    private Done create(Contents contents) throws IOException {
        if (!contents.runsSinceEmpty().isEmpty()) {
            EmptyMark.clearRunsBut(disk, contents.runsSinceEmpty());
            EmptyMark.noteRun(disk, contents.runsSinceEmpty().getFirst());
            EmptyMark.BEGAN_EMPTY.set(disk);
        }
        for (String name : NAMES) {
            disk.replace(name, encode(contents));
        }
        for (String name : ReceiptLog.NAMES) {
            disk.replace(name, new byte[0]);
        }
        EmptyMark.EMPTIED.clear(disk);
        return unmarkAfter(contents);
    }

    private Done store(String name, Contents contents) throws IOException {
        byte[] bytes = encode(contents);
        try (Disk.File file = disk.open(name)) {
            file.write(0, ByteBuffer.wrap(bytes));
            file.truncate(bytes.length);
            file.sync();
        }
        return unmarkAfter(contents);
    }

    private Done unmarkAfter(Contents listed) throws IOException {
        if (listed.runsSinceEmpty().isEmpty()) {
            EmptyMark.BEGAN_EMPTY.clear(disk);
            EmptyMark.clearRunsBut(disk, List.of());
        }
        return Done.DONE;
    }

    private static byte[] encode(Contents contents) {
        if (contents.equals(Contents.NOTHING)) {
            return new byte[0];
        }
        byte[] cbor = Wire.encode(contents);
        return Bytes.stamp(ByteBuffer.allocate(Bytes.CRC_BYTES + cbor.length)
                .putInt(0)
                .put(cbor)
                .array());
    }
}
