package dev.shardlog.index.store;

import dev.shardlog.index.sources.Row;
import dev.shardlog.index.sources.SourceFile;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a segment's documents that have changed since it was built, by number, for one thread. It is a tree that copies
 * a node before it changes one that a {@link Frozen} shares, so freezing costs nothing and may last.
 */
final class ChangedRows {
    /** For each level below the root, the bits of a document's number that choose among its children. */
    private static final int[] BITS = {5, 5, 4};

    private static final int BELOW_ROOT = 14;

    /** An array's header, and a share of the tree. */
    private static final int OVERHEAD_BYTES = 32;

    /** Takes rows in the order of their documents, for as long as it returns true. */
    interface Visitor {
        boolean visit(int doc, Row row) throws IOException;
    }

    /** The rows at one instant. Any thread may read it. */
    record Frozen(@Nullable Object[] root, int count) {
        @Nullable
        Row get(int doc) {
            return find(root, doc);
        }

        /** @param built the document as its segment has it */
        Row rowOf(int doc, SourceFile.Entry built) throws IOException {
            Row row = get(doc);
            return row != null ? row : built.row();
        }

        void forEach(int fromDoc, Visitor visitor) throws IOException {
            walk(root, 0, 0, BELOW_ROOT, fromDoc, visitor);
        }
    }

    /** A node's last element is the token that was current when it was made. Only such a node may be changed. */
    private Object token = new Object();

    private @Nullable Object[] root;
    private int count;
    private long bytes;

    /** Of all the rows that have ever been replaced or removed. */
    private final AtomicLong replacedBytes = new AtomicLong();

    ChangedRows(int documents) {
        this.root = new Object[(documents >>> BELOW_ROOT) + 2];
    }

    @Nullable
    Row get(int doc) {
        return find(root, doc);
    }

    private static @Nullable Row find(@Nullable Object[] root, int doc) {
        Object found = root[doc >>> BELOW_ROOT];
        int shift = BELOW_ROOT;
        for (int level = 0; level < BITS.length && found != null; level++) {
            shift -= BITS[level];
            found = ((Object[]) found)[(doc >>> shift) & ((1 << BITS[level]) - 1)];
        }
        return found == null ? null : new Row((byte[]) found);
    }

    /** @param row null to remove it */
    void set(int doc, @Nullable Row row) {
        root = own(root, 0);
        @Nullable Object[] node = root;
        int shift = BELOW_ROOT;
        int index = doc >>> shift;
        for (int bits : BITS) {
            @Nullable Object[] child = own((Object[]) node[index], bits);
            node[index] = child;
            node = child;
            shift -= bits;
            index = (doc >>> shift) & ((1 << bits) - 1);
        }
        if (node[index] instanceof byte[] old) {
            count--;
            bytes -= old.length + OVERHEAD_BYTES;
            replacedBytes.setOpaque(replacedBytes.getPlain() + old.length + OVERHEAD_BYTES);
        }
        node[index] = row == null ? null : row.bytes();
        if (row != null) {
            count++;
            bytes += row.bytes().length + OVERHEAD_BYTES;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable Object[] own(@Nullable Object @Nullable [] node, int bits) {
        if (node != null && node[node.length - 1] == token) {
            return node;
        }
        @Nullable Object[] owned = node == null ? new Object[(1 << bits) + 1] : node.clone();
        owned[owned.length - 1] = token;
        return owned;
    }

    Frozen freeze() {
        token = new Object();
        return new Frozen(root, count);
    }

    /** Tells any thread, later, the most that the present rows weigh which have been replaced by then. */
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

    private static boolean walk(@Nullable Object[] node, int level, int first, int shift, int fromDoc, Visitor visitor)
            throws IOException {
        for (int index = Math.max(0, fromDoc - first) >>> shift; index < node.length - 1; index++) {
            int doc = first + (index << shift);
            boolean more = switch (node[index]) {
                case byte[] row -> visitor.visit(doc, new Row(row));
                case Object[] child -> walk(child, level + 1, doc, shift - BITS[level], fromDoc, visitor);
                case null, default -> true;
            };
            if (!more) {
                return false;
            }
        }
        return true;
    }
}
