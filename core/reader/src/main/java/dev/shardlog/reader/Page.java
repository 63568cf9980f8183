package dev.shardlog.reader;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.Objects.requireNonNull;

import dev.shardlog.log.Batch;
import dev.shardlog.log.Segment;
import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.LogRecord;
import java.util.ArrayList;
import java.util.Arrays;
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

    /** The epoch in which its last write was logged; 0 if it is empty, or comes from a drain's copy. */
    public int epoch() {
        return isEmpty() ? 0 : batches.getLast().block().segment().epoch();
    }

    /** That of its first write; 0 if it is empty. */
    public long firstTimestamp() {
        return isEmpty() ? 0 : batches.getFirst().timestamp();
    }

    List<Batch> batches() {
        return batches;
    }

    /** The segment that holds all of the page, which must be labelled and not empty. */
    public Segment segment() {
        return requireNonNull(segment);
    }

    /** Those of the first {@code count} writes. */
    public long[] timestamps(int count) {
        long[] timestamps = new long[count];
        int filled = 0;
        for (Batch batch : batches) {
            require(filled == count || Math.max(batch.position(), from) == from + filled, "a page skips no position");
            int end = Math.clamp(batch.next() - from, 0, count);
            Arrays.fill(timestamps, filled, end, batch.timestamp());
            filled = end;
        }
        return timestamps;
    }

    /** The {@link LogRecord#rules} of the first {@code count} writes. */
    public byte[] rules(int count) {
        byte[] rules = new byte[count];
        for (Batch batch : batches) {
            int start = Math.clamp(batch.position() - from, 0, count);
            Arrays.fill(rules, start, Math.clamp(batch.next() - from, 0, count), (byte) batch.rules());
        }
        return rules;
    }

    /** The first {@code count} writes, as the bytes of one entry. */
    public byte[] writes(int count) {
        List<Entry> entries = new ArrayList<>();
        batches.forEach(batch -> entries.addAll(batch.entries()));
        return Entry.excerpt(
                entries, isEmpty() ? 0 : (int) (from - batches.getFirst().position()), count);
    }

    public List<LogRecord> records() {
        return records((int) (next() - from));
    }

    /** The first {@code count}. */
    public List<LogRecord> records(int count) {
        List<LogRecord> records = new ArrayList<>(count);
        batches.forEach(batch -> batch.decode(from, from + count, records));
        return records;
    }

    /** What it holds. It has whole blocks, so this may be far more than was asked for. */
    public long bytes() {
        long bytes = 0;
        for (Batch batch : batches) {
            bytes += batch.block().size();
        }
        return bytes;
    }
}
