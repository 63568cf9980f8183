package dev.shardlog.index.matching;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.SegmentDocuments.Unpacked;
import dev.shardlog.index.columns.View;
import org.apache.lucene.internal.hppc.BitMixer;
import java.io.IOException;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the documents that are often among the hits, checked and decompressed, as their segments were built with them. What has
 * changed since comes from each search's own view. One is kept only when it is read again soon, so a scan evicts nothing, and
 * the bound is its own, so texts never push out postings. Any thread may call.
 */
public final class TextCache {
    /** About what it takes to keep a document. It remembers as many reads as it has room for documents. */
    private static final int BYTES_PER_MARK = 2048;

    private static final int MOST_MARKS = 1 << 20;

    private final SegmentCache kept = new SegmentCache(0);

    /** Bits of the hashes of the last reads. A race or a collision only keeps a document too early or too late. */
    private volatile char[] marks = new char[0];

    public void resize(long bytes) {
        int wanted = Math.clamp(bytes / BYTES_PER_MARK, 0, MOST_MARKS);
        if (wanted < marks.length / 2 || wanted > 2 * marks.length) {
            marks = new char[wanted];
        }
        kept.resize(Math.max(0, bytes - (long) Character.BYTES * marks.length));
    }

    long bytes() {
        return kept.bytes() + (long) Character.BYTES * marks.length;
    }

    public Document read(View.Leaf leaf, int doc) throws IOException {
        return leaf.documents().read(doc, unpack -> find(kept.slotOf(leaf.segment().reader()), doc, unpack));
    }

    private @Nullable Unpacked find(SegmentCache.Slot slot, int doc, IOSupplier<Unpacked> unpack) throws IOException {
        if (kept.peek(slot, doc) instanceof Unpacked known) {
            return known;
        }
        return isReadAgain(slot, doc) ? kept.get(slot, doc, unpack, Unpacked::bytes) : null;
    }

    private boolean isReadAgain(SegmentCache.Slot slot, int doc) {
        char[] recent = marks;
        if (recent.length == 0) {
            return false;
        }
        long hash = BitMixer.mix64(((long) slot.number << Integer.SIZE) | doc);
        int place = (int) (((hash >>> Integer.SIZE) * recent.length) >>> Integer.SIZE);
        char before = recent[place];
        char mark = (char) (hash | 1);
        recent[place] = mark;
        return before == mark;
    }
}
