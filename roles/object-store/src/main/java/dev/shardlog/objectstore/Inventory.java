package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.InventoryFiles.ROOT;

import dev.shardlog.objectstore.InventoryFiles.Coverage;
import dev.shardlog.objectstore.InventoryFiles.Found;
import dev.shardlog.objectstore.InventoryFiles.Line;
import dev.shardlog.objectstore.InventoryFiles.Place;
import dev.shardlog.objectstore.InventoryFiles.Reference;
import dev.shardlog.objectstore.InventoryFiles.Root;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable list of a node's objects. It tells a file that has vanished from an object that was deleted, and spares a
 * start from opening every file.
 *
 * <p>Full sheets never change. The root names them, marks their lines that no longer count, and has the lines that do
 * not yet fill a sheet. It also has the horizon, so that a horizon and the objects below it are recorded in one step.
 * Whatever arrived after the last root is found by opening its file.
 */
final class Inventory {
    static final String SUFFIX = ".sheet";
    private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);
    private static final Duration CHECK_EVERY = Duration.ofSeconds(1);
    private static final Duration RECORD_EVERY = Duration.ofSeconds(5);

    /** One object's place in the inventory. */
    static final class Item {
        final Line line;
        private @Nullable Sheet sheet;
        private int number;

        private Item(Line line) {
            this.line = line;
        }
    }

    private static final class Sheet {
        final String name;
        final List<Item> items;
        final BitSet gone;

        /** Null while the file has to be written. Only the janitor's thread touches it, once loading has ended. */
        @Nullable
        Integer checksum;

        Sheet(String name, List<Item> items, BitSet gone) {
            this.name = name;
            this.items = items;
            this.gone = gone;
            for (int number = 0; number < items.size(); number++) {
                items.get(number).sheet = this;
                items.get(number).number = number;
            }
        }

        int count() {
            return items.size() - gone.cardinality();
        }

        List<Item> counting() {
            return items.stream().filter(item -> !gone.get(item.number)).toList();
        }
    }

    private final Loop loop;
    private final Disk disk;
    private final FileCleaner janitor;
    private final Place place;
    private final int linesPerSheet;
    private final List<Sheet> sheets = new ArrayList<>();
    private final SequencedSet<Item> loose = new LinkedHashSet<>();
    private final List<String> obsolete = new ArrayList<>();
    private CompletableFuture<Done> lastRecord = Done.now();
    private Coverage coverage = Coverage.PARTIAL;
    /** The place with which this disk has caught up. Only then have the peers agreed to it. */
    private Place agreed = Place.NONE;

    private int placement = Placement.ZONELESS;
    private long horizon;
    private boolean changed;
    private int checks;
    private long damageFound;

    /** Only the janitor's thread touches it, once loading has ended. */
    private int rootChecksum;

    Inventory(Loop loop, Disk disk, FileCleaner janitor, Place place, int linesPerSheet) {
        this.loop = loop;
        this.disk = disk;
        this.janitor = janitor;
        this.place = place;
        this.linesPerSheet = linesPerSheet;
        loop.schedule(CHECK_EVERY, this::checkNext);
        loop.schedule(RECORD_EVERY, this::keepUp);
    }

    /** Writes the root of a disk that has no objects. It blocks. */
    static void start(Disk disk, Coverage coverage) throws IOException {
        InventoryFiles.replace(
                disk,
                ROOT,
                InventoryFiles.encode(new Root(0, coverage, Place.NONE, Placement.ZONELESS, List.of(), List.of())));
    }

    /** In place of {@link #load}: marks an empty disk, before it takes any object. It blocks. */
    void startBlank() throws IOException {
        coverage = Coverage.BLANK;
        changed = true;
        try {
            start(disk, coverage);
        } catch (Failure full) {
            LOG.warn("the disk is empty, and has no room");
        }
    }

    /**
     * Hands over what the root lists, and then the lines of sheets that it does not name, which are only hints. It
     * blocks.
     */
    void load(Set<String> sheetNames, Consumer<Item> listed, Consumer<Line> hinted) throws IOException {
        Found<Root> found = InventoryFiles.readRoot(disk);
        if (found == null) {
            damageFound++;
            LOG.warn("the root of the inventory is damaged or missing");
        } else {
            Root root = found.contents();
            agreed = root.place();
            place.requireSameKeysAs(agreed);
            placement = root.placement();
            rootChecksum = found.checksum();
            horizon = root.horizon();
            coverage = root.coverage();
            for (Reference reference : root.sheets()) {
                loadSheet(reference, sheetNames.remove(reference.sheet()), listed);
            }
            root.lines().forEach(line -> listed.accept(add(line)));
        }
        for (String name : sheetNames) {
            obsolete.add(name);
            Found<List<Line>> sheet = InventoryFiles.readSheet(disk, name);
            if (sheet != null) {
                sheet.contents().forEach(hinted);
            }
        }
        changed = true;
    }

    private void loadSheet(Reference reference, boolean exists, Consumer<Item> listed) throws IOException {
        Found<List<Line>> found = exists ? InventoryFiles.readSheet(disk, reference.sheet()) : null;
        if (found == null || found.checksum() != reference.checksum()) {
            damageFound++;
            LOG.warn("{} is damaged or missing", reference.sheet());
            coverage = coverage == Coverage.BLANK ? coverage : Coverage.PARTIAL;
            obsolete.add(reference.sheet());
            return;
        }
        Sheet sheet = new Sheet(
                reference.sheet(), found.contents().stream().map(Item::new).toList(), reference.gone());
        sheet.checksum = found.checksum();
        sheets.add(sheet);
        sheet.counting().forEach(listed);
    }

    long damageFound() {
        return damageFound;
    }

    Coverage coverage() {
        return coverage;
    }

    /** The horizon as last recorded, whatever the coverage. */
    long horizon() {
        return horizon;
    }

    /** The digest of the {@link Placement} whose keys the horizon speaks of. */
    int placement() {
        return placement;
    }

    Item add(Line line) {
        Item item = new Item(line);
        loose.add(item);
        changed = true;
        return item;
    }

    void remove(Item item) {
        if (item.sheet == null) {
            loose.remove(item);
        } else {
            item.sheet.gone.set(item.number);
        }
        changed = true;
    }

    /** Durably records the objects, and that they are all there are up to this horizon. */
    CompletableFuture<Done> complete(long to, int placed) {
        changed |= !agreed.equals(place) || placement != placed;
        placement = placed;
        agreed = place;
        return inTurn(() -> !changed && to <= horizon && coverage == Coverage.COMPLETE
                ? Done.now()
                : record(Math.max(horizon, to), Coverage.COMPLETE));
    }

    /** While a peer is away no horizon is raised, and a start should still be quick. */
    private void keepUp() {
        loop.after(recordChanges(), () -> loop.schedule(RECORD_EVERY, this::keepUp));
    }

    private CompletableFuture<Done> recordChanges() {
        return inTurn(() -> changed ? record(horizon, coverage) : Done.now());
    }

    private CompletableFuture<Done> inTurn(Supplier<CompletableFuture<Done>> step) {
        lastRecord = lastRecord.exceptionally(full -> Done.DONE).thenCompose(ended -> step.get());
        return lastRecord;
    }

    private CompletableFuture<Done> record(long newHorizon, Coverage newCoverage) {
        changed = retireSparseSheets();
        while (loose.size() >= linesPerSheet) {
            List<Item> items = new ArrayList<>();
            while (items.size() < linesPerSheet) {
                items.add(loose.removeFirst());
            }
            sheets.add(new Sheet(HexFormat.of().toHexDigits(loop.random().nextLong()) + SUFFIX, items, new BitSet()));
        }
        List<Sheet> named = List.copyOf(sheets);
        List<BitSet> gone =
                named.stream().map(sheet -> (BitSet) sheet.gone.clone()).toList();
        List<Line> lines = loose.stream().map(item -> item.line).toList();
        List<String> needless = List.copyOf(obsolete);
        Place recorded = agreed;
        int placed = placement;
        return janitor.run(() -> {
                    if (!recorded.equals(Place.NONE)) {
                        disk.open(recorded.mark()).close();
                    }
                    List<Reference> references = new ArrayList<>();
                    for (Sheet sheet : named) {
                        references.add(new Reference(sheet.name, ensureWritten(sheet), gone.get(references.size())));
                    }
                    rootChecksum = janitor.replace(
                            ROOT,
                            InventoryFiles.encode(
                                    new Root(newHorizon, newCoverage, recorded, placed, references, lines)));
                    return janitor.delete(needless);
                })
                .whenComplete((done, full) -> {
                    if (full == null) {
                        horizon = newHorizon;
                        coverage = newCoverage;
                        obsolete.removeAll(needless);
                    } else {
                        changed = true;
                    }
                });
    }

    private int ensureWritten(Sheet sheet) throws IOException {
        if (sheet.checksum == null) {
            sheet.checksum = janitor.replace(
                    sheet.name,
                    InventoryFiles.encodeSheet(
                            sheet.items.stream().map(item -> item.line).toList()));
        }
        return sheet.checksum;
    }

    /** Empty sheets go, and one that is sparse, since its lines need room elsewhere. Returns whether more wait. */
    private boolean retireSparseSheets() {
        List<Sheet> sparse = sheets.stream()
                .filter(sheet -> 2 * sheet.count() < linesPerSheet)
                .toList();
        int moved = 0;
        for (Sheet sheet : sparse) {
            if (sheet.count() == 0 || moved++ == 0) {
                sheets.remove(sheet);
                obsolete.add(sheet.name);
                for (Item item : sheet.counting()) {
                    item.sheet = null;
                    loose.add(item);
                }
            }
        }
        return moved > 1;
    }

    /** Scrubs the root and one sheet. A file that is damaged is written again from memory. */
    private void checkNext() {
        Sheet sheet = sheets.isEmpty() ? null : sheets.get(Math.floorMod(checks++, sheets.size()));
        boolean rootIsDue = changed;
        CompletableFuture<Done> checked = janitor.run(() -> {
                    boolean sound = rootIsDue || InventoryFiles.isSound(disk, ROOT, rootChecksum);
                    if (sheet != null
                            && sheet.checksum != null
                            && !InventoryFiles.isSound(disk, sheet.name, sheet.checksum)) {
                        sheet.checksum = null;
                        return false;
                    }
                    return sound;
                })
                .thenCompose(sound -> {
                    if (sound) {
                        return Done.now();
                    }
                    damageFound++;
                    LOG.warn("a file of the inventory is damaged, and is written again");
                    changed = true;
                    return recordChanges();
                });
        loop.after(checked, () -> loop.schedule(CHECK_EVERY, this::checkNext));
    }
}
