package dev.shardlog.broker.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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
        Ranges damaged = Ranges.NONE;

        /** Everything below this is held. It saves adding up the extents of old segments again and again. */
        long wholeBelow;
    }

    private final Loop loop;
    private final NavigableMap<Long, DataFile> files = new TreeMap<>();
    private final Map<SegmentId, Holding> holdings = new LinkedHashMap<>();
    private final Deque<SegmentId> turns = new ArrayDeque<>();
    private long damageFound;
    private long lossesToDamage;

    ExtentIndex(Loop loop) {
        this.loop = loop;
    }

    NavigableMap<Long, DataFile> files() {
        return files;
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
        Holding holding = holdings.get(extent.segment);
        if (holding == null) {
            holding = new Holding();
            holdings.put(extent.segment, holding);
            turns.addLast(extent.segment);
        }
        holding.extents.add(extent);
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
                file.deadBytes += extent.blockBytes;
                file.shrunkNs = loop.nowNs();
            }
        }
    }

    long sum(ToLongFunction<DataFile> figure) {
        return files.values().stream().mapToLong(figure).sum();
    }

    void markDamaged(DataFile file) {
        if (!file.damaged) {
            LOG.warn(
                    "{} fails a checksum; it will be rewritten, and mended from other brokers",
                    DataFile.nameOf(file.id));
            file.damaged = true;
            damageFound++;
        }
    }

    void markDamaged(Gather.Damage damage) {
        Extent seen = damage.extent();
        markDamaged(file(seen.file));
        Holding holding = holdings.get(seen.segment);
        if (holding != null) {
            holding.damaged = holding.damaged.plus(damage.offsets());
            holding.wholeBelow = 0;
            lossesToDamage++;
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

    List<Extent> extents(SegmentId segment) {
        Holding holding = holdings.get(segment);
        return holding == null ? List.of() : holding.extents;
    }

    Ranges held(SegmentId segment) {
        return new Ranges(extents(segment).stream()
                .<Ranges.Span>mapMulti((extent, spans) -> {
                    if (extent.damaged.isEmpty()) {
                        spans.accept(new Ranges.Span(extent.from, extent.to));
                    } else {
                        extent.intact().spans().forEach(spans);
                    }
                })
                .toList());
    }

    Ranges damaged(SegmentId segment) {
        Holding holding = holdings.get(segment);
        return holding == null || holding.damaged.isEmpty() ? Ranges.NONE : holding.damaged.minus(held(segment));
    }

    Ranges missingBelow(SegmentId segment, long length) {
        Holding holding = holdings.get(segment);
        if (holding == null) {
            return Ranges.of(0, length);
        }
        if (holding.wholeBelow >= length) {
            return Ranges.NONE;
        }
        Ranges held = held(segment);
        holding.wholeBelow = held.reachFrom(0);
        return Ranges.of(0, length).minus(held);
    }
}
