package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.Extents.Extent;
import dev.shardlog.objectlog.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads any incarnation's segments. The caller knows that its offset is durable, so no fence is needed, and finding
 * nothing is an error. Blocks only ever move from shared objects to packs, so a search ends with the packs.
 */
final class SegmentReader {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);
    private static final int MAX_READ_BYTES = 4 << 20;
    private static final int MIN_CHARGE_BYTES = 64 << 10;
    private static final int MAX_EXTENTS = 256;

    private final ServiceContext context;
    private final BucketScans surveys;
    private final Fetcher fetcher;
    private final PackFinder packs;
    private long readingBytes;

    SegmentReader(ServiceContext context, BucketScans surveys, Fetcher fetcher, PackFinder packs) {
        this.context = context;
        this.surveys = surveys;
        this.fetcher = fetcher;
        this.packs = packs;
    }

    CompletableFuture<ServiceMessages.Blocks> read(ReadUploads asked) {
        if (asked.offset() < 0
                || asked.limit() <= asked.offset()
                || asked.segment().shard() < 0) {
            throw Failure.invalid("cannot read from " + asked.offset() + " up to " + asked.limit() + " of segment "
                    + asked.segment());
        }
        refuseIfDead(asked.segment());
        // As memory fills, reads get smaller before any is refused.
        long freeBytes = context.tuning().shareBytes() - readingBytes;
        if (freeBytes <= 0) {
            throw new Failure(Failure.Kind.OVERLOADED, "the object-log service has too many reads in progress");
        }
        int allowed = Math.clamp(freeBytes / 32, MIN_CHARGE_BYTES, MAX_READ_BYTES);
        ReadUploads read = new ReadUploads(
                asked.incarnation(),
                asked.segment(),
                asked.offset(),
                asked.limit(),
                Math.clamp(asked.maxBytes(), 1, allowed));
        int charge = Math.max(read.maxBytes(), MIN_CHARGE_BYTES);
        readingBytes += charge;
        return search(read).handle((blocks, error) -> {
            readingBytes -= charge;
            refuseIfDead(read.segment());
            if (error != null) {
                throw Failure.of(error);
            }
            if (blocks.isEmpty()) {
                String missing = "the object store lacks offset " + read.offset() + " of segment " + read.segment();
                LOG.warn(missing);
                throw Failure.unknown(missing);
            }
            return new ServiceMessages.Blocks(Block.join(select(read, blocks)));
        });
    }

    private void refuseIfDead(SegmentId segment) {
        if (context.registry().fate(segment) instanceof Fate.Dead) {
            throw new Failure(Failure.Kind.GONE, "segment " + segment + " was cleaned up");
        }
    }

    private CompletableFuture<List<Block>> search(ReadUploads read) {
        BucketScan survey = surveys.of(read.incarnation());
        CompletableFuture<List<Block>> found = fromShared(survey.catalog(), read);
        if (context.registry().fate(read.segment()) instanceof Fate.Ended) {
            found = orElse(found, () -> fromPacks(read));
        }
        found = orElse(found, () -> afterSurvey(survey, read));
        return orElse(found, () -> fromPacks(read));
    }

    /** A survey that fails on some other object may still have found this one. */
    private CompletableFuture<List<Block>> afterSurvey(BucketScan survey, ReadUploads read) {
        CompletableFuture<Done> surveyed = survey.refresh();
        return orElse(
                surveyed.exceptionally(error -> Done.DONE).thenCompose(done -> fromShared(survey.catalog(), read)),
                () -> surveyed.thenApply(done -> List.of()));
    }

    private static CompletableFuture<List<Block>> orElse(
            CompletableFuture<List<Block>> first, Supplier<CompletableFuture<List<Block>>> second) {
        return first.thenCompose(blocks -> blocks.isEmpty() ? second.get() : completedFuture(blocks));
    }

    /** Fetches in parallel, and returns what comes before the first extent that cannot be had. */
    private CompletableFuture<List<Block>> fromShared(ObjectIndex catalog, ReadUploads read) {
        List<Extent> extents =
                catalog.extents(read.segment()).from(read.offset(), read.limit(), read.maxBytes(), MAX_EXTENTS);
        List<CompletableFuture<Optional<List<Block>>>> fetches = extents.stream()
                .map(extent -> fetcher.fetchShared(read.segment(), extent))
                .toList();
        return Futures.all(fetches).handle((all, error) -> {
            List<Block> blocks = new ArrayList<>();
            List<StoredObject> missing = new ArrayList<>();
            boolean unbroken = true;
            for (int i = 0; i < fetches.size(); i++) {
                CompletableFuture<Optional<List<Block>>> fetch = fetches.get(i);
                if (fetch.isCompletedExceptionally()) {
                    Failure failure = Failure.of(fetch.exceptionNow());
                    if (i == 0) {
                        throw failure;
                    }
                    unbroken = false;
                } else if (fetch.join().isEmpty()) {
                    missing.add(extents.get(i).object());
                    unbroken = false;
                } else if (unbroken) {
                    blocks.addAll(fetch.join().orElseThrow());
                }
            }
            catalog.forget(missing);
            return blocks;
        });
    }

    private CompletableFuture<List<Block>> fromPacks(ReadUploads read) {
        return packs.find(read)
                .thenCompose(range -> range.isEmpty()
                        ? completedFuture(List.of())
                        : fetcher.fetchRange(read.segment(), range.get()).thenApply(blocks -> {
                            if (blocks.isEmpty()) {
                                packs.forget(read.segment().shard());
                            }
                            return blocks.orElse(List.of());
                        }));
    }

    private static List<Block> select(ReadUploads read, List<Block> blocks) {
        List<Block> selected = new ArrayList<>();
        long bytes = 0;
        for (Block block : blocks) {
            if (block.nextOffset() > read.offset() && block.offset() < read.limit() && bytes < read.maxBytes()) {
                selected.add(block);
                bytes += block.size();
            }
        }
        return selected;
    }
}
