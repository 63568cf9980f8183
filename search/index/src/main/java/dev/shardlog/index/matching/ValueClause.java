package dev.shardlog.index.matching;

import dev.shardlog.index.columns.Bounds;
import dev.shardlog.index.columns.ColumnReader;
import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.columns.Ranges;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The documents that have a wanted value in a column, at the instant of the view.
 *
 * @param postings the same question to the segment's postings, which are right for the documents that have not changed
 */
public record ValueClause(
        String field, Wanted wanted, @Nullable Clause postings) implements Clause {
    /** Reading this many documents of a column takes no longer than finding a better way. */
    private static final int FEW = 4096;

    /** An index helps while it leaves one document in this many, at most, to be checked. */
    private static final int SELECTIVE = 16;

    private static final int SAMPLES = 64;

    /** With more than this many of every 64 documents to check, they are not worth listing. */
    private static final int DENSE = 20;
    /** With less than one document in this many words, reading their values is quicker than copying the words. */
    private static final int SPARSE = 32;

    @Override
    public @Nullable Matcher open(SearchedSegment segment) throws IOException {
        if (!segment.mayHave(field)) {
            return null;
        }
        if (postings != null && segment.changed(field).count() == 0) {
            return postings.open(segment);
        }
        ColumnReader column = segment.column(field, wanted.hasTerms());
        Ranges ranges = wanted.ranges().apply(column);
        return ranges.isEmpty() ? null : new Pass(segment, column, ranges);
    }

    private final class Pass extends Matcher {
        private final SearchedSegment segment;
        private final ColumnReader column;
        private final Ranges ranges;
        private final Matcher changed;

        /** Null if most documents have changed, or the field has no postings. */
        private final @Nullable Matcher built;

        private boolean planned;

        /** Every match is among them. Null if the whole column must be read. */
        private @Nullable Matcher candidates;

        Pass(SearchedSegment segment, ColumnReader column, Ranges ranges) throws IOException {
            this.segment = segment;
            this.column = column;
            this.ranges = ranges;
            this.changed = new SetMatcher(column.column().changed());
            if (postings != null && changed.cost(0) <= segment.maxDoc() / 2) {
                Matcher found = postings.open(segment);
                this.built = found != null ? found : new SetMatcher(DocSet.Listed.EMPTY);
            } else {
                this.built = null;
            }
        }

        private @Nullable Matcher candidates() throws IOException {
            if (!planned) {
                planned = true;
                ValueIndex index = built == null && isWorthAnIndex()
                        ? ValueIndex.of(segment, column.column().built())
                        : null;
                Matcher indexed = index == null ? built : new SetMatcher(index.candidates(ranges, segment.maxDoc()));
                candidates = indexed == null ? null : AnyOf.of(List.of(indexed, changed), 1);
            }
            return candidates;
        }

        private boolean isWorthAnIndex() throws IOException {
            int maxDoc = segment.maxDoc();
            if (maxDoc <= FEW || changed.cost(0) > maxDoc / 2) {
                return false;
            }
            int[] sample = new int[SAMPLES];
            Arrays.setAll(sample, i -> i * (maxDoc / SAMPLES));
            return column.select(sample, SAMPLES, ranges) < SAMPLES / SELECTIVE;
        }

        @Override
        public Effort effort() {
            return Effort.COLUMN;
        }

        @Override
        public long cost(long enough) throws IOException {
            Matcher some = enough <= FEW && built == null ? null : candidates();
            return some == null ? segment.maxDoc() : some.cost(enough);
        }

        @Override
        public int next(int doc) throws IOException {
            Matcher some = candidates();
            return some == null ? doc : some.next(doc);
        }

        @Override
        public void addTo(Window window) throws IOException {
            Matcher some = candidates();
            Window found = window.spare();
            if (some == null) {
                scan(window, found);
            } else {
                some.addTo(found);
                retain(found);
            }
            window.add(found);
        }

        /** Reads only the blocks that their bounds do not decide. */
        private void scan(Window sure, Window unsure) throws IOException {
            Bounds bounds = column.column().bounds();
            long[] words = unsure.fill().words();
            for (int i = 0; i < unsure.wordCount(); i++) {
                int doc = unsure.base() + i * Long.SIZE;
                long least = bounds.least(doc);
                long greatest = bounds.greatest(doc);
                if (least > greatest || !ranges.overlaps(least, greatest)) {
                    words[i] = 0;
                } else if (!bounds.hasGaps(doc) && ranges.covers(least, greatest)) {
                    sure.words()[i] |= words[i];
                    words[i] = 0;
                }
            }
            check(unsure);
        }

        @Override
        public void retain(Window window) throws IOException {
            if (built == null) {
                check(window);
                return;
            }
            // The set of changed documents may grow meanwhile, so it is read once.
            Window suspects = window.spare().set(window);
            changed.retain(suspects);
            window.remove(suspects);
            check(suspects);
            Window others = suspects.spare().set(window);
            built.retain(others);
            window.set(others).add(suspects);
        }

        private void check(Window window) throws IOException {
            int words = window.wordCount();
            int size = window.size();
            FixedBitSet hot = size > words / SPARSE ? column.hotBits(ranges, size) : null;
            if (hot != null) {
                Window passing = window.spare();
                passing.add(hot);
                column.putBack(passing.words(), null, window.base(), words, ranges);
                window.retain(passing);
                return;
            }
            if (window.isMarked()
                    && size > DENSE * words
                    && column.retain(
                            window.words(), window.spare().set(window).words(), window.base(), words, ranges)) {
                return;
            }
            int[] docs = window.docs();
            window.truncate(column.select(docs, window.size(), ranges));
        }
    }
}
