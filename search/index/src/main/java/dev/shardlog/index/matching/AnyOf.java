package dev.shardlog.index.matching;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Matches what at least a number of some others match. */
final class AnyOf extends Matcher {
    /** Counting further, 64 documents at a time, takes too many windows. */
    private static final int MOST_OVERLAPS = 16;

    private final List<Matcher> any;
    private final int least;

    /** Null if they are too few. */
    static @Nullable Matcher of(List<Matcher> any, int least) {
        return any.size() < least
                ? null
                : any.size() == least ? AllOf.of(new ArrayList<>(any), List.of()) : new AnyOf(any, least);
    }

    private AnyOf(List<Matcher> any, int least) {
        this.any = any;
        this.least = least;
    }

    @Override
    public Effort effort() {
        return effortOf(any);
    }

    @Override
    public long cost(long enough) throws IOException {
        long sum = 0;
        for (int i = 0; i < any.size() && sum <= enough; i++) {
            sum += any.get(i).cost(enough - sum);
        }
        return sum;
    }

    @Override
    public int next(int doc) throws IOException {
        int first = NO_MORE_DOCS;
        for (int i = 0; i < any.size() && first > doc; i++) {
            first = Math.min(first, any.get(i).next(doc));
        }
        return first;
    }

    @Override
    public void addTo(Window window) throws IOException {
        if (countsInBits()) {
            window.add(overlapsIn(window));
            return;
        }

        Window found = least == 1 ? window : window.spare();
        for (Matcher matcher : any) {
            matcher.addTo(found);
        }
        if (least > 1) {
            retain(found);
            window.add(found);
        }
    }

    @Override
    public void retain(Window window) throws IOException {
        if (countsInBits() && window.size() > window.wordCount() / 4) {
            window.retain(overlapsIn(window));
            return;
        }
        if (least > 1) {
            retainByCounting(window);
            return;
        }
        Window found = window.spare();
        for (Matcher matcher : any) {
            Window trial = found.spare().set(window);
            matcher.retain(trial);
            found.add(trial);
        }
        window.retain(found);
    }

    private boolean countsInBits() {
        return least > 1 && least <= MOST_OVERLAPS && effort() == Effort.BIT;
    }

    private Window overlapsIn(Window window) throws IOException {
        Overlaps overlaps = new Overlaps(window, least, any.size());
        for (Matcher matcher : any) {
            Window its = overlaps.enough().spare();
            matcher.addTo(its);
            overlaps.add(its, true);
        }
        return overlaps.enough();
    }

    private void retainByCounting(Window window) throws IOException {
        Scores counts = window.scores();
        for (Matcher matcher : any) {
            counts.count(matcher);
        }
        int[] docs = window.docs();
        int kept = 0;
        for (int i = 0, size = window.size(); i < size; i++) {
            docs[kept] = docs[i];
            kept += counts.sum(i) >= least ? 1 : 0;
        }
        window.truncate(kept);
    }
}
