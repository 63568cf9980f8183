package dev.shardlog.reader;

import static java.util.Objects.requireNonNull;

import dev.shardlog.log.Batch;
import dev.shardlog.log.Segment;
import dev.shardlog.protocol.LogRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive released writes of one shard. It is immutable, so any thread may decode it. */
public final class Page {
    private final long from;
    private final List<Batch> batches;
    private final @Nullable Segment segment;

    public Page(long from, List<Batch> batches, @Nullable Segment segment) {
        this.from = from;
        this.batches = batches;
        this.segment = segment;
    }

    public long from() {
        return from;
    }

    /** Where the next read starts. */
    public long next() {
        return isEmpty() ? from : batches.getLast().next();
    }

    public boolean isEmpty() {
        return batches.isEmpty();
    }

    /** The segment that holds all of the page, which must be labelled and not empty. */
    public Segment segment() {
        return requireNonNull(segment);
    }

    /** The size of the page as it is stored. */
    public long bytes() {
        return batches.stream().mapToLong(batch -> batch.block().size()).sum();
    }

    public List<LogRecord> records() {
        List<LogRecord> records = new ArrayList<>((int) (next() - from));
        batches.forEach(batch -> batch.decode(from, records));
        return records;
    }
}
