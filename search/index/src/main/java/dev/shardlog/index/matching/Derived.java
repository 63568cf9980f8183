package dev.shardlog.index.matching;

import dev.shardlog.index.columns.Column;
import dev.shardlog.index.columns.View;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * One segment's entry in the cache for one {@link Derivation}. Any thread may call.
 *
 * <pre>
 * wanted     searches add up what doing without costs them, until that is the price and the cache has room
 * building   its likely size is counted, and searches still do without
 * ready      a search first refreshes it with the columns' recent changes, so the writer does nothing for it
 * failed     the next search gets the failure, as if it had read the files itself
 * </pre>
 *
 * <p>It starts again as a new entry once it is evicted, has failed, has missed changes, or follows a column that has been replaced.
 */
final class Derived<T extends Derivation.Structure> {
    private final Derivation<T> derivation;
    private final List<String> fields;

    /** Those of the live fields that can change. */
    private final Map<String, Column> columns;

    private final Column[] followed;
    private final long price;
    private final AtomicLong demand = new AtomicLong();
    private final AtomicBoolean begun = new AtomicBoolean();

    /** For each column, how many of its changes the structure has. */
    private volatile long[] taken = new long[0];

    private volatile @Nullable T structure;
    private volatile @Nullable Throwable failure;

    Derived(Derivation<T> derivation, SearchedSegment segment) throws IOException {
        this.derivation = derivation;
        this.fields = derivation.liveFields();
        this.columns = segment.leaf().segment().changingNow(fields);
        this.followed = columns.values().toArray(Column[]::new);
        this.price = derivation.price(segment);
    }

    @Nullable
    T get(SearchedSegment segment, long without) throws IOException {
        if (!suits(segment.leaf())) {
            if (!columns.equals(segment.leaf().segment().changingNow(fields))) {
                segment.forget(derivation, this);
            }
            return null;
        }
        if (structure == null && !begun.get() && demand.addAndGet(without) >= price) {
            begin(segment);
        }
        Throwable failed = failure;
        if (failed != null) {
            segment.forget(derivation, this);
            throw IOUtils.rethrowAlways(failed);
        }
        T ready = structure;
        return ready != null && (isFresh() || refresh(ready, segment)) ? ready : null;
    }

    /** An old view may have a column that has been replaced since, and a pinned one has copies. */
    @SuppressWarnings("ReferenceEquality")
    private boolean suits(View.Leaf leaf) {
        for (int i = 0; i < fields.size(); i++) {
            if (leaf.changing(fields.get(i)) != columns.get(fields.get(i))) {
                return false;
            }
        }
        return true;
    }

    private void begin(SearchedSegment segment) throws IOException {
        demand.set(0);
        long likelyBytes = derivation.likelyBytes(segment);
        if (!segment.cache().hasRoomFor(derivation, likelyBytes) || !begun.compareAndSet(false, true)) {
            return;
        }
        segment.recount(derivation, this, likelyBytes);
        SearchedSegment newest = segment.atNewest(columns);
        if (derivation.isQuick(segment)) {
            build(newest);
        } else if (!segment.cache().buildApart(() -> build(newest))) {
            segment.forget(derivation, this);
        }
    }

    private void build(SearchedSegment newest) {
        LeafReader files = newest.rootReader();
        if (!newest.has(derivation, this) || !files.tryIncRef()) {
            return;
        }
        try {
            try {
                taken = counts();
                T built = derivation.build(newest);
                newest.recount(derivation, this, built.bytes());
                structure = built;
            } finally {
                files.decRef();
            }
        } catch (IOException | RuntimeException | StackOverflowError | AssertionError failed) {
            failure = failed;
        }
    }

    private long[] counts() {
        long[] counts = new long[followed.length];
        Arrays.setAll(counts, i -> followed[i].recentChanges().count());
        return counts;
    }

    private boolean isFresh() {
        long[] known = taken;
        for (int i = 0; i < followed.length; i++) {
            if (followed[i].recentChanges().count() != known[i]) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if it has missed changes. */
    private synchronized boolean refresh(T ready, SearchedSegment segment) throws IOException {
        long[] now = counts();
        IntArrayList changed = new IntArrayList();
        for (int i = 0; i < followed.length; i++) {
            if (now[i] > taken[i] && !followed[i].recentChanges().list(taken[i], now[i], changed)) {
                segment.forget(derivation, this);
                return false;
            }
        }
        int[] docs = changed.sort().buffer;
        int count = 0;
        for (int i = 0; i < changed.size(); i++) {
            if (count == 0 || docs[count - 1] != docs[i]) {
                docs[count++] = docs[i];
            }
        }
        if (count > 0) {
            ready.refresh(segment.atNewest(columns), docs, count);
        }
        taken = now;
        return true;
    }
}
