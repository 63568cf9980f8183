package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.DocSet;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.FixedBitSet;

/** Counts one thread's share of some {@link KeywordFacets}: by tallies, then by rows, and what is left by the columns. */
final class KeywordCounter {
    /** A thread keeps no longer {@link Bits} between searches. */
    private static final int MOST_KEPT_WORDS = 1 << 16;

    private static final ThreadLocal<Bits> KEPT = ThreadLocal.withInitial(() -> new Bits(0));

    /** For the segment in hand: its matches, those that are yet to be counted, and a spare. */
    private static final class Bits {
        final long[] matches;
        final long[] left;
        final long[] scratch;

        Bits(int words) {
            this.matches = new long[words];
            this.left = new long[words];
            this.scratch = new long[words];
        }
    }

    final Counts[] counts;

    private final KeywordFacets facets;
    private final List<CommonWord> words;

    /** One for each facet, with the same counts. They serve the segments that have no rows of all the facets. */
    private final List<KeywordCounter> singles = new ArrayList<>();

    /** For the longest segment so far. */
    private Bits bits = new Bits(0);

    private int heldWords;

    KeywordCounter(KeywordFacets facets, List<CommonWord> words, Counts[] counts) {
        this.facets = facets;
        this.words = words;
        this.counts = counts;
    }

    void count(Matches.Part part) throws IOException {
        SearchedSegment segment = part.segment();
        TermRows rows = segment.derived(facets.recipe, Bucketing.COST_OF_OPENING + part.count());
        if (rows == null && counts.length > 1) {
            countSingly(part);
            return;
        }
        IntArrayList unknown = rows == null || rows.layout.rowBytes == 0 ? new IntArrayList(0) : countRows(part, rows);
        unknown.sort();
        for (int facet = 0; facet < counts.length; facet++) {
            Bucketing source = facets.sources.get(facet);
            if (rows == null || rows.layout.slotsOf(facet) == 0) {
                source.countByValues(part, counts[facet]);
                continue;
            }
            facets.aggregator.budget.spend(2L * part.count());
            if (!unknown.isEmpty()) {
                source.countByValues(segment, unknown.buffer, unknown.size(), counts[facet]);
            }
        }
    }

    private void countSingly(Matches.Part part) throws IOException {
        for (int facet = 0; facet < counts.length; facet++) {
            if (singles.size() == facet) {
                singles.add(new KeywordCounter(facets.only(facet), List.of(), new Counts[] {counts[facet]}));
            }
            singles.get(facet).count(part);
        }
    }

    /** Returns the documents that it could not count. */
    private IntArrayList countRows(Matches.Part part, TermRows rows) throws IOException {
        SearchedSegment segment = part.segment();
        boolean live = facets.recipe.live();
        RowReader reader = new RowReader(rows, live ? new LateChanges(segment, facets.fields) : null);
        List<DocSet> changed = live ? List.of() : changedIn(segment);
        boolean tallied = !words.isEmpty() && KeywordFacets.isWorthTallies(part);
        if (tallied) {
            clearBits(segment.maxDoc());
        }
        Window window = Window.ofThread();
        for (Matches.Run run : part.runs()) {
            run.into(window);
            for (DocSet docs : changed) {
                moveOut(window, docs, reader.unknown);
            }
            if (tallied) {
                System.arraycopy(window.words(), 0, bits.matches, run.base() / Long.SIZE, window.wordCount());
            } else {
                reader.count(window.docs(), window.size(), 1, counts);
            }
        }
        if (tallied) {
            countBits(segment, reader);
        }
        return reader.unknown;
    }

    private List<DocSet> changedIn(SearchedSegment segment) {
        List<DocSet> changed = new ArrayList<>(0);
        for (String field : facets.fields) {
            DocSet docs = segment.changed(field);
            if (docs.count() > 0) {
                changed.add(docs);
            }
        }
        return changed;
    }

    /** The set may grow meanwhile, so it is read only once. */
    private static void moveOut(Window window, DocSet changed, IntArrayList into) {
        Window both = window.spare();
        switch (changed) {
            case DocSet.Marked(FixedBitSet marked, int _) -> both.set(window).retain(marked);
            case DocSet.Listed(int[] docs) -> {
                int from = DocSet.seek(docs, 0, docs.length, window.base());
                both.set(docs, from, DocSet.seek(docs, from, docs.length, window.end()));
                window.words();
                both.retain(window);
            }
        }
        into.add(both.docs(), 0, both.size());
        window.remove(both);
    }

    private void clearBits(int maxDoc) {
        int length = FixedBitSet.bits2words(maxDoc);
        if (heldWords < length) {
            facets.aggregator.budget.hold(3L * Long.BYTES * (length - heldWords));
            heldWords = length;
            bits = KEPT.get();
        }
        if (bits.matches.length < length) {
            bits = new Bits(length);
            if (length <= MOST_KEPT_WORDS) {
                KEPT.set(bits);
            }
        }
        Arrays.fill(bits.matches, 0, length, 0);
    }

    private void countBits(SearchedSegment segment, RowReader reader) throws IOException {
        int maxDoc = segment.maxDoc();
        System.arraycopy(bits.matches, 0, bits.left, 0, FixedBitSet.bits2words(maxDoc));
        for (CommonWord word : words) {
            Tally tally = word.tallyIn(segment, reader.rows, bits.matches, bits.scratch, facets::newCounts);
            if (tally != null) {
                tally.take(bits.left, bits.scratch, maxDoc, reader, counts);
            }
        }
        reader.count(bits.left, maxDoc, 1, counts);
    }
}
