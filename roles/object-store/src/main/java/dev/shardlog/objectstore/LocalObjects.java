package dev.shardlog.objectstore;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.objectstore.InventoryFiles.Coverage;
import dev.shardlog.objectstore.InventoryFiles.Line;
import dev.shardlog.objectstore.Quorums.Range;
import dev.shardlog.objectstore.StoreMessages.Remains;
import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's disk: the newest durable entry of each key, indexed in memory. It knows nothing of other nodes.
 *
 * <p>A copy is sound, <b>damaged</b>, or <b>hollow</b>: its entry is known, but its file has vanished or could not be
 * made. Hollow copies count as damaged too. Neither kind is ever taken for absent.
 */
final class LocalObjects {
    private static final Logger LOG = LoggerFactory.getLogger(LocalObjects.class);
    private static final int WORKERS = 4;
    private static final int PAGES_PER_SHEET = 4;

    /** A lost root may have held the only trace of the newest versions. An old disk could bring them back, so skip them. */
    private static final long FORGOTTEN_VERSIONS = 1L << 36;

    /** A hollow copy has no file, and a tombstone has no item, since it soon goes. */
    private record Copy(KeyVersion entry, @Nullable HeldFile file, Inventory.@Nullable Item item) {}

    private final Loop loop;
    private final Disk disk;
    private final WorkerPool writers;
    private final WorkerPool bulkWriter;
    private final WorkerPool readers;
    private final DiskSpace space;
    private final FileCleaner janitor;
    private final Inventory inventory;
    private final NavigableMap<String, Copy> copies = new TreeMap<>(KeyVersion.KEY_ORDER);
    private final NavigableSet<String> damaged = new TreeSet<>(KeyVersion.KEY_ORDER);
    private final Strays strays = new Strays();
    private final List<HeldFile> dropped = new ArrayList<>();
    private int objects;
    private long newestVersion;
    private long damageFound;

    /** Reads the inventory, and the header of every file that it does not list, so it blocks. */
    LocalObjects(Loop loop, Disk disk, InventoryFiles.Place place, StoreTuning tuning) throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.writers = new WorkerPool(loop, "store-write", WORKERS);
        this.bulkWriter = new WorkerPool(loop, "store-bulk", 1);
        this.readers = new WorkerPool(loop, "store-read", WORKERS);
        this.space = new DiskSpace(loop, disk, tuning.reserveBytes());
        this.janitor = new FileCleaner(loop, disk, space, this::readmit);
        this.inventory = new Inventory(loop, disk, janitor, place, PAGES_PER_SHEET * tuning.pageEntries());
        loadAll(place);
        disk.syncFolder(); // The last run may have died between a rename and its sync.
    }

    private void loadAll(InventoryFiles.Place place) throws IOException {
        Folder folder = Folder.survey(disk, janitor, place);
        Set<String> unknown = folder.objects();
        if (folder.isEmpty()) {
            inventory.startBlank();
            return;
        }
        List<KeyVersion> fileless = new ArrayList<>();
        Consumer<Inventory.Item> listed = item -> {
            boolean hasFile = unknown.remove(item.line.file());
            if (!hasFile && !item.line.file().isEmpty()) {
                fileless.add(item.line.entry());
            }
            index(item, hasFile);
        };
        inventory.load(folder.sheets(), listed, hint -> {
            if (!copies.containsKey(hint.entry().key()) && !isLeftOver(hint.entry()) && unknown.remove(hint.file())) {
                index(inventory.add(hint), true);
            }
        });
        loadUnlisted(unknown);
        // The inventory is recorded only every few seconds, so it may list objects that have been deleted or replaced.
        damageFound += fileless.stream()
                .filter(entry -> entry.equals(get(entry.key())))
                .count();
        if (inventory.horizon() == 0 && (newestVersion > 0 || !hasCompleteInventory())) {
            newestVersion += FORGOTTEN_VERSIONS;
        }
    }

    private void loadUnlisted(Set<String> names) throws IOException {
        List<ObjectFile> files = new ArrayList<>();
        boolean namesAreTrue = true;
        for (String name : names) {
            ObjectFile file = Folder.openUnlisted(disk, janitor, name);
            if (file == null) {
                addHeadless(name);
            } else {
                files.add(file);
            }
            namesAreTrue &= file != null && file.name().equals(name) && !isSecondFile(file);
        }
        if (!namesAreTrue) {
            files.addAll(takeMisplaced());
        }
        for (ObjectFile file : files) {
            if (!isSecondFile(file) || file.isSound(disk)) {
                admit(file, entry -> !isLeftOver(entry));
            } else {
                addHeadless(file.name());
            }
        }
    }

    /** Looks into every listed file, since what an unlisted name should hold may be there, and on no list. */
    private List<ObjectFile> takeMisplaced() throws IOException {
        List<ObjectFile> misplaced = new ArrayList<>();
        for (Copy copy : List.copyOf(copies.values())) {
            HeldFile held = copy.file();
            ObjectFile moved = held == null ? null : janitor.moveIfMisplaced(held.name(), held.entries());
            if (moved != null) {
                misplaced.add(moved);
                put(copy.entry(), null);
            }
        }
        return misplaced;
    }

    private boolean isSecondFile(ObjectFile file) {
        KeyVersion first = file.header().entries().getFirst();
        return first.equals(get(first.key())) && !isHollow(first);
    }

    private void addHeadless(String name) {
        LOG.warn("{} is damaged beyond telling what it held", name);
        strays.addHeadless(name);
        damageFound++;
    }

    /** Whether the inventory shows that an object whose file a start has found was deleted or replaced. */
    private boolean isLeftOver(KeyVersion entry) {
        return entry.live() && entry.version() <= horizon() && !entry.equals(get(entry.key()));
    }

    static void create(Disk disk) throws IOException {
        if (!disk.list().contains(InventoryFiles.ROOT)) {
            Inventory.start(disk, Coverage.COMPLETE);
        }
    }

    DiskSpace space() {
        return space;
    }

    boolean isBlank() {
        return inventory.coverage() == Coverage.BLANK;
    }

    boolean hasCompleteInventory() {
        return inventory.coverage() == Coverage.COMPLETE;
    }

    /** Damaged files that may hold an entry of which nothing is known here, above this node's horizon and a peer's. */
    List<String> unidentified(long peersHorizon) {
        return strays.unexplained(
                Math.max(horizon(), peersHorizon),
                () -> copies.values().stream().map(Copy::entry));
    }

    /** A key that is lacking here has no object at or below it. */
    long horizon() {
        return hasCompleteInventory() ? inventory.horizon() : 0;
    }

    int placement() {
        return inventory.placement();
    }

    long newestVersion() {
        return Math.max(newestVersion, inventory.horizon());
    }

    /** The files that were found damaged or missing since the start. */
    long damageFound() {
        return damageFound + inventory.damageFound();
    }

    int size() {
        return copies.size();
    }

    /** The keys that have no tombstone. */
    int objects() {
        return objects;
    }

    /** The keys whose copy here is known to be damaged or hollow. */
    NavigableSet<String> damaged() {
        return damaged;
    }

    @Nullable
    KeyVersion get(String key) {
        Copy copy = copies.get(key);
        return copy == null ? null : copy.entry();
    }

    /** Whether this very entry is here without its file. */
    boolean isHollow(KeyVersion entry) {
        return damaged.contains(entry.key())
                && entry.equals(get(entry.key()))
                && !hasObjectFile(entry.key())
                && entry.live();
    }

    /** The name of the file that holds a key's entry; empty if there is none. */
    String fileOf(String key) {
        Copy copy = copies.get(key);
        return copy == null || copy.file() == null ? "" : copy.file().name();
    }

    boolean hasObjectFile(String key) {
        Copy copy = copies.get(key);
        return copy != null && copy.entry().live() && copy.file() != null;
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

    /**
     * Durably stores one object or some tombstones. An entry shows only from then on, and never over a newer one.
     *
     * @param vital whether an object may use the disk's reserve
     */
    CompletableFuture<Done> add(List<KeyVersion> entries, byte[] contents, boolean vital) {
        KeyVersion first = entries.getFirst();
        String name = ObjectFile.nameFor(first, loop.random().nextLong());
        DiskSpace.Write<ObjectFile> write = () -> ObjectFile.write(disk, name, entries, contents);
        CompletableFuture<ObjectFile> written = first.live()
                ? (first.bulk() ? bulkWriter : writers).run(() -> {
                    if (Bytes.crc32c(contents, 0, contents.length) != first.checksum()) {
                        throw Failure.unknown("'" + first.key() + "' was damaged on its way between nodes");
                    }
                    return space.ration(first, vital, write);
                })
                : writers.run(write::run)
                        .exceptionallyCompose(full -> janitor.removeUnused()
                                .thenCompose(removed -> janitor.run(() -> space.insist(write, janitor))));
        return written.thenApply(file -> admit(file, entry -> true));
    }

    /** Takes note of an object that cannot be copied now, unless this entry or a newer one is here. What it replaces is kept. */
    void addHollow(KeyVersion entry) {
        Copy earlier = copies.get(entry.key());
        if (entry.newerThan(get(entry.key()))) {
            if (earlier != null && earlier.file() != null && earlier.entry().live()) {
                strays.addEarlier(earlier.file());
            }
            put(entry, null);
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

    /** A result, or else whether the file has nothing of the entry, as opposed to a damaged copy. */
    private record Finding<T>(@Nullable T result, boolean isGone) {}

    private <T> CompletableFuture<T> inspect(String key, Inspection<T> inspection) {
        Copy copy = requireNonNull(copies.get(key));
        HeldFile held = copy.file();
        if (held == null) {
            return failedFuture(Failure.unknown("a copy of '" + key + "' is missing"));
        }
        return using(held, () -> {
                    ObjectFile file = ObjectFile.open(disk, held.name());
                    return file != null && file.header().entries().contains(copy.entry())
                            ? new Finding<T>(inspection.of(file), false)
                            : new Finding<T>(null, ObjectFile.isEmptyOrSound(disk, held.name()));
                })
                .thenApply(finding -> {
                    if (finding.result() != null) {
                        return finding.result();
                    }
                    if (copy.equals(copies.get(key))) {
                        if (damaged.add(key)) {
                            damageFound++;
                            LOG.warn("the copy of '{}' in {} is damaged", key, held.name());
                        }
                        if (finding.isGone()) {
                            put(copy.entry(), null);
                        }
                    }
                    throw Failure.unknown("a copy of '" + key + "' is damaged");
                });
    }

    /** What is left here of an object: in its own file, in one whose header is lost, or in an earlier put's. */
    CompletableFuture<Remains> salvage(KeyVersion entry, Range range) {
        Copy copy = copies.get(entry.key());
        KeyVersion held = copy == null ? null : copy.entry();
        HeldFile file =
                copy != null && copy.file() != null && copy.entry().resembles(entry) ? copy.file() : strays.find(entry);
        if (file == null) {
            return completedFuture(Remains.none(held));
        }
        KeyVersion inFile = file.entries().isEmpty() ? entry : file.entries().getFirst();
        return using(file, () -> ObjectFile.salvage(disk, file.name(), inFile, range))
                .thenApply(found -> found.from(held, !inFile.equals(entry)));
    }

    private <T> CompletableFuture<T> using(HeldFile file, Callable<T> read) {
        file.use();
        return readers.run(read).whenComplete((result, error) -> janitor.release(file));
    }

    /** Forgets an entry, unless a newer one has replaced it. */
    void drop(KeyVersion entry) {
        if (entry.equals(get(entry.key()))) {
            Copy copy = requireNonNull(copies.remove(entry.key()));
            if (entry.live() && copy.file() != null) {
                dropped.add(copy.file());
            }
            forget(copy);
        }
    }

    /**
     * Records that this disk has caught up as far as a horizon. Dropped objects must be gone for good first, since nothing
     * here would keep them from coming back at the next start. On a disk with no room for the inventory, the horizon stays.
     */
    CompletableFuture<Done> raiseHorizon(long to, int placement) {
        strays.takeAllBut(() -> damaged.stream().map(key -> requireNonNull(get(key))))
                .forEach(janitor::release);
        return (dropped.isEmpty() ? Done.now() : janitor.remove(List.copyOf(dropped)))
                .thenCompose(removed -> {
                    dropped.clear();
                    return inventory.complete(to, placement);
                })
                .exceptionally(error -> {
                    if (Failure.of(error).kind() != Failure.Kind.OVERLOADED) {
                        throw Failure.of(error);
                    }
                    return Done.DONE;
                });
    }

    /** A misplaced file only ever stands in for an entry that is here, so it brings nothing back. */
    private void readmit(ObjectFile file) {
        admit(file, entry -> entry.equals(get(entry.key())));
    }

    /** The file is sound, so it also replaces another of the same entry. */
    private Done admit(ObjectFile file, Predicate<KeyVersion> wanted) {
        HeldFile held = new HeldFile(file.name(), file.header().entries());
        for (KeyVersion entry : held.entries()) {
            KeyVersion current = get(entry.key());
            if (wanted.test(entry) && (entry.equals(current) || entry.newerThan(current))) {
                held.use();
                put(entry, held);
            } else if (entry.live() && current != null && isHollow(current)) {
                strays.addEarlier(held);
            }
        }
        janitor.release(held);
        return Done.DONE;
    }

    private void index(Inventory.Item item, boolean hasFile) {
        KeyVersion entry = item.line.entry();
        put(new Copy(entry, hasFile ? new HeldFile(item.line.file(), List.of(entry)) : null, item));
    }

    private void put(KeyVersion entry, @Nullable HeldFile file) {
        put(new Copy(
                entry, file, entry.live() ? inventory.add(new Line(file == null ? "" : file.name(), entry)) : null));
    }

    private void put(Copy copy) {
        KeyVersion entry = copy.entry();
        newestVersion = Math.max(newestVersion, entry.version());
        objects += entry.live() ? 1 : 0;
        Copy replaced = copies.put(entry.key(), copy);
        if (replaced != null) {
            forget(replaced);
        }
        if (copy.file() == null) {
            damaged.add(entry.key());
        } else {
            space.count(entry, 1);
        }
    }

    private void forget(Copy copy) {
        objects -= copy.entry().live() ? 1 : 0;
        damaged.remove(copy.entry().key());
        if (copy.item() != null) {
            inventory.remove(copy.item());
        }
        if (copy.file() != null) {
            space.count(copy.entry(), -1);
            janitor.release(copy.file());
        }
    }
}
