package dev.shardlog.objectlog;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads any incarnation's segments. The caller knows that its offset is durable, so no fence is needed, and finding
 * nothing is an error.
 */
final class SegmentReader {
    private static final int MAX_READ_BYTES = 4 << 20;
    private static final int MIN_CHARGE_BYTES = 64 << 10;

    private final ServiceContext context;
    private final BucketScans surveys;
    private final Fetcher fetcher;
    private final PackFinder packs;
    private final LostObjects losses;
    private long readingBytes;

    SegmentReader(ServiceContext context, BucketScans surveys, Fetcher fetcher, PackFinder packs, LostObjects losses) {
        this.losses = losses;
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
                ReadUploads firstBlock =
                        new ReadUploads(read.incarnation(), read.segment(), read.offset(), read.limit(), 1);
                losses.note(read.segment(), () -> search(firstBlock));
                throw Failure.of(error);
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
        return new BlockSearch(context, surveys.of(read.incarnation()), fetcher, packs, read).run();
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
