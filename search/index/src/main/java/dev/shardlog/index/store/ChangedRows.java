package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a segment's documents that have changed since it was built, by number, for one thread. They lie in
 * {@link RowBlock}s, since the collector would spend much time on an object for each. Each change has a <b>stamp</b>, and a
 * {@link Frozen} passes over those that are later than its own, so freezing costs nothing and may last.
 */
final class ChangedRows {
    private static final int GROUP_BITS = 5;
    private static final int GROUP_SHIFT = GROUP_BITS + RowBlock.BITS;
    private static final int BLOCKS = 1 << GROUP_BITS;
    private static final RowBlock[] NO_ROWS = emptyGroup();
    private static final byte[] NO_ROW = {};

    /** Takes rows in the order of their documents, for as long as it returns true. */
    interface Visitor {
        boolean visit(int doc, Row row) throws IOException;
    }

    /** The rows at one instant. Any thread may read it. */
    static final class Frozen {
        private final RowBlock[][] groups;
        private final long stamp;
        private final int count;

        private Frozen(RowBlock[][] groups, long stamp, int count) {
            this.groups = groups;
            this.stamp = stamp;
            this.count = count;
        }

        int count() {
            return count;
        }

        @Nullable
        Row get(int doc) {
            return blockOf(groups, doc).get(placeOf(doc), stamp);
        }

        /** @param built the document as its segment has it */
        Row rowOf(int doc, SourceFile.Entry built) throws IOException {
            Row row = get(doc);
            return row != null ? row : built.row();
        }

        void forEach(int fromDoc, Visitor visitor) throws IOException {
            for (int doc = fromDoc; doc < groups.length << GROUP_SHIFT; doc++) {
                Row row = get(doc);
                if (row != null && !visitor.visit(doc, row)) {
                    return;
                }
                if (blockOf(groups, doc).equals(RowBlock.EMPTY)) {
                    doc |= RowBlock.DOCUMENTS - 1;
                }
            }
        }
    }

    /** A {@link Frozen} may share both levels, so they are copied when a block is replaced. That is seldom. */
    private RowBlock[][] groups;

    private boolean shared;
    private long stamp;
    private int count;
    private long bytes;

    /** Of all the blocks that have ever been replaced. */
    private final AtomicLong replacedBytes = new AtomicLong();

    ChangedRows(int documents) {
        this.groups = new RowBlock[(documents >>> GROUP_SHIFT) + 1][];
        Arrays.fill(groups, NO_ROWS);
    }

    private static RowBlock[] emptyGroup() {
        RowBlock[] group = new RowBlock[BLOCKS];
        Arrays.fill(group, RowBlock.EMPTY);
        return group;
    }

    private static RowBlock blockOf(RowBlock[][] groups, int doc) {
        return groups[doc >>> GROUP_SHIFT][(doc >>> RowBlock.BITS) % BLOCKS];
    }

    private static int placeOf(int doc) {
        return doc & (RowBlock.DOCUMENTS - 1);
    }

    @Nullable
    Row get(int doc) {
        return blockOf(groups, doc).get(placeOf(doc), stamp);
    }

    boolean has(int doc) {
        return blockOf(groups, doc).has(placeOf(doc));
    }

    /** See {@link RowBlock#seemsToHave}. */
    boolean seemsToHave(int doc) {
        return blockOf(groups, doc).seemsToHave(placeOf(doc));
    }

    /** See {@link KeyHints#prefetch}. */
    int touch(int doc, int depth) {
        return blockOf(groups, doc).touch(placeOf(doc), depth);
    }

    /** @param row null to remove it */
    void set(int doc, @Nullable Row row) {
        byte[] given = row == null ? NO_ROW : row.bytes();
        RowBlock block = blockOf(groups, doc);
        count -= block.count();
        bytes -= block.bytes();
        if (!block.append(placeOf(doc), given, stamp)) {
            RowBlock next = block.with(placeOf(doc), given, stamp);
            replacedBytes.setOpaque(replacedBytes.getPlain() + block.outdatedBy(next, placeOf(doc)));
            block = next;
            RowBlock[] group = groups[doc >>> GROUP_SHIFT].clone();
            group[(doc >>> RowBlock.BITS) % BLOCKS] = block;
            groups = shared ? groups.clone() : groups;
            shared = false;
            groups[doc >>> GROUP_SHIFT] = group;
        }
        count += block.count();
        bytes += block.bytes();
    }

    Frozen freeze() {
        shared = true;
        return new Frozen(groups, stamp++, count);
    }

    /** Tells any thread, later, the most that the present blocks weigh which have been replaced by then. */
    LongSupplier outdatedBytes() {
        long all = bytes;
        long before = replacedBytes.getPlain();
        AtomicLong replaced = replacedBytes;
        return () -> Math.min(all, replaced.getOpaque() - before);
    }

    int count() {
        return count;
    }

    long bytes() {
        return bytes;
    }
}
