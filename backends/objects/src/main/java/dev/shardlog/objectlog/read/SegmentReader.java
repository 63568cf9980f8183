package dev.shardlog.objectlog.read;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.BucketScans;
import dev.shardlog.objectlog.catalog.PackFinder;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.MemoryQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads any incarnation's segments. The caller knows that its offset is durable, so no fence is needed, and finding
 * nothing is an error.
 */
public final class SegmentReader {
    private static final int MAX_READ_BYTES = 4 << 20;
    static final int MIN_CHARGE_BYTES = 64 << 10;
    private static final double LEAST_STORED_PER_BYTE = 0.25;

    private final ServiceContext context;
    private final BucketScans surveys;
    private final Fetcher fetcher;
    private final PackFinder packs;
    private final LostObjects losses;

    private final Allowance bulk;
    private final Allowance urgent;

    /** Of the latest reads. A read fetches so much less than it may return. */
    private double storedPerByte = 1;

    /** Memory for one kind of read. As it fills, reads get smaller before any is refused. */
    private static final class Allowance {
        private final int expectedReads;
        private long freeBytes;

        /** For reads whose blocks are far larger than what they were granted. */
        final MemoryQueue oversized;

        Allowance(long bytes, int expectedReads, MemoryQueue oversized) {
            this.oversized = oversized;
            this.freeBytes = bytes;
            this.expectedReads = expectedReads;
        }

        int grant(int wantedBytes) {
            if (freeBytes <= 0) {
                throw new Failure(Failure.Kind.OVERLOADED, "the object-log service has too many reads in progress");
            }
            int bytes =
                    Math.clamp(wantedBytes, 1, Math.clamp(freeBytes / expectedReads, MIN_CHARGE_BYTES, MAX_READ_BYTES));
            freeBytes -= Math.max(bytes, MIN_CHARGE_BYTES);
            return bytes;
        }

        void takeBack(int grantedBytes) {
            freeBytes += Math.max(grantedBytes, MIN_CHARGE_BYTES);
        }
    }

    public SegmentReader(
            ServiceContext context, BucketScans surveys, Fetcher fetcher, PackFinder packs, LostObjects losses) {
        this.losses = losses;
        this.context = context;
        this.surveys = surveys;
        this.fetcher = fetcher;
        this.packs = packs;
        this.bulk = new Allowance(
                context.tuning().shareBytes(),
                32,
                new MemoryQueue(context.loop(), context.tuning().shareBytes() / 2));
        // A takeover asks for all its shards at once, and most of them have far less than it allows for.
        this.urgent = new Allowance(
                4 * context.tuning().shareBytes(),
                1024,
                new MemoryQueue(context.loop(), context.tuning().shareBytes() / 2));
    }

    public CompletableFuture<ServiceMessages.Blocks> read(ReadUploads asked) {
        if (asked.offset() < 0
                || asked.limit() <= asked.offset()
                || asked.segment().shard() < 0) {
            throw Failure.invalid("cannot read from " + asked.offset() + " up to " + asked.limit() + " of segment "
                    + asked.segment());
        }
        refuseIfDead(asked.segment());
        Allowance memory = allowanceOf(asked);
        ReadUploads read = asked.withMaxBytes(memory.grant(asked.maxBytes()));
        BlockSearch search = search(read.withMaxBytes((int) Math.ceil(read.maxBytes() * storedPerByte)));
        return search.run()
                .thenCompose(blocks -> context.copy(costOf(read, blocks), () -> Selection.of(read, blocks)))
                .handle((selected, error) -> {
                    memory.takeBack(read.maxBytes());
                    search.release();
                    refuseIfDead(read.segment());
                    if (error != null) {
                        if (Failure.of(error).kind() != Failure.Kind.OVERLOADED) {
                            losses.note(read.segment(), () -> probe(read));
                        }
                        throw Failure.of(error);
                    }
                    storedPerByte += (Math.max(selected.storedPerByte(), LEAST_STORED_PER_BYTE) - storedPerByte) / 8;
                    return new ServiceMessages.Blocks(selected.joined());
                });
    }

    private void refuseIfDead(SegmentId segment) {
        if (context.registry().fate(segment) instanceof Fate.Dead) {
            throw new Failure(Failure.Kind.GONE, "segment " + segment + " was cleaned up");
        }
    }

    private Allowance allowanceOf(ReadUploads read) {
        return read.urgent() ? urgent : bulk;
    }

    private BlockSearch search(ReadUploads read) {
        return new BlockSearch(
                context, surveys.of(read.incarnation()), fetcher, packs, allowanceOf(read).oversized, read);
    }

    private CompletableFuture<List<Block>> probe(ReadUploads read) {
        if (context.registry().fate(read.segment()) instanceof Fate.Ended ended && read.offset() >= ended.length()) {
            return CompletableFuture.completedFuture(List.of());
        }
        BlockSearch search = search(read.withMaxBytes(1));
        return search.run().whenComplete((blocks, error) -> search.release());
    }

    /** The most bytes that a {@link Selection} copies or inflates, about. */
    private static long costOf(ReadUploads read, List<Block> stored) {
        long bytes = stored.stream().mapToLong(Block::size).sum();
        return stored.stream().anyMatch(Block::isBundle)
                ? Math.max(bytes, Math.min(read.maxBytes(), 16 * bytes))
                : bytes;
    }
}
