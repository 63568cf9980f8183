package dev.shardlog.broker.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which synced blocks lie in which files. It keeps an entry for each extent, and nothing for each block. */
final class ExtentIndex {
    private static final Logger LOG = LoggerFactory.getLogger(ExtentIndex.class);

    /** Bounds the work of one round of {@link #dropSegments} that frees nothing. */
    private static final int LIVING_PER_ROUND = 512;

    /** What is held of one segment. */
    private static final class Holding {
        final List<Extent> extents = new ArrayList<>(2);

        /** Outlives the extents that it was found in, so that damage never turns into "absent". */
        OffsetSet damaged = OffsetSet.NONE;

        /** Everything below this is held. It saves adding up the extents of old segments again and again. */
        long wholeBelow;
    }

    private final Loop loop;
    private final NavigableMap<Long, DataFile> files = new TreeMap<>();
    private final Map<SegmentId, Holding> holdings = new LinkedHashMap<>();
    private final Deque<SegmentId> turns = new ArrayDeque<>();
    /** The files that the journal has open, with one that it has opened ahead and that is not listed yet. */
    private final Set<Long> beingWritten = new HashSet<>();

    private final Set<Long> awaited = new HashSet<>();

    private long damageFound;
    private long lossesToDamage;

    ExtentIndex(Loop loop) {
        this.loop = loop;
    }

    NavigableMap<Long, DataFile> files() {
        return files;
    }

    Set<Long> beingWritten() {
        return beingWritten;
    }

    /** Those of {@link #beingWritten} that a damaged file's header names. It is not mended until they are closed. */
    Set<Long> awaited() {
        return awaited;
    }

    /** Takes in a file that may hold anything, by scanning it. */
    void adopt(long id, long sizeBytes) {
        markDamaged(add(new FileIndex(id, FileFrames.FIRST_AT, false, List.of()), sizeBytes));
    }

    DataFile file(long id) {
        return requireNonNull(files.get(id));
    }

    DataFile add(FileIndex index, long sizeBytes) {
        DataFile file = new DataFile(index.id(), loop.nowNs());
        file.sizeBytes = sizeBytes;
        file.framesEnd = index.framesEnd();
        file.grouped = index.grouped();
        files.put(file.id, file);
        index.extents().forEach(this::add);
        return file;
    }

    void add(Extent extent) {
        file(extent.file).extents.add(extent);
        holdingOf(extent.segment).extents.add(extent);
    }

    private Holding holdingOf(SegmentId segment) {
        return holdings.computeIfAbsent(segment, unheld -> {
            turns.addLast(segment);
            return new Holding();
        });
    }

    /** Forgets a file's extents, once all that is left of them lies in another file. */
    void empty(DataFile file) {
        file.extents.forEach(
                extent -> requireNonNull(holdings.get(extent.segment)).extents.remove(extent));
        file.extents.clear();
    }

    /** Segments take turns, so a round costs the same however many are held. */
    void dropSegments(Predicate<SegmentId> dead) {
        int living = 0;
        for (int left = turns.size(); left > 0 && living < LIVING_PER_ROUND; left--) {
            SegmentId segment = turns.remove();
            if (!dead.test(segment)) {
                turns.add(segment);
                living++;
                continue;
            }
            for (Extent extent : requireNonNull(holdings.remove(segment)).extents) {
                DataFile file = file(extent.file);
                file.extents.remove(extent);
                file.deadSinceNs = file.deadBytes == 0 ? loop.nowNs() : file.deadSinceNs;
                file.deadBytes += extent.blockBytes;
                file.shrunkNs = loop.nowNs();
            }
        }
    }

    long sum(ToLongFunction<DataFile> figure) {
        return files.values().stream().mapToLong(figure).sum();
    }

    void markDamaged(DataFile file) {
        file.state = DataFile.State.SUSPECT;
        markRotten(file);
    }

    void markRotten(DataFile file) {
        if (!file.rotten) {
            LOG.warn("{} is damaged; it will be mended from other brokers, and rewritten", DataFile.nameOf(file.id));
            file.rotten = true;
            damageFound++;
        }
    }

    /** Puts what a scan found in place of a file's extents. Whatever else they listed is lost to damage. */
    void salvaged(DataFile file, FileScan scan) {
        file.extents.forEach(extent -> expect(extent.segment, OffsetSet.of(extent.from, extent.to)));
        empty(file);
        scan.index().extents().forEach(this::add);
        keep(file, scan);
        DataFile namesake = files.get(scan.idInHeader());
        if (namesake != null && namesake.isSound()) {
            // The two may have swapped names.
            markDamaged(namesake);
        }
    }

    /** Keeps a file that a scan did not find sound, until {@link #releaseSalvaged}. */
    void keep(DataFile file, FileScan scan) {
        file.state = DataFile.State.SALVAGED;
        file.idInHeader = scan.idInHeader();
        file.hasUnreadable = scan.metUnreadable();
        file.scannedNs = loop.nowNs();
    }

    void releaseSalvaged() {
        for (DataFile file : files.values()) {
            if (file.state == DataFile.State.SALVAGED && !file.scannedEarly) {
                file.state = DataFile.State.REPLACED;
            }
        }
    }

    /** Notes that these offsets were synced here once, so that any which are not held count as damaged. */
    void expect(SegmentId segment, OffsetSet offsets) {
        Holding holding = holdingOf(segment);
        holding.damaged = holding.damaged.plus(offsets);
        holding.wholeBelow = 0;
        lossesToDamage++;
    }

    void markDamaged(Gather.Damage damage) {
        Extent seen = damage.extent();
        markDamaged(file(seen.file));
        Holding holding = holdings.get(seen.segment);
        if (holding != null) {
            expect(seen.segment, damage.offsets());
            for (Extent extent : holding.extents) {
                if (extent.file == seen.file && extent.from == seen.from) {
                    extent.damaged = extent.damaged.plus(damage.offsets());
                }
            }
        }
    }

    long lossesToDamage() {
        return lossesToDamage;
    }

    long damageFound() {
        return damageFound;
    }

    Set<SegmentId> segments() {
        return holdings.keySet();
    }

    List<Extent> extents(SegmentId segment) {
        Holding holding = holdings.get(segment);
        return holding == null ? List.of() : holding.extents;
    }

    OffsetSet held(SegmentId segment) {
        return new OffsetSet(extents(segment).stream()
                .<OffsetSet.Span>mapMulti((extent, spans) -> {
                    if (extent.damaged.isEmpty()) {
                        spans.accept(new OffsetSet.Span(extent.from, extent.to));
                    } else {
                        extent.intact().spans().forEach(spans);
                    }
                })
                .toList());
    }

    OffsetSet damaged(SegmentId segment) {
        Holding holding = holdings.get(segment);
        return holding == null || holding.damaged.isEmpty() ? OffsetSet.NONE : holding.damaged.minus(held(segment));
    }

    OffsetSet heldOrDamaged(SegmentId segment) {
        Holding holding = holdings.get(segment);
        return holding == null || holding.damaged.isEmpty() ? held(segment) : holding.damaged.plus(held(segment));
    }

    OffsetSet missingBelow(SegmentId segment, long length) {
        Holding holding = holdings.get(segment);
        if (holding == null) {
            return OffsetSet.of(0, length);
        }
        if (holding.wholeBelow >= length) {
            return OffsetSet.NONE;
        }
        OffsetSet held = held(segment);
        holding.wholeBelow = held.reachFrom(0);
        return OffsetSet.of(0, length).minus(held);
    }
}
