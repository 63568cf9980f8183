package dev.shardlog.index.columns;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A bit for each document, for the few ranges of a column that search after search filters by, such as "in stock". The writer keeps
 * them in step with the values, so like those they show the newest state, which a reader puts back to that of its view.
 */
final class HotRanges {
    static final int MOST = 2;

    /** A range gets its bits once checking documents for it has cost about as much as making those this many times. */
    private static final int WORTH_BITS = 2;
    /** It need only be asked for one time in this many. */
    private static final int SHARE = 4;

    private record Hot(long from, long to, FixedBitSet bits) {}

    /** Each write replaces it as it begins and as it ends, so that bits which were made meanwhile are not taken. */
    private static final class State {
        final List<Hot> all;
        final boolean writing;

        State(List<Hot> all, boolean writing) {
            this.all = all;
            this.writing = writing;
        }
    }

    private final AtomicReference<State> state = new AtomicReference<>(new State(List.of(), false));

    /** The range that leads the others, and by how many documents. Threads race for these, which only makes them rough. */
    private long leadingFrom;

    private long leadingTo;
    private long lead;

    private State now() {
        return requireNonNull(state.get());
    }

    int count() {
        return now().all.size();
    }

    /** Null unless the range is hot. Any thread may call. */
    @Nullable
    FixedBitSet bitsOf(long from, long to) {
        List<Hot> all = now().all;
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).from == from && all.get(i).to == to) {
                return all.get(i).bits;
            }
        }
        return null;
    }

    /** Hears that so many documents are being checked for a range that is not hot. Any thread may call. */
    void note(Column column, long from, long to, int documents) {
        if (from == leadingFrom && to == leadingTo) {
            lead += documents;
        } else if ((lead -= Math.ceilDiv(documents, SHARE)) < 0) {
            leadingFrom = from;
            leadingTo = to;
            lead = documents;
            return;
        }
        int maxDoc = column.segment().maxDoc();
        if (from == leadingFrom && to == leadingTo && lead > (long) WORTH_BITS * maxDoc) {
            lead = 0;
            add(column, from, to, maxDoc);
        }
    }

    private void add(Column column, long from, long to, int maxDoc) {
        State before = now();
        Cells cells = column.loadedCells();
        if (before.writing || !cells.isPlain() || bitsOf(from, to) != null) {
            return;
        }
        FixedBitSet bits = new FixedBitSet(maxDoc);
        bits.set(0, maxDoc);
        cells.retain(bits.getBits(), 0, FixedBitSet.bits2words(maxDoc), from, to);
        state.compareAndSet(
                before,
                new State(
                        Stream.concat(Stream.of(new Hot(from, to, bits)), before.all.stream())
                                .limit(MOST)
                                .toList(),
                        false));
    }

    /** For the writer, before it changes any cell. It calls {@link #endWrite} after the last. */
    void beginWrite(int[] docs, long[][] values) {
        for (Hot hot : state.updateAndGet(before -> new State(before.all, true)).all) {
            for (int i = 0; i < docs.length; i++) {
                long within = 0;
                for (long value : values[i]) {
                    within |= 1 - Ranges.beyond(value, hot.from, hot.to);
                }
                long[] words = hot.bits.getBits();
                words[docs[i] >> 6] = (words[docs[i] >> 6] & ~(1L << docs[i])) | (within << docs[i]);
            }
        }
    }

    void endWrite() {
        state.set(new State(now().all, false));
    }
}
