package dev.shardlog.objectstore;

import static java.util.Objects.requireNonNull;

import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import dev.shardlog.runtime.WorkerPool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's disk: the newest durable entry of each key, indexed in memory. It knows nothing of other nodes. */
final class LocalObjects {
    private static final Logger LOG = LoggerFactory.getLogger(LocalObjects.class);
    private static final String HORIZON_FILE = "store";
    private static final String SUFFIX = ".object";
    private static final int LANES = 4;
    private static final int PAGES_PER_SHEET = 4;
    private static final Duration MEASURE_EVERY = Duration.ofSeconds(1);

    private record Copy(KeyVersion entry, HeldFile held) {}

    private final Loop loop;
    private final Disk disk;
    private final long reserveBytes;
    private final WorkerPool writers;
    private final WorkerPool bulkWriter;
    private final WorkerPool readers;
    private final Inventory inventory;
    private final Worker janitor;
    private final Trigger tidy;
    private final NavigableMap<String, Copy> copies = new TreeMap<>(KeyVersion.KEY_ORDER);
    private final NavigableSet<String> damaged = new TreeSet<>(KeyVersion.KEY_ORDER);
    private final Set<String> unreadable = new LinkedHashSet<>();
    private final List<String> dropped = new ArrayList<>();
    private List<String> unused = new ArrayList<>();
    private boolean blank = true;
    private long horizon;
    private long newestVersion;
    private long logBytes;
    private long otherBytes;

    /** The size of the last object that found no room; -1 once it would fit. */
    private int refusedBytes = -1;

    private long usableBytes;

    /** Reads the inventory, and the header of every file that it does not list, so it blocks. */
    LocalObjects(Loop loop, Disk disk, StoreTuning tuning) throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.reserveBytes = tuning.reserveBytes();
        this.writers = new WorkerPool(loop, "store-write", LANES);
        this.bulkWriter = new WorkerPool(loop, "store-bulk", 1);
        this.readers = new WorkerPool(loop, "store-read", LANES);
        this.janitor = loop.worker("store-tidy");
        this.inventory = new Inventory(loop, disk, janitor, PAGES_PER_SHEET * tuning.pageEntries());
        this.tidy = new Trigger(loop, Duration.ofMillis(50), this::deleteUnused);
        loop.every(Duration.ofSeconds(1), this::checkRoom);
        loadAll();
        disk.syncFolder(); // The last run may have died between a rename and its sync.
        usableBytes = measure();
        loop.every(
                MEASURE_EVERY,
                () -> loop.when(janitor.run(this::measure), bytes -> usableBytes = bytes, unknown -> {}));
    }

    /** Large puts are refused a little before the reserve is reached, so that stretch counts as full too. */
    private long measure() throws IOException {
        return Math.max(0, disk.freeBytes() - reserveBytes - reserveBytes / 4);
    }

    /** What puts may still fill, as last measured. */
    long usableBytes() {
        return usableBytes;
    }

    private void loadAll() throws IOException {
        List<String> names = disk.names();
        Set<String> unknown = LinkedHashSet.newLinkedHashSet(names.size());
        List<String> sheets = new ArrayList<>();
        for (String name : names) {
            if (name.endsWith(ObjectFile.DRAFT)) {
                disk.delete(name);
            } else if (name.endsWith(Inventory.SUFFIX)) {
                sheets.add(name);
            } else if (name.endsWith(SUFFIX) || name.equals(HORIZON_FILE)) {
                unknown.add(name);
            }
        }
        for (String sheet : sheets) {
            inventory.load(sheet, unknown, this::index);
        }
        for (String name : unknown) {
            load(name);
        }
    }

    private void load(String name) throws IOException {
        ObjectFile file = ObjectFile.open(disk, name);
        if (file == null) {
            LOG.warn("{} is damaged beyond telling what it held", name);
            unreadable.add(name);
        } else if (name.equals(HORIZON_FILE)) {
            blank = false;
            horizon = file.header().horizon();
        } else {
            admit(file);
        }
    }

    static void create(Disk disk) throws IOException {
        if (!disk.list().contains(HORIZON_FILE)) {
            ObjectFile.write(disk, HORIZON_FILE, List.of(), 0, new byte[0]);
        }
    }

    boolean isBlank() {
        return blank;
    }

    /** Files whose keys are not known. While there is one, the lack of a key here means nothing. */
    Set<String> unreadable() {
        return unreadable;
    }

    long horizon() {
        return unreadable.isEmpty() ? horizon : 0;
    }

    long newestVersion() {
        return Math.max(newestVersion, horizon);
    }

    /** The bytes of objects whose key is {@code CLUSTER/log/...}. */
    long logBytes() {
        return logBytes;
    }

    long otherBytes() {
        return otherBytes;
    }

    int size() {
        return copies.size();
    }

    /** The keys whose copy here is known to be damaged. */
    NavigableSet<String> damaged() {
        return damaged;
    }

    @Nullable
    KeyVersion get(String key) {
        Copy copy = copies.get(key);
        return copy == null ? null : copy.entry();
    }

    /** The span's entries, and one more if there is one. */
    List<KeyVersion> scan(Span span) {
        return scan(span, null, key -> true);
    }

    /** The same, of the keys that are {@code wanted} and not after {@code through}. */
    List<KeyVersion> scan(Span span, @Nullable String through, Predicate<String> wanted) {
        boolean fromPrefix = KeyVersion.KEY_ORDER.compare(span.prefix(), span.after()) > 0;
        NavigableMap<String, Copy> rest = copies.tailMap(fromPrefix ? span.prefix() : span.after(), fromPrefix);
        List<KeyVersion> found = new ArrayList<>();
        for (Map.Entry<String, Copy> copy : (through == null ? rest : rest.headMap(through, true)).entrySet()) {
            if (found.size() > span.limit() || !copy.getKey().startsWith(span.prefix())) {
                break;
            }
            if (wanted.test(copy.getKey())) {
                found.add(copy.getValue().entry());
            }
        }
        return found;
    }

    /** Durably stores one object or some tombstones. An entry shows only from then on, and never over a newer one. */
    CompletableFuture<Done> add(List<KeyVersion> entries, byte[] contents) {
        KeyVersion first = entries.getFirst();
        HexFormat hex = HexFormat.of();
        String name = hex.toHexDigits(first.version()) + "-"
                + hex.toHexDigits(loop.random().nextLong()) + SUFFIX;
        return (first.bulk() ? bulkWriter : writers)
                .run(() -> {
                    if (first.live() && Bytes.crc32c(contents, 0, contents.length) != first.checksum()) {
                        throw Failure.unknown("'" + first.key() + "' was damaged on its way between nodes");
                    }
                    if (first.live() && disk.freeBytes() - contents.length < reserveBytes) {
                        loop.execute(() -> refusedBytes = contents.length);
                        throw new Failure(Failure.Kind.OVERLOADED, "the object store's disk is full");
                    }
                    return ObjectFile.write(disk, name, entries, 0, contents);
                })
                .thenApply(this::admit);
    }

    boolean isFull() {
        return refusedBytes >= 0;
    }

    private void checkRoom() {
        if (isFull()) {
            loop.detach(janitor.run(disk::freeBytes).thenAccept(free -> {
                if (free - refusedBytes >= reserveBytes) {
                    refusedBytes = -1;
                }
            }));
        }
    }

    /** Reads from the object that a key has now. Damage is noted, and is a failure. */
    CompletableFuture<byte[]> read(String key, int offset, int length) {
        return inspect(key, file -> file.read(disk, offset, length));
    }

    /** Checks all of the file that holds a key's entry. */
    CompletableFuture<Done> verify(String key) {
        return inspect(key, file -> file.isSound(disk) ? Done.DONE : null);
    }

    private interface Inspection<T> {
        @Nullable
        T of(ObjectFile file) throws IOException;
    }

    private <T> CompletableFuture<T> inspect(String key, Inspection<T> inspection) {
        Copy copy = requireNonNull(copies.get(key));
        copy.held().use();
        return readers.run(() -> {
                    ObjectFile file = ObjectFile.open(disk, copy.held().name());
                    T result =
                            file != null && file.header().entries().contains(copy.entry()) ? inspection.of(file) : null;
                    if (result == null) {
                        throw Failure.unknown("a copy of '" + key + "' is damaged");
                    }
                    return result;
                })
                .whenComplete((result, damage) -> {
                    if (damage != null && copy.equals(copies.get(key)) && damaged.add(key)) {
                        LOG.warn(
                                "the copy of '{}' in {} is damaged",
                                key,
                                copy.held().name());
                    }
                    release(copy.held());
                });
    }

    /** Forgets an entry, unless a newer one has replaced it. */
    void drop(KeyVersion entry) {
        if (entry.equals(get(entry.key()))) {
            Copy copy = requireNonNull(copies.remove(entry.key()));
            if (entry.live()) {
                dropped.add(copy.held().name());
            }
            forget(copy);
        }
    }

    /**
     * Records that this disk has caught up as far as a horizon. Unreadable files are needless then, and dropped objects
     * must be gone for good, since nothing here would keep them from coming back at the next start.
     */
    CompletableFuture<Done> raiseHorizon(long to) {
        long raised = Math.max(horizon, to);
        if (raised == horizon && !blank && unreadable.isEmpty() && dropped.isEmpty()) {
            return Done.now();
        }
        List<String> needless = new ArrayList<>(unreadable);
        needless.addAll(dropped);
        return janitor.run(() -> {
                    delete(needless);
                    return ObjectFile.write(disk, HORIZON_FILE, List.of(), raised, new byte[0]);
                })
                .thenApply(written -> {
                    horizon = raised;
                    blank = false;
                    unreadable.clear();
                    dropped.clear();
                    return Done.DONE;
                });
    }

    private Done admit(ObjectFile file) {
        HeldFile held = new HeldFile(file.name(), file.header().entries());
        inventory.add(held);
        index(held);
        return Done.DONE;
    }

    private void index(HeldFile held) {
        for (KeyVersion entry : held.entries()) {
            newestVersion = Math.max(newestVersion, entry.version());
            Copy copy = new Copy(entry, held);
            Copy current = copies.putIfAbsent(entry.key(), copy);
            if (current != null) {
                if (!entry.newerThan(current.entry())
                        && !(entry.equals(current.entry()) && damaged.contains(entry.key()))) {
                    continue;
                }
                copies.put(entry.key(), copy);
                forget(current);
            }
            held.use();
            count(entry, 1);
        }
        release(held);
    }

    private void forget(Copy copy) {
        damaged.remove(copy.entry().key());
        count(copy.entry(), -1);
        release(copy.held());
    }

    private void count(KeyVersion entry, long sign) {
        long bytes = sign * Math.max(0, entry.size());
        if (entry.key().startsWith("/log/", entry.key().indexOf('/'))) {
            logBytes += bytes;
        } else {
            otherBytes += bytes;
        }
    }

    private void release(HeldFile held) {
        held.release();
        if (!held.isUsed()) {
            unused.add(held.name());
            tidy.request();
        }
    }

    private void deleteUnused() {
        List<String> names = unused;
        unused = new ArrayList<>();
        loop.detach(janitor.run(() -> delete(names)));
    }

    private Done delete(List<String> names) throws IOException {
        for (String name : names) {
            disk.delete(name);
        }
        disk.syncFolder();
        return Done.DONE;
    }
}
